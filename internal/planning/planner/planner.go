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
type Planner struct {
	config  Config
	periods periods
	// selfPosition is that of Config.GetHomeKey. hasAnchors tells whether that is the node's own ID.
	selfPosition keyspace.Position
	hasAnchors   bool
	random       *rand.Rand
	clock        *clock.Clock
	limits       Limits
	// addrsDigest identifies the addresses that records carry. It is 0 if there are none.
	addrsDigest uint64

	table   *peertable.Table
	monitor *linkmonitor.Monitor
	probes  *peertable.ProbeSchedule
	peers   peerStates
	sweep   *ledger.SweepCursor

	backlog  *backlog.Backlog
	lane     backlog.PriorityLane
	removes  backlog.RemoveLog
	releases releaseCursor
	repeated repeatedKeys
	// lastRemove is no earlier than the last remove, or 0.
	lastRemove clock.Wall

	queue *scheduler.Queue
	// floorRecords is the sum of the peers' floorState.recordCount.
	floorRecords float64
	departures   scheduler.DepartureAlarm
	retries      scheduler.RetryBudget
	// timers and probeTimers hold the times at which peers are scheduled again.
	timers      scheduler.Heap[clock.Instant]
	probeTimers scheduler.Heap[peertable.ProbeTime]

	estimator *capacity.Estimator
	policy    capacity.Policy
	// peerSpeeds orders the transfers. confirmedSpeeds has only the rates with a capacity.PeerLimit, and limits the capacity.
	peerSpeeds, confirmedSpeeds capacity.PeerSpeeds

	dispatch dispatchState
	anchors  anchorSet
}

// New returns a planner that knows no peers and no keys.
func New(config Config, now time.Time) *Planner {
	p := &Planner{
		config:       config,
		periods:      derivePeriods(config),
		selfPosition: keyspace.Locate(config.GetHomeKey()),
		hasAnchors:   config.Scope.Contains(keyspace.Locate([]byte(config.Self))),
		random:       rand.New(rand.NewPCG(config.Seed, 0)),
		clock:        clock.New(now),
		probes:       peertable.NewProbeSchedule(derivePeriods(config).churn),
		peers:        peerStates{byPeer: map[*peertable.Peer]*peerState{}},
		backlog:      backlog.New(),
	}
	p.table = peertable.New(peertable.Config{
		Self: config.Self, Interval: p.periods.churn, Grace: config.Grace, HolderCount: capacity.MinHolderCount,
		Clock: p.clock, Random: p.random, Probes: p.probes, Scope: config.Scope,
	})
	p.monitor = linkmonitor.New(p.table, p.clock, config.Grace)
	// The offset is hashed again so that it is independent of the node's own position.
	offset := keyspace.Locate([]byte("slot offset " + string(config.Self) + config.Scope.String()))
	p.sweep = ledger.NewSweepCursor(config.Interval, config.Scope, offset, p.findRegion, p.clock.Wall())
	p.removes = backlog.RemoveLog{Resolution: p.periods.survey, RecordTTL: config.RecordTTL}
	p.queue = scheduler.NewQueue(p.clock, config.Interval, config.Grace, p.periods.chunk)
	p.estimator = capacity.NewEstimator(cmp.Or(config.Link, capacity.NewLink(config.Grace)))
	p.policy.HolderCount = capacity.MinHolderCount
	p.dispatch.onlineAt, p.dispatch.faultEndedAt = p.clock.Now(), p.clock.Now()
	return p
}

// Close ends the planner's use of Config.Link.
func (p *Planner) Close() { p.estimator.Close() }

func (p *Planner) findRegion(position keyspace.Position) keyspace.Prefix {
	return p.table.Live().FindRegion(position)
}

