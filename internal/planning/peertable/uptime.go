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
func (t *Table) GetMaturityTime(p *Peer) clock.Wall {
	return p.upSince.Add(maturityGraces * t.config.Grace)
}

// CountUptimes counts the young and the mature peers, to which the following departures are related.
// The same pass expires the referrals of failed peers.
func (t *Table) CountUptimes() {
	u := &t.config.Probes.uptimes
	u.youngCount, u.matureCount = 0, 0
	for _, p := range t.sorted {
		switch {
		case p.status != Live:
			t.expireReferral(p)
		case t.GetMaturityTime(p) > t.clock.Wall():
			u.youngCount++
		default:
			u.matureCount++
		}
	}
}

// endUptime counts the departure of p by its uptime.
func (t *Table) endUptime(p *Peer) {
	if u := &t.config.Probes.uptimes; t.GetMaturityTime(p) > t.clock.Wall() {
		u.young.departedShare += 1 / float64(u.youngCount+1)
	} else {
		u.mature.departedShare += 1 / float64(u.matureCount+1)
		u.recentMature.departedShare += 1 / float64(u.matureCount+1)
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
