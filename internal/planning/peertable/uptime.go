package peertable

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

// maturityGraces is the uptime from which a peer is mature: 8 h by default.
const maturityGraces = 4

// uptimeChurn measures the departures of young and of mature peers apart.
type uptimeChurn struct {
	// recentMature reacts when mature peers begin to leave.
	young, mature, recentMature churnWindow
	youngCount, matureCount     int
}

// GetMaturityTime returns when a live peer has been up for long enough to be likely to stay.
func (f *Forecast) GetMaturityTime(p *Peer) clock.Wall {
	return p.upSince.Add(maturityGraces * f.config.Grace)
}

// endUptime counts the departure of p by its uptime.
func (f *Forecast) endUptime(p *Peer) {
	if u := &f.config.Probes.uptimes; f.GetMaturityTime(p) > f.clock.Wall() {
		u.young.departedShare += 1 / float64(u.youngCount+1)
	} else {
		// The counts are those of the last survey, and all peers of the first discovery mature between two surveys.
		share := 1 / float64(max(u.matureCount, (u.matureCount+u.youngCount)/2)+1)
		u.mature.departedShare += share
		u.recentMature.departedShare += share
	}
	p.upSince = 0
}

// MeasureUptimeChurn returns the churn of young and of mature peers, or zero if they are too few to tell it from chance.
func (s *ProbeSchedule) MeasureUptimeChurn() capacity.UptimeChurn {
	u := s.uptimes
	if u.matureCount+u.youngCount < 2*keyspace.ReplicaCount {
		return capacity.UptimeChurn{}
	}
	return capacity.UptimeChurn{
		Young:       s.measureWindow(u.young),
		Mature:      max(s.measureWindow(u.mature), u.recentMature.measureLowerBound(u.matureCount)),
		MatureShare: float64(u.matureCount) / float64(1+u.matureCount+u.youngCount),
	}
}
