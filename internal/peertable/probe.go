package peertable

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/capacity"
	"github.com/keysweep/keysweep/internal/clock"
)

// MaxProbeJitter is the most probe periods between two visits to a peer.
const MaxProbeJitter = 1.1

// ProbeTime is a reading of a clock that advances by one in each probe period.
// A new period thus applies to every scheduled probe at once.
type ProbeTime float64

// Add returns the time periodCount probe periods after t.
func (t ProbeTime) Add(periodCount float64) ProbeTime { return t + ProbeTime(periodCount) }

// ProbeSchedule measures churn, as the share of peers that leave per interval, and sets the probe period from it.
type ProbeSchedule struct {
	interval, period time.Duration
	now              ProbeTime
	// probedCount is the number of peers that are probed.
	probedCount int
	// recent reacts when churn starts, and longTerm is precise in a small network.
	// turnover leaves out the peers that keep leaving and returning, which cost few records.
	recent, longTerm, turnover churnWindow
	// undecayedTime has passed since the windows were last decayed.
	undecayedTime time.Duration
}

// churnWindow is the share of peers that left, with exponential decay. Its times are in intervals.
type churnWindow struct {
	timeConstant, observedTime, departedShare float64
}

func (w *churnWindow) decay(elapsed float64) {
	factor := math.Exp(-elapsed / w.timeConstant)
	w.departedShare *= factor
	w.observedTime = w.observedTime*factor + w.timeConstant*(1-factor)
}

// NewProbeSchedule returns a schedule that assumes capacity.ReferenceChurn until it has measured otherwise.
func NewProbeSchedule(interval time.Duration) *ProbeSchedule {
	s := &ProbeSchedule{interval: interval}
	s.recent.timeConstant, s.longTerm.timeConstant, s.turnover.timeConstant = 1.0/66, 1.0/6, 1.0/2
	s.updatePeriod()
	return s
}

// Now returns the current probe time.
func (s *ProbeSchedule) Now() ProbeTime { return s.now }

// Period returns the time between two probes of a peer.
func (s *ProbeSchedule) Period() time.Duration { return s.period }

// GetTimeUntil returns the time until at, at the current period.
func (s *ProbeSchedule) GetTimeUntil(at ProbeTime) time.Duration {
	return clock.Scale(s.period, float64(at-s.now)) + time.Microsecond
}

// Advance adds elapsed time in which probedCount peers were probed.
func (s *ProbeSchedule) Advance(elapsed time.Duration, probedCount int) {
	s.now, s.probedCount = s.now.Add(float64(elapsed)/float64(s.period)), probedCount
	if s.undecayedTime += elapsed; s.undecayedTime < s.interval/1000 {
		return
	}
	// Cap the step so that a suspend does not lower departedShare.
	intervalCount := min(float64(s.undecayedTime)/float64(s.interval), 0.01)
	for _, window := range []*churnWindow{&s.recent, &s.longTerm, &s.turnover} {
		window.decay(intervalCount)
	}
	s.undecayedTime = 0
	s.updatePeriod()
}

func (s *ProbeSchedule) recordDeparture(isRepeated bool) {
	share := 1 / float64(s.probedCount+1)
	s.recent.departedShare += share
	s.longTerm.departedShare += share
	if !isRepeated {
		s.turnover.departedShare += share
	}
	s.updatePeriod()
}

func (s *ProbeSchedule) measureWindow(window churnWindow) float64 {
	return window.departedShare / max(window.observedTime, s.recent.timeConstant)
}

// MeasureChurn returns the long-term churn, without any assumption.
func (s *ProbeSchedule) MeasureChurn() float64 { return s.measureWindow(s.longTerm) }

// MeasureTurnover returns the part of the churn that replaces peers.
func (s *ProbeSchedule) MeasureTurnover() float64 { return s.measureWindow(s.turnover) }

// EstimateChurn returns the churn to plan for. The recent window counts less
// two standard deviations, so that its noise does not raise the estimate.
func (s *ProbeSchedule) EstimateChurn() float64 {
	assumedShare := capacity.ReferenceChurn * (s.longTerm.timeConstant - s.longTerm.observedTime)
	deviation := math.Sqrt(s.recent.departedShare / float64(s.probedCount+1))
	return max((s.longTerm.departedShare+assumedShare)/s.longTerm.timeConstant, (s.recent.departedShare-2*deviation)/s.recent.timeConstant)
}

func (s *ProbeSchedule) updatePeriod() {
	s.period = clock.Scale(s.interval, 1/capacity.CountProbes(s.EstimateChurn()))
}

// ChurnHistory is the measured turnover, which outlasts a restart. Its time is in intervals.
type ChurnHistory struct {
	ObservedTime  float64 `json:"observed_time"`
	DepartedShare float64 `json:"departed_share"`
}

// TakeCheckpoint returns the state for Restore.
func (s *ProbeSchedule) TakeCheckpoint() ChurnHistory {
	return ChurnHistory{s.turnover.observedTime, s.turnover.departedShare}
}

// Restore continues the measurement of turnover.
func (s *ProbeSchedule) Restore(history ChurnHistory) {
	s.turnover.observedTime, s.turnover.departedShare = history.ObservedTime, history.DepartedShare
}
