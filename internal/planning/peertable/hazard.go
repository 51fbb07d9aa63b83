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
	// minMassFailures is the failures among those that steady churn does not explain.
	minMassFailures = 8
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
	// recentFailureCount counts the failures among the last hazardVisits visits to live peers.
	recentFailureCount float64
	massJoin           massJoin
}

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
	if t.hazards.recentFailureCount *= 1 - 1.0/hazardVisits; hasFailed {
		t.hazards.recentFailureCount++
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

// estimateDepartures returns how often steady churn is expected to have replaced one peer since lastSeen.
func (t *Table) estimateDepartures(lastSeen clock.Instant) float64 {
	longTerm := t.config.Probes.MeasureChurn() * float64(t.getUnseenTime(lastSeen)) / float64(t.config.Interval)
	return max(t.estimateChanges(t.hazards.departure, lastSeen), longTerm)
}

// EstimateUnseenChurn returns how often the live peer p is expected to have left, been displaced or lost its records since the node last checked.
func (t *Table) EstimateUnseenChurn(p *Peer) float64 {
	departures := t.estimateDepartures(p.lastAnswer)
	if failureCount := t.hazards.recentFailureCount; failureCount >= minMassFailures {
		// A mass departure takes the same share of peers however lately they were seen.
		departures = max(departures, 2*failureCount/hazardVisits)
	}
	losses := t.estimateChanges(t.hazards.recordLoss, p.lastAudit)
	if p.absentCount > 0 && (p.hasShownRecord || !p.isReliable) {
		// The peer had lost its records at the last audit, and such peers lose them again within hours.
		losses = max(losses, min(1, float64(t.getUnseenTime(p.lastAudit))/float64(maturityGraces*t.config.Grace)))
	}
	return departures + losses + t.estimateMassArrivals(p)
}
