package planner

import (
	"math"
	"time"
)

const (
	// probeClockPeriod is how far the probe clock advances in one probe period.
	probeClockPeriod = time.Second
	// maxProbeJitter is the most probe periods between two visits to a peer.
	maxProbeJitter = 1.1
	// ReferenceChurn is the share of peers that leave per interval at 5% an hour and 22 h.
	ReferenceChurn = 1.1

	// Probes per peer and interval: in a calm network, at ReferenceChurn, and at most.
	minProbeCount       = 14
	referenceProbeCount = 46
	maxProbeCount       = 4 * referenceProbeCount
)

// probeSchedule measures churn and sets the probe period from it.
//
// Probe deadlines are readings of a clock that runs faster when the period is
// shorter. A new period thus applies to every queued probe at once.
type probeSchedule struct {
	interval time.Duration
	period   time.Duration
	clock    time.Duration
	// clockRemainder is the fraction of a clock tick that has not been added yet.
	clockRemainder float64
	queue          peerQueue
	// watchedCount is the number of peers that are probed.
	watchedCount int
	// recent reacts when churn starts, and longTerm is precise in a small network.
	recent, longTerm churnWindow
	// assumedShare is the part of longTerm.departedShare that was assumed and not measured.
	assumedShare float64
	updatedAt    instant
	// lastLoss is when an audit last showed that a peer had lost its records.
	lastLoss instant
}

// churnWindow is the share of peers that left, with exponential decay.
type churnWindow struct {
	// length is the time constant as a fraction of the interval.
	length        float64
	departedShare float64
}

// newProbeSchedule returns a schedule that assumes ReferenceChurn until it has measured otherwise.
func newProbeSchedule(interval time.Duration, now instant) probeSchedule {
	s := probeSchedule{
		interval:     interval,
		queue:        peerQueue{id: probeQueueID},
		recent:       churnWindow{length: 1.0 / 66},
		longTerm:     churnWindow{length: 1.0 / 6, departedShare: ReferenceChurn / 6},
		assumedShare: ReferenceChurn / 6,
		updatedAt:    now,
	}
	s.updatePeriod()
	return s
}

// getUpdatePeriod returns the time between two decays of the churn windows.
func (s *probeSchedule) getUpdatePeriod() time.Duration { return s.interval / 1000 }

func (s *probeSchedule) advance(now instant, elapsed time.Duration) {
	// After a pause every probe is due, however long it was.
	ticks, remainder := math.Modf(s.clockRemainder + min(2, float64(elapsed)/float64(s.period))*float64(probeClockPeriod))
	s.clock, s.clockRemainder = s.clock+time.Duration(ticks), remainder
	if now-s.updatedAt < s.getUpdatePeriod() {
		return
	}
	// A pause is no evidence of calm, so one step decays by a bounded time.
	intervals := float64(min(now-s.updatedAt, 10*s.getUpdatePeriod())) / float64(s.interval)
	s.recent.departedShare *= math.Exp(-intervals / s.recent.length)
	s.longTerm.departedShare *= math.Exp(-intervals / s.longTerm.length)
	s.assumedShare *= math.Exp(-intervals / s.longTerm.length)
	s.updatedAt = now
	s.updatePeriod()
}

func (s *probeSchedule) recordDeparture() {
	share := 1 / float64(s.watchedCount+1)
	s.recent.departedShare += share
	s.longTerm.departedShare += share
	s.updatePeriod()
}

// measureChurn returns the long-term share of peers that leave per interval, without the initial assumption.
func (s *probeSchedule) measureChurn() float64 {
	observedLength := s.longTerm.length - s.assumedShare/ReferenceChurn
	return (s.longTerm.departedShare - s.assumedShare) / max(observedLength, s.recent.length)
}

// estimateChurn returns the share of peers that leave per interval. The recent
// window counts less two standard deviations, so that its noise does not raise the estimate.
func (s *probeSchedule) estimateChurn() float64 {
	deviation := math.Sqrt(s.recent.departedShare / float64(s.watchedCount+1))
	return max(s.longTerm.departedShare/s.longTerm.length, (s.recent.departedShare-2*deviation)/s.recent.length)
}

func (s *probeSchedule) updatePeriod() {
	s.period = time.Duration(float64(s.interval) / countProbes(s.estimateChurn()))
}

// countProbes returns the probes per peer and interval, in proportion to churn
// above ReferenceChurn. Below it they fall only with the cube root, because the
// first departures that slow probes reveal understate the churn that has begun.
func countProbes(churn float64) float64 {
	ratio := churn / ReferenceChurn
	return min(max(referenceProbeCount*max(ratio, math.Cbrt(ratio)), minProbeCount), maxProbeCount)
}

// findNextWake returns when the first queued probe or the next decay is due.
func (s *probeSchedule) findNextWake(now instant) instant {
	wakeAt := s.updatedAt + s.getUpdatePeriod()
	if state, deadline := s.queue.getFirst(); state != nil {
		wakeAt = min(wakeAt, now+1+time.Duration(float64(deadline-s.clock)/float64(probeClockPeriod)*float64(s.period)))
	}
	return wakeAt
}
