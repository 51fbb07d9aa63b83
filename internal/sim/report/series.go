package report

import (
	"sort"

	"github.com/keysweep/keysweep/internal/sim/oracle"
)

// interpolateTraffic returns the cumulative traffic at a time between two snapshots.
func (r *Report) interpolateTraffic(time float64) Traffic {
	index := sort.Search(len(r.Series)-1, func(index int) bool { return r.Series[index].Time >= time })
	var before Point
	if index > 0 {
		before = r.Series[index-1]
	}
	after := r.Series[index]
	return before.Traffic.AddScaled(after.Traffic.AddScaled(before.Traffic, -1), (time-before.Time)/(after.Time-before.Time))
}

func (r *Report) measureTraffic(start, length float64) Traffic {
	return r.interpolateTraffic(start+length).AddScaled(r.interpolateTraffic(start), -1)
}

func (r *Report) addIntervals(length float64, count int) {
	for index := range count {
		start := float64(index) * length
		interval := Interval{Traffic: r.measureTraffic(start, length)}
		for tenth := range interval.RecordShares {
			interval.RecordShares[tenth] = r.measureTraffic(start+float64(tenth)*length/10, length/10).Records / max(1, interval.Traffic.Records)
		}
		r.Intervals = append(r.Intervals, interval)
	}
}

func findDips(series []Point) (dips []Dip) {
	inDip := false
	for _, point := range series {
		all, judged := point.sumCoverage()
		if all.NotFindable > 0 && !inDip {
			dips = append(dips, Dip{Start: point.Time, MinHolders: oracle.ReplicaCount, Suspended: true})
		} else if !inDip {
			continue
		}
		inDip = all.NotFindable > 0
		dip := &dips[len(dips)-1]
		dip.End = point.Time
		dip.MinHolders = min(dip.MinHolders, all.DueHolders.FindMinimum())
		dip.Depth = max(dip.Depth, divideCounts(all.NotFindable, all.DueHolders.CountKeys()))
		dip.Suspended = dip.Suspended && judged.NotFindable == 0
	}
	return dips
}

// divideCounts returns 0 for an empty total.
func divideCounts(part, total int) float64 { return float64(part) / float64(max(1, total)) }
