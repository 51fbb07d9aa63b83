package peertable

import "time"

const (
	// hazardVisits is the number of recent visits over which the hazard is averaged.
	hazardVisits = 48
	// minMassFailures is the failures among those that steady churn does not explain.
	minMassFailures = 8
)

// hazard relates the recent visits to live peers that failed to the time for which those peers had not been seen.
// Unlike a rate of departures over time, it does not lag when visits are rare.
type hazard struct{ failureCount, unseenSeconds float64 }

// recordHazard enters a visit to the live peer p.
func (t *Table) recordHazard(p *Peer, hasFailed bool) {
	h, decay := &t.hazard, 1-1.0/hazardVisits
	h.failureCount, h.unseenSeconds = decay*h.failureCount, decay*h.unseenSeconds+min(t.clock.Since(p.lastAnswer), t.config.Interval).Seconds()
	if hasFailed {
		h.failureCount++
	}
}

// EstimateUnseenChurn returns the share of peers that have left, among those that were last seen unseenTime ago.
func (t *Table) EstimateUnseenChurn(unseenTime time.Duration) float64 {
	h := t.hazard
	recentRate := h.failureCount / max(h.unseenSeconds, t.config.Interval.Seconds())
	share := max(recentRate, t.config.Probes.MeasureChurn()/t.config.Interval.Seconds()) * unseenTime.Seconds()
	if h.failureCount >= minMassFailures {
		// A mass departure takes the same share of peers however lately they were seen.
		return max(share, 2*h.failureCount/hazardVisits)
	}
	return share
}
