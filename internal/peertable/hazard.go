package peertable

import "math"

// minHazardVisits is the fewest visits over which the hazard is averaged.
const minHazardVisits = 64

// hazard relates the recent visits to live peers that failed to the time for which those peers had not been seen.
// Unlike a rate of departures over time, it does not lag when visits are rare.
type hazard struct{ failureCount, unseenSeconds float64 }

// recordHazard enters a visit to the live peer p.
func (t *Table) recordHazard(p *Peer, hasFailed bool) {
	h, decay := &t.hazard, 1-1/float64(max(minHazardVisits, len(t.live)/16))
	h.failureCount, h.unseenSeconds = decay*h.failureCount, decay*h.unseenSeconds+min(t.clock.Since(p.lastAnswer), t.config.Interval).Seconds()
	if hasFailed {
		h.failureCount++
	}
}

// MeasureRecentChurn returns the share of peers per interval that the last visits found gone, less one standard deviation.
func (t *Table) MeasureRecentChurn() float64 {
	h := t.hazard
	return max(0, h.failureCount-math.Sqrt(h.failureCount)) * t.config.Interval.Seconds() / max(h.unseenSeconds, t.config.Grace.Seconds())
}
