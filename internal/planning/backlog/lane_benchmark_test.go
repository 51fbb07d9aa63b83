package backlog_test

import (
	"fmt"
	"testing"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
)

// BenchmarkListNeeded is the listing of the planner's assessLaneKeys, for a holder that lacks all keys of a full lane.
func BenchmarkListNeeded(b *testing.B) {
	keys := make([]backlog.LaneKey, backlog.MaxLaneKeys)
	for index := range keys {
		keys[index] = backlog.LaneKey{Position: keyspace.Position(index), Sequence: 1}
	}
	var lane backlog.PriorityLane
	lane.Add(keys, 1)
	for _, maxCount := range []int{1, 1024} {
		b.Run(fmt.Sprint(maxCount), func(b *testing.B) {
			for holder := newHolder(0); b.Loop(); {
				if count := len(lane.ListNeeded(holder, maxCount)); count != maxCount {
					b.Fatalf("listed %d keys, expected %d", count, maxCount)
				}
			}
		})
	}
}
