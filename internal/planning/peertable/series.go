package peertable

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// liveSampleCount is the number of samples among peers that were live, of which few have departed.
	liveSampleCount = 2
	// Many candidates are undialable, so they have one sample for each candidatesPerSample, up to maxCandidateSamples.
	candidatesPerSample = 4
	maxCandidateSamples = 8
	// minAnswersPerFailure is the ratio above which the candidates of a network count as dialable.
	minAnswersPerFailure = 8
	// maxSeriesFailures is the failure count up to which a peer can be in one series after another, as behind a link that flaps.
	maxSeriesFailures = 4
	// lastSampleTimeouts is the answer timeouts by which the last sample is delayed, so that a second outage does not fail all of them.
	lastSampleTimeouts = 2
)

// failureSeries is the peers that failed between two answers. An outage that was too short to be confirmed looks
// the same as their departure, so a few of them, the samples, are retried at once. If any member answers, all are
// retried. If every sample fails again, the failures stand.
type failureSeries struct {
	members []*Peer
	// samples holds the samples that have not failed their retry.
	samples []*Peer
	// failedAgain holds the members that have.
	failedAgain []*Peer
	// turnoverShare is what the failures have added to the turnover.
	turnoverShare             float64
	hasLiveSamples, hasAnswer bool
	controls                  seriesControls
}

// openFailureSeries starts a failureSeries for the failures since the previous answer, if they are enough to make a key unfindable.
func (t *Table) openFailureSeries() {
	d := &t.detector
	live := slices.DeleteFunc(d.failedLive, func(p *Peer) bool { return p.status != Failed })
	var candidates []*Peer
	for _, p := range d.failedCandidates {
		switch {
		case p.status != Failed || p.series != nil:
		case p.hasFailedRecall:
			live = append(live, p)
		case p.failureCount <= 1:
			candidates = append(candidates, p)
		}
		p.hasFailedRecall = false
	}
	// Where many routing entries are undialable, a shorter series of candidates is chance.
	minCandidateCount := outageFailureCount
	if d.failedCandidateCount*minAnswersPerFailure < d.answeredCandidateCount {
		minCandidateCount = keyspace.ReplicaCount - keyspace.FindableCount + 1
	}
	d.failedCandidateCount += len(candidates)
	var samples []*Peer
	switch {
	case len(live) > max(1, t.countExtraReplicas(len(live))) || len(live) > 0 && t.clock.Now() < d.flappingUntil:
		samples = selectEvenly(live, min(len(live), liveSampleCount))
	case len(candidates) >= minCandidateCount:
		samples = selectEvenly(candidates, min(max(len(candidates)/candidatesPerSample, liveSampleCount), maxCandidateSamples))
	default:
		return
	}
	t.startSeries(&failureSeries{members: slices.Concat(live, candidates), samples: samples, turnoverShare: d.turnoverShare})
}

// startSeries retries the samples of a new series.
func (t *Table) startSeries(series *failureSeries) {
	samples := series.samples
	series.hasLiveSamples = samples[0].hasAnswered
	for _, p := range series.members {
		p.series, p.seriesFailureCount = series, max(1, p.failureCount)
	}
	t.retryAtOnce(samples)
	if series.hasLiveSamples {
		t.Postpone(samples[len(samples)-1], lastSampleTimeouts*t.GetMinAnswerTimeout())
	}
}

// IsSample reports whether the next visit to p helps to tell a short outage from failures of peers. It is then due even if p would hold no key.
func (p *Peer) IsSample() bool { return p.series != nil && slices.Contains(p.series.samples, p) }

// selectEvenly returns count of peers at equal distances. count is at most len(peers).
func selectEvenly(peers []*Peer, count int) (selected []*Peer) {
	for index := range count {
		selected = append(selected, peers[(2*index+1)*len(peers)/(2*count)])
	}
	return selected
}

// retryAtOnce ends the backoff of those of peers that are in a series. recordSeriesFailure handles one whose late visit still runs.
func (t *Table) retryAtOnce(peers []*Peer) {
	for _, p := range peers {
		if p.series != nil && p.status != Live && !p.isVisited {
			t.endBackoff(p)
			t.MarkChanged(p)
		}
	}
}

// recordSeriesAnswer handles an answer of p, which shows that the failures of its series may be the node's own.
func (t *Table) recordSeriesAnswer(p *Peer) {
	series := p.series
	if series != nil {
		t.undoDeparture(p)
	}
	if p.series, p.isFailureCounted = nil, false; series != nil && !series.hasAnswer {
		series.hasAnswer = true
		t.recordUnstableLink()
		t.config.Probes.undoTurnover(series.turnoverShare)
		if series.hasLiveSamples {
			t.addRecentFailures(series)
		}
		t.retryAtOnce(series.members)
	}
}

// getEarlyRetryWindow returns the time from a first failure until the earliest regular retry.
func (t *Table) getEarlyRetryWindow() time.Duration { return t.getFirstBackoff() / 4 }

// undoDeparture takes the last failure of p out of the churn and the hazards, from which the coverage is estimated.
// An older failure has decayed there, so that its removal would hide others.
func (t *Table) undoDeparture(p *Peer) {
	if !p.isFailureCounted || t.clock.Since(p.failedSince) >= t.getEarlyRetryWindow() {
		return
	}
	p.isFailureCounted = false
	t.config.Probes.undoChurn(p.churnShare)
	h := &t.hazards
	h.departure.changeCount = max(0, h.departure.changeCount-1)
	h.suspected.undoFailure()
	h.massDeparture.undoFailure()
}

// addRecentFailures follows evidence of a short outage. The link may flap, so series also gets the
// formerly live peers whose failures began too recently for a regular retry, and so do the next failures.
func (t *Table) addRecentFailures(series *failureSeries) {
	window := t.getEarlyRetryWindow()
	t.detector.flappingUntil = t.clock.Now().Add(window)
	for _, p := range t.sorted {
		isRecent := p.status == Failed && p.hasAnswered && p.HasFailed() && t.clock.Since(p.failedSince) < window && p.lastAnswer != 0
		if isRecent && p.series == nil && !p.isVisited && p.failureCount <= maxSeriesFailures {
			series.members, p.series, p.seriesFailureCount = append(series.members, p), series, p.failureCount
		}
	}
}

// recordSeriesFailure handles a failure of p that failureCount already includes.
func (t *Table) recordSeriesFailure(p *Peer) {
	series := p.series
	if series == nil {
		return
	}
	if p.failureCount <= p.seriesFailureCount {
		// This was the late visit that put p into the series.
		if series.hasAnswer || p.IsSample() {
			t.endBackoff(p)
		}
		return
	}
	p.series, series.samples = nil, slices.DeleteFunc(series.samples, func(sample *Peer) bool { return sample == p })
	series.failedAgain = append(series.failedAgain, p)
	if series.hasAnswer && p.hasAnswered && p.failureCount <= maxSeriesFailures {
		p.hasFailedRecall = true
		t.recordFirstFailure(p)
	}
	series.controls.startDeadline = min(series.controls.startDeadline, t.clock.Now().Add(t.GetMinAnswerTimeout()))
	t.concludeSeries(series)
}
