package batch

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// groupSizes is the keys per compared range at each depth of a reconciliation.
// journal/design/batch-reconciliation.md compares the alternatives.
var groupSizes = []int{512, 64, 8, 1}

// Renew implements transport.Session.Renew. If the peer refuses, the error
// wraps a Refusal, and the changes that it stored have been acknowledged.
func (c *Client) Renew(ctx context.Context, renewal transport.Renewal) error {
	// The snapshot opens after the changes are read. An older one could lack an
	// acknowledged key, which the reconciliation would then delete from the peer.
	if err := c.Announce(ctx, renewal.Changes); err != nil || len(renewal.Prefixes) == 0 {
		return err
	}
	return c.runRenewer(renewal.OpenSnapshot, func(r *renewer) error { return r.renewPrefixes(ctx, renewal.Prefixes) })
}

func (c *Client) runRenewer(openSnapshot func() (transport.Snapshot, error), run func(*renewer) error) error {
	snapshot, err := openSnapshot()
	if err != nil {
		return fmt.Errorf("%w: open snapshot: %w", transport.ErrLocal, err)
	}
	defer snapshot.Close()
	return run(&renewer{client: c, snapshot: snapshot})
}

// renewer makes a peer's keys equal to those of one snapshot. It holds at most
// one message for each element of groupSizes, whatever the number of keys.
type renewer struct {
	client   *Client
	snapshot transport.Snapshot
	salt     Salt
	// skipsEmptyRanges leaves out the keys of ranges in which the peer has no record.
	skipsEmptyRanges bool
}

func (r *renewer) renewPrefixes(ctx context.Context, prefixes []keyspace.Prefix) error {
	request := Renew{Prefixes: prefixes}
	hasher := NewHasher(nil)
	_, err := r.scanGroups(ctx, request.Ranges(), groupVisitor{
		addKey:   func(key []byte) bool { hasher.AddKey(key); return false },
		endGroup: func(keyspace.Range) bool { return false },
	})
	if err != nil {
		return err
	}
	request.Digest = hasher.TakeDigest()
	if reply, err := exchangeMessages[Renewed](r.client, request); err != nil || reply.Matched {
		return err
	}
	_, _ = rand.Read(r.salt[:]) // crypto/rand.Read never returns an error
	if err := r.reconcileRanges(ctx, request.Ranges(), groupSizes); err != nil {
		return err
	}
	if reply, err := exchangeMessages[Renewed](r.client, request); err != nil || reply.Matched {
		return err
	}
	// Fingerprints collided, records expired meanwhile, the snapshot omits keys, or the peer is faulty. Sending every key needs
	// no digest, and keeps the cost of the whole renewal below that of stock frames, whatever the peer replies.
	if err := r.replaceRanges(ctx, request.Ranges()); err != nil {
		return err
	}
	return r.client.awaitUpdates(0)
}

// reconcileRanges compares ranges in groups of sizes[0] keys, and recurses into the groups that differ.
func (r *renewer) reconcileRanges(ctx context.Context, ranges []keyspace.Range, sizes []int) (err error) {
	if len(sizes) == 0 {
		return r.replaceRanges(ctx, ranges)
	}
	for len(ranges) > 0 {
		var request Compare
		if request, ranges, err = r.buildCompare(ctx, ranges, sizes[0]); err != nil {
			return err
		}
		reply, err := r.client.compareRanges(request)
		if err == nil && !r.skipsEmptyRanges {
			err = r.replaceRanges(ctx, selectRanges(request, reply, VerdictEmpty))
		}
		if err != nil {
			return err
		}
		if err := r.reconcileRanges(ctx, selectRanges(request, reply, VerdictDifferent), sizes[1:]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) compareRanges(request Compare) (Compared, error) {
	reply, err := exchangeMessages[Compared](c, request)
	if err == nil && len(reply.Verdicts) != len(request.Ranges) {
		err = fmt.Errorf("%w: %d verdicts for %d ranges", ErrMalformed, len(reply.Verdicts), len(request.Ranges))
	}
	return reply, err
}

// buildCompare returns one message for the start of ranges, and the ranges that did not fit.
func (r *renewer) buildCompare(ctx context.Context, ranges []keyspace.Range, groupSize int) (Compare, []keyspace.Range, error) {
	request := Compare{Salt: r.salt}
	hasher, keyCount := NewHasher(r.salt[:]), 0
	remaining, err := r.scanGroups(ctx, ranges, groupVisitor{
		addKey: func(key []byte) bool {
			hasher.AddKey(key)
			keyCount++
			return keyCount >= groupSize
		},
		endGroup: func(group keyspace.Range) bool {
			request.Ranges = append(request.Ranges, group)
			request.Fingerprints = append(request.Fingerprints, hasher.TakeFingerprint())
			keyCount = 0
			return len(request.Ranges) == MaxRanges
		},
	})
	return request, remaining, err
}

// selectRanges returns the ranges of request that have the given verdict, adjacent ones merged.
func selectRanges(request Compare, reply Compared, verdict Verdict) []keyspace.Range {
	var selected []keyspace.Range
	for index, keyRange := range request.Ranges {
		switch lastIndex := len(selected) - 1; {
		case reply.Verdicts[index] != verdict:
		case lastIndex >= 0 && selected[lastIndex].Last+1 == keyRange.First:
			selected[lastIndex].Last = keyRange.Last
		default:
			selected = append(selected, keyRange)
		}
	}
	return selected
}

// replaceRanges sends the snapshot's keys inside ranges, and has the peer delete all others there, except beside keys that the snapshot omits.
func (r *renewer) replaceRanges(ctx context.Context, ranges []keyspace.Range) (err error) {
	for len(ranges) > 0 {
		var update Update
		groupStart := 0
		ranges, err = r.scanGroups(ctx, ranges, groupVisitor{
			addKey: func(key []byte) bool {
				update.Keys = append(update.Keys, bytes.Clone(key))
				return len(update.Keys) >= r.client.flow.updateSize
			},
			endGroup: func(group keyspace.Range) bool {
				if partial, ok := r.snapshot.(transport.PartialSnapshot); !ok || !partial.HasOmittedKeys(group) {
					update.Ranges = append(update.Ranges, group)
				} else if r.skipsEmptyRanges {
					update.Keys = update.Keys[:groupStart] // Without a deletion they could raise the record count.
				}
				groupStart = len(update.Keys)
				return len(update.Keys) >= r.client.flow.updateSize || len(update.Ranges) == MaxRanges
			},
		})
		// Keys that share the last position can exceed MaxKeys. They follow in updates without ranges.
		for err == nil && len(update.Ranges)+len(update.Keys) > 0 {
			keyCount := min(len(update.Keys), MaxKeys)
			err = r.client.sendUpdate(Update{Ranges: update.Ranges, Keys: update.Keys[:keyCount]}, nil)
			update = Update{Keys: update.Keys[keyCount:]}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
