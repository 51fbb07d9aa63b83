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
	// minAlarmFailures is that excess from which all peers are probed. Neither chance nor the failures that reveal an outage reach it.
	minAlarmFailures = 18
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

// Forecast measures the churn of a Table's peers, and estimates the changes that the node has not seen yet.
// It has one hazard for each change that can cost a key a holder.
type Forecast struct {
	config                *Config
	clock                 *clock.Clock
	departure, recordLoss hazard
	// firstAnswer and recovery cover the failed peers that had never answered, and the others.
	firstAnswer, recovery hazard
	// suspected is the visits since the failures began to exceed steady churn. Once that excess is
	// significant they become massDeparture, which goes on to count the visits to peers that were last seen before.
	suspected, massDeparture failureRun
	massJoin                 massJoin
	// awaitedCount is the number of peers with isAwaited.
	awaitedCount int
	// nextAlarm is the earliest time of the next departure alarm.
	nextAlarm clock.Instant
}

// failureRun counts visits to live peers.
type failureRun struct {
	visitCount, failureCount, excess float64
	confirmedAt                      clock.Instant
}

// addVisit adds a visit whose expected failures are at most allowance.
func (r *failureRun) addVisit(hasFailed bool, allowance float64) {
	if r.visitCount, r.excess = r.visitCount+1, r.excess-allowance; hasFailed {
		r.failureCount, r.excess = r.failureCount+1, r.excess+1
	}
}

func (r *failureRun) undoFailure() { r.failureCount, r.excess = max(0, r.failureCount-1), r.excess-1 }

func newForecast(config *Config) *Forecast {
	return &Forecast{config: config, clock: config.Clock, departure: hazard{assumedChurn: capacity.ReferenceChurn}, recordLoss: hazard{assumedChurn: capacity.ReferenceChurn / 2}}
}

// recordObservation enters into h a visit to a peer whose state was last seen at lastSeen.
func (f *Forecast) recordObservation(h *hazard, lastSeen clock.Instant, hasChanged bool) {
	decay := max(1-1.0/hazardVisits, math.Exp(-4*float64(f.clock.Since(h.updatedAt))/float64(f.config.Grace)))
	unseenSeconds := f.getUnseenTime(lastSeen).Seconds()
	h.changeCount, h.unseenSeconds, h.updatedAt = decay*h.changeCount, decay*h.unseenSeconds+unseenSeconds, f.clock.Now()
	h.assumedChurn *= math.Exp(-unseenSeconds / (priorIntervals * f.config.Interval.Seconds()))
	if hasChanged {
		h.changeCount++
	}
}

func (f *Forecast) getUnseenTime(lastSeen clock.Instant) time.Duration {
	return min(f.clock.Since(lastSeen), f.config.Interval)
}

// estimateChanges returns the expected changes of one peer since lastSeen, at the rate of h plus one standard deviation.
func (f *Forecast) estimateChanges(h hazard, lastSeen clock.Instant) float64 {
	rate := (h.changeCount + math.Sqrt(h.changeCount)) / max(h.unseenSeconds, f.config.Interval.Seconds())
	return max(rate, h.assumedChurn/f.config.Interval.Seconds()) * f.getUnseenTime(lastSeen).Seconds()
}

// setAwaited sets whether p was live at the start of its running visit, and has not answered yet.
func (f *Forecast) setAwaited(p *Peer, isAwaited bool) {
	if p.isAwaited {
		f.awaitedCount--
	}
	if p.isAwaited = isAwaited; isAwaited {
		f.awaitedCount++
	}
}

// recordLiveVisit enters a visit to a peer that had answered the previous one.
func (f *Forecast) recordLiveVisit(p *Peer, hasFailed bool) {
	f.recordObservation(&f.departure, p.lastAnswer, hasFailed)
	const maxAllowance = 0.5
	allowance := 2*f.estimateSteadyDepartures(p.lastAnswer) + massFailureSlack
	if mass := &f.massDeparture; p.lastAnswer <= mass.confirmedAt {
		mass.addVisit(hasFailed, min(allowance, maxAllowance))
		allowance += 1.5 * mass.failureCount / mass.visitCount
	}
	f.suspected.addVisit(hasFailed, min(allowance, maxAllowance))
	if f.suspected.excess >= minMassFailures {
		f.massDeparture = f.suspected
		// Failures end later than answers, so those of a burst of visits arrive without the answers that explain them.
		f.massDeparture.confirmedAt, f.massDeparture.excess = f.clock.Now(), f.suspected.excess-float64(f.awaitedCount)
	}
	if f.suspected.excess <= 0 || f.suspected.excess >= minMassFailures {
		f.suspected = failureRun{}
	}
}

