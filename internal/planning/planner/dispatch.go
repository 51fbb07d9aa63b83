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

// maxPollCost bounds the work of one event, in units of about 2 µs. What is left continues after resumeDelay.
const (
	maxPollCost    = 1024
	schedulingCost = 4
	resumeDelay    = time.Microsecond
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
	// These are the next runs of the periodic steps.
	nextReview, nextSurvey, nextEstablish clock.Instant
}

// Poll fires the timers that are due and returns the tasks to start and to cancel.
func (p *Planner) Poll() Actions {
	now, d := p.env.clock.Now(), &p.dispatch
	p.runPeriodicSteps()
	p.runSlots()
	for ; p.env.cost < maxPollCost; p.env.cost++ {
		handle, isDue := p.scheduler.probeTimers.PopDue(p.env.probes.Now())
		if !isDue {
			break
		}
		p.scheduler.schedulePeer(p.env.peers.byIndex[handle.Index])
	}
	for range maxPollCost {
		handle, isDue := p.scheduler.timers.PopDue(now)
		if !isDue {
			break
		}
		state := p.env.peers.byIndex[handle.Index]
		if p.env.table.MarkChanged(state.Peer); state.task != nil {
			p.handleLateAnswer(state.task)
		}
	}
	p.scheduler.scheduleChangedPeers()

	actions, wakeAt := Actions{Cancel: d.cancelled}, d.pausedUntil
	d.cancelled, d.isBacklogged = nil, false
	isIncomplete := false
	if p.env.monitor.IsInOutage() {
		actions.Start, wakeAt = p.startCanaries()
	} else if d.onlineAt = now; now >= d.pausedUntil {
		// The first tasks do not wait until all changed peers are scheduled.
		isIncomplete = p.env.cost >= maxPollCost
		p.env.cost = min(p.env.cost, maxPollCost*3/4)
		actions.Start = p.startQueuedTasks(actions.Start)
		for p.env.cost < maxPollCost && p.releases.releaseNextRegion() {
			p.scheduler.scheduleChangedPeers()
			actions.Start = p.startQueuedTasks(actions.Start)
		}
		wakeAt = min(d.nextReference, p.releases.wakeAt)
	}
	if p.scheduler.anchors.isChanged {
		actions.Anchors, p.scheduler.anchors.isChanged = append([]peer.ID{}, p.scheduler.anchors.peers...), false
	}
	wakeAt = min(wakeAt, d.nextReview, p.env.clock.ConvertToInstant(p.env.sweep.GetNextSlotTime()))
	if _, at, isFound := p.scheduler.timers.Peek(); isFound {
		wakeAt = min(wakeAt, at)
	}
	actions.WakeAfter = wakeAt.Sub(now)
	if _, at, isFound := p.scheduler.probeTimers.Peek(); isFound {
		actions.WakeAfter = min(actions.WakeAfter, p.env.probes.GetTimeUntil(at))
	}
	if isIncomplete || p.env.cost >= maxPollCost || actions.WakeAfter <= 0 {
		actions.WakeAfter = resumeDelay
	}
	p.env.cost = 0
	return actions
}

func (p *Planner) isDialQueueFull() bool {
	return p.dispatch.unadmittedCount >= int(min(1+p.env.limits.DialRate*maxUnadmittedTime.Seconds(), maxUnadmittedTasks))
}

// startQueuedTasks appends the tasks that the limits allow, in the scheduler's order.
func (p *Planner) startQueuedTasks(tasks []*Task) []*Task {
	d := &p.dispatch
	// Work that has just been assessed starts even above maxPollCost. Otherwise each event would assess it again, and start nothing.
	isAssessed := false
	for tasks = p.startReference(tasks); !p.isDialQueueFull() && (p.env.cost < maxPollCost || isAssessed); tasks = p.startReference(tasks) {
		choice := p.env.queue.Peek(p.retries.HasToken())
		if !choice.IsFound || !p.env.queue.HasFreeSession() {
			break
		}
		// These kinds depend on so many other peers that their work is assessed again only when it is first.
		isLazy := choice.Work.Kind == scheduler.Floor || choice.Work.Kind == scheduler.Discovery
		state := p.env.peers.byIndex[choice.Peer.Index]
		if isAssessed = state.isValueStale || isLazy && state.scheduledAt != p.env.clock.Now(); !isAssessed {
			tasks = append(tasks, p.startTask(state, choice.Work))
		} else if p.env.cost < maxPollCost {
			p.scheduler.schedulePeer(state)
		} else {
			break
		}
	}
	isDialPrompt := float64(d.unadmittedCount) <= p.env.limits.DialRate*p.env.periods.chunk.Seconds()/8
	d.isBacklogged = isDialPrompt && p.env.queue.Peek(false).IsBacklogged
	return tasks
}

func (p *Planner) startTask(state *peerState, work scheduler.Work) *Task {
	task := &Task{Peer: state.Info(), state: state, phaseStart: p.env.clock.Now()}
	difference := state.compareLedger()
	recordCount := state.laneRecords
	if work.Kind != scheduler.Priority {
		recordCount = max(1, state.newRecords, p.env.backlog.Released().EstimateCount(difference.Missing.Union(difference.Due)))
	}
	task.session, task.RecordCount = p.env.queue.Open(work, recordCount), int(recordCount)
	task.needed = state.listDeliveries(difference)
	task.chooseTargets(work.Kind == scheduler.Probe)
	task.addLastRecordTarget()
	p.lookups.takeLookupTarget(task)
	if (work.Kind == scheduler.Retry || state.HasFailed()) && !p.env.monitor.IsInOutage() {
		p.retries.Take()
	}
	state.task = task
	p.dispatch.unadmittedCount++
	p.env.monitor.StartVisit(state.Peer)
	p.scheduler.setTimer(state, clock.Never)
	p.scheduler.schedulePeer(state)
	return task
}

func (d *dispatchState) cancelTask(task *Task) {
	if !task.isCancelled {
		task.isCancelled = true
		d.cancelled = append(d.cancelled, task)
	}
}
