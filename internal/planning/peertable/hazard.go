package peertable

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// hazardVisits is the least number of recent visits over which a hazard is averaged.
	hazardVisits = 48
	// minMassFailures is the excess of failures, over twice those of steady churn and massFailureSlack for each visit, that shows a mass departure.
	minMassFailures  = 5
	massFailureSlack = 0.02
	// priorIntervals is the time constant of assumedChurn, in observed time summed over peers.
	priorIntervals = 4
)

// hazard relates the changes that recent visits revealed to the time for which those peers had not been seen.
// Unlike a rate of changes over time, it does not lag when visits are rare.
type hazard struct {
	changeCount, unseenSeconds float64
	updatedAt                  clock.Instant
	// assumedChurn is in changes per interval. It decays as observations replace it.
	assumedChurn float64
}

// hazards has one hazard for each change that can cost a key a holder without the node's knowledge.
type hazards struct {
	departure, recordLoss hazard
	// firstAnswer and recovery cover the failed peers that had never answered, and the others.
	firstAnswer, recovery hazard
	// suspected is the visits since the failures began to exceed steady churn. Once that excess is
	// significant they become massDeparture, which goes on to count the visits to peers that were last seen before.
	suspected, massDeparture failureRun
	massJoin                 massJoin
}

// failureRun counts visits to live peers.
type failureRun struct {
	visitCount, failureCount, excess float64
	confirmedAt                      clock.Instant
}

func (r *failureRun) undoFailure() { r.failureCount, r.excess = max(0, r.failureCount-1), r.excess-1 }

func newHazards() hazards {
	return hazards{departure: hazard{assumedChurn: capacity.ReferenceChurn}, recordLoss: hazard{assumedChurn: capacity.ReferenceChurn / 2}}
}

// recordObservation enters into h a visit to a peer whose state was last seen at lastSeen.
func (t *Table) recordObservation(h *hazard, lastSeen clock.Instant, hasChanged bool) {
	decay := max(1-1.0/hazardVisits, math.Exp(-4*float64(t.clock.Since(h.updatedAt))/float64(t.config.Grace)))
	unseenSeconds := t.getUnseenTime(lastSeen).Seconds()
	h.changeCount, h.unseenSeconds, h.updatedAt = decay*h.changeCount, decay*h.unseenSeconds+unseenSeconds, t.clock.Now()
	h.assumedChurn *= math.Exp(-unseenSeconds / (priorIntervals * t.config.Interval.Seconds()))
	if hasChanged {
		h.changeCount++
	}
}

func (t *Table) getUnseenTime(lastSeen clock.Instant) time.Duration {
	return min(t.clock.Since(lastSeen), t.config.Interval)
}

// estimateChanges returns the expected changes of one peer since lastSeen, at the rate of h plus one standard deviation.
func (t *Table) estimateChanges(h hazard, lastSeen clock.Instant) float64 {
	rate := (h.changeCount + math.Sqrt(h.changeCount)) / max(h.unseenSeconds, t.config.Interval.Seconds())
	return max(rate, h.assumedChurn/t.config.Interval.Seconds()) * t.getUnseenTime(lastSeen).Seconds()
}

// recordLiveVisit enters a visit to a peer that had answered the previous one.
func (t *Table) recordLiveVisit(p *Peer, hasFailed bool) {
	t.recordObservation(&t.hazards.departure, p.lastAnswer, hasFailed)
	h := &t.hazards
	run := &h.suspected
	if p.lastAnswer < h.massDeparture.confirmedAt {
		run = &h.massDeparture
	}
	run.visitCount++
	if run.excess -= min(2*t.estimateSteadyDepartures(p.lastAnswer)+massFailureSlack, 0.5); hasFailed {
		run.failureCount, run.excess = run.failureCount+1, run.excess+1
	}
	if h.suspected.excess >= minMassFailures {
		h.massDeparture = h.suspected
		h.massDeparture.confirmedAt = t.clock.Now()
	}
	if h.suspected.excess <= 0 || h.suspected.excess >= minMassFailures {
		h.suspected = failureRun{}
	}
}

// recordRetry enters a visit to p, if its previous one failed and a reply has named it since.
func (t *Table) recordRetry(p *Peer, hasAnswered bool) {
	if p.HasFailed() && p.lastReferral > p.lastFailure {
		t.recordObservation(t.getReturnHazard(p), p.lastFailure, hasAnswered)
	}
}

func (t *Table) getReturnHazard(p *Peer) *hazard {
	if p.hasAnswered {
		return &t.hazards.recovery
	}
	return &t.hazards.firstAnswer
}

// EstimateReturnChance returns the chance that the failed peer p, which replies still name, is live by now.
// With scarce dials, few retries supply the rate, and a single failure of a first visit is not taken as final.
func (t *Table) EstimateReturnChance(p *Peer, areDialsScarce bool) float64 {
	const unconfirmedChance = 0.25
	chance := min(1, t.estimateChanges(*t.getReturnHazard(p), p.lastFailure))
	if areDialsScarce && !p.hasAnswered && p.mayBeDialable() {
		return max(chance, unconfirmedChance)
	}
	return chance
}

// estimateSteadyDepartures returns how often the long-term churn is expected to have replaced one peer since lastSeen.
func (t *Table) estimateSteadyDepartures(lastSeen clock.Instant) float64 {
	return t.config.Probes.MeasureChurn() * float64(t.getUnseenTime(lastSeen)) / float64(t.config.Interval)
}

// estimateDepartures is estimateSteadyDepartures, or the result of the recent visits if that is higher.
func (t *Table) estimateDepartures(lastSeen clock.Instant) float64 {
	return max(t.estimateChanges(t.hazards.departure, lastSeen), t.estimateSteadyDepartures(lastSeen))
}

// EstimateUnseenChurn returns how often the live peer p is expected to have left, been displaced or lost its records since the node last checked.
func (t *Table) EstimateUnseenChurn(p *Peer) capacity.UnseenChurn {
	departures := t.estimateDepartures(p.lastAnswer)
	arrivals := departures
	if mass := t.hazards.massDeparture; p.lastAnswer < mass.confirmedAt && mass.failureCount >= minMassFailures {
		// A mass departure takes the same share of the peers that were seen before it, and none arrive in their place.
		share := (mass.failureCount + 2*math.Sqrt(mass.failureCount)) / mass.visitCount
		departures, arrivals = max(departures, -math.Log1p(-min(share, 0.99))), t.estimateSteadyDepartures(p.lastAnswer)
	}
	losses := t.estimateChanges(t.hazards.recordLoss, p.lastAudit)
	if p.absentCount > 0 && (p.hasShownRecord || !p.isReliable) {
		// The peer had lost its records at the last audit, and such peers lose them again within hours.
		losses = max(losses, min(1, float64(t.getUnseenTime(p.lastAudit))/float64(maturityGraces*t.config.Grace)))
	}
	return capacity.UnseenChurn{Departures: departures, Arrivals: arrivals + t.estimateMassArrivals(p), Losses: losses}
}
