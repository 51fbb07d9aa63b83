package peertable

import (
	"math"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// outageFailureCount is the number of live peers that must fail in a row before the node suspects its own link.
	outageFailureCount = 16
	// canaryBootstrapCount is the number of bootstrap peers that one round visits.
	canaryBootstrapCount = 4
	// maxCanaryPeriod is in real time, so that a node notices its link within seconds.
	maxCanaryPeriod = 10 * time.Second
)

// failureDetector tells an outage of the node from failures of peers. During an
// outage only a few peers, the canaries, are visited in rounds until one answers.
type failureDetector struct {
	isActive bool
	// isSuspected is set if the outage began with live peers left. Many departures at once look the same until a canary answers.
	isSuspected bool
	roundCount  int
	nextRound   clock.Instant
	// endedCount is the number of confirmed outages and pauses that have ended.
	endedCount int
	endedAt    clock.Instant
	// answeredCandidateCount and failedCandidateCount count first answers, and failures of candidates before the last answer.
	answeredCandidateCount, failedCandidateCount int
	// failedLive and failedCandidates hold the peers that failed since any peer last answered.
	failedLive, failedCandidates []*Peer
	// turnoverShare is what those failures have added to the turnover.
	turnoverShare float64
	bootstrap     []peer.AddrInfo
	linkCheck     linkCheck
	// flappingUntil follows an answer in a failureSeries. Until then, any failure of a live peer starts another.
	flappingUntil clock.Instant
}

// isConfirmed reports whether a whole round of canaries has brought no answer.
func (d *failureDetector) isConfirmed() bool { return d.isActive && d.roundCount > 1 }

// IsOnline reports whether peers answer.
func (t *Table) IsOnline() bool {
	return !t.detector.isActive || t.detector.isSuspected && !t.detector.isConfirmed()
}

// CountExpectedPeers returns the peers for which the capacity must allow. The live ones are too few during discovery, a partition or an outage.
func (t *Table) CountExpectedPeers() int {
	peerCount := len(t.live) + len(t.detector.failedLive)
	if peerCount >= keyspace.ReplicaCount || len(t.live) == 0 {
		return peerCount
	}
	neighbors := t.FindNeighbors(t.live[0], false)
	if !t.detector.isActive && neighbors.IsPartitioned() {
		return capacity.MinHolderCount
	}
	return len(neighbors.Closest) + len(t.detector.failedLive)
}

// IsInOutage reports whether only canaries may be visited.
func (t *Table) IsInOutage() bool { return t.detector.isActive }

// IsVisitOutdated reports whether the visit to p began before the end of the last outage or pause.
func (t *Table) IsVisitOutdated(p *Peer) bool { return p.outageCount != t.detector.endedCount }

// RecordPause reports that the node did not run for seconds. The deadlines of its visits may have passed, so those are outdated.
func (t *Table) RecordPause() { t.detector.endedCount++ }

// recordConsecutiveFailure notes a failure that may be the node's own.
func (t *Table) recordConsecutiveFailure(p *Peer, wasLive bool) {
	d := &t.detector
	if wasLive {
		d.failedLive = append(d.failedLive, p)
	} else {
		d.failedCandidates = append(d.failedCandidates, p)
	}
	if !p.HasFailed() {
		t.recordFirstFailure(p)
	}
	if !d.isActive && (len(d.failedLive) >= outageFailureCount || len(t.live) == 0 || p == d.linkCheck.target) {
		d.isActive, d.isSuspected, d.roundCount, d.nextRound = true, len(t.live) > 0, 0, t.clock.Now()
	}
}

// EndOutage reports that a peer has answered. After a confirmed outage, the failures since the previous answer are undone.
// Otherwise they may form a failureSeries.
func (t *Table) EndOutage() {
	d := &t.detector
	for _, p := range slices.Concat(d.failedLive, d.failedCandidates) {
		p.hasFailedSinceAnswer = false
	}
	if d.linkCheck = (linkCheck{}); d.isConfirmed() {
		d.endedCount, d.endedAt = d.endedCount+1, t.clock.Now()
		t.undoFailures(d.failedLive, Live)
		t.undoFailures(d.failedCandidates, Candidate)
	} else {
		t.openFailureSeries()
	}
	d.isActive, d.failedLive, d.failedCandidates, d.turnoverShare = false, nil, nil, 0
}

