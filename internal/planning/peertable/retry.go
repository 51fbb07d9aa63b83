package peertable

import (
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// maxUnreferredRetries bounds the retries of a peer that once answered and that replies no longer name.
	maxUnreferredRetries = 4
	// maxAddressRetries is the failure count up to which an untried address ends a backoff.
	maxAddressRetries = 3
	// LateFactor is how many times longer than the mean a late answer takes.
	// The threshold is relative, so that an overloaded node does not blame its peers.
	LateFactor = 4
)

type retryState struct {
	notBefore                clock.Instant
	failureCount             int
	failedSince, lastFailure clock.Instant
	// lastDeparture is when the peer last counted as churn.
	lastDeparture clock.Instant
	// lastRecall is when a returning neighbour last ended the peer's backoff.
	lastRecall clock.Instant
	// isReferred is set when a reply names the peer after its last failure.
	isReferred bool
	// isUnroutable is set if the last failed visit found no route.
	isUnroutable bool
	// isFailureCounted is set until the peer's next answer if its failure has entered the Forecast, which has then added departure.
	isFailureCounted bool
	departure        departureShares
}

// CountFailures returns the number of consecutive failed visits.
func (p *Peer) CountFailures() int { return p.failureCount }

// FailedSince returns the time of the first of those.
func (p *Peer) FailedSince() clock.Instant { return p.failedSince }

// HasFailed reports whether the last finished visit failed.
func (p *Peer) HasFailed() bool { return p.failureCount > 0 }

// mayBeDialable is false for a peer that has never answered, and has failed a retry too.
func (p *Peer) mayBeDialable() bool { return p.hasAnswered || p.failureCount <= 1 }

// GetFirstBackoff returns the mean time from a first failure to its retry, roughly.
func (t *Table) GetFirstBackoff() time.Duration { return t.config.Grace / 24 }

// GetMinAnswerTimeout returns the least time after which an unanswered visit is late.
func (t *Table) GetMinAnswerTimeout() time.Duration { return min(t.config.Grace/8, time.Second) }

// GetMeanLatency returns the recent duration of a dial and a query.
func (t *Table) GetMeanLatency() time.Duration { return t.meanLatency }

// StartVisit reports that a visit to the current addresses of p begins.
func (t *Table) StartVisit(p *Peer) {
	p.isVisited, p.hasUntriedAddr = true, false
	t.Forecast.setAwaited(p, p.status == Live)
}

// EndVisit reports the end of a visit.
func (t *Table) EndVisit(p *Peer) {
	p.isVisited = false
	t.Forecast.setAwaited(p, false)
	t.MarkChanged(p)
}

// Postpone sets the backoff of p without blaming it.
func (t *Table) Postpone(p *Peer, delay time.Duration) { p.notBefore = t.clock.Now().Add(delay) }

// RecordLatency reports how long a successful dial and query took.
func (t *Table) RecordLatency(p *Peer, latency time.Duration) {
	p.latency = latency
	// Cap the sample so that a pause during the query does not stretch every timeout.
	sample := min(latency, LateFactor*LateFactor*max(t.meanLatency, t.GetMinAnswerTimeout()))
	if t.meanLatency == 0 {
		t.meanLatency = sample
	}
	t.meanLatency += (sample - t.meanLatency) / 32
}

// RecordQueryTime reports that p has answered after queryTime, and whether that is prompt for this peer and this network.
func (t *Table) RecordQueryTime(p *Peer, queryTime time.Duration) (isPrompt bool) {
	const maxUsualTime = 5 * time.Second
	promptTime := max(t.GetMinAnswerTimeout(), LateFactor*t.meanLatency, 2*p.latency, 2*min(p.queryTime, maxUsualTime))
	p.queryTime = queryTime
	return queryTime <= promptTime
}

// RecordAbandonedQuery reports that the node cancelled a visit after elapsed without an answer.
// That counts as the peer's latency, in case it is only slow. It is bounded while other peers answer.
func (t *Table) RecordAbandonedQuery(p *Peer, elapsed time.Duration, isInOutage bool) {
	if !isInOutage {
		elapsed = min(elapsed, max(p.latency, t.config.Grace/8))
	}
	p.latency = elapsed
}

// RecordAnswer makes p a live peer. It follows LearnPeers and RecordAudit for the same reply.
func (t *Table) RecordAnswer(p *Peer) {
	t.Bootstrap.isMoveUnconfirmed = false
	t.resolveCandidate(p, true)
	t.Forecast.setAwaited(p, false)
	if p.status == Live {
		t.Forecast.recordLiveVisit(p, false)
	}
	if t.Forecast.recordRetry(p, true); !p.hasAnswered {
		p.lastAudit = t.clock.Now()
	}
	p.hasAnswered, p.lastAnswer, p.failureCount, p.awaitsReferral = true, t.clock.Now(), 0, false
	p.isFailureCounted = false
	if p.upSince == 0 {
		p.upSince = t.clock.Wall()
	}
	if p.status != Live {
		p.notBefore = 0
	}
	t.setStatus(p, Live)
}

// MarkFailed stops counting on p, so that its records go to the next closest peers.
func (t *Table) MarkFailed(p *Peer) {
	if p.failureCount == 0 {
		p.failedSince = t.clock.Now()
	}
	p.nextAudit, p.mayHaveRestarted = 0, true
	t.setStatus(p, Failed)
}

