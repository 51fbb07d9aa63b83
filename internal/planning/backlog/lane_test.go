package backlog_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// newHolder returns a holder of all positions that has acknowledged the commits up to sequence.
func newHolder(sequence ledger.Sequence) backlog.Holder {
	holder := backlog.Holder{Assignment: allPositions, Receipts: &backlog.Receipts{}}
	if sequence > 0 {
		holder.Ledger.AcknowledgeAll(allPositions, sequence, 1)
	}
	return holder
}

func TestHolderIsListedEveryLaneKeyThatItLacks(t *testing.T) {
	random, holder := rand.New(rand.NewPCG(1, 1)), newHolder(0)
	var lane backlog.PriorityLane
	pending := map[keyspace.Position]bool{}
	// sendChunk acknowledges the first maxCount keys, as the planner does.
	sendChunk := func(maxCount int) int {
		listed, acknowledged := lane.ListNeeded(holder, maxCount), holder.Assignment
		require.True(t, slices.IsSorted(listed) && len(listed) <= maxCount)
		if len(listed) == maxCount {
			acknowledged = acknowledged.Intersect(keyspace.Range{Last: listed[maxCount-1]}.Set())
		}
		for _, position := range listed {
			require.True(t, holder.Assignment.Contains(position))
			delete(pending, position)
		}
		for position := range pending {
			if acknowledged.Contains(position) {
				t.Fatalf("position %#x was skipped", position)
			}
		}
		holder.Receipts.Acknowledge(acknowledged, lane.Revision())
		return len(listed)
	}
	for step := range 300 {
		var keys []backlog.LaneKey
		for range random.IntN(8) {
			position := keyspace.Position(random.Uint32() & 0xffc0_0000)
			keys, pending[position] = append(keys, backlog.LaneKey{Position: position, Sequence: ledger.Sequence(step + 1)}), true
		}
		lane.Add(keys, 1)
		holder.Assignment = keyspace.NewPrefix(keyspace.Position(random.Uint32()), uint8(random.IntN(4))).Range().Set()
		sendChunk(1 + random.IntN(10))
	}
	holder.Assignment = allPositions
	for chunkCount := 0; sendChunk(10) > 0; chunkCount++ {
		require.Less(t, chunkCount, lane.Len(), "ListNeeded must end")
	}
	require.Empty(t, slices.Collect(maps.Keys(pending)))
}

func TestLaneOmitsKeysThatTheLedgerCovers(t *testing.T) {
	var lane backlog.PriorityLane
	lane.Add([]backlog.LaneKey{{Position: 2, Sequence: 6}, {Position: 1, Sequence: 5}}, 1)
	require.Equal(t, []keyspace.Position{1, 2}, lane.ListNeeded(newHolder(4), 10))
	require.Equal(t, []keyspace.Position{2}, lane.ListNeeded(newHolder(5), 10))
	require.Empty(t, lane.ListNeeded(newHolder(6), 10))
}

func TestLaneIsBounded(t *testing.T) {
	var lane backlog.PriorityLane
	require.Len(t, lane.Add(make([]backlog.LaneKey, backlog.MaxLaneKeys-1), 1), backlog.MaxLaneKeys-1)
	require.Equal(t, []backlog.LaneKey{{Position: 9}}, lane.Add([]backlog.LaneKey{{Position: 9}, {Position: 1}}, 1))
	require.Empty(t, lane.Add([]backlog.LaneKey{{Position: 5}}, 1))
	require.Equal(t, backlog.MaxLaneKeys, lane.Len())
}

func TestPruneDropsOnlyReleasedKeys(t *testing.T) {
	var lane backlog.PriorityLane
	f := newFixture()
	f.commit(0, 1, 1<<31)
	lane.Add([]backlog.LaneKey{{Position: 1, Sequence: 1}, {Position: 1 << 31, Sequence: 1}}, 1)
	f.Release(keyspace.NewPrefix(0, 1), 10, f.now)
	lane.Prune(f.Backlog, 0)
	require.Equal(t, 2, lane.Len(), "a key keeps its priority until the second call")
	lane.Prune(f.Backlog, 0)
	require.Equal(t, []keyspace.Position{1 << 31}, lane.ListNeeded(newHolder(0), 10))
}

