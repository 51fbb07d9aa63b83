// Package planner turns events into visits and chunks. It connects the peer
// table, the link monitor, the ledger, the backlog, the scheduler and the capacity model.
//
// A Planner is a pure state machine: it does no I/O, starts no goroutine and
// reads no clock. The caller serializes all calls, and brackets every event
// with Advance before it and Poll after it.
package planner

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/linkmonitor"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// minPauseDelay is the Tick.Delay above which the process was stopped, and not only slow.
const minPauseDelay = 3 * time.Second

// Config configures a Planner.
type Config struct {
	Self      peer.ID
	Interval  time.Duration
	Grace     time.Duration
	RecordTTL time.Duration
	// Seed seeds probe targets and jitter.
	Seed uint64
	// Link is shared by the planners whose transports have one set of limits and counters. If it is nil, the planner has its own.
	Link *capacity.Link
	// Scope contains every key. The planner assigns, renews and deletes no record outside it.
	Scope keyspace.Prefix
}

// GetHomeKey returns the key whose closest peers are probed even without saved keys, and the query key of last resort.
// It is the node's own peer ID if that is in Scope, and only then does the node keep anchors.
func (c Config) GetHomeKey() []byte {
	if self := []byte(c.Self); c.Scope.Contains(keyspace.Locate(self)) {
		return self
	}
	return c.Scope.FindKey()
}

// Planner compares what each peer should hold with what it has acknowledged, and issues tasks for the difference.
// It decides when each peer is visited. A peerState decides what its peer needs, and a Task what one visit asks and sends.
type Planner struct {
	env       *environment
	scheduler peerScheduler
	retries   scheduler.RetryBudget
	// confirmedSpeeds has only the rates with a capacity.PeerLimit, and limits the capacity.
	confirmedSpeeds capacity.PeerSpeeds

	dispatch dispatchState
	releases releaseCursor
	lookups  prefix16Lookups
	coverage coverageEstimator
}

// New returns a planner that knows no peers and no keys.
func New(config Config, now time.Time) *Planner {
	p := &Planner{env: &environment{
		config:       config,
		periods:      derivePeriods(config),
		selfPosition: keyspace.Locate(config.GetHomeKey()),
		hasAnchors:   config.Scope.Contains(keyspace.Locate([]byte(config.Self))),
		random:       rand.New(rand.NewPCG(config.Seed, 0)),
		clock:        clock.New(now),
		probes:       peertable.NewProbeSchedule(derivePeriods(config).churn),
		backlog:      backlog.New(config.Scope),
	}}
	p.env.peers.env, p.lookups.env, p.coverage.env, p.releases.env = p.env, p.env, p.env, p.env
	p.scheduler = peerScheduler{env: p.env, lookups: &p.lookups}
	p.env.table = peertable.New(peertable.Config{
		Self: config.Self, Interval: p.env.periods.churn, Grace: config.Grace, HolderCount: capacity.DefaultHolderCount,
		Clock: p.env.clock, Random: p.env.random, Probes: p.env.probes, Scope: config.Scope,
	})
	p.env.monitor = linkmonitor.New(p.env.table, p.env.clock, config.Grace)
	// The offset is hashed again so that it is independent of the node's own position.
	offset := keyspace.Locate([]byte("slot offset " + string(config.Self) + config.Scope.String()))
	p.env.sweep = ledger.NewSweepCursor(config.Interval, config.Scope, offset, p.env.findRegion, p.env.clock.Wall())
	p.env.removes = backlog.RemoveLog{Resolution: p.env.periods.survey, RecordTTL: config.RecordTTL}
	p.env.queue = scheduler.NewQueue(p.env.clock, config.Interval, config.Grace, p.env.periods.chunk)
	p.env.estimator = capacity.NewEstimator(cmp.Or(config.Link, capacity.NewLink(config.Grace)))
	p.env.policy.HolderCount = capacity.DefaultHolderCount
	p.dispatch.onlineAt, p.env.faultEndedAt = p.env.clock.Now(), p.env.clock.Now()
	return p
}

// Close ends the planner's use of Config.Link.
func (p *Planner) Close() { p.env.estimator.Close() }

// Limits is what the transport allows. It may change at any event.
type Limits struct {
	MaxSessions int
	// DialRate is in dials per second, and RecordRate is the bandwidth limit in records per second, or 0.
	DialRate, RecordRate float64
	// ReducesHolders asks for capacity.ReducedHolderCount.
	ReducesHolders bool
}

// Tick is what has passed since the previous event.
type Tick struct {
	// Now is a reading of the system clock, and Elapsed is monotonic time.
	Now                               time.Time
	Elapsed                           time.Duration
	RecordCount, AcknowledgementCount uint64
	// BytesSent is the running total of all sent messages, and RecordSize the bytes of one record.
	BytesSent  uint64
	RecordSize int
	Limits     Limits
	// Delay is the part of Elapsed by which the caller's timer is overdue.
	Delay time.Duration
	// DialCount includes the dials of the transport's other users. HasReceived is set if any message has arrived.
	DialCount   uint64
	HasReceived bool
	// HasConnectionWaiters is set if a user of the transport waits for the connection cap.
	HasConnectionWaiters bool
}

