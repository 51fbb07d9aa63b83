package keysweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/engine"
	"github.com/keysweep/keysweep/internal/keystore"
	"github.com/keysweep/keysweep/internal/planner"
	"github.com/keysweep/keysweep/internal/priority"
	"github.com/keysweep/keysweep/internal/transport"
	"github.com/keysweep/keysweep/internal/wire"
)

// keystoreDirectory is the name of the keystore inside a data directory.
const keystoreDirectory = "keystore"

// Announcer keeps its saved keys findable until Close. It is safe for concurrent use.
type Announcer struct {
	config    Config
	self      peer.ID
	startedAt time.Time
	store     *keystore.Store
	network   transport.Network
	engine    *engine.Engine
	scheduler *priority.Scheduler
	admission admission

	providedKeys, removedKeys, refusedKeys atomic.Uint64

	// lifetime ends when Close is called. Every call holds calls for reading, so that Close can wait for them.
	lifetime    context.Context
	endLifetime context.CancelFunc
	calls       sync.RWMutex
	closeOnce   sync.Once
	closeErr    error
}

// New opens the keystore in config.DataDir and starts announcing its keys under
// the peer ID of h. It does not wait for the network. The caller closes h after the Announcer.
func New(h host.Host, config Config) (*Announcer, error) {
	if h == nil {
		return nil, errors.New("create announcer: host is nil")
	}
	return Assemble(engine.Parts{Host: h}, config)
}

// Assemble is New with a replaceable file system, network and clock. It exists
// for this module's daemon and simulator; other programs call New.
func Assemble(parts engine.Parts, config Config) (_ *Announcer, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if parts.Now == nil {
		parts.Now = time.Now
	}
	// A node without a host runs in virtual time, where work takes no time.
	var scheduler *priority.Scheduler
	if parts.Host != nil {
		if scheduler, err = priority.NewScheduler(); err != nil {
			return nil, err
		}
	}
	defer func() {
		if err != nil {
			scheduler.Close()
		}
	}()
	store, err := keystore.Open(filepath.Join(config.DataDir, keystoreDirectory), keystore.Options{
		FS: parts.FS, Logger: config.Logger, SetSyncing: scheduler.SetSyncing, Yield: func() { scheduler.Yield(priority.Maintenance) },
	})
	if err != nil {
		return nil, err
	}
	if parts.Host != nil {
		parts.Self = parts.Host.ID()
		if parts.Network, err = wire.New(parts.Host, buildWireConfig(config, scheduler)); err != nil {
			return nil, errors.Join(fmt.Errorf("create network: %w", err), store.Close())
		}
	}
	a := &Announcer{config: config, self: parts.Self, startedAt: parts.Now(), store: store, network: parts.Network, scheduler: scheduler}
	a.lifetime, a.endLifetime = context.WithCancel(context.Background())
	a.admission = admission{config: config, keyCount: store.Usage().Keys}
	a.engine = engine.Start(engine.Config{
		Planner: planner.Config{
			Self:      parts.Self,
			Interval:  config.Interval,
			Grace:     config.Grace(),
			RecordTTL: config.RecordTTL,
			MaxTasks:  parts.Network.Usage().MaxSessions,
			Seed:      cmp.Or(parts.Seed, rand.Uint64()),
		},
		Protocol:  config.Protocol,
		Store:     store,
		Network:   parts.Network,
		Scheduler: scheduler,
		Bootstrap: config.listBootstrapPeers,
		Now:       parts.Now,
		Logger:    config.Logger,
	})
	return a, nil
}

func buildWireConfig(config Config, scheduler *priority.Scheduler) wire.Config {
	return wire.Config{
		Protocol:       config.Protocol,
		AnnounceAddrs:  config.AnnounceAddrs,
		Bootstrap:      config.listBootstrapPeers,
		MaxConnections: config.MaxConnections,
		MaxDialRate:    config.MaxDialRate,
		MaxBandwidth:   config.MaxBandwidth,
		DialTimeout:    config.DialTimeout,
		RPCTimeout:     config.RPCTimeout,
		IdleTimeout:    min(config.Interval/100, 5*time.Second),
		ProgressPeriod: min(config.Grace()/120, config.RPCTimeout),
		YieldDial:      func() { scheduler.Yield(priority.Dial) },
		Logger:         config.Logger,
	}
}

func (c Config) listBootstrapPeers() []peer.AddrInfo {
	if c.BootstrapFunc == nil {
		return c.Bootstrap
	}
	return slices.Concat(c.Bootstrap, c.BootstrapFunc())
}

// Close interrupts running calls, stops announcing and releases the data
// directory. Records that are already out expire by their TTL.
func (a *Announcer) Close() error {
	a.closeOnce.Do(func() {
		a.endLifetime()
		a.calls.Lock()
		defer a.calls.Unlock()
		a.closeErr = errors.Join(a.engine.Close(), a.network.Close(), a.store.Close())
		a.scheduler.Close()
	})
	return a.closeErr
}

// runCall runs call with a context that Close cancels, and makes Close wait for it.
func (a *Announcer) runCall(ctx context.Context, call func(context.Context) error) error {
	// Only Close locks calls for writing, so a failure here means that it has begun.
	if !a.calls.TryRLock() {
		return ErrClosed
	}
	defer a.calls.RUnlock()
	if a.lifetime.Err() != nil {
		return ErrClosed
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.lifetime, cancel)()
	err := call(ctx)
	if errors.Is(err, context.Canceled) && a.lifetime.Err() != nil {
		return ErrClosed
	}
	return err
}
