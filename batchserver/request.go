package batchserver

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
)

// StreamObserver receives the events of one stream, for metrics and tests. Each
// function may be nil, must not call the Server, and must not retain key.
type StreamObserver struct {
	// OnMessage is called for each received message, with its size on the stream.
	OnMessage func(size int)
	// OnStore is called for each key of an update, once it is stored.
	OnStore func(key []byte)
	// OnRenew is called for each key that a renewal extended. It costs a second scan.
	OnRenew func(key []byte)
	// OnDelete is called for each key that an update deletes.
	OnDelete func(key []byte)
}

// requestHandler executes one request inside a transaction.
type requestHandler struct {
	*transaction
	addrs    []multiaddr.Multiaddr
	observer StreamObserver
}

func (h requestHandler) getNewExpiry() int64 { return h.now + h.store.config.RecordTTL.Milliseconds() }

func (h requestHandler) handleUpdate(request batch.Update) (batch.Message, error) {
	if err := h.deleteUnlistedRecords(request); err != nil {
		return nil, err
	}
	var quotaErr error
	storedKeys := request.Keys
	for index, key := range request.Keys {
		err := h.putRecord(key, h.getNewExpiry())
		if refusal, refused := errors.AsType[batch.Refusal](err); refused {
			refusal.StoredCount = index
			storedKeys, quotaErr = request.Keys[:index], refusal
			break
		} else if err != nil {
			return nil, err
		}
	}
	h.state.info.Addrs = h.addrs
	if err := h.commitWrites(pebble.Sync); err != nil {
		return nil, err
	}
	if h.observer.OnStore != nil {
		for _, key := range storedKeys {
			h.observer.OnStore(key)
		}
	}
	return batch.Updated{StoredCount: len(storedKeys)}, quotaErr
}

// deleteUnlistedRecords deletes the records inside request.Ranges that are not in request.Keys.
func (h requestHandler) deleteUnlistedRecords(request batch.Update) error {
	if len(request.Ranges) == 0 {
		return nil
	}
	listed := make(map[string]bool, len(request.Keys))
	for _, key := range request.Keys {
		listed[string(key)] = true
	}
	return h.scanRanges(request.Ranges, func(key []byte, _ int64) error {
		if listed[string(key)] {
			return nil
		}
		if h.observer.OnDelete != nil {
			h.observer.OnDelete(key)
		}
		return h.deleteRecord(key)
	})
}

func (h requestHandler) handleCompare(request batch.Compare) (batch.Message, error) {
	verdicts := make([]batch.Verdict, len(request.Ranges))
	hasher := batch.NewHasher(request.Salt[:])
	for index, keyRange := range request.Ranges {
		verdicts[index] = batch.VerdictEmpty
		err := h.scanRecords(keyRange, func(key []byte, expiry int64) error {
			if expiry > h.now {
				hasher.AddKey(key)
				verdicts[index] = batch.VerdictDifferent
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if hasher.TakeFingerprint() == request.Fingerprints[index] {
			verdicts[index] = batch.VerdictEqual
		}
	}
	return batch.Compared{Verdicts: verdicts}, nil
}

func (h requestHandler) handleRenew(request batch.Renew) (batch.Message, error) {
	ranges := request.Ranges()
	hasher, earliestExpiry := batch.NewHasher(nil), int64(math.MaxInt64)
	err := h.scanRanges(ranges, func(key []byte, expiry int64) error {
		if expiry <= h.now {
			return h.deleteRecord(key)
		}
		hasher.AddKey(key)
		earliestExpiry = min(earliestExpiry, expiry)
		return nil
	})
	// A record that expired during the scan is a mismatch too, or the lease would revive it.
	if err != nil || hasher.TakeDigest() != request.Digest || earliestExpiry <= h.store.now().UnixMilli() {
		return batch.Renewed{}, err
	}
	if err := h.commitLeases(ranges); err != nil {
		return nil, err
	}
	if h.observer.OnRenew != nil {
		err = h.reportRenewedKeys(ranges)
	}
	return batch.Renewed{Matched: true}, err
}

func (h requestHandler) commitLeases(ranges []keyspace.Range) error {
	state := &h.state
	state.Generation++
	state.info.Addrs = h.addrs
	state.leases = slices.DeleteFunc(state.leases, func(old lease) bool { return old.Expiry <= h.now })
	for _, keyRange := range ranges {
		state.leases = state.leases.addLease(lease{keyRange, h.getNewExpiry(), state.Generation})
	}
	if len(state.leases) > maxLeases {
		return h.refuseByQuota(batch.ReasonProviderQuota, maxLeases, "leased ranges per provider")
	}
	return h.commitWrites(pebble.Sync)
}

// reportRenewedKeys reads back the records that the committed leases extend.
func (h requestHandler) reportRenewedKeys(ranges []keyspace.Range) error {
	iterator, err := h.store.database.NewIter(nil)
	if err != nil {
		return err
	}
	iterator, h.iterator = h.iterator, iterator
	return errors.Join(iterator.Close(), h.scanRanges(ranges, func(key []byte, _ int64) error {
		h.observer.OnRenew(key)
		return nil
	}))
}
