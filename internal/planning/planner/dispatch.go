package planner

import (
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// The tasks that wait for the dial rate are bounded, so that a backlog waits in the scheduler's order.
const (
	maxUnadmittedTasks = 16
	maxUnadmittedTime  = time.Second
)

// Actions is what the caller must do after Poll.
type Actions struct {
	Start []*Task
	// Cancel holds running tasks to interrupt. Finish is still called for each.
	Cancel []*Task
	// Anchors, unless nil, is the new set of peers whose connections should stay open.
	Anchors []peer.ID
	// WakeAfter is the longest time until the next Poll.
	WakeAfter time.Duration
}

type dispatchState struct {
	unadmittedCount int
	// throttledCount is the number of queries that wait for the bandwidth limit.
	throttledCount int
	// isBacklogged is set while transfers wait for the concurrency limit, and a dial takes only a small part of a chunk time.
	isBacklogged bool
	// pausedUntil follows a local failure.
	pausedUntil clock.Instant
	// nextReference is when a reference probe may be due.
	nextReference clock.Instant
	onlineAt      clock.Instant
	cancelled     []*Task
	// staleDeficits holds the peers with isDeficitStale.
	staleDeficits []*peerState
	lookups       prefix16Lookups
	// These are the next runs of the periodic steps.
	nextReview, nextSurvey, nextEstablish clock.Instant
	workBuffer                            []scheduler.Work
}

// Poll fires the timers that are due and returns the tasks to start and to cancel.
func (p *Planner) Poll() Actions {
	now, d := p.clock.Now(), &p.dispatch
	p.runPeriodicSteps()
	p.runSlots()
	for handle, isDue := p.probeTimers.PopDue(p.probes.Now()); isDue; handle, isDue = p.probeTimers.PopDue(p.probes.Now()) {
		p.table.MarkChanged(p.peers.byIndex[handle.Index].Peer)
	}
	for handle, isDue := p.timers.PopDue(now); isDue; handle, isDue = p.timers.PopDue(now) {
		state := p.peers.byIndex[handle.Index]
		if p.table.MarkChanged(state.Peer); state.task != nil {
			p.handleLateAnswer(state.task)
		}
	}
	p.scheduleChangedPeers()

	actions, wakeAt := Actions{Cancel: d.cancelled}, d.pausedUntil
	d.cancelled, d.isBacklogged = nil, false
	if p.monitor.IsInOutage() {
		actions.Start, wakeAt = p.startCanaries()
	} else if d.onlineAt = now; now >= d.pausedUntil {
		actions.Start = p.startQueuedTasks(actions.Start)
		for p.releaseNextRegion() {
			p.scheduleChangedPeers()
			actions.Start = p.startQueuedTasks(actions.Start)
		}
		wakeAt = min(d.nextReference, p.releases.wakeAt)
	}
	if p.anchors.isChanged {
		actions.Anchors, p.anchors.isChanged = append([]peer.ID{}, p.anchors.peers...), false
	}
	wakeAt = min(wakeAt, d.nextReview, p.clock.ConvertToInstant(p.sweep.GetNextSlotTime()))
	if _, at, isFound := p.timers.Peek(); isFound {
		wakeAt = min(wakeAt, at)
	}
	actions.WakeAfter = wakeAt.Sub(now)
	if _, at, isFound := p.probeTimers.Peek(); isFound {
		actions.WakeAfter = min(actions.WakeAfter, p.probes.GetTimeUntil(at))
	}
	return actions
}

// startQueuedTasks appends the tasks that the limits allow, in the scheduler's order.
func (p *Planner) startQueuedTasks(tasks []*Task) []*Task {
	d := &p.dispatch
	maxUnadmitted := int(min(1+p.limits.DialRate*maxUnadmittedTime.Seconds(), maxUnadmittedTasks))
	for tasks = p.startReference(tasks); d.unadmittedCount < maxUnadmitted; tasks = p.startReference(tasks) {
		choice := p.queue.Peek(p.retries.HasToken())
		if !choice.IsFound || !p.queue.HasFreeSession() {
			break
		}
		if state := p.peers.byIndex[choice.Peer.Index]; state.isDeficitStale {
			p.schedulePeer(state)
		} else {
			tasks = append(tasks, p.startTask(state, choice.Work))
		}
	}
	isDialPrompt := float64(d.unadmittedCount) <= p.limits.DialRate*p.periods.chunk.Seconds()/8
	d.isBacklogged = isDialPrompt && p.queue.Peek(false).IsBacklogged
	return tasks
}

func (p *Planner) startTask(state *peerState, work scheduler.Work) *Task {
	task := &Task{Peer: state.Info(), state: state, phaseStart: p.clock.Now()}
	difference := state.ledger.Compare(p.table.GetAssignment(state.Peer), p.backlog.Released())
	recordCount := state.laneRecords
	if work.Kind != scheduler.Priority {
		recordCount = max(1, state.newRecords, p.backlog.Released().EstimateCount(difference.Missing.Union(difference.Due)))
	}
	task.session = p.queue.Open(work, recordCount)
	task.needed = p.listDeliveries(state, difference)
	p.chooseTargets(task, work.Kind == scheduler.Probe)
	p.addLastRecordTarget(task)
	p.takeLookupTarget(task)
	if (work.Kind == scheduler.Retry || state.HasFailed()) && !p.monitor.IsInOutage() {
		p.retries.Take()
	}
	state.task = task
	p.dispatch.unadmittedCount++
	p.monitor.StartVisit(state.Peer)
	p.setTimer(state, clock.Never)
	p.schedulePeer(state)
	return task
}

func (p *Planner) cancelTask(task *Task) {
	if !task.isCancelled {
		task.isCancelled = true
		p.dispatch.cancelled = append(p.dispatch.cancelled, task)
	}
}