// RecordFailure follows MarkFailed once the visit has ended. isChurn is false if the node may be in an outage.
func (t *Table) RecordFailure(p *Peer, isChurn bool) {
	if p.failureCount == 0 && p.hasAnswered && isChurn {
		t.Forecast.recordFailure(p)
	}
	t.resolveCandidate(p, false)
	t.Forecast.recordRetry(p, false)
	p.failureCount++
	p.lastFailure, p.isReferred = t.clock.Now(), false
	backoff := clock.ComputeBackoff(t.GetFirstBackoff(), p.failureCount, t.config.Interval/3)
	t.Postpone(p, clock.Scale(backoff, 0.25+t.config.Random.Float64()))
	if p.needsAddressRetry() {
		t.endBackoff(p)
	}
}

// UndoFailure gives p the status that it had before an outage of the node made it fail.
func (t *Table) UndoFailure(p *Peer, status Status) {
	if p.status == Failed {
		p.failureCount, p.notBefore = 0, 0
		t.setStatus(p, status)
	}
}

// RecordOutageEnd excuses the chunks that have failed so far.
func (t *Table) RecordOutageEnd() { t.outageEndedAt = t.clock.Now() }

// RetryNow ends the backoff of p, unless it is live or its visit still runs.
func (t *Table) RetryNow(p *Peer) {
	if p.status != Live && !p.isVisited {
		t.endBackoff(p)
		t.MarkChanged(p)
	}
}

// needsAddressRetry reports whether the failures of p may be due to wrong addresses from another peer.
func (p *Peer) needsAddressRetry() bool {
	return p.hasUntriedAddr && p.failureCount <= maxAddressRetries
}

// endBackoff makes a failed peer a candidate, which also holds back the transfers that it would take over.
func (t *Table) endBackoff(p *Peer) {
	p.notBefore = 0
	t.setStatus(p, Candidate)
}

// PlanRetry reports whether a failed peer is retried after its backoff, and returns its deadline.
// When the budget is short, the peers most likely to answer go first: those that failed
// once, latest first, so that one transient failure does not wait behind a mass departure.
// A peer that may be dialable counts as just failed after each further grace in which replies name it, so that
// steady churn cannot hide the end of a partition. Those that no reply names go last.
func (t *Table) PlanRetry(p *Peer) (deadline clock.Instant, isRetried bool) {
	isRetried = !p.awaitsReferral && (p.isReferred || p.failureCount <= 1 || p.hasAnswered && p.failureCount <= maxUnreferredRetries)
	switch referredTime := p.lastReferral.Sub(p.lastFailure); {
	case !p.isReferred && (p.failureCount > 1 || t.clock.Since(p.lastFailure) > t.config.Grace):
		return p.notBefore.Add(t.config.Interval), isRetried
	case referredTime >= t.config.Grace && p.mayBeDialable():
		return -p.lastFailure.Add(referredTime.Truncate(t.config.Grace)), isRetried
	case !p.hasAnswered:
		return p.notBefore.Add(t.config.Grace/2 + p.notBefore.Sub(p.lastFailure)), isRetried
	case p.failureCount == 1:
		return -p.lastFailure, isRetried
	default:
		return p.notBefore.Add(p.notBefore.Sub(p.lastFailure)), isRetried
	}
}

// expireReferral notes that replies have ceased to name a failed peer.
func (t *Table) expireReferral(p *Peer) {
	if p.status == Failed && p.isReferred && t.clock.Since(p.lastReferral) > t.config.Grace {
		p.isReferred = false
		t.MarkChanged(p)
	}
}

// recordReferral shortens the backoff of a failed peer that a reply of referrer names.
func (t *Table) recordReferral(p, referrer *Peer) {
	if p.isVisited {
		return
	}
	probePeriod, notBefore := t.config.Probes.Period(), p.notBefore
	hasFailedTogether := p.failedSince > referrer.failedSince.Add(-probePeriod) || p.hasAnswered && !referrer.hasAnswered
	switch {
	case referrer.HasFailed() && hasFailedTogether && t.clock.Since(p.lastRecall) > probePeriod:
		// The referrer has just returned, as after a partition.
		p.lastRecall = t.clock.Now()
		t.endBackoff(p)
		return
	case p.needsAddressRetry():
		p.setReferrer(referrer)
		t.endBackoff(p)
		return
	case p.hasUntriedAddr || p.hasAnswered && t.clock.Since(p.lastReferral) > probePeriod:
		// The peer has moved, or is in routing tables again.
		notBefore = p.lastFailure.Add(t.GetFirstBackoff())
	case p.hasAnswered || len(t.live) < t.config.HolderCount:
		notBefore = p.lastFailure.Add(min(probePeriod, t.config.Grace/2))
	}
	if notBefore < p.notBefore || !p.isReferred || p.mayBeDialable() && t.clock.Since(p.lastFailure) >= t.config.Grace {
		p.notBefore, p.isReferred = min(notBefore, p.notBefore), true
		t.MarkChanged(p)
	}
}

// SampleUnansweredPeers ends the backoff of one failed peer that has never answered, if a reply names enough of them to make
// a key unfindable and none was tried for half a grace. Most such peers are undialable for good, so each has a long backoff.
// If they were behind a partition, the answer of one recalls the others.
func (t *Table) SampleUnansweredPeers(named []peer.AddrInfo) {
	var oldest *Peer
	unansweredCount := 0
	for _, info := range named {
		p, isKnown := t.peers[info.ID]
		if !isKnown || p.hasAnswered || !p.HasFailed() {
			continue
		}
		if p.status != Failed || p.isVisited || p.notBefore <= t.clock.Now() || t.clock.Since(p.lastFailure) < t.config.Grace/2 {
			return
		}
		if unansweredCount++; oldest == nil || p.lastFailure < oldest.lastFailure {
			oldest = p
		}
	}
	if unansweredCount > keyspace.ReplicaCount-keyspace.FindableCount {
		t.Postpone(oldest, 0)
		t.MarkChanged(oldest)
	}
}
