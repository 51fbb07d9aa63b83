package runner

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/role"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
)

const (
	loopbackHost = "127.0.0.1"
	shardCommand = "local-swarm"
	// pairsPerProcess bounds peers times nodes, so that a swarm process has enough
	// file descriptors, and the swarm enough threads to compete with the nodes for CPU.
	pairsPerProcess = 1250
	// Each process holds the whole routing directory. Beyond manyProcesses they therefore grow, up to maxPairsPerProcess.
	manyProcesses      = 12
	maxPairsPerProcess = 5000
)

// ExitIfChild runs the child process that os.Args describes, if any, and exits.
// An executable that runs scenarios on real sockets calls it first.
func ExitIfChild() {
	switch arguments := os.Args[1:]; {
	case len(arguments) > 0 && arguments[0] == node.ProgramCommand:
		os.Exit(node.RunProgram(arguments[1:]))
	case len(arguments) == 2 && arguments[0] == shardCommand:
		if err := serveLocalSwarm(arguments[1]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

func serveLocalSwarm(directory string) error {
	listener, err := net.Listen("tcp", loopbackHost+":0")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // returns when the parent has ended
		cancel()
	}()
	fmt.Println(listener.Addr())
	return role.ServeSwarm(ctx, listener, sockets.Options{Directory: directory})
}

// StartSwarmProcess starts a child on cpus whose ReadyLine is the address for role.OpenShard.
func StartSwarmProcess(ctx context.Context, directory string, cpus []uint64, environment ...string) (*child.Process, error) {
	return child.Start(ctx, child.Options{Arguments: []string{shardCommand, directory}, LogPath: directory + ".log", CPUs: cpus, Environment: environment})
}

func runLocally(ctx context.Context, s *scenario.Scenario, options Options) (*outcome, error) {
	_, swarmCPUs, err := child.ReserveCPUs(s.CountDaemons() * s.Nodes.Cores)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	env := environment{
		swarmConfig: s.GetSwarmConfig(),
		startLoad:   func(_ context.Context, plan load.HTTPPlan) (loadController, error) { return load.StartHTTP(plan) },
	}
	env.swarmConfig.LinkBandwidth, env.swarmConfig.LinkDirectory = s.SumLimits().LinkBandwidth, options.Directory
	env.swarmConfig.ShardsShareCores = true
	for index := range countSwarmProcesses(s.Network.Peers * s.Nodes.Count) {
		directory := filepath.Join(options.Directory, fmt.Sprintf("swarm-%d", index))
		process, err := StartSwarmProcess(ctx, directory, swarmCPUs, tuneSwarm(s)...)
		if err != nil {
			return nil, err
		}
		defer process.Terminate(os.Kill)
		go func() { cancel(fmt.Errorf("swarm process %d ended: %s", index, process.DescribeExit())) }()
		shard, err := role.OpenShard(ctx, process.ReadyLine, env.swarmConfig)
		if err != nil {
			return nil, err
		}
		env.shards = append(env.shards, shard)
	}
	for index := range s.CountDaemons() {
		name := formatDaemonName(s, index)
		directory := filepath.Join(cmp.Or(options.SaveDirectory, options.Directory), name)
		if options.resumed != nil {
			if err := copySavedNode(directory, filepath.Join(options.ResumeDirectory, name)); err != nil {
				return nil, fmt.Errorf("copy the saved node: %w", err)
			}
		}
		env.daemons = append(env.daemons, &node.Process{
			Directory: directory, Host: loopbackHost, LocalIndex: index, Environment: shareCores(s), Executable: options.NodeExecutable,
		})
	}
	return coordinate(ctx, s, options, env, func() error { return context.Cause(ctx) })
}

func countSwarmProcesses(pairCount int) int {
	return max(min(1+(pairCount-1)/pairsPerProcess, manyProcesses), 1+(pairCount-1)/maxPairsPerProcess)
}

// tuneSwarm returns the environment of a swarm process. A heap of compact filters is large and cheap to collect.
func tuneSwarm(s *scenario.Scenario) []string {
	if !s.Network.CompactFilters {
		return nil
	}
	return []string{"GOGC=40"}
}

// shareCores returns the environment that divides this machine's cores among daemons that are not pinned.
func shareCores(s *scenario.Scenario) []string {
	if s.Nodes.Cores > 0 {
		return nil
	}
	return []string{fmt.Sprint("GOMAXPROCS=", max(1, runtime.GOMAXPROCS(0)/s.CountDaemons()))}
}
