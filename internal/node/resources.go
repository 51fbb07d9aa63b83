package node

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/node/admission"
	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/replication/replica"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const (
	// maxRestoreRate, in bytes per second, is half of a 1 Gbit/s link. It applies while the process announces.
	maxRestoreRate = 60 << 20
	// restoreBurst is the bytes that a restore may take at once.
	restoreBurst = 1 << 20
)

// Resources is what the nodes of one process share, so that its limits cover all of them. It is safe for concurrent use.
type Resources struct {
	// scheduler is nil in virtual time, where work takes no time.
	scheduler *priority.Scheduler
	pools     *wire.Pools
	memory    *keystore.MemoryBudget
	admission admission.Controller
	// totalScopeSize is the sum of getScopeSize over nodes.
	totalScopeSize atomic.Int64
	// restoreLimiter paces the bytes of all restores.
	restoreLimiter *rate.Limiter
	// catchUpReads is replica.Config.CatchUpReads.
	catchUpReads *semaphore.Weighted

	mutex sync.Mutex
	// nodes has the open nodes, and for each whether its records are late.
	nodes map[*Node]bool
	links map[linkKey]*capacity.Link
	// limits is the last ones that were set. schedule lowers their bandwidth, and scheduleTimer applies it each minute until Close.
	limits        atomic.Pointer[Limits]
	schedule      BandwidthSchedule
	scheduleTimer *time.Timer
	// syncingCount is the number of keystores that wait for a commit's write.
	syncingCount int
}

// NewResources returns the Resources of a process. They replace the limits in the Config of each node that
// uses them. logger may be nil. The caller closes them after those nodes, and before their hosts.
func NewResources(limits Limits, logger *slog.Logger) (*Resources, error) {
	scheduler, err := priority.NewScheduler()
	if err != nil {
		return nil, err
	}
	r, err := newResources(limits, logger, scheduler)
	if err != nil {
		scheduler.Close()
	}
	return r, err
}

// NewVirtualResources is NewResources for nodes in virtual time, whose transports use GetPools.
func NewVirtualResources(limits Limits) (*Resources, error) { return newResources(limits, nil, nil) }

func newResources(limits Limits, logger *slog.Logger, scheduler *priority.Scheduler) (*Resources, error) {
	if err := limits.validate(); err != nil {
		return nil, err
	}
	poolLimits := limits.convertToPool()
	poolLimits.YieldDial = func() { scheduler.Yield(priority.Dial) }
	pools, err := wire.NewPools(poolLimits, cmp.Or(logger, slog.New(slog.DiscardHandler)))
	if err != nil {
		return nil, err
	}
	r := &Resources{
		scheduler: scheduler, pools: pools, memory: keystore.NewMemoryBudget(0), nodes: map[*Node]bool{}, links: map[linkKey]*capacity.Link{},
		restoreLimiter: rate.NewLimiter(maxRestoreRate, restoreBurst), catchUpReads: replica.NewCatchUpReads(),
	}
	r.limits.Store(&limits)
	return r, nil
}

// SetCluster tells admission of the cluster of which the process is a member.
func (r *Resources) SetCluster(cluster admission.Cluster) { r.admission.SetCluster(cluster) }

// GetPools returns the connections and their limits.
func (r *Resources) GetPools() *wire.Pools { return r.pools }

// SetLimits replaces all three limits, or none if Config.Validate would refuse one.
func (r *Resources) SetLimits(limits Limits) error {
	if err := limits.validate(); err != nil {
		return err
	}
	apply := func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.limits.Store(&limits)
		r.pools.SetLimits(r.getCurrentLimits())
	}
	if limits.MaxConnections < r.pools.Usage().MaxConnections {
		for _, n := range r.listNodes() {
			applyAfterOthers := apply
			apply = func() { n.announceLowerCap(applyAfterOthers) }
		}
	}
	apply()
	return nil
}

func (r *Resources) getLimits() Limits { return *r.limits.Load() }

// getCurrentLimits returns the limits that the schedule leaves now. It requires the mutex.
func (r *Resources) getCurrentLimits() connpool.Limits {
	limits := r.getLimits().convertToPool()
	limits.MaxBandwidth = r.schedule.getLimit(getTimeOfDay(time.Now()), limits.MaxBandwidth)
	return limits
}

// setBandwidthSchedule starts to apply schedule, unless that is empty or r has one.
func (r *Resources) setBandwidthSchedule(schedule BandwidthSchedule) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(schedule) > 0 && r.schedule == nil {
		r.schedule = schedule
		r.applySchedule()
	}
}

