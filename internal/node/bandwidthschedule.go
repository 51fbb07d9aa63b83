package node

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

const day = 24 * time.Hour

// BandwidthWindow lowers the bandwidth limit for a part of each day.
type BandwidthWindow struct {
	// Start and End are times of day in the local time zone, in whole minutes from midnight. A window whose End is not after its Start spans midnight.
	Start, End time.Duration
	// MaxBandwidth is in bytes per second, and positive.
	MaxBandwidth int64
}

func (w BandwidthWindow) contains(timeOfDay time.Duration) bool {
	if w.Start < w.End {
		return w.Start <= timeOfDay && timeOfDay < w.End
	}
	return w.Start <= timeOfDay || timeOfDay < w.End
}

// BandwidthSchedule is the windows of a day. Where several apply, the lowest limit does.
type BandwidthSchedule []BandwidthWindow

func (s BandwidthSchedule) validate() error {
	isTimeOfDay := func(value time.Duration) bool { return value >= 0 && value <= day && value%time.Minute == 0 }
	for index, window := range s {
		if !isTimeOfDay(window.Start) || !isTimeOfDay(window.End) || window.Start == window.End || window.MaxBandwidth <= 0 {
			return fmt.Errorf("invalid config: BandwidthSchedule entry %d is from %v to %v at %d bytes per second, "+
				"must have two different whole minutes up to 24h and a positive limit", index, window.Start, window.End, window.MaxBandwidth)
		}
	}
	return nil
}

// getLimit returns the limit at timeOfDay if maxBandwidth applies all day. 0 is no limit.
func (s BandwidthSchedule) getLimit(timeOfDay time.Duration, maxBandwidth int64) int64 {
	for _, window := range s {
		if window.contains(timeOfDay) {
			maxBandwidth = min(window.MaxBandwidth, cmp.Or(maxBandwidth, math.MaxInt64))
		}
	}
	return maxBandwidth
}

// ComputeMean returns the mean limit of a day if maxBandwidth applies all day, or 0 if a part of the day has none.
func (s BandwidthSchedule) ComputeMean(maxBandwidth int64) int64 {
	total := 0.0
	for start := time.Duration(0); start < day; {
		end := day
		for _, window := range s {
			for _, boundary := range []time.Duration{window.Start, window.End} {
				if boundary > start {
					end = min(end, boundary)
				}
			}
		}
		limit := s.getLimit(start, maxBandwidth)
		if limit == 0 {
			return 0
		}
		total, start = total+float64(limit)*float64(end-start)/float64(day), end
	}
	return int64(min(math.Ceil(total), math.MaxInt64/2))
}

// getTimeOfDay returns the reading of a wall clock, which a change to summer time moves.
func getTimeOfDay(now time.Time) time.Duration {
	return time.Duration(now.Hour())*time.Hour + time.Duration(now.Minute())*time.Minute
}
