package scheduler

import "time"

const (
	// floorMargin is how much faster than a plain sweep the floor's pace is, so that it catches up.
	floorMargin = 1.25
	// floorVisitsPerPeer is the pace per interval where a visit carries few records.
	floorVisitsPerPeer = 3
)

// floorPace measures how far overdue work is behind a plain sweep, which sends its
// records evenly over one interval. While it is behind, that work goes before repairs.
type floorPace struct {
	interval, grace time.Duration
	// recordCount is what a plain sweep sends per interval.
	recordCount float64
	lag         time.Duration
}

// advance adds elapsed time in which work was overdue, or was not.
func (f *floorPace) advance(elapsed time.Duration, isOverdue bool) {
	if f.lag = min(f.lag+elapsed, f.grace/4); !isOverdue {
		f.lag = 0
	}
}

// credit subtracts the time in which the pace sends recordCount records, or makes visitShare of its visits.
func (f *floorPace) credit(recordCount int, visitShare float64) {
	share := min(1, max(float64(recordCount)/(1+floorMargin*f.recordCount), visitShare/floorVisitsPerPeer))
	f.lag = max(0, f.lag-time.Duration(share*float64(f.interval)))
}

// isAtRisk reports whether a renewal that is late by lateness can still meet the floor, but only if it goes first.
// The pace does not ensure that, because the records that were sent together also age together.
func (f *floorPace) isAtRisk(lateness time.Duration, areDialsScarce bool) bool {
	return lateness > f.grace/8 && (lateness < f.grace || areDialsScarce)
}

// isBehind reports whether work that is late by lateness must go first. While dials are scarce,
// visits for other work carry records that keep the pace, so the wait of each peer has a bound of its own.
func (f *floorPace) isBehind(lateness time.Duration, areDialsScarce bool) bool {
	return lateness > 0 && f.lag > f.grace/8 || areDialsScarce && lateness > f.interval/4
}
