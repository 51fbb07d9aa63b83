package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/role"
	"github.com/keysweep/keysweep/internal/sim/runner"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// Testbed is a static network and one pinned daemon at a time, for the benchmarks of other packages.
type Testbed struct {
	comparison comparison
	peers      *child.Process
	daemon     *announcer
}

// NewTestbed starts the peers of config and reserves cores for the daemon. The peers have their own
// process, because their garbage collections would otherwise stall the callers whose latency is measured.
func NewTestbed(ctx context.Context, config swarm.Config, cores int) (_ *Testbed, err error) {
	t := &Testbed{comparison: comparison{config: config}}
	if t.comparison.workspace, err = newWorkspace(cores); err != nil {
		return nil, err
	}
	if t.peers, err = runner.StartSwarmProcess(ctx, t.comparison.getDataDir("swarm"), nil); err != nil {
		return nil, errors.Join(err, t.comparison.Close())
	}
	shard, err := role.OpenShard(ctx, t.peers.ReadyLine, config)
	if err != nil {
		return nil, errors.Join(err, t.Close())
	}
	if t.comparison.swarm, err = swarm.New(ctx, config, shard); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// StartDaemon runs "keysweep serve" on dataDir and returns its process ID. The
// announced address is fixed, because a new one costs a visit to every peer.
func (t *Testbed) StartDaemon(ctx context.Context, dataDir string, flags ...string) (pid int, err error) {
	c := &t.comparison
	bootstrap := c.swarm.Bootstrap()[0]
	t.daemon, err = newAnnouncer(c.startPinned(ctx, Keysweep, append([]string{
		node.ProgramCommand, "serve",
		"--data-dir=" + dataDir, "--api=" + loopbackAPI, "--listen=" + loopbackListen,
		fmt.Sprintf("--announce-addr=/ip4/127.0.0.1/tcp/%d", c.silentListener.Addr().(*net.TCPAddr).Port),
		fmt.Sprintf("--bootstrap=%s/p2p/%s", bootstrap.Addrs[0], bootstrap.ID),
	}, flags...)...))
	if err != nil {
		return 0, err
	}
	return t.daemon.Pid, nil
}

// StopDaemon sends signal to the daemon and waits for it to end.
func (t *Testbed) StopDaemon(signal syscall.Signal) { t.daemon.Terminate(signal) }

// Provide provides keys over HTTP. It is safe for concurrent use.
func (t *Testbed) Provide(ctx context.Context, keys []multihash.Multihash) error {
	return t.daemon.client.Provide(ctx, keys)
}

// Sync replaces the daemon's keys over HTTP, without the guard against shrinking.
func (t *Testbed) Sync(ctx context.Context, keys keyinput.Stream) (keysweep.SyncResult, error) {
	return t.daemon.client.Sync(ctx, keys, apiclient.SyncOptions{AllowShrink: true})
}

// GetStats returns the daemon's stats.
func (t *Testbed) GetStats(ctx context.Context) (keysweep.Stats, error) {
	return t.daemon.client.Stats(ctx)
}

// CountRecords returns how many records of the daemon's identity the peers have received.
func (t *Testbed) CountRecords(ctx context.Context) (int64, error) {
	if t.daemon == nil {
		return 0, nil // An empty store needs no earlier daemon for its ledger.
	}
	observation, err := t.comparison.swarm.Observe(ctx)
	return observation.Nodes[t.daemon.id].Records, err
}

// IsSampled reports whether the peers keep exact records of key.
func (t *Testbed) IsSampled(key []byte) bool { return t.comparison.config.IsSampled(key) }

// JudgeKeys judges keys, which must be sampled.
func (t *Testbed) JudgeKeys(ctx context.Context, keys []multihash.Multihash) (Verdict, error) {
	return (&keySample{keys: keys}).judgeKeys(ctx, t.comparison.swarm, t.daemon.id)
}

// Close kills the daemon and stops the peers.
func (t *Testbed) Close() error {
	if t.daemon != nil {
		t.StopDaemon(syscall.SIGKILL)
	}
	t.peers.Terminate(syscall.SIGKILL)
	return t.comparison.Close()
}
