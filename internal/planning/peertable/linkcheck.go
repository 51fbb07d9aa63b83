package peertable

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

// linkCheck is one visit to a live peer, which tells whether the failures since the last answer are the node's own.
// Without it, a node that has no other work would not find out. An answer resets it, and its failure starts the canaries.
type linkCheck struct {
	// firstFailureCount is the number of peers that have failed for the first time since the last answer.
	firstFailureCount int
	// dialCount is the number of dials since the last message, and silentSince is when it reached outageFailureCount.
	dialCount   uint64
	silentSince clock.Instant
	// dueAt is 0 unless the check is needed.
	dueAt clock.Instant
	// target is the peer of the last such visit, or nil.
	target *Peer
}

// countExtraReplicas returns how many of its closest peers a key can lack in a network of the live peers and failedCount others.
func (t *Table) countExtraReplicas(failedCount int) int {
	return max(0, min(keyspace.ReplicaCount, len(t.live)+failedCount)-keyspace.FindableCount)
}

// recordFirstFailure requests a link check once the failures since the last answer can make a key unfindable.
func (t *Table) recordFirstFailure(p *Peer) {
	check := &t.detector.linkCheck
	p.hasFailedSinceAnswer = true
	if check.firstFailureCount++; check.firstFailureCount > t.countExtraReplicas(check.firstFailureCount) {
		t.requestLinkCheck()
	}
}

// RecordTraffic reports the dials since the previous call, also those that were no visits, and whether any message
// has arrived. An idle node makes few visits, so the unanswered dials of the others request a link check sooner.
func (t *Table) RecordTraffic(dialCount uint64, hasReceived bool) {
	t.recordControlTraffic(hasReceived)
	check := &t.detector.linkCheck
	switch check.dialCount += dialCount; {
	case hasReceived:
		check.dialCount, check.silentSince = 0, 0
	case check.dialCount < outageFailureCount:
	case check.silentSince == 0:
		check.silentSince = t.clock.Now()
	case t.clock.Since(check.silentSince) >= maxCanaryPeriod:
		t.requestLinkCheck()
	}
}

// requestLinkCheck leaves time for the answer to another visit, which makes the check unnecessary.
func (t *Table) requestLinkCheck() {
	if check := &t.detector.linkCheck; check.dueAt == 0 {
		check.dueAt = t.clock.Now().Add(max(t.GetMinAnswerTimeout(), min(t.meanLatency, maxCanaryPeriod)))
	}
}

// TakeLinkCheck returns a live peer that the caller must visit at once, or else nil and the time of the next call. The node is in no outage.
func (t *Table) TakeLinkCheck() (target *Peer, nextCall clock.Instant) {
	check := &t.detector.linkCheck
	if check.dueAt == 0 || check.target != nil && check.target.isVisited {
		return nil, clock.Never
	}
	if t.clock.Now() < check.dueAt {
		return nil, check.dueAt
	}
	check.target = t.findLastAnsweredPeer()
	return check.target, clock.Never
}

// findLastAnsweredPeer returns the live peer with the latest answer among those without a visit, or nil.
func (t *Table) findLastAnsweredPeer() (found *Peer) {
	for _, p := range t.sorted {
		if p.status == Live && !p.isVisited && (found == nil || p.lastAnswer > found.lastAnswer) {
			found = p
		}
	}
	return found
}

// isFailureUnconfirmed reports whether p is not live only because of a failure that may have been the node's own.
func (t *Table) isFailureUnconfirmed(p *Peer) bool {
	return p.status != Live && (p.series != nil || p.hasFailedSinceAnswer && t.detector.linkCheck.dueAt != 0)
}
