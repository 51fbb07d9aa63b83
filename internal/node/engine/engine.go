// Package engine runs the planner: it feeds it the time and the keystore's
// changes, executes its tasks on a transport, and checkpoints its ledger.
package engine

import (
	"context"
	"hash/fnv"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/lookup"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// maxSleep bounds the wait for a timer, which does not notice a step of the wall clock.
const maxSleep = 10 * time.Second

// Config configures an Engine.
type Config struct {
	Planner     planner.Config
	Protocol    protocol.ID
	Keys        KeyReader
	Changes     ChangeFeed
	Checkpoints CheckpointStore
	Network     transport.Network
	Scheduler   *priority.Scheduler
	Bootstrap   func() []peer.AddrInfo
	Now         func() time.Time
	Logger      *slog.Logger
	// LockClock times the holds of the planner's mutex. nil is the monotonic clock.
	LockClock func() time.Duration
	// Scopes, unless nil, is the transport whose name scopes are checkpointed with the peers.
	Scopes transport.ScopeKeeper
	// Routes, unless nil, tells which failed peers may be live for other clients.
	Routes transport.RouteChecker
	// Admission, unless nil, is checkpointed with the peers.
	Admission AdmissionState
	// LedgerNamespace separates the ledgers of engines that share Checkpoints. It is empty or starts with "/".
	LedgerNamespace string
}

// AdmissionState is the part of admission that outlasts a restart.
type AdmissionState interface {
	TakeCheckpoint() capacity.AdmissionCheckpoint
	Restore(capacity.AdmissionCheckpoint)
}

// Engine keeps the keys of a store announced on a network.
type Engine struct {
	Counters Counters
	// ReducesHolders is planner.Limits.ReducesHolders, which the caller sets.
	ReducesHolders atomic.Bool

	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// homeKey is the query key of last resort.
	homeKey  []byte
	verifier lookup.Verifier
	answered answeredPeers

	hasBeenOnline atomic.Bool
	// connectivityChanges holds one signal for watchAddrs.
	connectivityChanges chan struct{}

	// load and report are published for readers that must not wait for mutex.
	load   atomic.Pointer[capacity.Load]
	report reportCache
	// reportRequests holds at most one request, because a second waits for the first.
	reportRequests chan struct{}
	// rate measures acknowledged records, and keyRate added keys.
	rate, keyRate    rateMeter
	acknowledgements atomic.Uint64
	priorityKeys     priorityQueue
	// checkpointLock is held during a checkpoint, and guards unwritten.
	checkpointLock chan struct{}
	// unwritten holds the entries of checkpoints that the store refused.
	unwritten map[string][]byte
	// sentAddrsDigest is checkpointHeader.SentAddrsDigest. It changes under checkpointLock.
	sentAddrsDigest atomic.Uint64

	mutex     timedMutex // guards the fields below
	planner   *planner.Planner
	cancels   map[*planner.Task]context.CancelFunc
	timer     *time.Timer
	wakeAt    time.Time
	online    bool
	lastEvent reading
}

// Counters counts an engine's work since Start.
type Counters struct {
	Records, Renewals, Queries, FailedVisits atomic.Uint64
}

// Start restores the last checkpoint and starts announcing.
func Start(config Config) *Engine {
	e := &Engine{
		config:         config,
		planner:        planner.New(config.Planner, config.Now()),
		homeKey:        config.Planner.GetHomeKey(),
		answered:       newAnsweredPeers(),
		cancels:        map[*planner.Task]context.CancelFunc{},
		checkpointLock: make(chan struct{}, 1),
		unwritten:      map[string][]byte{},
		timer:          time.NewTimer(0),
		reportRequests: make(chan struct{}, 1),
		priorityKeys:   priorityQueue{added: make(chan struct{}, 1)},
		keyRate:        rateMeter{updatedAt: time.Now()},
		lastEvent:      reading{at: time.Now()},
		rate:           rateMeter{updatedAt: time.Now()},
	}
	if e.mutex.readClock = config.LockClock; config.LockClock == nil {
		startedAt := time.Now()
		e.mutex.readClock = func() time.Duration { return time.Since(startedAt) }
	}
	e.connectivityChanges = make(chan struct{}, 1)
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.advancePlanner()
	e.planner.SetBootstrap(config.Bootstrap())
	e.sentAddrsDigest.Store(digestAddrs(config.Network.Addrs()))
	e.planner.UpdateAddrs(e.sentAddrsDigest.Load())
	e.applyChanges(e.config.Changes.TakeChanges())
	e.planner.AssumeLostLedger()
	if err := e.restoreCheckpoint(); err != nil {
		config.Logger.Warn("ledger is unusable, all records will be sent again", "error", err)
	}
	e.load.Store(new(e.planner.GetLoad()))
	e.report.value = e.planner.BuildReport()
	e.workers.Go(e.runTimer)
	e.workers.Go(e.watchKeys)
	e.workers.Go(e.watchAddrs)
	e.workers.Go(e.runCheckpoints)
	return e
}

// Close interrupts all tasks and writes a last checkpoint. It closes neither the store nor the network.
func (e *Engine) Close() error {
	e.cancel()
	e.workers.Wait()
	e.timer.Stop()
	e.planner.Close()
	if err := e.writeCheckpoint(); !durable.IsFull(err) {
		return err
	}
	e.config.Logger.Warn("the disk has no space for the last ledger checkpoint; some records will be sent again")
	return nil
}

// applyEvent applies event to the planner and carries out the resulting actions.
func (e *Engine) applyEvent(event func(*planner.Planner)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.advancePlanner()
	event(e.planner)
	if e.ctx.Err() != nil {
		return
	}
	actions := e.planner.Poll()
	for _, task := range actions.Cancel {
		if cancel, running := e.cancels[task]; running {
			cancel()
		}
	}
	for _, task := range actions.Start {
		ctx, cancel := context.WithCancel(e.ctx)
		e.cancels[task] = cancel
		e.workers.Go(func() {
			defer cancel()
			result := e.runTask(ctx, task)
			e.applyEvent(func(p *planner.Planner) {
				delete(e.cancels, task)
				if result == planner.ResultPeerFailure && !task.IsCancelled() {
					e.Counters.FailedVisits.Add(1)
				}
				if result == planner.ResultPeerFailure && e.config.Routes != nil {
					p.SetUnroutable(task, e.config.Routes.IsUnroutable(task.Peer.ID))
				}
				p.Finish(task, result)
			})
		})
	}
	if actions.Anchors != nil {
		e.config.Network.Retain(actions.Anchors)
	}
	if wakeAt := e.lastEvent.at.Add(min(actions.WakeAfter, maxSleep)); e.wakeAt.IsZero() || wakeAt.Before(e.wakeAt) {
		e.wakeAt = wakeAt
		e.timer.Reset(min(actions.WakeAfter, maxSleep))
	}
	if load := e.planner.GetLoad(); load != *e.load.Load() {
		e.load.Store(new(load))
	}
	if online := e.planner.IsOnline(); online != e.online {
		e.online = online
		e.hasBeenOnline.CompareAndSwap(false, online)
		select {
		case e.connectivityChanges <- struct{}{}:
		default:
		}
		e.config.Logger.Info("connectivity changed", "online", online)
	}
}

// HasBeenOnline reports whether the engine has had a live peer since Start, or restored a ledger with unexpired records.
func (e *Engine) HasBeenOnline() bool { return e.hasBeenOnline.Load() }

// reading is the monotonic clock and the counters at one event.
type reading struct {
	at                                time.Time
	recordCount, acknowledgementCount uint64
	dialCount, bytesReceived          uint64
}

// advancePlanner tells the planner what has passed since the last event.
func (e *Engine) advancePlanner() {
	last, usage := e.lastEvent, e.config.Network.Usage()
	e.lastEvent = reading{time.Now(), e.Counters.Records.Load(), e.acknowledgements.Load(), usage.Dials, usage.BytesReceived}
	elapsed, delay := e.lastEvent.at.Sub(last.at), time.Duration(0)
	if !e.wakeAt.IsZero() {
		delay = min(elapsed, e.lastEvent.at.Sub(e.wakeAt))
	}
	e.planner.Advance(planner.Tick{
		Now:                  e.config.Now(),
		Elapsed:              elapsed,
		Delay:                delay,
		DialCount:            e.lastEvent.dialCount - last.dialCount,
		HasReceived:          e.lastEvent.bytesReceived != last.bytesReceived,
		RecordCount:          e.lastEvent.recordCount - last.recordCount,
		AcknowledgementCount: e.lastEvent.acknowledgementCount - last.acknowledgementCount,
		HasConnectionWaiters: usage.ConnectionWaiters > 0,
		BytesSent:            usage.BytesSent,
		RecordSize:           usage.RecordSize,
		Limits: planner.Limits{
			MaxSessions: usage.MaxSessions, DialRate: usage.DialRate, RecordRate: float64(usage.MaxBandwidth) / float64(max(1, usage.RecordSize)),
			ReducesHolders: e.ReducesHolders.Load(),
		},
	})
}

func (e *Engine) runTimer() {
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-e.reportRequests:
			e.applyEvent(e.refreshReport)
		case <-e.timer.C:
			e.applyEvent(func(p *planner.Planner) {
				e.wakeAt = time.Time{}
				if !p.IsOnline() {
					p.SetBootstrap(e.config.Bootstrap())
				}
			})
		}
	}
}

