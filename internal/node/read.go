package node

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// Keys yields the saved keys in keyspace order, in bounded memory.
func (n *Node) Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for from, more := keyspace.Position(0), true; more; {
			var keys []multihash.Multihash
			err := n.runRead(ctx, ownership.ActionAnswer, func(context.Context) (err error) {
				keys, from, more, err = readKeyBatch(n.store, from)
				return err
			})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, key := range keys {
				if !yield(key, nil) {
					return
				}
			}
		}
	}
}

// readKeyBatch returns copies of some keys from the position from on, and the position of the next batch if there is one.
func readKeyBatch(store *keystore.Store, from keyspace.Position) (keys []multihash.Multihash, next keyspace.Position, more bool, err error) {
	const batchSize, usualKeyLength = 16384, 34
	err = store.Scan(keyspace.Range{First: from, Last: keyspace.FullRange().Last}, 0, func(page keystore.Batch) bool {
		copies := make([]byte, 0, page.Len()*usualKeyLength)
		for index := 0; index < page.Len() && !more; index++ {
			// A batch never ends between keys that share a position.
			more, next = len(keys) >= batchSize && page.Position(index) != next, page.Position(index)
			if !more {
				copies = append(copies, page.Key(index)...)
				keys = append(keys, slices.Clip(copies[len(copies)-len(page.Key(index)):]))
			}
		}
		return !more
	})
	return keys, next, more, err
}

// SampleKeys returns count distinct saved keys chosen at random, or all of them if there are fewer.
func (n *Node) SampleKeys(ctx context.Context, count int) ([]multihash.Multihash, error) {
	if count < 0 {
		return nil, fmt.Errorf("sample keys: count is %d, must not be negative", count)
	}
	// A large store is read in one random window of each stratum, so that every key is equally likely.
	const keysPerWindow = 64
	stratumCount, windowFraction := uint64(1), 1.0
	if keyCount := n.store.Usage().Keys; count > 0 && keyCount/keysPerWindow > int64(count) {
		stratumCount, windowFraction = uint64(count), keysPerWindow*float64(count)/float64(keyCount)
	}
	for {
		sample, err := n.sampleWindows(ctx, count, stratumCount, windowFraction)
		if err != nil || len(sample) == count || windowFraction >= 1 {
			return sample, err
		}
		// The keys are skewed, and the windows missed them.
		windowFraction = min(1, 8*windowFraction)
	}
}

// sampleWindows draws a reservoir sample of count keys from windows that cover windowFraction of the scope.
func (n *Node) sampleWindows(ctx context.Context, count int, stratumCount uint64, windowFraction float64) (sample []multihash.Multihash, err error) {
	seenCount := 0
	visit := func(page keystore.Batch) bool {
		for index := range page.Len() {
			if seenCount++; len(sample) < count {
				sample = append(sample, bytes.Clone(page.Key(index)))
			} else if slot := rand.IntN(seenCount); slot < count {
				sample[slot] = bytes.Clone(page.Key(index))
			}
		}
		return count > 0
	}
	scopeStart, scopeSize := uint64(n.scope.Start), uint64(1)<<(keyspace.PositionBits-n.scope.Length)
	stratumCount = min(stratumCount, scopeSize)
	for stratum := uint64(0); stratum < stratumCount && err == nil; stratum++ {
		start, end := scopeStart+stratum*scopeSize/stratumCount, scopeStart+(stratum+1)*scopeSize/stratumCount
		width := max(1, uint64(float64(end-start)*windowFraction))
		start += rand.Uint64N(end - start - width + 1)
		window := keyspace.Range{First: keyspace.Position(start), Last: keyspace.Position(start + width - 1)}
		err = n.runRead(ctx, ownership.ActionAnswer, func(context.Context) error { return n.store.Scan(window, 0, visit) })
	}
	return sample, err
}

// maxStatusDatasets bounds KeyStatus.Datasets. A common block may be in millions.
const maxStatusDatasets = 100

// KeyStatus returns whether key is saved, its holders by the ledger, and its next slot.
func (n *Node) KeyStatus(ctx context.Context, key multihash.Multihash) (status KeyStatus, err error) {
	if err := n.validateOwnKey(key); err != nil {
		return status, err
	}
	err = n.runRead(ctx, ownership.ActionConfirm, func(context.Context) error {
		sequence, saved, err := n.store.Get(key)
		if err != nil {
			return err
		}
		denial, err := n.store.Catalog().FindDenial(key)
		if err != nil {
			return err
		}
		report := n.overlays.getPrimary().buildKeyReport(key, ledger.Sequence(sequence))
		status = KeyStatus{Saved: saved, Findable: saved && report.Findable, Holders: []Holder{}, Region: report.Region.String(), NextSlot: report.NextSlot}
		status.Denial = n.config.describeDenial(denial)
		for name, err := range n.store.Catalog().FindDatasets(key) {
			if err != nil {
				return err
			} else if status.HasMoreDatasets = len(status.Datasets) == maxStatusDatasets; status.HasMoreDatasets {
				break
			}
			status.Datasets = append(status.Datasets, name)
		}
		slices.Sort(status.Datasets)
		if saved {
			status.AnnounceAt = report.AnnounceAt
			for _, holder := range report.Holders {
				status.Holders = append(status.Holders, Holder{PeerID: holder.ID.String(), SentAfter: holder.SentAfter})
			}
		}
		return nil
	})
	return status, err
}

// buildKeyReport returns what the ledger shows of key, without the holders that reject it. The ledger counts a rejected key as acknowledged.
func (o overlay) buildKeyReport(key multihash.Multihash, sequence ledger.Sequence) planner.KeyReport {
	report := o.engine.GetKeyReport(keyspace.Locate(key), sequence)
	report.Holders = slices.DeleteFunc(report.Holders, func(holder planner.Holder) bool { return wire.HasRejectedHash(key, holder.RejectedHashes) })
	report.Findable = report.Findable && keyspace.IsFindable(len(report.Holders), report.ClosestCount)
	return report
}

// Verify looks key up in the network and asks its closest peers for the node's record.
func (n *Node) Verify(ctx context.Context, key multihash.Multihash) (result Verification, err error) {
	if err := n.validateOwnKey(key); err != nil {
		return result, err
	}
	if isIdentity(key) {
		return result, fmt.Errorf("%w: an identity multihash is never announced, and a lookup would send its content to peers", ErrInvalidKey)
	}
	err = n.runRead(ctx, ownership.ActionConfirm, func(ctx context.Context) error {
		primary := n.overlays.getPrimary()
		found, err := primary.engine.Verify(ctx, key)
		result.ClosestPeers, result.Holders = found.ClosestCount, len(found.HolderAddrs)
		result.HoldersWithAddr = countUsableAddrs(found.HolderAddrs, primary.network.Addrs())
		result.Findable = found.IsFindable()
		return err
	})
	return result, err
}
