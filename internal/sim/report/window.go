package report

import (
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// CheckWindow checks the expectations of a time window. streams summarizes the calls that began in it. It must follow Evaluate.
func (r *Report) CheckWindow(s *scenario.Scenario, window scenario.Window, streams []Stream) {
	start, end := window.Start.Seconds(), window.End.Seconds()
	part := &Report{SavedKeys: r.SavedKeys, Streams: streams, Metrics: make(Metrics)}
	part.Series = slices.DeleteFunc(slices.Clone(r.Series), func(point Point) bool { return point.Time < start || point.Time > end })
	part.addCoverageMetrics(s)
	part.addStatsMetrics()
	part.addLookupMetrics()
	part.addStreamMetrics()
	part.addClusterMetrics()
	if end > start { // A window is empty if its milestone was not reached.
		part.addTrafficMetrics(s, Traffic{}.AddScaled(r.measureTraffic(start, end-start), s.Interval.Seconds()/(end-start)), start)
	}
	part.addResourceMetrics(s)
	part.addFindableMetrics(start)
	part.addLinkMetrics(s)
	if window.Name != "" {
		phase := Phase{Name: window.Name, Start: start, End: end, Metrics: part.Metrics}
		r.measureProgress(s, &phase, part)
		r.measureUsage(s, &phase)
		r.Phases = append(r.Phases, phase)
	}
	r.checkBounds(part, window.Expect, fmt.Sprintf("from %v to %v, ", window.Start, window.End))
}

// checkBounds adds an expectation for each bound on a metric of measured.
func (r *Report) checkBounds(measured *Report, bounds map[scenario.Metric]scenario.Bound, prefix string) {
	for _, metric := range scenario.Metrics {
		if bound := bounds[metric]; bound != (scenario.Bound{}) {
			value, isSet := measured.Metrics[metric]
			r.addExpectation(isSet && bound.Contains(value), fmt.Sprintf("%s%s is %s, expected %v", prefix, metric, measured.Metrics.formatMetric(metric), bound))
			r.ClosestBound.update(metric, value, bound)
		}
	}
}

// Margin is the distance of a metric from its bound. The zero value has no metric.
type Margin struct {
	Metric scenario.Metric `json:"metric"`
	// Share is the distance over the bound, or over what a minimum share lacks to 1. It is negative if the bound is violated.
	Share float64 `json:"share"`
}

// update replaces m by the margin of value if that is smaller. A value that equals its bound is a count or a share that must be exact.
func (m *Margin) update(metric scenario.Metric, value float64, bound scenario.Bound) {
	for sign, limit := range map[float64]*float64{1: bound.Max, -1: bound.Min} {
		if limit == nil || *limit == 0 || *limit == value {
			continue
		}
		scale := *limit
		if sign < 0 && *limit < 1 && value <= 1 {
			scale = 1 - *limit
		}
		if share := sign * (*limit - value) / scale; m.Metric == "" || share < m.Share {
			*m = Margin{metric, share}
		}
	}
}
