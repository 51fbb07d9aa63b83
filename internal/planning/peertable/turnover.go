package peertable

import (
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

const (
	// turnoverSampleTime is a grace, in intervals.
	turnoverSampleTime = 1.0 / capacity.GracesPerChurnPeriod
	maxTurnoverSamples = capacity.GracesPerChurnPeriod
	// maxOutlierCount is the samples over which the probes may spread one mass departure.
	maxOutlierCount = 2
	// outlierDeviations is the standard deviations by which such a sample exceeds the mean of the lower ones.
	outlierDeviations = 3
)

// TurnoverSamples is the share of peers that were replaced in each recent grace.
type TurnoverSamples struct {
	// Completed has the oldest sample first.
	Completed []float64 `json:"completed,omitempty"`
	// TrimmedMean is the mean of Completed without its outliers.
	TrimmedMean float64 `json:"trimmed_mean,omitempty"`
	// Current is the sample that has run for CurrentTime, in intervals.
	Current     float64 `json:"current,omitempty"`
	CurrentTime float64 `json:"current_time,omitempty"`
}

func (t *TurnoverSamples) advance(intervalCount float64, peerCount int) {
	if t.CurrentTime += intervalCount; t.CurrentTime < turnoverSampleTime {
		return
	}
	// A checkpoint may share the old slice.
	*t = TurnoverSamples{Completed: slices.Concat(t.Completed[max(0, len(t.Completed)+1-maxTurnoverSamples):], []float64{t.Current})}
	for index, departedShare := range slices.Sorted(slices.Values(t.Completed)) {
		deviation := math.Sqrt(1+t.TrimmedMean*float64(peerCount)) / float64(1+peerCount)
		isAmongHighest := index >= max(1, len(t.Completed)-maxOutlierCount)
		if isAmongHighest && departedShare > t.TrimmedMean+outlierDeviations*deviation {
			return
		}
		t.TrimmedMean += (departedShare - t.TrimmedMean) / float64(index+1)
	}
}

// HasSteadyTurnover reports whether the first sample is complete.
func (s *ProbeSchedule) HasSteadyTurnover() bool { return len(s.samples.Completed) > 0 }

// MeasureSteadyTurnover returns the turnover without a recent mass departure.
func (s *ProbeSchedule) MeasureSteadyTurnover() float64 {
	departedShare := s.samples.TrimmedMean
	if !s.HasSteadyTurnover() {
		departedShare = s.samples.Current
	}
	if len(s.samples.Completed) <= 1 {
		// One sample cannot tell a mass departure from lasting churn.
		return min(departedShare/turnoverSampleTime, capacity.ReferenceChurn)
	}
	return departedShare / turnoverSampleTime
}
