package planner

import (
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// periods holds the durations that derive from the interval and the grace. The comments give their default values.
type periods struct {
	// churn is the unit of time for churn and visits: 22 h, also at a longer interval.
	churn time.Duration
	// chunk is the time limit of a chunk: 30 s. At a short interval it stays long against scheduling delays.
	chunk time.Duration
	// survey is the time between two passes over all peers: 5 min.
	survey time.Duration
	// minPacing and maxPacing bound the time between two visits that new keys cause to a peer: 0.5 s and 9.2 min.
	minPacing, maxPacing time.Duration
	// maxMarkedPacing is maxPacing for marked keys: 1 min.
	maxMarkedPacing time.Duration
	// establish is the least time from the release of a key until a peer that lacks it counts toward its deficit: 30 min.
	establish time.Duration
	// fresh is the age up to which a slot skips a record, which then lasts until the next slot: 1 h.
	fresh time.Duration
	// rejoin is the age from which a slot also renews a record that a repair sent: 21 h.
	rejoin time.Duration
	// usable is the age from which a record is so near its expiry that it counts as missing: 45 h.
	usable time.Duration
}

func derivePeriods(config Config) periods {
	return periods{
		churn:           min(config.Interval, capacity.GracesPerChurnPeriod*config.Grace),
		chunk:           capacity.ComputeChunkTime(config.Grace),
		survey:          config.Grace / 24,
		minPacing:       min(config.Grace/48, 500*time.Millisecond),
		maxPacing:       config.Grace / 13,
		maxMarkedPacing: config.Grace / 120,
		establish:       config.Grace / 4,
		rejoin:          config.Interval - config.Grace/2,
		usable:          max(config.RecordTTL-3*config.Grace/2, min(config.Interval+3*config.Grace/2, config.RecordTTL-config.Grace/4)),
		fresh:           min(config.Grace/2, config.RecordTTL-config.Interval-config.Grace),
	}
}
