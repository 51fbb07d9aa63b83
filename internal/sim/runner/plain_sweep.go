package runner

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/plainsweep"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// plainSweepShare is the share of a node's dials, bytes and connections that the plain sweep gets.
const plainSweepShare = 0.8

// runPlainSweep repeats a run in virtual time, without its node faults, with a plain sweep in place of each node.
// Each sweep gets the keys that its node accepted, at the same times.
func runPlainSweep(ctx context.Context, original *scenario.Scenario, options Options, first *outcome) (*report.Report, error) {
	s := *original
	s.Mode, s.Oracle.Profile = scenario.ModeVirtual, false
	s.Events = slices.DeleteFunc(slices.Clone(s.Events), func(event scenario.Event) bool { return event.Action.TargetsNodes() })
	s.Nodes, s.Cluster = s.SumLimits(), scenario.Cluster{}
	s.Nodes.MaxDialRate *= plainSweepShare
	s.Nodes.MaxBandwidth, s.Nodes.LinkBandwidth = int64(math.Ceil(plainSweepShare*float64(max(s.Nodes.MaxBandwidth, s.Nodes.LinkBandwidth)))), 0
	second, err := runInBubble(ctx, &s, Options{Directory: options.Directory, Progress: io.Discard}, func(index int, newNetwork networkFactory) (nodeController, loadStarter) {
		sweeper := &sweepNode{newNetwork: newNetwork}
		return sweeper, func(plan load.Plan) loadController {
			return sweeper.replayCalls(plan, first.calls[index], plan.Clock.Start.Sub(first.startedAt))
		}
	})
	if err != nil {
		return nil, err
	}
	return second.report, second.abortCause
}

// sweepNode is the nodeController and the loadController of a plain sweep.
type sweepNode struct {
	newNetwork networkFactory
	sweep      *plainsweep.Sweep
	calls      []history.Call
	ctx        context.Context
	cancel     context.CancelFunc
	workers    sync.WaitGroup
}

func (n *sweepNode) Start(ctx context.Context, config node.Config) (node.Endpoint, error) {
	n.ctx, n.cancel = context.WithCancel(ctx)
	self, settings, err := config.GetVirtualSettings()
	if err != nil {
		return node.Endpoint{}, err
	}
	network := n.newNetwork(self, settings)
	n.sweep = plainsweep.New(plainsweep.Config{
		Network: network, Bootstrap: settings.Bootstrap, Interval: settings.Interval, Grace: settings.Grace(),
		Connections: plainSweepShare * float64(settings.MaxConnections),
	})
	n.workers.Go(func() {
		defer network.Close()
		n.sweep.Run(n.ctx)
	})
	return node.Endpoint{PeerID: self}, nil
}

// replayCalls applies each acknowledged call at the time of its return, plus offset.
func (n *sweepNode) replayCalls(plan load.Plan, calls []history.Call, offset time.Duration) loadController {
	for _, call := range calls {
		call.InvokedAt, call.ReturnedAt = call.InvokedAt.Add(offset).Round(0), call.ReturnedAt.Add(offset).Round(0)
		n.calls = append(n.calls, call)
	}
	keys := load.NewKeySet(plan.Scenario, plan.NodeIndex)
	n.workers.Go(func() {
		for _, call := range n.calls {
			if call.Outcome != history.Acknowledged || scenario.SleepUntil(n.ctx, call.ReturnedAt) != nil {
				continue
			}
			for _, span := range call.Keys {
				for id := span.First; id < span.End(); id++ {
					n.sweep.SetSaved(keys.MakeKey(id), call.Operation == history.Provide)
				}
			}
		}
	})
	return n
}

func (n *sweepNode) ReadCalls(_ context.Context, offset int) ([]history.Call, error) {
	return n.calls[offset:sort.Search(len(n.calls), func(index int) bool { return n.calls[index].ReturnedAt.After(time.Now()) })], nil
}

func (*sweepNode) ReachMilestone(context.Context, load.Arrival) error { return errors.ErrUnsupported }

func (*sweepNode) Finish(context.Context) (history.Listing, error) {
	return history.Listing{}, errors.ErrUnsupported
}

func (*sweepNode) Apply(context.Context, node.Fault) error { return errors.ErrUnsupported }

func (*sweepNode) Measure(context.Context) (node.Measurement, error) { return node.Measurement{}, nil }

func (n *sweepNode) Close() {
	n.cancel()
	n.workers.Wait()
}