// Limits is what the transport allows. It may change at any event.
type Limits struct {
	MaxSessions int
	// DialRate is in dials per second, and RecordRate is the bandwidth limit in records per second, or 0.
	DialRate, RecordRate float64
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
	p.limits = tick.Limits
	p.clock.Advance(tick.Now, tick.Elapsed)
	p.monitor.Advance(linkmonitor.Traffic{
		DialCount: tick.DialCount, HasReceived: tick.HasReceived, HasAcknowledgement: tick.AcknowledgementCount > 0, WasPaused: tick.Delay > minPauseDelay,
	}, p.backlog.Sequence())
	p.probes.Advance(tick.Elapsed, p.countProbedPeers())
	p.retries.Advance(tick.Elapsed, p.config.Grace, len(p.table.Live()))
	p.estimator.Advance(capacity.Activity{
		Elapsed: tick.Elapsed, RecordCount: tick.RecordCount, AcknowledgementCount: tick.AcknowledgementCount,
		BytesSent: tick.BytesSent, RecordSize: tick.RecordSize, MaxSessions: p.limits.MaxSessions, MaxRate: p.limits.RecordRate,
		StreamCount: p.queue.CountStreams(), IsBacklogged: p.dispatch.isBacklogged, IsSessionBound: !p.queue.HasFreeSession() || tick.HasConnectionWaiters,
		WasPaused: p.clock.Since(p.dispatch.nextReview) > p.periods.chunk/2 || !p.IsOnline(),
	})
	if tick.Delay > p.periods.survey || p.clock.Since(p.dispatch.onlineAt) > p.periods.survey {
		p.dispatch.faultEndedAt = p.clock.Now()
	}
	p.queue.Advance(tick.Elapsed, scheduler.Backlog{FloorRecords: p.floorRecords, NewRecords: p.countNewRecords(), HeldTime: p.releases.heldTime})
	p.queue.SetLimits(scheduler.Limits{
		MaxSessions: p.limits.MaxSessions, Concurrency: p.estimator.GetConcurrency(), HasRetryToken: p.retries.HasToken(),
		AreVisitsScarce: p.policy.IsSessionLimited, AreDialsScarce: p.policy.AreDialsScarce, AreProbesCostly: p.policy.AreProbesCostly, IsLinkSaturated: p.estimator.IsLinkSaturated(),
	})
}

func (p *Planner) countProbedPeers() int {
	return p.probeTimers.Len() + p.queue.CountWaiting(scheduler.Probe) + p.queue.CountSessions()
}

// countRecords returns the records that keyCount keys need.
func (p *Planner) countRecords(keyCount int64) float64 {
	holderCount := p.policy.HolderCount
	if liveCount := len(p.table.Live()); liveCount > 0 && !p.table.HasPendingHolder(keyspace.Prefix{}) {
		holderCount = min(holderCount, liveCount)
	}
	return float64(keyCount) * float64(holderCount)
}

// countNewRecords returns the records that wait for their first delivery.
func (p *Planner) countNewRecords() float64 {
	return p.countRecords(p.backlog.Held().GetTotal()) + float64(p.releases.queuedRecords)
}

// UpdateKeys reports that every commit up to sequence is synced, and that
// updates describes all 16-bit prefixes that changed. hasRemoved tells whether a key was removed.
func (p *Planner) UpdateKeys(sequence ledger.Sequence, updates []backlog.Prefix16Update, hasRemoved bool) {
	if hasRemoved {
		p.removes.Add(sequence, p.clock)
		p.lastRemove = p.clock.Wall()
	}
	p.backlog.Update(sequence, updates, p.clock.Now())
	var visited keyspace.Prefix
	for index, update := range updates {
		if index > 0 && visited.Contains(update.Prefix16.Prefix().Start) {
			continue
		}
		visited = p.table.EncloseHolders(update.Prefix16.Prefix())
		for _, holder := range p.table.ListPeers(visited) {
			// Until their release, the keys matter only to peers that are not probed yet, or no longer need to be.
			if hasRemoved || !p.probeTimers.Contains(p.peers.get(holder).handle) {
				p.table.MarkChanged(holder)
			}
		}
	}
}

// UpdateAddrs reports a digest of the addresses that records carry, or 0 if
// there are none. After a change each peer is sent one record; without an
// address nothing is sent.
func (p *Planner) UpdateAddrs(digest uint64) {
	if digest != p.addrsDigest {
		p.addrsDigest = digest
		p.table.MarkChanged(p.table.ListPeers(keyspace.Prefix{})...)
	}
}

// ResendAll makes every record due at once.
func (p *Planner) ResendAll() {
	all, overdue := keyspace.FullRange().Set(), p.clock.Wall().Add(-p.config.Interval-p.config.Grace)
	for state := range p.peers.all() {
		if task := state.task; task != nil && task.inFlight != nil {
			// The chunk may have sent its records before the call.
			task.inFlight.swept = all
		}
		if needed := p.compareLedger(state); needed.Due.IsEmpty() || needed.DueSentAfter > overdue {
			state.ledger.Backdate(all, overdue)
		} else {
			// A renewal is already overdue. The other records keep their age, so that repeated calls
			// cannot restart that renewal at the lowest position, or keep it ahead of new keys.
			state.ledger.RejoinSweep(all, math.MaxInt64)
			state.ledger.MarkDue(all, math.MaxInt64)
		}
		p.compactLedger(state)
	}
}

// SetBootstrap sets the peers through which the node joins the network.
func (p *Planner) SetBootstrap(peers []peer.AddrInfo) { p.table.Bootstrap.SetPeers(peers) }

// IsOnline reports whether peers answer.
func (p *Planner) IsOnline() bool { return p.monitor.IsOnline() }

// drawFactor returns a uniform random number between low and high.
func (p *Planner) drawFactor(low, high float64) float64 { return low + (high-low)*p.random.Float64() }
