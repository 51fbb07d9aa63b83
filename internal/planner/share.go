package planner

import (
	"math"
	"slices"
	"time"
)

const (
	// maxBulkTransfers bounds the transfers of whole ranges that run at once in each class, so that they share the keystore's cache.
	maxBulkTransfers = 128
	// A class that yields to repair keeps minYieldedTransfers tasks, or one for minYieldedPeerShare of the peers.
	minYieldedTransfers = 2
	minYieldedPeerShare = 1.0 / 128
)

// getShare returns how many tasks of a class may run at once.
func (p *Planner) getShare(class class) int {
	// A single release is too small to delay upkeep.
	if class == classSweep || class == classNewKeys && len(p.releases.pending) > 1 {
		return p.yieldShare(class, p.getFullShare(class))
	}
	return p.getFullShare(class)
}

func (p *Planner) getFullShare(class class) int {
	quarter := max(1, p.config.MaxTasks/4)
	share := max(1, p.config.MaxTasks-quarter)
	switch class {
	case classSlow:
		// Beyond their quarter, slow peers may use idle sessions. A quarter stays free, unless keys are endangered and no other work waits.
		if p.areSlowPeersBehind() && !p.isOtherClassQueued(classSlow) {
			share = p.config.MaxTasks
		}
		return max(quarter, share-(p.countRunning()-p.running[classSlow]))
	case classRetry:
		return quarter
	case classRepair, classSweep:
		share = min(share, maxBulkTransfers)
	}
	if class < transferClassCount && p.isSaturated() {
		// Further transfers would only take throughput from riskier ones, and keep their peers from being probed.
		share = int(min(float64(share), 2*p.countSufficientTransfers()))
	}
	return share
}

// areSlowPeersBehind reports whether endangered keys wait for a session to a slow peer.
func (p *Planner) areSlowPeersBehind() bool {
	next, _ := p.ready[classSlow].getFirst()
	return next != nil && next.risk > urgentRisk
}

// isOtherClassQueued reports whether a peer waits in a class other than class, classSlow and classRetry.
func (p *Planner) isOtherClassQueued(class class) bool {
	return slices.ContainsFunc(p.ready[:classSlow], func(queue peerQueue) bool { return queue.Len() > 0 && queue.id != int(class) })
}

// isSaturated reports whether repairs are prolonged because of the node's own throughput.
// A large restore is taken to be such a cause, because measuring that would take most of the grace.
func (p *Planner) isSaturated() bool {
	return p.now < p.yieldUntil && (p.gain.saturatedShare >= 0.5 || float64(len(p.express.restored)) > p.estimateKeysPerGrace())
}

// yieldShare lowers the share of a class that would delay upkeep.
func (p *Planner) yieldShare(class class, share int) int {
	// So that probes cannot starve the class, its floor grows as its queue's wait nears the grace.
	urgency := max(1.0/8, float64(p.getQueueWait(class))/float64(p.config.Grace))
	yielded := urgency * float64(min(share, maxBulkTransfers))
	starved := p.isStarved(class)
	if slack := p.getUpkeepSlack(); slack > 0 || starved {
		yielded = max(yielded, minYieldedTransfers, slack*float64(share))
	}
	if p.now < p.yieldUntil {
		remainder := p.countSufficientTransfers()
		if !starved {
			remainder = max(0, remainder-float64(p.running[classRepair]))
		}
		yielded = min(yielded, remainder)
	}
	return int(min(float64(share), yielded))
}

// isStarved reports whether classSweep or classNewKeys can wait no longer for repairs to end.
func (p *Planner) isStarved(class class) bool {
	if class == classNewKeys {
		return p.getQueueWait(class) > p.config.Grace/4
	}
	_, sentAfter := p.ready[classSweep].getFirst()
	return p.now-sentAfter > p.config.RecordTTL-(p.config.RecordTTL-p.config.Interval)/4
}

// getQueueWait returns how long the next peer of a transfer class has lacked its records, or 0 if none is queued.
func (p *Planner) getQueueWait(class class) time.Duration {
	if state, _ := p.ready[class].getFirst(); state != nil {
		return p.now - state.lackingSince[class]
	}
	return 0
}

// countSufficientTransfers returns how many transfers of one class reach the full throughput without delaying repair.
//
// Concurrent transfers split the throughput about evenly. With as many as the
// window holds average assignments, a newcomer gets its own in about periods.delivery.
func (p *Planner) countSufficientTransfers() float64 {
	peerShare := max(minYieldedPeerShare, float64(p.getWindowSize())/float64(1+p.backlog.released.getTotal()+int64(len(p.express.restored))))
	return math.Ldexp(max(minYieldedTransfers, peerShare*float64(len(p.table.live))), p.gain.exponent)
}

// isYieldLimiting reports whether transfers wait only because their class
// yields, and running more of them might raise the throughput.
func (p *Planner) isYieldLimiting() bool {
	isLimited := func(class class) bool {
		share := p.getShare(class)
		// More tasks than the share means that the last decrease has not taken effect yet.
		return p.ready[class].Len() > 0 && p.running[class] == share && share < p.getFullShare(class) && float64(share+1+p.running[classRepair]) > p.countSufficientTransfers()
	}
	knownFutile := p.now < p.saturatedUntil && p.running[classRepair] > 0
	return p.now < p.yieldUntil && !knownFutile && p.countRunning() < p.config.MaxTasks &&
		(isLimited(classNewKeys) || isLimited(classSweep) || p.isSaturated() && p.isSessionScarce(classRepair))
}

func (p *Planner) countTransfers() int {
	return p.running[classNewKeys] + p.running[classRepair] + p.running[classSweep] + p.running[classSlow]
}

// getUpkeepSlack returns 1 if no probe, discovery or repair waits for a session.
// It falls to 0 as the longest wait reaches half of periods.delivery.
func (p *Planner) getUpkeepSlack() float64 {
	_, discoverySince := p.ready[classDiscovery].getFirst()
	_, probeSince := p.ready[classProbe].getFirst()
	probeWait := float64(p.probes.clock-probeSince) / float64(probeClockPeriod) * float64(p.probes.period)
	wait := max(0, float64(p.getQueueWait(classRepair)), float64(p.now-discoverySince), probeWait)
	return max(0, 1-2*wait/float64(p.periods.delivery))
}
