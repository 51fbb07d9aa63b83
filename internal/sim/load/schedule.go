package load

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// scheduleCalls yields the calls of one stream with their operation, keys and scheduled time.
func scheduleCalls(traffic scenario.Traffic, keys *KeySet, clock scenario.Clock, random *rand.Rand) iter.Seq[history.Call] {
	source := keys.findSpan(cmp.Or(traffic.From, traffic.Name))
	zipf := rand.NewZipf(random, traffic.Zipf, 1, source.Count-1) // nil without an exponent
	return func(yield func(history.Call) bool) {
		for offset := uint64(0); offset < traffic.Keys; {
			delay := time.Duration(float64(traffic.Duration) * float64(offset) / float64(traffic.Keys))
			call := history.Call{Operation: history.Provide, ScheduledAt: clock.ToWall(traffic.Start + delay)}
			if traffic.Operation == scenario.OperationRemove || traffic.Operation == scenario.OperationMixed && random.IntN(2) == 0 {
				call.Operation = history.Remove
			}
			end := min(traffic.Keys, offset+traffic.BatchSizes[random.IntN(len(traffic.BatchSizes))])
			for offset < end {
				index := offset % source.Count
				count := min(end-offset, source.Count-index)
				if zipf != nil {
					index, count = zipf.Uint64(), 1
				}
				call.Keys = append(call.Keys, history.Span{First: source.First + history.KeyID(index), Count: count})
				offset += count
			}
			if !yield(call) {
				return
			}
		}
	}
}
