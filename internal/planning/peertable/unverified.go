package peertable

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

// A failed visit does not tell whether the peer or the node's link was down. Until the failure is verified, the peer counts
// against the keys that it lacks. It is verified when the samples of its failureSeries fail again while controls, which are
// simultaneous visits to live peers, answer. That costs dials, so it is done only if the report of a key depends on it.

type verificationState struct {
	// unverifiedUntil is when the last failure stops counting against keys without a verification.
	unverifiedUntil clock.Wall
	// verificationCount is the number of verified series since the last answer, and isFailureVerified is set if those suffice.
	verificationCount int
	isFailureVerified bool
	// verifiedUntil is when a peer that left lately may be back, so that it counts again until unverifiedUntil.
	verifiedUntil clock.Instant
	// controlledSeries is set while the peer's visit is a control.
	controlledSeries *failureSeries
	// queryTime is how long the last answered query took, with or without a dial.
	queryTime time.Duration
}

// failureVerifier is the state that all verifications share.
type failureVerifier struct {
	// uncontrolledSeries holds the series whose next control is due.
	uncontrolledSeries []*failureSeries
	// listeningSeries holds the series whose control is the next message, and lastReceivedAt is the time of the last.
	listeningSeries []*failureSeries
	lastReceivedAt  clock.Instant
	// inconclusiveCount is the number of consecutive verifications that a control has failed. The next starts at notBefore.
	inconclusiveCount int
	notBefore         clock.Instant
	// candidateSeries is the last verification of candidates, or nil.
	candidateSeries *failureSeries
	// unstableUntil follows evidence that the link has failed.
	unstableUntil clock.Instant
	// undialableUntil follows a verification of candidates. Until then, a candidate that fails on a stable link is taken for undialable.
	undialableUntil clock.Instant
}

func (t *Table) isFailureUnverified(p *Peer) bool {
	return p.status != Live && t.clock.Wall() < p.unverifiedUntil && t.clock.Now() >= p.verifiedUntil
}

// markUnverified makes the failure of p count against keys for at least duration, unless it is verified.
func (t *Table) markUnverified(p *Peer, duration time.Duration) {
	if !p.isFailureVerified {
		p.unverifiedUntil = max(p.unverifiedUntil, t.clock.Wall().Add(duration))
	}
}

// recordUnverifiedFailure handles a failure of p that failureCount does not include yet.
func (t *Table) recordUnverifiedFailure(p *Peer, wasLive bool) {
	switch {
	case t.isLinkUnstable() && (!p.HasFailed() || t.isFailureUnverified(p)):
		t.markUnverified(p, t.config.Grace)
	case wasLive || !p.HasFailed() && t.clock.Now() >= t.verifier.undialableUntil:
		t.markUnverified(p, t.getUnverifiedTime())
	}
}

// getUnverifiedTime returns a time after a first failure within which the first regular retry is due.
func (t *Table) getUnverifiedTime() time.Duration { return clock.Scale(t.getFirstBackoff(), 1.5) }

func (t *Table) isLinkUnstable() bool { return t.clock.Now() < t.verifier.unstableUntil }

// recordUnstableLink handles evidence that the link has failed. The recent failures, and the next ones, then count until they are verified.
func (t *Table) recordUnstableLink() {
	t.verifier.unstableUntil = t.clock.Now().Add(t.getUnverifiedTime())
	for _, p := range t.sorted {
		if p.status != Live && p.failedSince != 0 && t.clock.Since(p.failedSince) < t.getUnverifiedTime() {
			t.markUnverified(p, t.config.Grace)
			p.verifiedUntil = 0
		}
	}
}

// RequireControls makes the running series of peers verify their failures.
func (t *Table) RequireControls(peers []*Peer) {
	for _, p := range peers {
		if p.series != nil {
			p.series.controls.isRequired = true
		}
	}
}

