package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/procfs"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/cli"
	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/cputime"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// ProgramCommand is the first argument with which the executable must call RunProgram.
const ProgramCommand = "keysweep"

const statsTimeout = time.Second

// injectedFaults is the faults that a daemon applies to itself.
type injectedFaults struct {
	DiskFault
	UnreachableMembers []string
}

// RunProgram runs the keysweep program with the injectedFaults values on standard input.
func RunProgram(arguments []string) (exitCode int) {
	var injector faultInjector
	memberLinks := isolator{dial: daemon.DialMember}
	go func() {
		for decoder := json.NewDecoder(os.Stdin); ; {
			var faults injectedFaults
			if decoder.Decode(&faults) != nil {
				os.Exit(1) // the parent has ended
			}
			injector.fault.Store(&faults.DiskFault)
			memberLinks.setUnreachable(faults.UnreachableMembers)
			_ = child.Acknowledge() // The parent reports a missing one.
		}
	}()
	return cli.Main(arguments, injector.wrapFS(vfs.Default), memberLinks.dialMember)
}

// Process supervises one "keysweep serve" process. It is safe for concurrent use.
type Process struct {
	// Directory holds the data directory and the log.
	Directory string
	// Host is the IPv4 address on which the node listens.
	Host string
	// LocalIndex numbers the nodes of this machine. It selects the cores of a pinned node.
	LocalIndex int
	// Environment is added to the daemon's.
	Environment []string
	// Executable is the build of the simulator whose daemon runs. Empty is the current executable.
	Executable string

	peakSockets atomic.Int64
	watchers    sync.WaitGroup

	mutex             sync.Mutex
	daemon            *child.Process
	faults            injectedFaults
	pendingFaultCount int
	// bucket is nil outside a cluster.
	bucket                *memberBucket
	client                *apiclient.Client
	endpoint              Endpoint
	paused                bool
	ledger                ledgerEditor
	cpuTime, startCPUTime time.Duration
	coreTimes             cputime.Times
}

// Start starts the node unless it is running.
func (p *Process) Start(ctx context.Context, config Config) (endpoint Endpoint, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	dataDirectory := p.getDataDirectory()
	if _, err := os.Stat(dataDirectory); err == nil && config.Previous == (Endpoint{}) {
		return endpoint, fmt.Errorf("%s holds the keys of an earlier run, use a new directory", dataDirectory)
	}
	if p.daemon != nil {
		return p.endpoint, nil
	}
	if err := p.ledger.applyEdit(vfs.Default, dataDirectory, config.Ledger); err != nil {
		return endpoint, err
	}
	if endpoint = config.Previous; endpoint == (Endpoint{}) {
		if endpoint, err = chooseEndpoint(p.Host, config.Member != nil); err != nil {
			return endpoint, err
		}
	}
	if p.client, err = apiclient.New(endpoint.GetAPIAddress(), config.APIToken); err != nil {
		return endpoint, err
	}
	if err := os.MkdirAll(p.Directory, 0o700); err != nil {
		return endpoint, err
	}
	if config.Member != nil && p.bucket == nil {
		if p.bucket, err = startMemberBucket(config); err != nil {
			return endpoint, err
		}
	}
	if endpoint, err = p.startDaemon(ctx, config, endpoint); err != nil || len(p.faults.UnreachableMembers) == 0 {
		return endpoint, err
	}
	return endpoint, p.sendFaults()
}

func (p *Process) getDataDirectory() string { return filepath.Join(p.Directory, "data") }

