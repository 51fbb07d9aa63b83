// Package linkmonitor owns the question whether a failed visit was the peer's fault or that of the node's own link.
//
// Its one tool is a reference probe: a visit to a peer that is expected to answer. If that fails too, the node is
// in an outage, and visits only a few canaries until one answers. If it answers while a retry of
// the failed peers fails again, a check has verified their failures. Until then they count against the keys that they lack.
package linkmonitor

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

const (
	// outageFailureCount is the number of consecutive failures of live peers, or of dials without a message, that suggest an outage.
	outageFailureCount = 16
	// distantCanaryCount is the number of canaries in the first round that are far from the failed peers.
	distantCanaryCount = 3
	// maxCanaryPeriod is in real time, so that a node notices its link within seconds.
	maxCanaryPeriod = 10 * time.Second
	// maxSilence is the time without any message up to which running transfers show that the link works. A dial takes longer to time out.
	maxSilence = 5 * time.Second
)

// Monitor passes the results of visits to a peer table, unless they are the node's own fault.
// A visit calls StartVisit, then MarkFailed if it is late, RecordAnswer if it is answered, and EndVisit.
type Monitor struct {
	table *peertable.Table
	clock *clock.Clock
	grace time.Duration

	outage outage
	// resumeCount is the number of confirmed outages and pauses that have ended. visits has its value at the start of each running visit.
	resumeCount int
	visits      map[*peertable.Peer]int
	// lastAnswered has the peers whose answered visits ended last, latest first.
	lastAnswered [4]*peertable.Peer
	run          failureRun
	// silentDials is the number of dials since lastReceivedAt, and silentSince is when it reached outageFailureCount.
	silentDials                 uint64
	lastReceivedAt, silentSince clock.Instant
	verifier                    *Verifier
}

// outage is the time in which only canaries are visited, in rounds. The start of the second round confirms it.
type outage struct {
	isActive bool
	// hadLivePeers is set if it began with live peers left. Many departures at once look the same until a canary answers.
	hadLivePeers bool
	roundCount   int
	nextRound    clock.Instant
}

func (o outage) isConfirmed() bool { return o.isActive && o.roundCount > 1 }

// failureRun is the failures since any peer last answered.
type failureRun struct {
	// live has the peers that were live, and others the rest.
	live, others []*failure
	// freshCount counts those with failure.isFresh.
	freshCount int
	// probeDueAt is when a reference probe is due, or 0. reference is the peer of the last one.
	probeDueAt clock.Instant
	reference  *peertable.Peer
}

// New returns the monitor of a node that is offline.
func New(table *peertable.Table, now *clock.Clock, grace time.Duration) *Monitor {
	return &Monitor{table: table, clock: now, grace: grace, outage: outage{isActive: true}, visits: map[*peertable.Peer]int{}, verifier: newVerifier(table, now, grace)}
}

// IsOnline reports whether peers answer.
func (m *Monitor) IsOnline() bool {
	return !m.outage.isActive || m.outage.hadLivePeers && !m.outage.isConfirmed()
}

// IsInOutage reports whether only canaries may be visited.
func (m *Monitor) IsInOutage() bool { return m.outage.isActive }

// CountCanaryRounds returns the rounds that have started in the current outage.
func (m *Monitor) CountCanaryRounds() int { return m.outage.roundCount }

// CountExpectedPeers returns the peers for which the capacity must allow. The live ones are too few during discovery, a partition or an outage.
func (m *Monitor) CountExpectedPeers() int {
	live := m.table.Live()
	if peerCount := len(live) + len(m.run.live); peerCount >= keyspace.ReplicaCount || len(live) == 0 {
		return peerCount
	}
	neighbors := m.table.FindNeighbors(live[0], false)
	if !m.outage.isActive && neighbors.IsPartitioned() {
		return capacity.DefaultHolderCount
	}
	return len(neighbors.Closest) + len(m.run.live)
}

// Traffic is what the transport has done since the previous event, also for its other users.
type Traffic struct {
	DialCount uint64
	// HasReceived is set if any message has arrived, and HasAcknowledgement if a peer has acknowledged records.
	HasReceived, HasAcknowledgement bool
	// WasPaused is set if the node did not run for seconds. The deadlines of its visits may then have passed.
	WasPaused bool
}

