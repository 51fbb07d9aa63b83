package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/role"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// Roles lists the HOST:PORT of the processes of a run on many machines.
type Roles struct {
	Swarms, Nodes, Loads []string
	// ClockTolerance bounds the clock offset plus the one-way latency between any two machines.
	ClockTolerance time.Duration
}

func (r Roles) validate(s *scenario.Scenario) error {
	switch {
	case s.Mode != scenario.ModeSockets || len(s.Compare.Set) > 0:
		return fmt.Errorf("%s: roles serve one run with mode %s, and no compare section", s.Name, scenario.ModeSockets)
	case len(r.Nodes) != s.Nodes.Count:
		return fmt.Errorf("%s: nodes.count is %d, but %d node roles are listed", s.Name, s.Nodes.Count, len(r.Nodes))
	case len(r.Loads) == 0:
		return fmt.Errorf("%s: no load role is listed", s.Name)
	}
	return nil
}

func runRemotely(ctx context.Context, s *scenario.Scenario, options Options) (*outcome, error) {
	roles := options.Roles
	if err := roles.validate(s); err != nil {
		return nil, err
	}
	env := environment{swarmConfig: s.GetSwarmConfig(), shards: make([]swarm.Shard, len(roles.Swarms)), apiToken: rand.Text()}
	env.swarmConfig.ClockTolerance = roles.ClockTolerance
	roles.Swarms = slices.Clone(roles.Swarms)
	var group errgroup.Group
	for index, address := range options.Roles.Swarms {
		group.Go(func() error {
			// Peers are matched with their machine by its IP address.
			resolved, err := net.ResolveTCPAddr("tcp4", address)
			if err != nil {
				return err
			}
			roles.Swarms[index] = resolved.String()
			env.shards[index], err = role.OpenShard(ctx, resolved.String(), env.swarmConfig)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("swarm role: %w", err)
	}
	for _, address := range roles.Nodes {
		env.nodes = append(env.nodes, role.NodeClient(address))
	}
	env.startLoad = func(ctx context.Context, plan load.HTTPPlan) (loadController, error) {
		nodeIndex := plan.Plan.NodeIndex
		client, err := role.StartLoad(ctx, roles.Loads[nodeIndex%len(roles.Loads)], plan)
		return remoteLoad{client, role.NodeClient(roles.Nodes[nodeIndex]), plan}, err
	}
	env.watchFaults = roles.watchFaults
	return coordinate(ctx, s, options, env, func() error { return context.Cause(ctx) })
}

var errNodeLost = errors.New("its machine is lost")

// remoteLoad is the traffic of a node on another machine.
type remoteLoad struct {
	role.LoadClient
	node role.NodeClient
	plan load.HTTPPlan
}

// Finish returns errNodeLost if the node's role is unreachable. It polls the role
// meanwhile, because a listing from a lost machine would wait for TCP's timeout.
func (l remoteLoad) Finish(ctx context.Context) (history.Listing, error) {
	if err := l.Stop(ctx); err != nil {
		return history.Listing{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	checkNode := func() {
		if _, err := l.node.IsStarted(ctx); err != nil {
			cancel(errNodeLost)
		}
	}
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel(nil)
	poller.Go(func() {
		for scenario.SleepUntil(ctx, time.Now().Add(pollPeriod)) == nil {
			checkNode()
		}
	})
	listing, err := l.node.ListKeys(ctx, l.plan)
	if err != nil {
		checkNode()
		err = cmp.Or(context.Cause(ctx), err)
	}
	return listing, err
}
