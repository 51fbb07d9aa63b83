package batch

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// IsQuotaRefusal reports whether err wraps a Refusal that Client.Prune may resolve.
func IsQuotaRefusal(err error) bool {
	refusal, refused := errors.AsType[Refusal](err)
	return refused && (refusal.Reason == ReasonProviderQuota || refusal.Reason == ReasonTotalQuota)
}

// Prune deletes the peer's records of the keys in scope that the snapshot lacks. None of
// its updates raises the peer's record count, so it succeeds at a full quota.
func (c *Client) Prune(ctx context.Context, scope keyspace.Prefix, openSnapshot func() (transport.Snapshot, error)) error {
	if err := c.startStream(); err != nil {
		return err
	}
	occupied, err := c.findOccupiedRanges(scope)
	if err != nil || len(occupied) == 0 {
		return err
	}
	return c.pruneRanges(ctx, occupied, openSnapshot)
}

// PrunePrefixes implements transport.Pruner.
func (c *Client) PrunePrefixes(ctx context.Context, prefixes []keyspace.Prefix, openSnapshot func() (transport.Snapshot, error)) error {
	if err := c.startStream(); err != nil {
		return err
	}
	if err := c.pruneRanges(ctx, Renew{Prefixes: prefixes}.Ranges(), openSnapshot); err != nil {
		return err
	}
	return c.awaitUpdates(0)
}

func (c *Client) pruneRanges(ctx context.Context, ranges []keyspace.Range, openSnapshot func() (transport.Snapshot, error)) error {
	return c.runRenewer(openSnapshot, func(r *renewer) error {
		r.skipsEmptyRanges = true
		_, _ = rand.Read(r.salt[:]) // crypto/rand.Read never returns an error
		return r.reconcileRanges(ctx, ranges, groupSizes)
	})
}

// findOccupiedRanges returns the ranges of scope in which the peer has records, so that only those are scanned.
func (c *Client) findOccupiedRanges(scope keyspace.Prefix) ([]keyspace.Range, error) {
	width := keyspace.Position(1<<keyspace.PositionBits/MaxRanges) >> scope.Length
	var request Compare
	emptyFingerprint := NewHasher(request.Salt[:]).TakeFingerprint()
	for index := range keyspace.Position(MaxRanges) {
		first := scope.Start + index*width
		request.Ranges = append(request.Ranges, keyspace.Range{First: first, Last: first + width - 1})
		request.Fingerprints = append(request.Fingerprints, emptyFingerprint)
	}
	reply, err := c.compareRanges(request)
	if err != nil {
		return nil, err
	}
	return selectRanges(request, reply, VerdictDifferent), nil
}