func TestReceiptCoversOnlyKeysThatWereSent(t *testing.T) {
	var lane backlog.PriorityLane
	var receipts backlog.Receipts
	lane.Add([]backlog.LaneKey{{Position: 1, Sequence: 5}, {Position: 2, Sequence: 5, RemovedBy: 3}}, 100)
	receipts.Acknowledge(allPositions, lane.Revision())
	lane.Add([]backlog.LaneKey{{Position: 3, Sequence: 6}}, 200)

	require.EqualValues(t, 100, lane.FindReceipt(receipts, 1, 5).SentAfter)
	require.Zero(t, lane.FindReceipt(receipts, 1, 6), "a later commit at the same position")
	require.Zero(t, lane.FindReceipt(receipts, 2, 5), "a restored key that the peer may not have been sent")
	require.Zero(t, lane.FindReceipt(receipts, 3, 6), "a key that was added after the receipt")
	require.Zero(t, lane.FindReceipt(receipts, 4, 5), "a key outside the lane")
}

func TestRestoredKeyGoesToPeersThatMissedItAndToAllBeforeExpiry(t *testing.T) {
	const position, removedBy, expiresAt = 7, 2, 1000
	f := newFixture()
	f.commit(0, position)
	f.commit(1)
	f.commit(0, position)
	var lane backlog.PriorityLane
	lane.Add([]backlog.LaneKey{{Position: position, Sequence: 3, RemovedBy: removedBy, ExpiresAt: expiresAt}}, 1)

	established, newcomer, filledDuringAbsence := newHolder(1), newHolder(0), newHolder(2)
	established.SkippedRanges.Add(allPositions, removedBy-1)
	filledDuringAbsence.SkippedRanges.Add(allPositions, removedBy)
	require.Empty(t, lane.ListNeeded(established, 10))
	require.Len(t, lane.ListNeeded(newcomer, 10), 1)
	require.Len(t, lane.ListNeeded(filledDuringAbsence, 10), 1)

	require.Empty(t, lane.Prune(f.Backlog, expiresAt-1))
	require.Empty(t, lane.ListNeeded(established, 10))
	require.Len(t, lane.Prune(f.Backlog, expiresAt), 1)
	require.Len(t, lane.ListNeeded(established, 10), 1)
}

func TestSkippedRangesOnlyOverstate(t *testing.T) {
	const count = 100
	holder := newHolder(1)
	for index := range keyspace.Position(count) {
		holder.SkippedRanges.Add(keyspace.Range{First: index, Last: index}.Set(), ledger.Sequence(index/2+1))
	}
	require.Less(t, len(holder.SkippedRanges), count/2)
	for index := range keyspace.Position(count) {
		require.True(t, holder.MayHaveMissed(index, ledger.Sequence(index/2+1)))
	}
	require.False(t, holder.MayHaveMissed(count, 1))
	require.False(t, holder.MayHaveMissed(0, count))
}

func TestRemoveLogDatesRemovesUntilTheirRecordsExpire(t *testing.T) {
	systemTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	now, log := clock.New(systemTime), backlog.RemoveLog{Resolution: 5 * time.Minute, RecordTTL: time.Hour}
	require.Zero(t, log.GetLatest())
	removedAt := map[ledger.Sequence]clock.Instant{}
	for sequence := ledger.Sequence(1); sequence <= 100; sequence++ {
		systemTime = systemTime.Add(2 * time.Minute)
		now.Advance(systemTime, 2*time.Minute)
		log.Add(sequence, now)
		removedAt[sequence] = now.Now()
	}
	require.EqualValues(t, 100, log.GetLatest())
	for sequence, at := range removedAt {
		group, mayHaveRecords := log.FindGroup(sequence, now.Now())
		if now.Since(at) <= log.RecordTTL {
			require.True(t, mayHaveRecords)
			require.True(t, group.At <= at && at.Sub(group.At) <= log.Resolution)
		} else if now.Since(at) > log.RecordTTL+log.Resolution {
			require.False(t, mayHaveRecords)
		}
	}
}