func (t *Table) undoFailures(peers []*Peer, status Status) {
	for _, p := range peers {
		if p.status == Failed {
			t.undoDeparture(p)
			t.config.Probes.outages.departedShare += t.getRemainingChurnShare(p)
			p.isFailureCounted = false
			p.failureCount, p.notBefore = 0, 0
			t.setStatus(p, status)
		}
	}
}

// getRemainingChurnShare returns what is left of the last failure of p in the long-term churn.
func (t *Table) getRemainingChurnShare(p *Peer) float64 {
	if !p.isFailureCounted {
		return 0
	}
	age := float64(t.clock.Since(p.failedSince)) / float64(t.config.Interval)
	return p.churnShare * math.Exp(-age/t.config.Probes.longTerm.timeConstant)
}

// MeasurePeerChurn returns the long-term churn without the failures that confirmed outages of the node have caused.
func (t *Table) MeasurePeerChurn() float64 {
	probes := t.config.Probes
	window := probes.longTerm
	if window.departedShare -= probes.outages.departedShare; t.detector.isConfirmed() {
		for _, p := range t.detector.failedLive {
			window.departedShare -= t.getRemainingChurnShare(p)
		}
	}
	return max(0, probes.measureWindow(window))
}

// TakeCanaries returns the peers to visit during an outage, in random order, and the time of the next round.
// A round has some bootstrap peers, a live peer and any peer that has ever answered.
func (t *Table) TakeCanaries() (canaries []*Peer, nextRound clock.Instant) {
	d, random := &t.detector, t.config.Random
	if t.clock.Now() < d.nextRound {
		return nil, d.nextRound
	}
	d.roundCount++
	if !t.IsOnline() {
		t.config.Probes.undoTurnover(d.turnoverShare)
		d.turnoverShare = 0
	}
	t.restartCanaryPeriod()
	for _, index := range random.Perm(len(d.bootstrap))[:min(len(d.bootstrap), canaryBootstrapCount)] {
		info := d.bootstrap[index]
		if info.ID == t.config.Self {
			continue
		}
		p, isKnown := t.peers[info.ID]
		if !isKnown {
			p = t.addPeer(info)
		}
		p.mergeAddrs(info.Addrs)
		p.lastReferral = t.clock.Now()
		canaries = append(canaries, p)
	}
	if len(t.live) > 0 {
		canaries = append(canaries, t.FindClosest(t.live[random.IntN(len(t.live))], 1)...)
	}
	if len(t.sorted) > 0 {
		peers := t.sorted[random.IntN(len(t.sorted)):]
		if index := slices.IndexFunc(peers, func(p *Peer) bool { return p.hasAnswered && !p.awaitsReferral }); index >= 0 {
			canaries = append(canaries, peers[index])
		}
	}
	random.Shuffle(len(canaries), func(i, j int) { canaries[i], canaries[j] = canaries[j], canaries[i] })
	if d.isSuspected && d.roundCount == 1 {
		// After a mass departure a random live peer has probably left too.
		if p := t.findLastAnsweredPeer(); p != nil {
			canaries = slices.Insert(canaries, 0, p)
		}
	}
	return canaries, d.nextRound
}

func (t *Table) restartCanaryPeriod() {
	d := &t.detector
	period := clock.ComputeBackoff(t.GetMinAnswerTimeout(), (d.roundCount+3)/4, min(t.config.Grace/4, maxCanaryPeriod))
	d.nextRound = t.clock.Now().Add(max(period, min(LateFactor*t.meanLatency, maxCanaryPeriod)))
}

// CountCanaryRounds returns the rounds that have started in the current outage. The start of the second confirms it.
func (t *Table) CountCanaryRounds() int { return t.detector.roundCount }

// RecordAdmission reports that a visit has passed the connection limits. The first round of canaries ends one period after the last such visit.
func (t *Table) RecordAdmission() {
	if t.detector.isActive && t.detector.roundCount == 1 {
		t.restartCanaryPeriod()
	}
}
