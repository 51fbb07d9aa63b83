package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const callsPerPart = 4

// runDatasetStream cuts the keys of a stream into parts, and replaces or removes datasets of two parts each. It repeats
// every call until it is acknowledged, so it knows which parts the call drops, and records them as a remove.
func (g *Generator) runDatasetStream(ctx context.Context, streamIndex int, traffic scenario.Traffic, random *rand.Rand) {
	source, partKeys := g.keys.findSpan(traffic.Name), traffic.BatchSizes[0]
	partCount := int(source.Count / partKeys)
	datasets, holderCounts := make([][]history.Span, max(1, partCount/2)), map[history.Span]int{}
	drawPart := func() history.Span {
		return history.Span{First: source.First + history.KeyID(uint64(random.IntN(partCount))*partKeys), Count: partKeys}
	}
	for step := range callsPerPart * partCount {
		scheduledAt := g.plan.Clock.ToWall(traffic.Start + traffic.Duration/time.Duration(callsPerPart*partCount)*time.Duration(step))
		index := random.IntN(len(datasets))
		var held, dropped []history.Span
		if datasets[index] == nil || random.IntN(3) > 0 {
			held = slices.Compact([]history.Span{drawPart(), drawPart()})
		}
		for _, part := range held {
			holderCounts[part]++
		}
		for _, part := range datasets[index] {
			if holderCounts[part]--; holderCounts[part] == 0 {
				dropped = append(dropped, part)
			}
		}
		datasets[index] = held
		for isAcknowledged := false; !isAcknowledged; scheduledAt = time.Now().Add(retryDelay) {
			if scenario.SleepUntil(ctx, scheduledAt) != nil {
				return
			}
			isAcknowledged = g.changeDataset(ctx, fmt.Sprint(traffic.Name, "/", index), streamIndex, held, dropped) == history.Acknowledged
		}
	}
}

// changeDataset replaces the dataset name by held, or removes it if held is empty.
func (g *Generator) changeDataset(ctx context.Context, name string, streamIndex int, held, dropped []history.Span) history.Outcome {
	provide := history.Call{Stream: streamIndex, Operation: history.Provide, Keys: held}
	remove := history.Call{Stream: streamIndex, Operation: history.Remove, Keys: dropped}
	keys, _ := g.makeKeys(&provide), g.makeKeys(&remove)
	if len(held) == 0 {
		return g.recordCall(ctx, remove, func() error {
			// An earlier attempt may have removed it.
			if err := g.target.RemoveDataset(ctx, name); !errors.Is(err, keysweep.ErrNoDataset) {
				return err
			}
			return nil
		}).Outcome
	}
	provide = g.recordCall(ctx, provide, func() error { return g.target.ReplaceDataset(ctx, name, keys) })
	if len(dropped) > 0 && provide.MayHaveEffect() {
		remove.Outcome, remove.Error, remove.InvokedAt, remove.IsSharded = provide.Outcome, provide.Error, provide.InvokedAt, provide.IsSharded
		g.mutex.Lock()
		defer g.mutex.Unlock()
		remove.ReturnedAt = time.Now()
		g.calls = append(g.calls, remove)
	}
	return provide.Outcome
}