// watchAddrs polls the node's addresses. A change costs a visit to every peer,
// so each one makes the next wait longer, until the addresses are stable again.
func (e *Engine) watchAddrs() {
	minPeriod := min(e.config.Planner.Grace/24, 5*time.Second)
	var current uint64
	for delay, penalty := minPeriod, minPeriod; ; {
		select {
		case <-e.ctx.Done():
			return
		case <-time.After(delay):
		case <-e.connectivityChanges:
			// The first peer may widen the scope from which the addresses are chosen.
		}
		if digest := digestAddrs(e.config.Network.Addrs()); digest != current {
			e.applyEvent(func(p *planner.Planner) { p.UpdateAddrs(digest) })
			current, delay, penalty = digest, penalty, min(2*penalty, e.config.Planner.Grace/4)
		} else {
			delay, penalty = minPeriod, max(minPeriod, penalty-minPeriod/8)
		}
	}
}

// digestAddrs returns a hash of addrs that ignores their order, or 0 if there are none.
func digestAddrs(addrs []multiaddr.Multiaddr) uint64 {
	if len(addrs) == 0 {
		return 0
	}
	hash := fnv.New64a()
	for _, addr := range slices.SortedFunc(slices.Values(addrs), multiaddr.Multiaddr.Compare) {
		hash.Write(addr.Bytes())
	}
	return hash.Sum64() | 1
}

// sleep waits for duration, and returns false if the engine closes first.
func (e *Engine) sleep(duration time.Duration) bool {
	select {
	case <-e.ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
