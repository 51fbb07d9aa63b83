package peertable

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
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
	// factor multiplies the probes that the churn calls for.
	factor float64
	// allDueAt is the time of the last MakeAllDue.
	now, allDueAt ProbeTime
	// probedCount is the number of peers that are probed.
	probedCount int
	// recent reacts when churn starts, and longTerm is precise in a small network.
	// turnover leaves out the peers that keep leaving and returning, which cost few records.
	recent, longTerm, turnover churnWindow
	uptimes                    uptimeChurn
	samples                    TurnoverSamples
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

func (w *churnWindow) add(share, age float64) {
	w.departedShare = max(0, w.departedShare+share*math.Exp(-age/w.timeConstant))
}

// measureLowerBound returns the churn among peerCount peers less two standard deviations, so that noise does not raise it.
func (w *churnWindow) measureLowerBound(peerCount int) float64 {
	return (w.departedShare - 2*math.Sqrt(w.departedShare/float64(peerCount+1))) / w.timeConstant
}

// NewProbeSchedule returns a schedule that assumes capacity.ReferenceChurn until it has measured otherwise.
func NewProbeSchedule(interval time.Duration) *ProbeSchedule {
	s := &ProbeSchedule{interval: interval, factor: 1}
	s.recent.timeConstant, s.longTerm.timeConstant, s.turnover.timeConstant = 1.0/66, 1.0/6, 1.0/2
	s.uptimes.young.timeConstant, s.uptimes.mature.timeConstant, s.uptimes.recentMature.timeConstant = 1.0/2, 1.0/2, s.recent.timeConstant
	s.updatePeriod()
	return s
}

// Now returns the current probe time.
func (s *ProbeSchedule) Now() ProbeTime { return s.now }

// Period returns the time between two probes of a peer.
func (s *ProbeSchedule) Period() time.Duration { return s.period }

// SetFactor multiplies the probes that the churn calls for by factor.
func (s *ProbeSchedule) SetFactor(factor float64) {
	s.factor = factor
	s.updatePeriod()
}

// MakeAllDue makes every scheduled probe due now.
func (s *ProbeSchedule) MakeAllDue() {
	s.now, s.allDueAt = s.now.Add(MaxProbeJitter), s.now.Add(MaxProbeJitter)
}

// IsStaggered reports whether a probe that was scheduled for at has kept its distance from the others.
func (s *ProbeSchedule) IsStaggered(at ProbeTime) bool { return at > s.allDueAt || s.allDueAt == 0 }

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
	for _, window := range []*churnWindow{&s.recent, &s.longTerm, &s.turnover, &s.uptimes.young, &s.uptimes.mature, &s.uptimes.recentMature} {
		window.decay(intervalCount)
	}
	s.samples.advance(intervalCount, probedCount)
	s.undecayedTime = 0
	s.updatePeriod()
}

// departureShares is what one departure has added to the churn and to the turnover.
type departureShares struct{ churn, turnover float64 }

func (s *ProbeSchedule) recordDeparture(isRepeated bool) departureShares {
	shares := departureShares{churn: 1 / float64(s.probedCount+1)}
	if !isRepeated {
		shares.turnover = shares.churn
	}
	s.addDeparture(shares, 0)
	return shares
}

// undoDeparture takes back what is left of a result of recordDeparture after age.
func (s *ProbeSchedule) undoDeparture(shares departureShares, age time.Duration) {
	s.addDeparture(departureShares{-shares.churn, -shares.turnover}, float64(age)/float64(s.interval))
}

func (s *ProbeSchedule) addDeparture(shares departureShares, age float64) {
	s.recent.add(shares.churn, age)
	s.longTerm.add(shares.churn, age)
	s.turnover.add(shares.turnover, age)
	s.samples.Current = max(0, s.samples.Current+shares.turnover)
	s.updatePeriod()
}

func (s *ProbeSchedule) measureWindow(window churnWindow) float64 {
	return window.departedShare / max(window.observedTime, s.recent.timeConstant)
}

// MeasureChurn returns the long-term churn, without any assumption.
func (s *ProbeSchedule) MeasureChurn() float64 { return s.measureWindow(s.longTerm) }

// MeasureTurnover returns the part of the churn that replaces peers.
func (s *ProbeSchedule) MeasureTurnover() float64 { return s.measureWindow(s.turnover) }

// EstimateChurn returns the churn to plan for.
func (s *ProbeSchedule) EstimateChurn() float64 {
	assumedShare := capacity.ReferenceChurn * (s.longTerm.timeConstant - s.longTerm.observedTime)
	return max((s.longTerm.departedShare+assumedShare)/s.longTerm.timeConstant, s.recent.measureLowerBound(s.probedCount))
}

func (s *ProbeSchedule) updatePeriod() {
	churn := s.EstimateChurn()
	if s.probedCount < minSafeHolders {
		// So few peers cannot show that the network is calm, and one change makes every key unfindable.
		churn = max(churn, capacity.ReferenceChurn)
	}
	s.period = clock.Scale(s.interval, 1/(s.factor*capacity.CountProbes(churn)))
}

// ChurnHistory is the measured turnover and churn, which outlast a restart. Its times are in intervals.
type ChurnHistory struct {
	ObservedTime  float64 `json:"observed_time"`
	DepartedShare float64 `json:"departed_share"`
	// YoungShare and MatureShare are DepartedShare by uptime.
	YoungShare  float64         `json:"young_share,omitempty"`
	MatureShare float64         `json:"mature_share,omitempty"`
	Samples     TurnoverSamples `json:"samples"`
	// ChurnTime and ChurnShare are ObservedTime and DepartedShare for the long-term churn.
	ChurnTime  float64 `json:"churn_time,omitempty"`
	ChurnShare float64 `json:"churn_share,omitempty"`
}

// TakeCheckpoint returns the state for Restore.
func (s *ProbeSchedule) TakeCheckpoint() ChurnHistory {
	return ChurnHistory{
		s.turnover.observedTime, s.turnover.departedShare, s.uptimes.young.departedShare, s.uptimes.mature.departedShare, s.samples,
		s.longTerm.observedTime, s.longTerm.departedShare,
	}
}

// Restore continues the measurements. The churn loses weight during downtime, so that the assumed one replaces it.
func (s *ProbeSchedule) Restore(history ChurnHistory, downtime time.Duration) {
	weight := math.Exp(-float64(downtime) / float64(s.interval) / s.longTerm.timeConstant)
	s.longTerm.observedTime, s.longTerm.departedShare = weight*history.ChurnTime, weight*history.ChurnShare
	s.updatePeriod()
	s.turnover.observedTime, s.turnover.departedShare = history.ObservedTime, history.DepartedShare
	// The first visits will count the departures of the downtime.
	s.turnover.decay(float64(downtime) / float64(s.interval))
	s.uptimes.young.observedTime, s.uptimes.young.departedShare = history.ObservedTime, history.YoungShare
	s.uptimes.mature.observedTime, s.uptimes.mature.departedShare = history.ObservedTime, history.MatureShare
	s.samples = history.Samples
}
