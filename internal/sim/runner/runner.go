// Package runner runs a scenario and judges it. One coordinator serves all
// modes, which differ only in the environment that it is given: processes on
// this machine, roles on other machines, or goroutines in virtual time.
package runner

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/memory"
)

// Options says where a scenario runs.
type Options struct {
	// Directory receives the logs, and the data of nodes on this machine.
	Directory string
	// Progress receives a line for each tenth of an interval, and one for each fault.
	Progress io.Writer
	// Roles, if it lists any, replaces the processes on this machine.
	Roles Roles
	// NodeExecutable, if set, is another build of the simulator, which runs the daemons on this machine.
	NodeExecutable string
	// ProfileDirectory, if set, receives the CPU profiles of oracle.profile.
	ProfileDirectory string
	// Bucket is that of a cluster, which gets a new prefix in it. Without a URL, the bucket is in this process's memory.
	Bucket localcluster.Bucket
	// SaveDirectory, if set, holds the nodes' data and receives the end of the run. ResumeDirectory, if set, is one from which the run starts.
	SaveDirectory, ResumeDirectory string
	// PlainSweep runs the plain sweep even if no node missed the floor.
	PlainSweep bool
	// Inspect, if set, is called after the verdict, while the nodes and the peers still run.
	Inspect func(Deployment)

	// resumed is the content of ResumeDirectory.
	resumed *savedRun
	// wrapNetwork lets tests make a virtual node misbehave.
	wrapNetwork func(transport.Network) transport.Network
}

// Deployment is a finished run whose processes are still up.
type Deployment struct {
	Report     *report.Report
	NodeConfig keysweep.Config
	// Bootstrap is the multiaddrs of the bootstrap peers, with their IDs.
	Bootstrap []string
	// Nodes has the first daemon of each node.
	Nodes []node.Endpoint
}

// environment is what differs between the modes.
type environment struct {
	swarmConfig swarm.Config
	shards      []swarm.Shard
	// daemons has one entry for each node, or for each member of a cluster.
	daemons   []nodeController
	apiToken  string
	startLoad func(context.Context, load.HTTPPlan) (loadController, error)
	// virtualPeers is the only shard in virtual time, and otherwise nil.
	virtualPeers *memory.Shard
	// watchFaults, if set, records the faults that are applied from outside until its context ends.
	watchFaults func(context.Context, *coordinator) error
}

type nodeController interface {
	Start(context.Context, node.Config) (node.Endpoint, error)
	Apply(context.Context, node.Fault) error
	Measure(context.Context) (node.Measurement, error)
	Close()
}

type loadController interface {
	ReadCalls(ctx context.Context, offset int) ([]history.Call, error)
	ReachMilestone(context.Context, load.Arrival) error
	Finish(context.Context) (history.Listing, error)
	Close()
}

// Run runs s, and its second run if it has one. A run that fails after its
// first snapshot returns no error, but a report that did not pass.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	if options.SaveDirectory != "" || options.ResumeDirectory != "" {
		if err := checkSavable(s, options); err != nil {
			return nil, err
		}
	}
	if options.ResumeDirectory != "" {
		var err error
		if options.resumed, err = readSavedRun(options.ResumeDirectory); err == nil {
			s, err = options.resumed.adaptScenario(s)
		}
		if err != nil {
			return nil, fmt.Errorf("resume %s: %w", options.ResumeDirectory, err)
		}
	}
	if len(s.Compare.Set) == 0 {
		return runOnce(ctx, s, options)
	}
	second, err := s.Override(s.Compare.Set...)
	if err != nil {
		return nil, fmt.Errorf("compare.set: %w", err)
	}
	result, err := runOnce(ctx, s, options)
	if err != nil {
		return nil, err
	}
	options.Directory = filepath.Join(options.Directory, "second")
	secondResult, err := runOnce(ctx, second, options)
	if err != nil {
		return nil, fmt.Errorf("second run: %w", err)
	}
	result.Compare(secondResult, s.Compare)
	return result, nil
}

func runOnce(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	first, err := runNodes(ctx, s, options)
	if err != nil {
		return nil, err
	}
	result := first.report
	if first.abortCause == nil && (result.Floor.Node.Violations > 0 || options.PlainSweep) {
		fmt.Fprintln(options.Progress, "repeating the run with a plain sweep")
		second, err := runPlainSweep(ctx, first.scenario, options, first)
		if err != nil {
			return nil, fmt.Errorf("plain sweep: %w", err)
		}
		result.AddPlainSweep(second.Floor.Node)
	}
	return result, nil
}

func runNodes(ctx context.Context, s *scenario.Scenario, options Options) (*outcome, error) {
	switch {
	case len(options.Roles.Swarms) > 0:
		return runRemotely(ctx, s, options)
	case s.Mode == scenario.ModeVirtual:
		return runVirtually(ctx, s, options)
	default:
		return runLocally(ctx, s, options)
	}
}
