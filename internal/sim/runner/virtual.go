package runner

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/memory"
)

// bubbleMutex allows one bubble at a time. Pebble keeps channels in global
// pools, and a channel may be used only in the bubble that made it.
var bubbleMutex sync.Mutex

type (
	networkFactory = func(self peer.ID, settings keysweep.Config) transport.Network
	loadStarter    = func(load.Plan) loadController
	// nodeFactory returns the node with index, and the function that starts its traffic.
	nodeFactory func(index int, newNetwork networkFactory) (nodeController, loadStarter)
)

func runVirtually(ctx context.Context, s *scenario.Scenario, options Options) (*outcome, error) {
	logFile, err := os.Create(filepath.Join(options.Directory, "nodes.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	logger := slog.New(slog.NewTextHandler(logFile, nil))
	return runInBubble(ctx, s, options, func(index int, newNetwork networkFactory) (nodeController, loadStarter) {
		virtual := &node.Virtual{NewNetwork: newNetwork, Logger: logger.With("node", index)}
		return virtual, func(plan load.Plan) loadController { return load.Start(plan, virtual) }
	})
}

func runInBubble(ctx context.Context, s *scenario.Scenario, options Options, newNode nodeFactory) (result *outcome, err error) {
	bubbleMutex.Lock()
	defer bubbleMutex.Unlock()
	defer drainPools()
	// Little runs in parallel in virtual time, and waking other cores doubles the cost of a visit.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))

	startedAt := time.Now()
	// synctest has no entry point outside tests, but needs nothing from its argument.
	synctest.Test(new(testing.T), func(*testing.T) {
		result, err = coordinateInBubble(s, options, newNode, func() error { return context.Cause(ctx) })
	})
	if result != nil {
		result.report.Setup.ElapsedRealSeconds = time.Since(startedAt).Seconds()
	}
	return result, err
}

// drainPools empties every sync.Pool, which takes two collections.
func drainPools() {
	runtime.GC()
	runtime.GC()
}

func coordinateInBubble(s *scenario.Scenario, options Options, newNode nodeFactory, checkInterrupt func() error) (*outcome, error) {
	config := s.GetSwarmConfig()
	shard, err := memory.NewShard(config)
	if err != nil {
		return nil, fmt.Errorf("start peers: %w", err)
	}
	defer shard.Close()
	newNetwork := func(self peer.ID, settings keysweep.Config) transport.Network {
		var network transport.Network = shard.NewNetwork(self, wire.Config{
			MaxConnections: settings.MaxConnections, MaxDialRate: settings.MaxDialRate, MaxBandwidth: max(settings.MaxBandwidth, s.Nodes.LinkBandwidth),
			DialTimeout: settings.DialTimeout, RPCTimeout: settings.RPCTimeout,
			IdleTimeout: min(settings.Interval/100, 5*time.Second), ProgressPeriod: min(settings.Grace()/120, settings.RPCTimeout),
		})
		if s.Nodes.LinkBandwidth > 0 {
			network = hiddenLink{network}
		}
		if options.wrapNetwork != nil {
			return options.wrapNetwork(network)
		}
		return network
	}
	var loadStarters []loadStarter
	env := environment{swarmConfig: config, shards: []swarm.Shard{shard}, virtualPeers: shard}
	env.startLoad = func(_ context.Context, plan load.HTTPPlan) (loadController, error) {
		return loadStarters[plan.Plan.NodeIndex](plan.Plan), nil
	}
	for index := range s.Nodes.Count {
		controller, startLoad := newNode(index, newNetwork)
		env.daemons, loadStarters = append(env.daemons, controller), append(loadStarters, startLoad)
	}
	return coordinate(context.Background(), s, options, env, checkInterrupt)
}

// hiddenLink is a network whose bandwidth limit stands for a slow link, of which the node is not told.
type hiddenLink struct{ transport.Network }

// Usage implements transport.Network.
func (l hiddenLink) Usage() transport.Usage {
	usage := l.Network.Usage()
	// The sender derives a session limit from the bandwidth, which would reveal it.
	usage.MaxBandwidth, usage.MaxSessions = 0, usage.MaxConnections
	// Unlike a real link, this one does not carry the handshakes.
	usage.OverheadBytes = 0
	return usage
}