// Advance precedes the other calls of an event. sequence is the latest commit.
func (m *Monitor) Advance(traffic Traffic, sequence ledger.Sequence) {
	now, hasReceived := m.clock.Now(), traffic.HasReceived || traffic.HasAcknowledgement
	if traffic.WasPaused {
		m.resumeCount++
	}
	// An idle node makes few visits, so the unanswered dials of the other users request a probe sooner.
	switch m.silentDials += traffic.DialCount; {
	case hasReceived:
		m.silentDials, m.silentSince, m.lastReceivedAt = 0, 0, now
	case m.silentDials < outageFailureCount:
	case m.silentSince == 0:
		m.silentSince = now
	case m.clock.Since(m.silentSince) >= maxCanaryPeriod:
		m.requestProbe()
	}
	if m.verifier.advance(sequence); hasReceived || m.clock.Since(m.lastReceivedAt) > maxSilence {
		m.verifier.finishReference(nil, hasReceived)
	}
	if traffic.HasAcknowledgement && m.outage.isActive {
		// A peer in a transfer is no canary, and may be the only kind that is up.
		m.endRun()
	}
}

// StartVisit reports that a visit to p begins.
func (m *Monitor) StartVisit(p *peertable.Peer) {
	m.visits[p] = m.resumeCount
	m.table.StartVisit(p)
	m.verifier.requestReference(p)
}

// RecordAdmission reports that a visit has passed the node's limits. The first round of canaries ends one period after the last such visit.
func (m *Monitor) RecordAdmission() {
	if m.outage.isActive && m.outage.roundCount == 1 {
		m.restartCanaryPeriod()
	}
}

// IsVisitOutdated reports whether the running visit to p began before the end of the last outage or pause.
func (m *Monitor) IsVisitOutdated(p *peertable.Peer) bool { return m.visits[p] != m.resumeCount }

// RecordAnswer reports that p has answered after queryTime, without the waits for the node's limits. It precedes the table's RecordAnswer.
func (m *Monitor) RecordAnswer(p *peertable.Peer, queryTime time.Duration) {
	m.verifier.finishReference(p, m.table.RecordQueryTime(p, queryTime))
	m.endRun()
	m.verifier.recordAnswer(p)
}

// endRun follows any answer. It undoes the failures of a confirmed outage. A shorter one looks like departures, and needs a check.
func (m *Monitor) endRun() {
	run, wasOffline := m.run, m.outage.isConfirmed()
	if m.run, m.outage = (failureRun{}), (outage{}); !wasOffline {
		m.verifier.checkRun(run)
		return
	}
	m.resumeCount++
	m.table.RecordOutageEnd()
	for _, f := range run.others {
		f.isFresh = false
		m.table.UndoFailure(f.Peer, peertable.Candidate)
	}
	for _, f := range run.live {
		m.verifier.recordAnswer(f.Peer)
		m.table.UndoFailure(f.Peer, peertable.Live)
	}
}

// MarkFailed stops counting on p, unless the node is offline.
func (m *Monitor) MarkFailed(p *peertable.Peer) {
	if p.Status() == peertable.Failed || m.outage.isConfirmed() {
		return
	}
	run, f := &m.run, m.verifier.recordFailure(p)
	if p.Status() == peertable.Live {
		run.live = append(run.live, f)
	} else {
		run.others = append(run.others, f)
	}
	if m.table.MarkFailed(p); f.isFresh {
		if run.freshCount++; run.freshCount > countTolerableFailures(m.table, run.freshCount) {
			m.requestProbe()
		}
	}
	if liveCount := len(m.table.Live()); !m.outage.isActive && (len(run.live) >= outageFailureCount || liveCount == 0 || p == run.reference) {
		m.outage = outage{isActive: true, hadLivePeers: liveCount > 0}
	}
}

// countTolerableFailures returns how many of its closest peers a key can lack in a network of the live peers and failedCount others.
func countTolerableFailures(table *peertable.Table, failedCount int) int {
	return max(0, min(keyspace.ReplicaCount, len(table.Live())+failedCount)-keyspace.FindableCount)
}

