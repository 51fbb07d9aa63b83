package report

import (
	"fmt"
	"math"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// maxUnadjustedGap is how far the unadjusted share of findable keys may be below the best possible.
const maxUnadjustedGap = 0.01

// Evaluate completes a report that has its series, streams, faults and the results of the history checker.
// runError is what ended the run early, if anything did.
func (r *Report) Evaluate(s *scenario.Scenario, runError error) {
	r.addIntervals(s.Interval.Seconds(), int(min(s.Duration.Seconds(), r.Series[len(r.Series)-1].Time)/s.Interval.Seconds()))
	r.Dips = findDips(r.Series)
	for index := range r.Faults {
		r.measureFault(&r.Faults[index])
	}
	r.labelPeerLoad(s)
	r.Metrics = make(Metrics)
	r.addCoverageMetrics(s)
	r.addBudgetMetrics(s)
	r.addLoadMetrics(s)
	r.addRegionMetrics()
	r.addStreamMetrics()
	r.addClusterMetrics()
	r.addStatsMetrics()
	r.addLookupMetrics()
	r.addResourceMetrics(s)
	r.addFindableMetrics(0)
	r.addRecoveryMetrics()
	r.addLinkMetrics(s)
	for nodeIndex := range s.Nodes.Count {
		r.addProcessMetrics(s, nodeIndex)
		r.countExceptions(s, nodeIndex)
		r.Promises.P6.Merge(nodeIndex, r.checkStats(nodeIndex, s.GetGrace().Seconds()))
		r.Floor.Node.Merge(nodeIndex, r.checkFloor(nodeIndex))
	}

	r.Passed = true
	if runError != nil {
		r.addFailure("the run was aborted: %v", runError)
	}
	for _, milestone := range r.Milestones {
		if milestone.Time == nil {
			r.addFailure("milestone %s was not reached", milestone.Name)
		}
	}
	for _, unchecked := range r.UncheckedNodes {
		r.addFailure("node %d: its saved keys were not checked against P1, P3 and P5: %s", unchecked.Node, unchecked.Reason)
	}
	r.checkFindability(s.Oracle)
	defects := r.Promises
	defects.P2.Violations -= r.countExcused(s.Oracle)
	for _, promise := range defects.listResults() {
		if promise.result.Violations > 0 {
			r.addFailure("%s: %d violations", promise.name, promise.result.Violations)
		}
	}
	for _, stream := range r.Streams {
		if !stream.OpenLoop && stream.AcknowledgedKeys < stream.PlannedKeys {
			r.addFailure("bulk load %s: only %d of %d keys were acknowledged", stream.Name, stream.AcknowledgedKeys, stream.PlannedKeys)
		}
	}
	r.checkBounds(r, s.Expect, "")
}

func (r *Report) checkFindability(settings scenario.Oracle) {
	for _, point := range r.Series {
		_, judged := point.sumCoverage()
		dueCount := judged.DueHolders.CountKeys()
		r.Promises.P2.Checks += uint64(dueCount)
		r.Promises.P2.AddViolations(uint64(judged.NotFindable), "%d of %d due keys were not findable at %s, with as few as %d holders",
			judged.NotFindable, dueCount, formatTime(point.Time), judged.DueHolders.FindMinimum())
	}
	if r.Promises.P2.Checks == 0 {
		r.addFailure("no key was due while P2 applied")
	}
	excusedShare := divideCounts(int(r.countExcused(settings)), int(r.Promises.P2.Checks))
	if gap := r.Metrics[scenario.MetricUnadjustedGap] - excusedShare; gap > maxUnadjustedGap {
		r.addFailure("the unadjusted share of findable keys is %.2f points below the best possible, expected at most %g", 100*gap, 100*maxUnadjustedGap)
	}
}

// Compare attaches the second run of a comparison, and checks the change of each bounded metric.
func (r *Report) Compare(second *Report, comparison scenario.Comparison) {
	r.Comparison = second
	if closest := second.ClosestBound; closest.Metric != "" && closest.Share < r.ClosestBound.Share {
		r.ClosestBound = closest
	}
	for _, failure := range second.Failures {
		r.addFailure("second run: %s", failure)
	}
	for _, metric := range scenario.Metrics {
		if maxChange, isBounded := comparison.MaxChange[metric]; isBounded {
			change := second.Metrics[metric]/r.Metrics[metric] - 1
			r.addExpectation(math.Abs(change) < maxChange, fmt.Sprintf("%s changed by %+.1f%%, from %s to %s, expected less than %g%%",
				metric, 100*change, r.Metrics.formatMetric(metric), second.Metrics.formatMetric(metric), 100*maxChange))
		}
	}
}

func (r *Report) addExpectation(met bool, description string) {
	r.Expectations = append(r.Expectations, Expectation{description, met})
	if !met {
		r.addFailure("%s", description)
	}
}

func (r *Report) addFailure(format string, arguments ...any) {
	r.Passed = false
	r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
}

type namedResult struct {
	name   string
	result history.Result
}

func (p Promises) listResults() []namedResult {
	return []namedResult{
		{"P1 durability", p.P1}, {"P2 findability", p.P2}, {"P3 removal", p.P3},
		{"P4 limits", p.P4}, {"P5 overload", p.P5}, {"P6 stats", p.P6},
	}
}

// ListViolationExamples returns the first violation of each promise and of the floor.
func (r *Report) ListViolationExamples() (examples []string) {
	for _, check := range append(r.Promises.listResults(), namedResult{"floor", r.Floor.Node}) {
		if len(check.result.Examples) > 0 {
			examples = append(examples, check.name+": "+check.result.Examples[0])
		}
	}
	return examples
}