// Advance sets the time and the limits of the following calls.
func (p *Planner) Advance(tick Tick) {
	p.env.limits = tick.Limits
	p.env.clock.Advance(tick.Now, tick.Elapsed)
	p.env.monitor.Advance(linkmonitor.Traffic{
		DialCount: tick.DialCount, HasReceived: tick.HasReceived, HasAcknowledgement: tick.AcknowledgementCount > 0, WasPaused: tick.Delay > minPauseDelay,
	}, p.env.backlog.Sequence())
	p.env.probes.Advance(tick.Elapsed, p.countProbedPeers())
	p.retries.Advance(tick.Elapsed, p.env.config.Grace, len(p.env.table.Live()))
	p.env.estimator.Advance(capacity.Activity{
		Elapsed: tick.Elapsed, RecordCount: tick.RecordCount, AcknowledgementCount: tick.AcknowledgementCount,
		BytesSent: tick.BytesSent, RecordSize: tick.RecordSize, MaxSessions: p.env.limits.MaxSessions, MaxRate: p.env.limits.RecordRate,
		StreamCount: p.env.queue.CountStreams(), SlowStreamCount: p.env.queue.CountSlowStreams(),
		IsBacklogged: p.dispatch.isBacklogged, IsSessionBound: !p.env.queue.HasFreeSession() || tick.HasConnectionWaiters,
		PeerCount: len(p.env.table.Live()), WasPaused: p.env.clock.Since(p.dispatch.nextReview) > p.env.periods.chunk/2 || !p.IsOnline(),
	})
	if tick.Delay > p.env.periods.survey || p.env.clock.Since(p.dispatch.onlineAt) > p.env.periods.survey {
		p.env.faultEndedAt = p.env.clock.Now()
	}
	p.env.queue.Advance(tick.Elapsed, scheduler.Backlog{FloorRecords: p.env.floorRecords, NewRecords: p.env.countNewRecords(), HeldTime: p.releases.heldTime})
	p.env.queue.SetLimits(scheduler.Limits{
		MaxSessions: p.env.limits.MaxSessions, VisitTime: p.env.table.GetMeanLatency(), IsDialQueueFull: p.isDialQueueFull(),
		Concurrency: p.env.estimator.GetConcurrency(), HasRetryToken: p.retries.HasToken(),
		AreVisitsScarce: p.env.policy.IsSessionLimited, AreDialsScarce: p.env.policy.AreDialsScarce, AreProbesCostly: p.env.policy.AreProbesCostly,
		IsLinkBusy: p.env.estimator.IsLinkBusy(), IsLinkSaturated: p.env.estimator.IsLinkSaturated(),
	})
}

func (p *Planner) countProbedPeers() int {
	return p.scheduler.probeTimers.Len() + p.env.queue.CountWaiting(scheduler.Probe) + p.env.queue.CountSessions()
}

// UpdateKeys reports that every commit up to sequence is synced, and that
// updates describes all 16-bit prefixes that changed. hasRemoved tells whether a key was removed.
func (p *Planner) UpdateKeys(sequence ledger.Sequence, updates []backlog.Prefix16Update, hasRemoved bool) {
	if hasRemoved {
		p.env.removes.Add(sequence, p.env.clock)
		p.env.lastRemove = p.env.clock.Wall()
	}
	fillsPrefix := slices.ContainsFunc(updates, func(update backlog.Prefix16Update) bool { return p.env.backlog.Saved().GetCount(update.Prefix16) == 0 })
	p.env.backlog.Update(sequence, updates, p.env.clock.Now())
	markHolder := func(state *peerState) {
		// Until their release, the keys matter only to peers that are not probed yet, or no longer need to be.
		isUnprobed := state.Status() == peertable.Live && fillsPrefix && !p.scheduler.probeTimers.Contains(state.handle)
		if hasRemoved || isUnprobed || state.Status() == peertable.Candidate && !state.IsPending() {
			p.env.table.MarkChanged(state.Peer)
		}
	}
	if len(updates) > maxPollCost {
		p.env.peers.startPass(markHolder, func() {})
		return
	}
	var visited keyspace.Prefix
	for index, update := range updates {
		if index == 0 || !visited.Contains(update.Prefix16.Prefix().Start) {
			visited = p.env.table.EncloseHolders(update.Prefix16.Prefix())
			for _, holder := range p.env.table.ListPeers(visited) {
				markHolder(p.env.peers.get(holder))
			}
		}
	}
}

// UpdateAddrs reports a digest of the addresses that records carry, or 0 if
// there are none. After a change each peer is sent one record; without an
// address nothing is sent.
func (p *Planner) UpdateAddrs(digest uint64) {
	if digest != p.env.addrsDigest {
		p.env.addrsDigest = digest
		p.env.table.MarkChanged(p.env.table.ListPeers(keyspace.Prefix{})...)
	}
}

// ResendAll makes every record due at once. It calls yield between steps, which may apply events.
func (p *Planner) ResendAll(yield func()) {
	all, overdue := keyspace.FullRange().Set(), p.env.clock.Wall().Add(-p.env.config.Interval-p.env.config.Grace)
	for state := range p.env.peers.listInSteps(yield) {
		if task := state.task; task != nil && task.inFlight != nil {
			// The chunk may have sent its records before the call.
			task.inFlight.swept = all
		}
		if needed := state.compareLedger(); needed.Due.IsEmpty() || needed.DueSentAfter > overdue {
			state.ledger.Backdate(all, overdue)
		} else {
			// A renewal is already overdue. The other records keep their age, so that repeated calls
			// cannot restart that renewal at the lowest position, or keep it ahead of new keys.
			state.ledger.RejoinSweep(all, math.MaxInt64)
			state.ledger.MarkDue(all, math.MaxInt64)
		}
		state.compactLedger()
	}
}

// SetBootstrap sets the peers through which the node joins the network.
func (p *Planner) SetBootstrap(peers []peer.AddrInfo) { p.env.table.Bootstrap.SetPeers(peers) }

// IsOnline reports whether peers answer.
func (p *Planner) IsOnline() bool { return p.env.monitor.IsOnline() }