// EndVisit reports the end of the visit to p. hasFailed is set if that was before an answer, through no fault of the node's transport.
func (m *Monitor) EndVisit(p *peertable.Peer, hasFailed bool) {
	isBlamed := hasFailed && !m.outage.isConfirmed() && !m.IsVisitOutdated(p)
	delete(m.visits, p)
	m.table.EndVisit(p)
	if m.verifier.finishReference(p, false) {
		m.verifier.recordOutage()
	}
	if isBlamed {
		m.MarkFailed(p)
		m.table.RecordFailure(p, !m.outage.isActive)
		m.verifier.finishRetry(p)
	} else if p.Status() == peertable.Live && !hasFailed {
		copy(m.lastAnswered[1:], m.lastAnswered[:])
		m.lastAnswered[0] = p
	}
}

// requestProbe leaves time for the answer to another visit, which makes the probe unnecessary.
func (m *Monitor) requestProbe() {
	if m.run.probeDueAt == 0 {
		m.run.probeDueAt = m.clock.Now().Add(max(m.table.GetMinAnswerTimeout(), min(m.table.GetMeanLatency(), maxCanaryPeriod)))
	}
}

// TakeReference returns a live peer that the caller must visit at once, or else nil and the time of the next call. The node is in no outage.
func (m *Monitor) TakeReference() (reference *peertable.Peer, nextCall clock.Instant) {
	_, isProbing := m.visits[m.run.reference]
	if nextCall = m.run.probeDueAt; nextCall == 0 || isProbing {
		nextCall = clock.Never
	}
	if m.clock.Now() < nextCall && len(m.verifier.unreferenced) == 0 {
		return nil, nextCall
	}
	reference = m.findReference()
	if m.verifier.startReference(reference); reference != nil {
		m.run.reference = reference
	}
	if nextCall <= m.clock.Now() {
		nextCall = clock.Never
	}
	return reference, nextCall
}

// findReference returns a live peer without a visit, or nil. After a mass departure only one that has just answered is likely to be up.
func (m *Monitor) findReference() *peertable.Peer {
	isIdle := func(p *peertable.Peer) bool { return p != nil && p.Status() == peertable.Live && !p.IsVisited() }
	peers := slices.Concat(m.lastAnswered[:], m.findDistantPeers(len(m.visits)+1))
	if index := slices.IndexFunc(peers, isIdle); index >= 0 {
		return peers[index]
	}
	return nil
}

// findDistantPeers returns up to count live peers that are far from the last one that failed, whose whole prefix may be unreachable.
func (m *Monitor) findDistantPeers(count int) []*peertable.Peer {
	var position keyspace.Position
	if len(m.run.live) > 0 {
		position = ^m.run.live[len(m.run.live)-1].Position()
	}
	return m.table.FindClosest(position, count)
}

// TakeCanaries returns the peers to visit during an outage, and the time of the next round.
func (m *Monitor) TakeCanaries() (canaries []*peertable.Peer, nextRound clock.Instant) {
	o := &m.outage
	if m.clock.Now() < o.nextRound {
		return nil, o.nextRound
	}
	o.roundCount++
	m.restartCanaryPeriod()
	if canaries = m.table.DrawCanaries(); !m.IsOnline() {
		for _, f := range m.run.live {
			m.table.Forecast.UndoDeparture(f.Peer)
		}
	} else if reference := m.findReference(); reference != nil {
		canaries = slices.Concat([]*peertable.Peer{reference}, canaries, m.findDistantPeers(distantCanaryCount))
	}
	return canaries, o.nextRound
}

func (m *Monitor) restartCanaryPeriod() {
	period := clock.ComputeBackoff(m.table.GetMinAnswerTimeout(), (m.outage.roundCount+3)/4, min(m.grace/4, maxCanaryPeriod))
	m.outage.nextRound = m.clock.Now().Add(max(period, min(peertable.LateFactor*m.table.GetMeanLatency(), maxCanaryPeriod)))
}

// ListUnconfirmed returns those of the failed peers for which a probe or a check is under way.
func (m *Monitor) ListUnconfirmed(peers []*peertable.Peer) []*peertable.Peer {
	return m.verifier.selectPeers(peers, func(f *failure) bool { return f.check != nil || f.isFresh && m.run.probeDueAt != 0 })
}

// Verifier returns the state of the failures that may have been the node's own.
func (m *Monitor) Verifier() *Verifier { return m.verifier }
