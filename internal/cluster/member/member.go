// Package member runs one member of a cluster: it publishes heartbeats, holds the shards that the placement gives
// it, hands them over, and answers the calls of the other members.
package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	// pollsPerLease makes a silent member expire well before its leases do.
	pollsPerLease       = 15
	denialPollsPerLease = 3
	// pollTimeout bounds one exchange of heartbeats.
	pollTimeout = 5 * time.Second
	// minRoundInterval lets the changes of many shards share one heartbeat.
	minRoundInterval = 50 * time.Millisecond
	// failoverMargin is how long after a lease a call still waits for a new owner.
	failoverMargin = 10 * time.Second
	// leaveTimeout bounds the hand-over of all shards at a stop, and shutdownTimeout the calls of other members after it.
	leaveTimeout    = 10 * time.Second
	shutdownTimeout = 3 * time.Second
)

// Provider is a registered provider, and what the nodes of its shards are opened with.
type Provider struct {
	registry.Provider
	// Config.DataDir is the member's data directory. Options has Resources and FS, and no Scope.
	Config  node.Config
	Options node.Options
	// AdoptedBucket holds the shard of the whole keyspace if Provider.IsAdopted is set.
	AdoptedBucket bucket.Bucket
}

// Config configures a Member.
type Config struct {
	// Bucket is the cluster's prefix.
	Bucket    bucket.Bucket
	Lease     time.Duration
	Providers []Provider
	// Address, Zone, Weight and Version are published in the heartbeat. Weight must be positive.
	Address, Zone, Version string
	Weight                 float64
	// WrapShard, unless nil, returns the writer of a term of the shard with the keys of scope.
	WrapShard func(owned node.ClusterNode, scope keyspace.Prefix) ShardWriter
	// Dial connects to the Address of another member.
	Dial   rpc.DialFunc
	Logger *slog.Logger
}

// Member is safe for concurrent use.
type Member struct {
	config    Config
	startedAt time.Time
	identity  *rpc.Identity
	server    *rpc.Server
	peers     *rpc.Pool
	router    *router.Router
	tracker   *membership.Tracker
	denials   *denials.Log
	shards    *shardSet
	reports   *reportCollector
	layouts   *layoutCache
	splitter  *splitter
	prober    *prober
	outage    *outageAnnouncer
	// These belong to the rounds. connectedAt is the last in which the member was not isolated.
	failures                    failureDetector
	registryReadAt, connectedAt time.Time
	joins                       joinWindow

	phase atomic.Value
	// changed starts the next round early, and joined is closed after the first.
	changed chan struct{}
	joined  chan struct{}
	// pollErr is the error of the last round, or nil.
	pollErr atomic.Pointer[error]
	// handOvers has a goroutine for each hand-over in progress.
	handOvers sync.WaitGroup
}

// New returns a member. It touches neither the disk nor the bucket.
func New(config Config) (*Member, error) {
	identity, err := rpc.NewIdentity()
	if err != nil {
		return nil, err
	}
	m := &Member{config: config, startedAt: time.Now(), identity: identity, peers: rpc.NewPool(identity, config.Dial), changed: make(chan struct{}, 1), joined: make(chan struct{})}
	m.phase.Store(membership.Active)
	m.tracker = membership.NewTracker(config.Bucket, m.getPollPeriod())
	m.denials = denials.NewLog(config.Bucket)
	m.server = rpc.NewServer(identity, m.isMember)
	m.router = router.New(router.Config{
		Member: m, Address: config.Address, Peers: m.peers, Bucket: config.Bucket, Denials: m.denials, FailoverTimeout: config.Lease + failoverMargin,
	}, m.server)
	m.layouts = newLayoutCache(config, m.notifyChange)
	m.shards, m.outage = newShardSet(config, m.layouts, m.denials, m.router, m.notifyChange), newOutageAnnouncer(m)
	m.shards.outage = m.outage
	m.reports, m.splitter, m.prober = &reportCollector{member: m}, &splitter{shards: m.shards}, &prober{member: m}
	m.failures = failureDetector{lease: config.Lease, failedAt: map[registry.ShardID]time.Time{}}
	pingMethod.Handle(m.server, func(context.Context, bool) (bool, error) { return true, nil })
	reportMethod.Handle(m.server, func(_ context.Context, request reportRequest) ([]byte, error) { return m.reports.encodeOwn(request) })
	inviteMethod.Handle(m.server, m.acceptInvitation)
	drainMethod.Handle(m.server, m.startDraining)
	return m, nil
}

func (m *Member) getPollPeriod() time.Duration { return m.config.Lease / pollsPerLease }