func (p *Process) startDaemon(ctx context.Context, config Config, endpoint Endpoint) (Endpoint, error) {
	coreCount := config.Scenario.Nodes.Cores
	cpus, _, err := child.ReserveCPUs((p.LocalIndex + 1) * coreCount)
	if err != nil {
		return endpoint, err
	}
	options := child.Options{
		Executable: p.Executable,
		Arguments:  buildArguments(config, endpoint, p.getDataDirectory()),
		// A scenario's gateway addresses have no server.
		Environment: append([]string{"KEYSWEEP_API_TOKEN=" + config.APIToken, "KEYSWEEP_GATEWAY_CHECK_PERIOD=0"}, p.Environment...),
		LogPath:     filepath.Join(p.Directory, "log"),
		CPUs:        cpus[p.LocalIndex*coreCount:],
	}
	if config.Member != nil {
		arguments, err := prepareMember(config, endpoint, p.Directory)
		if err != nil {
			return endpoint, err
		}
		options.Arguments, options.Environment = append(options.Arguments, arguments...), append(options.Environment, p.bucket.ListVariables()...)
	}
	daemon, err := child.Start(ctx, options)
	if err != nil {
		return endpoint, err
	}
	endpoint.PeerID, err = parsePeerID(daemon.ReadyLine)
	p.daemon, p.endpoint, p.startCPUTime, p.pendingFaultCount = daemon, endpoint, p.cpuTime, 0
	p.faults.DiskFault, p.coreTimes = DiskFault{}, cputime.ReadTimes(daemon.Pid)
	p.watchers.Go(func() { p.watchSockets(daemon, endpoint) })
	return endpoint, err
}

// GetAPIAddress returns the HOST:PORT of the HTTP API.
func (e Endpoint) GetAPIAddress() string { return net.JoinHostPort(e.Host, strconv.Itoa(e.APIPort)) }

func chooseEndpoint(host string, isMember bool) (Endpoint, error) {
	ports, err := child.ChoosePorts(host, 3)
	if err != nil {
		return Endpoint{}, err
	}
	endpoint := Endpoint{Host: host, APIPort: ports[0], ListenPort: ports[1]}
	if isMember {
		endpoint.MemberPort = ports[2]
	}
	return endpoint, nil
}

func buildArguments(config Config, endpoint Endpoint, dataDirectory string) []string {
	settings := config.Scenario.GetNodeConfig()
	arguments := []string{
		ProgramCommand, "serve",
		fmt.Sprintf("--interval=%v", settings.Interval),
		fmt.Sprintf("--record-ttl=%v", settings.RecordTTL),
		fmt.Sprintf("--max-connections=%d", settings.MaxConnections),
		fmt.Sprintf("--max-dial-rate=%g", settings.MaxDialRate),
		fmt.Sprintf("--max-bandwidth=%d", settings.MaxBandwidth),
		fmt.Sprintf("--dial-timeout=%v", settings.DialTimeout),
		fmt.Sprintf("--rpc-timeout=%v", settings.RPCTimeout),
		"--data-dir=" + dataDirectory, "--api=" + endpoint.GetAPIAddress(), fmt.Sprintf("--listen=/ip4/%s/tcp/%d", endpoint.Host, endpoint.ListenPort),
	}
	if settings.Holders != 0 {
		arguments = append(arguments, fmt.Sprintf("--holders=%d", settings.Holders))
	}
	for _, address := range config.Bootstrap {
		arguments = append(arguments, "--bootstrap="+address)
	}
	if config.Member == nil { // A member has them in --providers.
		for _, address := range config.Scenario.Nodes.AnnounceAddrs {
			arguments = append(arguments, "--announce-addr="+address)
		}
	}
	return arguments
}

func parsePeerID(readyLine string) (peer.ID, error) {
	var api, id string
	if _, err := fmt.Sscanf(readyLine, "keysweep ready api=%s peer=%s", &api, &id); err != nil {
		return "", fmt.Errorf("parse %q: %w", readyLine, err)
	}
	return peer.Decode(id)
}