// TakeDepartureAlarm reports whether a mass departure has become certain. It does so at most twice in a grace.
func (f *Forecast) TakeDepartureAlarm() bool {
	if f.massDeparture.excess < minAlarmFailures {
		return false
	}
	if f.massDeparture.excess = 0; f.clock.Now() < f.nextAlarm {
		return false
	}
	f.nextAlarm = f.clock.Now().Add(f.config.Grace / 2)
	return true
}

// recordFailure enters the first failed visit to a peer that had answered.
func (f *Forecast) recordFailure(p *Peer) {
	p.isFailureCounted, p.departure = true, f.recordDeparture(p)
	f.recordLiveVisit(p, true)
	f.endUptime(p)
}

// recordDeparture counts p as churn, at a bounded rate so that a few peers cannot dominate the estimate.
func (f *Forecast) recordDeparture(p *Peer) (added departureShares) {
	if elapsed := f.clock.Since(p.lastDeparture); elapsed > f.config.Grace/2 {
		p.lastDeparture, added = f.clock.Now(), f.config.Probes.recordDeparture(elapsed < f.config.Interval/4)
	}
	return added
}

// UndoDeparture takes the last failure of p out of the churn, because it was the node's own.
func (f *Forecast) UndoDeparture(p *Peer) {
	if !p.isFailureCounted {
		return
	}
	age := f.clock.Since(p.failedSince)
	p.isFailureCounted = false
	f.config.Probes.undoDeparture(p.departure, age)
	// An older failure has decayed in the hazards, so that its removal would hide others.
	if age < f.config.Grace/96 {
		f.departure.changeCount = max(0, f.departure.changeCount-1)
		f.suspected.undoFailure()
		f.massDeparture.undoFailure()
	}
}

// recordRetry enters a visit to p, if its previous one failed and a reply has named it since.
func (f *Forecast) recordRetry(p *Peer, hasAnswered bool) {
	if p.HasFailed() && p.lastReferral > p.lastFailure {
		f.recordObservation(f.getReturnHazard(p), p.lastFailure, hasAnswered)
	}
}

func (f *Forecast) getReturnHazard(p *Peer) *hazard {
	if p.hasAnswered {
		return &f.recovery
	}
	return &f.firstAnswer
}

// EstimateReturnChance returns the chance that the failed peer p, which replies still name, is live by now.
// With scarce dials, few retries supply the rate, and a single failure of a first visit is not taken as final.
func (f *Forecast) EstimateReturnChance(p *Peer, areDialsScarce bool) float64 {
	const unconfirmedChance = 0.25
	chance := min(1, f.estimateChanges(*f.getReturnHazard(p), p.lastFailure))
	if areDialsScarce && !p.hasAnswered && p.mayBeDialable() {
		return max(chance, unconfirmedChance)
	}
	return chance
}

// estimateSteadyDepartures returns how often the long-term churn is expected to have replaced one peer since lastSeen.
func (f *Forecast) estimateSteadyDepartures(lastSeen clock.Instant) float64 {
	return f.config.Probes.MeasureChurn() * float64(f.getUnseenTime(lastSeen)) / float64(f.config.Interval)
}

// estimateDepartures is estimateSteadyDepartures, or the result of the recent visits if that is higher.
func (f *Forecast) estimateDepartures(lastSeen clock.Instant) float64 {
	return max(f.estimateChanges(f.departure, lastSeen), f.estimateSteadyDepartures(lastSeen))
}

// EstimateUnseenChurn returns how often the live peer p is expected to have left, been displaced or lost its records since the node last checked.
func (f *Forecast) EstimateUnseenChurn(p *Peer) capacity.UnseenChurn {
	departures := f.estimateDepartures(p.lastAnswer)
	// A reply that names p also names the newcomers beside it.
	arrivals := f.estimateDepartures(max(p.lastAnswer, p.lastReferral))
	if mass := f.massDeparture; p.lastAnswer <= mass.confirmedAt && mass.failureCount >= minMassFailures {
		// A mass departure takes the same share of the peers that were seen before it, and none arrive in their place.
		// The run was selected for its first failures, which therefore overstate that share.
		share := mass.failureCount / (mass.visitCount + 3*minMassFailures)
		departures, arrivals = max(departures, -math.Log1p(-min(share, 0.99))), f.estimateSteadyDepartures(p.lastAnswer)
	}
	losses := f.estimateChanges(f.recordLoss, p.lastAudit)
	if p.absentCount > 0 && (p.hasShownRecord || !p.isReliable) {
		// The peer had lost its records at the last audit, and such peers lose them again within hours.
		losses = max(losses, min(1, float64(f.getUnseenTime(p.lastAudit))/float64(maturityGraces*f.config.Grace)))
	}
	return capacity.UnseenChurn{Departures: departures, Arrivals: arrivals + f.estimateMassArrivals(p), Losses: losses}
}
