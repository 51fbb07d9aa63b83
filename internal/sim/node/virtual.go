package node

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"golang.org/x/sys/unix"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/network/transport"
	keysweepnode "github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const virtualDataDirectory = "/data"

// Virtual is an announcer on an in-memory network and an in-memory
// file system. Start, Apply and Close must not overlap; the rest may.
type Virtual struct {
	// NewNetwork returns the network for one start of the node.
	NewNetwork func(self peer.ID, config keysweepnode.Config) transport.Network
	Logger     *slog.Logger

	fs          *vfs.MemFS
	linkMutex   sync.Mutex
	random      *rand.Rand
	injector    faultInjector
	ledger      ledgerEditor
	clockOffset atomic.Int64
	running     atomic.Pointer[instance]
}

// linkLockedFS keeps MemFS.Link from running during MemFS.CrashClone, which would deadlock.
type linkLockedFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (fs linkLockedFS) Link(oldName, newName string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.FS.Link(oldName, newName)
}

type instance struct {
	announcer *keysweepnode.Node
	gate      *gate
}

// GetVirtualSettings returns the identity and the settings of a node in virtual time.
func (c Config) GetVirtualSettings() (peer.ID, keysweepnode.Config, error) {
	settings := c.Scenario.GetNodeConfig()
	for _, address := range c.Bootstrap {
		info, err := peer.AddrInfoFromString(address)
		if err != nil {
			return "", settings, err
		}
		settings.Bootstrap = append(settings.Bootstrap, *info)
	}
	// The ID has the length of an Ed25519 one, so that records have their real size.
	digest, err := multihash.Sum(fmt.Appendf(nil, "node %d %d", c.Scenario.Seed, c.Index), multihash.SHA2_512, 36)
	return peer.ID(digest), settings, err
}

// Start starts the node.
func (v *Virtual) Start(_ context.Context, config Config) (Endpoint, error) {
	if v.fs == nil {
		v.fs, v.random = vfs.NewMem(), rand.New(rand.NewPCG(config.Scenario.Seed, uint64(config.Index)))
		// A crashable file system copies a whole file at each sync.
		if slices.ContainsFunc(config.Scenario.Events, func(event scenario.Event) bool {
			return event.Action == scenario.ActionKill && event.Nodes.Contains(config.Index)
		}) {
			v.fs = vfs.NewCrashableMem()
		}
	}
	if err := v.ledger.applyEdit(v.fs, virtualDataDirectory, config.Ledger); err != nil {
		return Endpoint{}, err
	}
	self, settings, err := config.GetVirtualSettings()
	if err != nil {
		return Endpoint{}, err
	}
	settings.DataDir, settings.Logger = virtualDataDirectory, v.Logger
	gate := newGate()
	announcer, err := keysweepnode.Open(settings, keysweepnode.Options{
		Virtual: keysweepnode.VirtualOptions{Self: self, Transport: gatedNetwork{v.NewNetwork(self, settings), gate}, Seed: v.random.Uint64(), LockClock: readCPUTime},
		FS:      v.injector.wrapFS(linkLockedFS{v.fs, &v.linkMutex}),
		Now:     func() time.Time { return time.Now().Add(time.Duration(v.clockOffset.Load())) },
	})
	if err != nil {
		return Endpoint{}, err
	}
	v.running.Store(&instance{announcer, gate})
	return Endpoint{PeerID: self}, nil
}

// readCPUTime returns the process's CPU time, which also passes in virtual time. The process then runs one goroutine at a time.
func readCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // Fails only for an unknown clock.
	return time.Duration(now.Nano())
}

// Apply applies or undoes a fault. A kill also drops all, half or none of the unsynced data.
func (v *Virtual) Apply(_ context.Context, fault Fault) error {
	current := v.running.Load()
	if current == nil {
		return errNotRunning
	}
	switch fault.Event.Action {
	case scenario.ActionKill:
		v.running.Store(nil)
		current.gate.kill()
		v.linkMutex.Lock()
		v.fs = v.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * v.random.IntN(3), RNG: v.random})
		v.linkMutex.Unlock()
		_ = current.announcer.Close() // writes only to the abandoned file system
	case scenario.ActionStop:
		v.running.Store(nil)
		return current.announcer.Close()
	case scenario.ActionPause:
		current.gate.setPaused(fault.Active)
	case scenario.ActionClockJump:
		v.clockOffset.Add(int64(fault.Event.Offset))
	default:
		v.injector.fault.Store(new(fault.getDiskFault()))
	}
	return nil
}

// Measure returns the node's state, without sockets, memory and CPU time.
func (v *Virtual) Measure(context.Context) (Measurement, error) {
	current := v.running.Load()
	var measurement Measurement
	if current != nil && current.gate.getResumed() == nil {
		measurement.Stats = new(current.announcer.Stats())
	}
	return measurement, nil
}

// Provide calls the running announcer.
func (v *Virtual) Provide(ctx context.Context, keys []multihash.Multihash, options keysweepnode.ProvideOptions) error {
	return v.callAnnouncer(ctx, func(announcer *keysweepnode.Node, ctx context.Context, keys ...multihash.Multihash) error {
		_, err := announcer.ProvideKeys(ctx, keys, options)
		return err
	}, keys)
}

// Remove calls the running announcer.
func (v *Virtual) Remove(ctx context.Context, keys []multihash.Multihash) error {
	return v.callAnnouncer(ctx, (*keysweepnode.Node).Remove, keys)
}

// ReplaceDataset calls the running announcer.
func (v *Virtual) ReplaceDataset(ctx context.Context, name string, keys []multihash.Multihash) error {
	return v.callAnnouncer(ctx, func(announcer *keysweepnode.Node, ctx context.Context, keys ...multihash.Multihash) error {
		_, err := announcer.PutDataset(ctx, name, keyinput.NewStream(keys...), keysweepnode.DatasetOptions{Replace: true})
		return err
	}, keys)
}

// RemoveDataset calls the running announcer.
func (v *Virtual) RemoveDataset(ctx context.Context, name string) error {
	return v.callAnnouncer(ctx, func(announcer *keysweepnode.Node, ctx context.Context, _ ...multihash.Multihash) error {
		_, err := announcer.RemoveDataset(ctx, name)
		return err
	}, nil)
}

func (v *Virtual) callAnnouncer(ctx context.Context, method func(*keysweepnode.Node, context.Context, ...multihash.Multihash) error, keys []multihash.Multihash) error {
	current := v.running.Load()
	if current == nil {
		return errNotRunning
	}
	return current.gate.runAction(ctx, func() error { return method(current.announcer, ctx, keys...) })
}

// Keys lists the saved keys. The node must be running.
func (v *Virtual) Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return v.running.Load().announcer.Keys(ctx)
}

// Close ends the node.
func (v *Virtual) Close() {
	if current := v.running.Swap(nil); current != nil {
		current.gate.kill()
		_ = current.announcer.Close() // its file system is discarded
	}
}