// Apply applies or undoes a fault.
func (p *Process) Apply(_ context.Context, fault Fault) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	daemon, action := p.daemon, fault.Event.Action
	if action == scenario.ActionIsolate {
		p.faults.UnreachableMembers = fault.UnreachableMembers
	} else if action.TargetsBucket() && p.bucket != nil {
		p.bucket.applyFault(fault)
		return nil
	}
	if daemon == nil {
		return nil // the machine was restarted, and the node will be
	}
	if daemon.HasExited() {
		return fmt.Errorf("the node crashed: %s", daemon.DescribeExit())
	}
	switch action {
	case scenario.ActionKill, scenario.ActionDestroy, scenario.ActionWipe:
		p.daemon = nil
		if daemon.Terminate(os.Kill); action == scenario.ActionWipe {
			return os.RemoveAll(p.getDataDirectory())
		}
	case scenario.ActionStop:
		p.daemon = nil
		if !daemon.Terminate(syscall.SIGTERM) {
			return fmt.Errorf("the node did not shut down cleanly: %s", daemon.DescribeExit())
		}
	case scenario.ActionPause:
		if p.paused = fault.Active; p.paused {
			return daemon.Signal(syscall.SIGSTOP)
		}
		return daemon.Signal(syscall.SIGCONT)
	case scenario.ActionIsolate:
		return p.sendFaults()
	default:
		p.faults.DiskFault = fault.getDiskFault()
		return p.sendFaults()
	}
	return nil
}

// sendFaults returns once the daemon has applied p.faults, unless it is paused. It requires p.mutex.
func (p *Process) sendFaults() error {
	if err := json.NewEncoder(p.daemon.Stdin).Encode(p.faults); err != nil {
		return err
	}
	if p.pendingFaultCount++; p.paused {
		return nil
	}
	count := p.pendingFaultCount
	p.pendingFaultCount = 0
	return p.daemon.WaitForAcknowledgements(count)
}

// Measure returns the node's state. Sockets, memory and CPU time are zero without /proc.
func (p *Process) Measure(ctx context.Context) (Measurement, error) {
	if !p.mutex.TryLock() {
		return Measurement{}, nil // the node is starting or stopping
	}
	measurement, client := p.measureProcess()
	isMember := p.bucket != nil
	p.mutex.Unlock()
	if client == nil {
		return measurement, nil
	}
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	// Each request to a member may wait for the other members for most of the timeout.
	var statusRequest sync.WaitGroup
	if isMember {
		statusRequest.Go(func() {
			if status, err := client.GetClusterStatus(ctx); err == nil {
				measurement.Cluster = &status
			}
		})
	}
	if stats, err := client.Stats(ctx); err == nil {
		measurement.Stats = &stats
	}
	statusRequest.Wait()
	return measurement, nil
}

// measureProcess also returns the API client if the node can answer.
func (p *Process) measureProcess() (Measurement, *apiclient.Client) {
	measurement := Measurement{PeakSockets: int(p.peakSockets.Swap(0)), CPUTime: p.cpuTime}
	if p.daemon == nil {
		return measurement, nil
	}
	if p.daemon.HasExited() {
		measurement.Crash = p.daemon.DescribeExit()
		return measurement, nil
	}
	if process, err := procfs.NewProc(p.daemon.Pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			p.cpuTime = p.startCPUTime + time.Duration(stat.CPUTime()*float64(time.Second))
			measurement.RSSBytes, measurement.CPUTime = int64(stat.ResidentMemory()), p.cpuTime
		}
		if status, err := process.NewStatus(); err == nil {
			measurement.Cores = len(status.CpusAllowedList)
		}
	}
	coreTimes := cputime.ReadTimes(p.daemon.Pid)
	measurement.CoreTimes, p.coreTimes = coreTimes.Subtract(p.coreTimes), coreTimes
	if p.paused {
		return measurement, nil
	}
	return measurement, p.client
}

// GetEndpoint returns the result of the last Start.
func (p *Process) GetEndpoint() Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.endpoint
}

// IsStarted reports whether Start was called since the last kill or stop.
func (p *Process) IsStarted(context.Context) (bool, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.daemon != nil, nil
}

// Close kills the node.
func (p *Process) Close() {
	_ = p.Apply(context.Background(), KillFault) // fails only if it has crashed
	p.watchers.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bucket != nil {
		p.bucket.Close()
	}
}