// VerifyFailures starts a series for peers, which are among Neighbors.Unverified, unless one is running. It reports whether it has.
func (t *Table) VerifyFailures(peers []*Peer) bool {
	// A series whose samples have failed may still wait for its control.
	if v := &t.verifier; t.clock.Now() < v.notBefore || len(v.listeningSeries)+len(v.uncontrolledSeries) > 0 {
		return false
	}
	members := slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool { return p.isVisited })
	if len(members) == 0 || t.detector.isActive || slices.ContainsFunc(peers, func(p *Peer) bool { return p.series != nil }) {
		return false
	}
	if slices.ContainsFunc(members, (*Peer).HasAnswered) {
		members = slices.DeleteFunc(members, func(p *Peer) bool { return !p.hasAnswered })
	} else if last := t.verifier.candidateSeries; !t.isLinkUnstable() && last != nil && last.isOpen() {
		// Its result may apply to all candidates.
		return false
	}
	// These failures were not consecutive, so each may have its own cause. Only undialable entries are too many to retry.
	samples := slices.Clone(members)
	if !members[0].hasAnswered && !t.isLinkUnstable() {
		samples = selectEvenly(members, min(len(members), maxCandidateSamples))
	}
	series := &failureSeries{members: members, samples: samples, controls: seriesControls{isRequired: true}}
	if t.startSeries(series); !series.hasLiveSamples {
		t.verifier.candidateSeries = series
	}
	return true
}

// IsBeingVerified reports whether a report depends on the next or current visit to the failed peer.
func (p *Peer) IsBeingVerified() bool { return p.IsSample() && p.series.controls.isRequired }

// isOpen reports whether the series has no answer, and waits for a sample or a control.
func (s *failureSeries) isOpen() bool {
	return !s.hasAnswer && (len(s.samples) > 0 || s.controls.isDue || s.controls.runningCount > 0)
}

// concludeSeries releases the members of series once all of its samples have failed and all of its controls have ended.
func (t *Table) concludeSeries(series *failureSeries) {
	controls := series.controls
	if series.hasAnswer || series.isOpen() {
		return
	}
	isVerified := controls.hasPassed && !controls.hasFailed
	if v := &t.verifier; isVerified {
		v.inconclusiveCount = 0
	} else if controls.hasFailed && t.clock.Now() >= v.notBefore {
		v.inconclusiveCount++
		v.notBefore = t.clock.Now().Add(clock.ComputeBackoff(t.GetMinAnswerTimeout(), v.inconclusiveCount, maxCanaryPeriod))
	}
	if isVerified && !series.hasLiveSamples && !t.isLinkUnstable() {
		t.acceptUndialablePeers()
	}
	for _, member := range series.members {
		if member.series == series {
			member.series = nil
		}
		if isVerified && member.status != Live && member.hasAnswered == series.hasLiveSamples {
			t.recordVerification(member, slices.Contains(series.failedAgain, member))
		}
	}
}

// recordVerification handles a verified series of p. An unstable link can fail between a sample and its control, so it takes two.
func (t *Table) recordVerification(p *Peer, hasFailedRetry bool) {
	// A member that was no sample may have failed for another cause, so later evidence of an outage makes it count again.
	if hasFailedRetry {
		p.verificationCount++
	}
	if p.verificationCount > 1 || !t.isLinkUnstable() {
		p.isFailureVerified, p.unverifiedUntil = hasFailedRetry, 0
		if downtime := t.clock.Since(p.failedSince); p.hasAnswered && downtime < t.getUnverifiedTime() {
			// The peer may only be restarting. The verification lasts for as long as it has been down.
			p.verifiedUntil = t.clock.Now().Add(max(downtime, LateFactor*t.GetMinAnswerTimeout()))
			p.unverifiedUntil = t.clock.Wall().Add(t.getUnverifiedTime() - downtime)
		}
	}
}

// IsLikelyUndialable reports whether the failed peer p has never answered, and nothing suggests that the link has failed since its first visit.
func (t *Table) IsLikelyUndialable(p *Peer) bool {
	return !p.hasAnswered && p.failedSince > t.verifier.unstableUntil
}

// acceptUndialablePeers ends the verification of candidates, because this network has undialable routing entries near every key.
func (t *Table) acceptUndialablePeers() {
	t.verifier.undialableUntil = t.clock.Now().Add(t.config.Grace)
	for _, p := range t.sorted {
		if t.IsLikelyUndialable(p) {
			p.unverifiedUntil = 0
		}
	}
}