func (m *Member) notifyChange() {
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

func (m *Member) isMember(publicKey []byte) bool {
	return slices.ContainsFunc(m.GetView(), func(other membership.Heartbeat) bool { return bytes.Equal(other.PublicKey, publicKey) })
}

// GetView implements router.Member.
func (m *Member) GetView() membership.View { return m.tracker.GetView() }

// GetLayout returns the current shards of a configured provider, and nil for any other. A split only ever divides them.
func (m *Member) GetLayout(provider string) registry.Layout {
	return m.layouts.get().providers[provider].Shards
}

// GetNode implements router.Member.
func (m *Member) GetNode(id registry.ShardID) (router.Node, error) {
	held := m.shards.find(id)
	if held == nil {
		return nil, node.ErrNotOwner
	}
	return held.getNode()
}

// Joined is closed once the member has published its first heartbeat.
func (m *Member) Joined() <-chan struct{} { return m.joined }

// Run takes part in the cluster, and answers the other members on listener, until ctx ends or an operator is needed.
// It then hands its shards over and calls beforeExit, during which the member's Providers still route calls.
func (m *Member) Run(ctx context.Context, listener net.Listener, beforeExit func()) error {
	defer m.peers.Close()
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	var group errgroup.Group
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group.Go(func() error {
		defer stop()
		return m.server.Serve(serveCtx, listener, shutdownTimeout, m.config.Logger)
	})
	watchDenials := func(ctx context.Context) { m.denials.Run(ctx, m.config.Lease/denialPollsPerLease, m.config.Logger) }
	for _, run := range []func(context.Context){watchDenials, m.prober.run, m.outage.run} {
		group.Go(func() error {
			run(ctx)
			return nil
		})
	}
	err := m.shards.startStored()
	if err == nil {
		err = m.runRounds(ctx, m.reconcile)
	}
	stop()
	m.handOvers.Wait()
	m.splitter.workers.Wait()
	m.phase.Store(membership.Leaving)
	if !errors.Is(err, membership.ErrAddressInUse) {
		// The heartbeats go on, so that the view stays current.
		group.Go(func() error { return m.runRounds(serveCtx, func(context.Context) error { return nil }) })
		m.leave(serveCtx)
	}
	closeErr := m.shards.closeAll()
	beforeExit()
	stopServing()
	if err = errors.Join(err, closeErr, group.Wait()); !errors.Is(err, membership.ErrAddressInUse) {
		_ = m.poll(context.WithoutCancel(ctx)) // Otherwise the others notice the silence.
	}
	return err
}

// runRounds exchanges heartbeats and then calls act, in each poll period and after each change, until ctx ends.
func (m *Member) runRounds(ctx context.Context, act func(context.Context) error) error {
	for {
		next := time.After(m.getPollPeriod())
		err := m.poll(ctx)
		switch hadFailed := m.pollErr.Load() != nil; {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, membership.ErrAddressInUse):
			return err
		case err != nil:
			if m.pollErr.Store(&err); !hadFailed {
				m.config.Logger.Error("cannot exchange heartbeats through the bucket", "error", err)
			}
		default:
			m.pollErr.Store(nil)
			if err := act(ctx); err != nil {
				return err
			}
		}
		time.Sleep(min(minRoundInterval, m.getPollPeriod()))
		select {
		case <-ctx.Done():
			return nil
		case <-next:
		case <-m.changed:
		}
	}
}

func (m *Member) poll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	before := m.GetView()
	if err := m.tracker.Poll(ctx, m.buildHeartbeat()); err != nil {
		return err
	}
	if m.outage.markActive(); len(before) == 0 {
		close(m.joined)
	}
	if logAbsent(m.config.Logger, "member joined", m.GetView(), before) {
		m.joins.recordJoin(m.config.Lease)
	}
	logAbsent(m.config.Logger, "member left", before, m.GetView())
	// A member that has changed the registry may fail before its next heartbeat.
	isOutdated := func(other membership.Heartbeat) bool { return other.RegistryVersion > m.layouts.get().version }
	if time.Since(m.registryReadAt) >= m.config.Lease || slices.ContainsFunc(m.GetView(), isOutdated) {
		if err := m.layouts.refresh(ctx); err != nil {
			return fmt.Errorf("read the providers: %w", err)
		}
		m.registryReadAt = time.Now()
	}
	return nil
}

// logAbsent logs message for each member of view that other lacks, and reports whether there is one.
func logAbsent(logger *slog.Logger, message string, view, other membership.View) (hasAbsent bool) {
	for _, member := range view {
		if _, isPresent := other.Find(member.Address); !isPresent {
			logger.Info(message, "member", member.Address, "phase", member.Phase)
			hasAbsent = true
		}
	}
	return hasAbsent
}

func (m *Member) buildHeartbeat() membership.Heartbeat {
	heartbeat := membership.Heartbeat{
		Address: m.config.Address, PublicKey: m.identity.PublicKey, Version: m.config.Version, Zone: m.config.Zone, Weight: m.config.Weight,
		Phase: m.phase.Load().(membership.Phase), Shards: map[registry.ShardID]membership.Holding{},
		FailingShards: m.failures.listFailing(), Unreachable: m.prober.listUnreachable(), RegistryVersion: m.layouts.get().version, Uptime: time.Since(m.startedAt),
	}
	for _, provider := range m.config.Providers {
		heartbeat.Providers = append(heartbeat.Providers, provider.Name)
	}
	for id, held := range m.shards.list() {
		heartbeat.Shards[id] = held.describe()
	}
	return heartbeat
}

var (
	drainMethod = rpc.Method[bool, bool]{Name: "drain"}
	// ErrCannotDrain is wrapped by Drain for an unknown member, and for the last active one.
	ErrCannotDrain = errors.New("cannot drain the member")
)

// Drain makes the member at address move its shards away, and take none until it restarts. It does not wait for that.
func (m *Member) Drain(ctx context.Context, address string) error {
	view := m.GetView()
	target, isLive := view.Find(address)
	if !isLive {
		return fmt.Errorf("%w: no live member has the address %q", ErrCannotDrain, address)
	}
	for _, provider := range target.Providers {
		if !slices.ContainsFunc(view, func(other membership.Heartbeat) bool {
			return other.Address != address && other.Phase == membership.Active && slices.Contains(other.Providers, provider)
		}) {
			return fmt.Errorf("%w: no other active member has the provider %q", ErrCannotDrain, provider)
		}
	}
	if address == m.config.Address {
		_, err := m.startDraining(ctx, true)
		return err
	}
	_, err := drainMethod.Call(ctx, m.peers.GetPeer(address, target.PublicKey), true)
	return err
}

func (m *Member) startDraining(context.Context, bool) (bool, error) {
	if m.phase.CompareAndSwap(membership.Active, membership.Draining) {
		m.config.Logger.Info("member is draining")
		m.notifyChange()
	}
	return true, nil
}