// applySchedule requires the mutex.
func (r *Resources) applySchedule() {
	if limits := r.getCurrentLimits(); limits.MaxBandwidth != r.pools.Usage().MaxBandwidth {
		r.pools.SetLimits(limits)
	}
	r.scheduleTimer = time.AfterFunc(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)), func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.scheduleTimer != nil {
			r.applySchedule()
		}
	})
}

// linkKey separates the measurements of networks, such as a LAN beside the Internet, and of nodes with other time scales.
type linkKey struct {
	protocol protocol.ID
	grace    time.Duration
}

func (r *Resources) getLink(id protocol.ID, grace time.Duration) *capacity.Link {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := linkKey{id, grace}
	if r.links[key] == nil {
		r.links[key] = capacity.NewLink(grace)
	}
	return r.links[key]
}

// announceLowerCap calls apply once the node's witness, if it has one, allows for a lower connection cap.
func (n *Node) announceLowerCap(apply func()) {
	if n.runCall(context.Background(), func(ctx context.Context) error { n.guard.LowerConnectionCap(ctx, apply); return nil }) != nil {
		apply()
	}
}

// Close closes the connections and stops the scheduler.
func (r *Resources) Close() error {
	defer r.scheduler.Close()
	r.mutex.Lock()
	if r.scheduleTimer != nil {
		r.scheduleTimer.Stop()
		r.scheduleTimer = nil
	}
	r.mutex.Unlock()
	return r.pools.Close()
}

// buildStoreOptions returns the options that tie a keystore to r.
func (r *Resources) buildStoreOptions(config Config, options Options) keystore.Options {
	return keystore.Options{
		FS: options.FS, Scope: options.Scope, Memory: r.memory, Logger: config.Logger, SetSyncing: r.setSyncing,
		Yield: func() { r.scheduler.Yield(priority.Maintenance) }, YieldBulk: func() { r.scheduler.Yield(priority.Bulk) },
	}
}

// setSyncing is keystore.Options.SetSyncing for any number of keystores.
func (r *Resources) setSyncing(isSyncing bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isSyncing {
		r.syncingCount++
	} else {
		r.syncingCount--
	}
	r.scheduler.SetSyncing(r.syncingCount > 0)
}

func (r *Resources) listNodes() []*Node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.nodes))
}

func (r *Resources) addNode(n *Node) {
	r.totalScopeSize.Add(getScopeSize(n.scope))
	r.updateNodes(func() { r.nodes[n] = false })
}

func (r *Resources) removeNode(n *Node) {
	r.totalScopeSize.Add(-getScopeSize(n.scope))
	r.updateNodes(func() { delete(r.nodes, n) })
}

// setLate tells whether the records of n are late. Transfers take no turns while those of any node are.
func (r *Resources) setLate(n *Node, isLate bool) { r.updateNodes(func() { r.nodes[n] = isLate }) }

func (r *Resources) updateNodes(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	r.scheduler.SetTransfersLate(slices.Contains(slices.Collect(maps.Values(r.nodes)), true))
}

// waitForRestore waits until restores may take byteCount further bytes. While a node announces, they
// yield the CPU to its calls, and together take at most maxRestoreRate and half of the bandwidth limit, whatever its schedule.
func (r *Resources) waitForRestore(ctx context.Context, byteCount int) error {
	for ; byteCount > 0 && r.totalScopeSize.Load() > 0; byteCount -= restoreBurst {
		r.restoreLimiter.SetLimit(min(rate.Limit(cmp.Or(r.getLimits().MaxBandwidth, math.MaxInt64))/2, maxRestoreRate))
		if err := r.restoreLimiter.WaitN(ctx, min(byteCount, restoreBurst)); err != nil {
			return err
		}
		r.scheduler.Yield(priority.Bulk)
	}
	return nil
}

// getDialShare returns the share of the dial rate that n can count on. The peers that a node visits grow with its scope.
func (r *Resources) getDialShare(n *Node) float64 {
	return float64(getScopeSize(n.scope)) / float64(max(r.totalScopeSize.Load(), getScopeSize(n.scope)))
}

// getScopeSize returns the size of scope, in units of the smallest one.
func getScopeSize(scope keyspace.Prefix) int64 { return 1 << (MaxScopeLength - scope.Length) }

func (l Limits) convertToPool() connpool.Limits {
	return connpool.Limits{MaxConnections: l.MaxConnections, MaxDialRate: l.MaxDialRate, MaxBandwidth: l.MaxBandwidth}
}
