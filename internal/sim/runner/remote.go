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
	case len(r.Nodes) != s.CountDaemons():
		return fmt.Errorf("%s: nodes.count or cluster.members is %d, but %d node roles are listed", s.Name, s.CountDaemons(), len(r.Nodes))
	case len(r.Loads) == 0:
		return fmt.Errorf("%s: no load role is listed", s.Name)
	}
	return nil
}

func runRemotely(ctx context.Context, s *scenario.Scenario, options Options) (*outcome, error) {
	roles := options.Roles
	if err := roles.validate(s); err != nil {
		return nil, err
	} else if s.IsCluster() && options.Bucket.URL == "" {
		return nil, fmt.Errorf("%s: a cluster on roles needs --bucket", s.Name)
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
		env.daemons = append(env.daemons, role.NodeClient(address))
	}
	env.startLoad = func(ctx context.Context, plan load.HTTPPlan) (loadController, error) {
		nodeIndex := plan.Plan.NodeIndex
		client, err := role.StartLoad(ctx, roles.Loads[nodeIndex%len(roles.Loads)], plan)
		return remoteLoad{client, roles.selectNodeRoles(s, nodeIndex), plan}, err
	}
	env.watchFaults = roles.watchFaults
	return coordinate(ctx, s, options, env, func() error { return context.Cause(ctx) })
}

var errNodeLost = errors.New("its machine is lost")

// nodeRoles is the roles of one node's daemons.
type nodeRoles []role.NodeClient

func (r Roles) selectNodeRoles(s *scenario.Scenario, nodeIndex int) (roles nodeRoles) {
	for _, address := range r.Nodes[nodeIndex*s.CountNodeDaemons():][:s.CountNodeDaemons()] {
		roles = append(roles, role.NodeClient(address))
	}
	return roles
}

// ProbeSwarms reports which swarm roles any of the machines can reach. It fails if none answers.
func (r nodeRoles) ProbeSwarms(ctx context.Context, addresses []string) (reachable []bool, err error) {
	for _, client := range r {
		results, probeErr := client.ProbeSwarms(ctx, addresses)
		if err = probeErr; err != nil {
			continue
		}
		for index, wasReached := range reachable {
			results[index] = results[index] || wasReached
		}
		// A second machine is enough to tell a fault of the first from one of the peers.
		isSecond := reachable != nil
		if reachable = results; isSecond || !slices.Contains(reachable, false) {
			break
		}
	}
	if reachable == nil {
		return nil, err
	}
	return reachable, nil
}

// chooseRole returns a role whose daemon runs, or else the last one.
func (r nodeRoles) chooseRole(ctx context.Context) role.NodeClient {
	for _, client := range r[:len(r)-1] {
		if isStarted, _ := client.IsStarted(ctx); isStarted {
			return client
		}
	}
	return r[len(r)-1]
}

// remoteLoad is the traffic of a node on other machines.
type remoteLoad struct {
	role.LoadClient
	roles nodeRoles
	plan  load.HTTPPlan
}

// Finish returns errNodeLost if the node's role is unreachable. It polls the role
// meanwhile, because a listing from a lost machine would wait for TCP's timeout.
func (l remoteLoad) Finish(ctx context.Context) (history.Listing, error) {
	if err := l.Stop(ctx); err != nil {
		return history.Listing{}, err
	}
	client := l.roles.chooseRole(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	checkNode := func() {
		if _, err := client.IsStarted(ctx); err != nil {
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
	listing, err := client.ListKeys(ctx, l.plan)
	if err != nil {
		checkNode()
		err = cmp.Or(context.Cause(ctx), err)
	}
	return listing, err
}
