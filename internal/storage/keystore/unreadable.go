package keystore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// maxUnreadablePositions is the extent of four partitions. Beyond it the disk is failing as a whole, and scans return its error.
const maxUnreadablePositions = 4 << keyspace.PositionBits / base.PartitionCount

// pageLoader returns a page that contains rest.First. rest is within the partition state.
type pageLoader func(state *memtable.Partition, rest keyspace.Range) (*rangePage, error)

// skipUnreadable returns a loader that leaves out the flushed keys at the positions of a bad sector, for announcing.
// It skips the rows of all tables there, because the unreadable block may delete them. A replicated store
// skips nothing: its ledger would count those keys as announced, also on a node that lacks checkpoint.Unreadable.
func (rd *reader) skipUnreadable(after Sequence, load pageLoader) pageLoader {
	return func(state *memtable.Partition, rest keyspace.Range) (*rangePage, error) {
		for {
			page, err := load(state, rest)
			unreadable, isBadSector := tables.LocateUnreadable(err)
			if !isBadSector || rd.store.replicator != nil {
				return page, err
			}
			skipped, isRecorded := rd.recordUnreadable(rest, unreadable)
			if !isRecorded {
				return nil, err
			} else if skipped.First > rest.First {
				rest.Last = skipped.First - 1
				continue
			}
			rest.Last = min(rest.Last, skipped.Last)
			if page, err = rd.readPage(&memtable.Partition{Runs: state.Runs}, rest, after, rd.store.limits.pageKeys, nil); err == nil {
				page.isPartial = true
			}
			return page, err
		}
	}
}

// recordUnreadable returns an unreadable range that overlaps keyRange, once the checkpoint lists it: a known one, or else unreadable.
func (rd *reader) recordUnreadable(keyRange, unreadable keyspace.Range) (_ keyspace.Range, isRecorded bool) {
	s := rd.store
	s.checkpoint.unreadableLock.acquire()
	defer s.checkpoint.unreadableLock.release()
	known := s.checkpoint.current.Load().Unreadable
	var positionCount uint64
	for _, candidate := range known {
		if candidate.First <= keyRange.Last && keyRange.First <= candidate.Last {
			return candidate, true
		}
		positionCount += uint64(candidate.Last-candidate.First) + 1
	}
	if len(known) >= maxDamageEntries || positionCount >= maxUnreadablePositions {
		return unreadable, false
	}
	known = slices.DeleteFunc(slices.Clone(known), func(other keyspace.Range) bool {
		return unreadable.First <= other.First && other.Last <= unreadable.Last
	})
	known = append(known, unreadable)
	slices.SortFunc(known, func(a, b keyspace.Range) int { return cmp.Compare(a.First, b.First) })
	if s.checkpoint.update(func(next *checkpoint) { next.Unreadable = known }) != nil {
		return unreadable, false
	}
	s.logger.Error("keys are not announced while their sector is unreadable", "positions", fmt.Sprintf("%08x-%08x", unreadable.First, unreadable.Last))
	s.catalog.NotifyCleanup()
	return unreadable, true
}

// resendSkippedKeys resends the keys of each skipped range that is readable again, because the ledger counts them as announced.
func (rd *reader) resendSkippedKeys(ctx context.Context) (err error) {
	for _, skipped := range rd.store.checkpoint.current.Load().Unreadable {
		err = cmp.Or(err, rd.resendRange(ctx, skipped))
	}
	return err
}

func (rd *reader) resendRange(ctx context.Context, skipped keyspace.Range) error {
	s := rd.store
	// The page cache and the runs could hide the bad sector from a Scan.
	if err := s.tables.Scan(tables.Query{Range: skipped, Limit: s.limits.pageKeys}, func(memtable.SortedRun) error { return nil }); err != nil {
		return s.health.checkRead(err)
	}
	// No scan may skip the range between the resend and the checkpoint.
	s.checkpoint.unreadableLock.acquire()
	defer s.checkpoint.unreadableLock.release()
	var resendErr error
	err := s.Scan(skipped, 0, func(page Batch) bool {
		keys := make([][]byte, page.Len())
		for index := range keys {
			keys[index] = page.Key(index)
		}
		_, resendErr = s.Resend(ctx, keys)
		return resendErr == nil
	})
	if err := cmp.Or(err, resendErr); err != nil {
		return err
	}
	return s.checkpoint.update(func(next *checkpoint) {
		next.Unreadable = slices.DeleteFunc(slices.Clone(next.Unreadable), func(other keyspace.Range) bool { return other == skipped })
	})
}
