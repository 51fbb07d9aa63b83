package load

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const (
	// bulkConcurrency is for each daemon of the node.
	bulkConcurrency = 4
	// maxOpenLoopCalls bounds the unanswered calls of a stream. Further calls start late, which counts as latency.
	maxOpenLoopCalls = 64
	// maxMemberOpenLoopCalls replaces it for each member of a cluster, where every call waits for the bucket.
	maxMemberOpenLoopCalls = 512
	retryDelay             = time.Second
)

// Target is the node under load. A refusal wraps keysweep.ErrOverloaded.
type Target interface {
	Provide(ctx context.Context, keys []multihash.Multihash, options keysweep.ProvideOptions) error
	Remove(ctx context.Context, keys []multihash.Multihash) error
	ReplaceDataset(ctx context.Context, name string, keys []multihash.Multihash) error
	RemoveDataset(ctx context.Context, name string) error
	Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error]
}

// Plan is the traffic for one node.
type Plan struct {
	Scenario  *scenario.Scenario
	NodeIndex int
	Clock     scenario.Clock
	// SavedStreamCount is the leading streams that an earlier run has sent.
	SavedStreamCount int
}

// Generator runs a Plan.
type Generator struct {
	plan     Plan
	target   Target
	keys     *KeySet
	schedule scenario.Schedule
	cancel   context.CancelFunc
	streams  sync.WaitGroup

	mutex sync.Mutex
	calls []history.Call
}

// Start begins to send the plan's traffic to target.
func Start(plan Plan, target Target) *Generator {
	ctx, cancel := context.WithCancel(context.Background())
	generator := &Generator{plan: plan, target: target, keys: NewKeySet(plan.Scenario, plan.NodeIndex), schedule: scenario.NewSchedule(plan.Scenario), cancel: cancel}
	for index, traffic := range plan.Scenario.Traffic {
		if index >= plan.SavedStreamCount && traffic.Nodes.Contains(plan.NodeIndex) {
			random := rand.New(rand.NewPCG(plan.Scenario.Seed, uint64(plan.NodeIndex)<<32|uint64(index)))
			generator.streams.Go(func() { generator.runStream(ctx, index, random) })
		}
	}
	return generator
}

func (g *Generator) runStream(ctx context.Context, streamIndex int, random *rand.Rand) {
	traffic := g.plan.Scenario.Traffic[streamIndex]
	origin, err := g.schedule.WaitForTime(ctx, traffic.After)
	if err != nil {
		return
	}
	if traffic.Start += origin; traffic.Operation == scenario.OperationDatasets {
		g.runDatasetStream(ctx, streamIndex, traffic, random)
		return
	}
	isBulk := traffic.Duration == 0
	var group errgroup.Group
	group.SetLimit(max(maxOpenLoopCalls, maxMemberOpenLoopCalls*g.plan.Scenario.Cluster.Members))
	if isBulk {
		group.SetLimit(bulkConcurrency * g.plan.Scenario.CountNodeDaemons())
	}
	for call := range scheduleCalls(traffic, g.keys, g.plan.Clock, random) {
		if scenario.SleepUntil(ctx, call.ScheduledAt) != nil {
			break
		}
		call.Stream = streamIndex
		if isBulk {
			call.ScheduledAt = time.Time{}
		}
		group.Go(func() error {
			for g.sendCall(ctx, call) != history.Acknowledged && isBulk {
				if err := scenario.SleepUntil(ctx, time.Now().Add(retryDelay)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	_ = group.Wait() // the only error is that of ctx
}

// makeKeys returns the keys of call. It sets call.SampledKeys, and moves identity multihashes from call.Keys to call.SkippedKeys.
func (g *Generator) makeKeys(call *history.Call) []multihash.Multihash {
	keys := make([]multihash.Multihash, 0, call.CountKeys())
	swarmConfig := g.plan.Scenario.GetSwarmConfig()
	var spans []history.Span
	for _, span := range call.Keys {
		first := span.First
		for id := span.First; id < span.End(); id++ {
			key := g.keys.MakeKey(id)
			keys = append(keys, key)
			if key[0] == multihash.IDENTITY {
				spans, first = append(spans, history.Span{First: first, Count: uint64(id - first)}), id+1
				call.SkippedKeys++
			} else if swarmConfig.IsSampled(key) {
				call.SampledKeys = append(call.SampledKeys, id)
			}
		}
		spans = append(spans, history.Span{First: first, Count: uint64(span.End() - first)})
	}
	call.Keys = slices.DeleteFunc(spans, func(span history.Span) bool { return span.Count == 0 })
	return keys
}

func (g *Generator) sendCall(ctx context.Context, call history.Call) history.Outcome {
	keys := g.makeKeys(&call)
	return g.recordCall(ctx, call, func() error {
		if call.Operation == history.Remove {
			return g.target.Remove(ctx, keys)
		}
		return g.target.Provide(ctx, keys, keysweep.ProvideOptions{Priority: g.plan.Scenario.Traffic[call.Stream].Priority})
	}).Outcome
}

// recordCall completes call with the times and the outcome of send, and records it.
func (g *Generator) recordCall(ctx context.Context, call history.Call, send func() error) history.Call {
	call.InvokedAt, call.IsSharded = time.Now(), g.plan.Scenario.IsCluster()
	switch err := send(); {
	case err == nil:
		call.Outcome = history.Acknowledged
	case errors.Is(err, keysweep.ErrOverloaded):
		call.Outcome, call.Error = history.Refused, err.Error()
	case ctx.Err() != nil:
		call.Outcome = history.Canceled
	default:
		call.Outcome, call.Error = history.Failed, err.Error()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	call.ReturnedAt = time.Now()
	g.calls = append(g.calls, call)
	return call
}

// ReadCalls returns the finished calls from offset on, in the order in which they returned.
func (g *Generator) ReadCalls(_ context.Context, offset int) ([]history.Call, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if offset < 0 || offset > len(g.calls) {
		return nil, fmt.Errorf("offset is %d, must be from 0 to %d", offset, len(g.calls))
	}
	return slices.Clone(g.calls[offset:]), nil
}

// Finish stops the traffic and returns the keys that the node lists as saved.
func (g *Generator) Finish(ctx context.Context) (history.Listing, error) {
	g.Close()
	return listKeys(ctx, g.target, g.keys)
}

// Arrival is a milestone that the run has reached.
type Arrival struct {
	Name string
	At   time.Duration
}

// ReachMilestone starts the streams that follow a milestone.
func (g *Generator) ReachMilestone(_ context.Context, arrival Arrival) error {
	if _, isKnown := g.schedule[arrival.Name]; !isKnown {
		return fmt.Errorf("milestone %q is not in the scenario", arrival.Name)
	}
	if _, wasReached := g.schedule.GetTime(arrival.Name); !wasReached {
		g.schedule.Reach(arrival.Name, arrival.At)
	}
	return nil
}

// Close stops the traffic.
func (g *Generator) Close() {
	g.cancel()
	g.streams.Wait()
}
