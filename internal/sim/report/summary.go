package report

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// maxChanceShare bounds the share of all checks of P2 that may fail by chance.
const maxChanceShare = 1e-6

// maxPrintedMargin is the Margin.Share below which a run's line names the metric.
const maxPrintedMargin = 0.3

// classKnown is the result of a run that failed as expected.
const classKnown = "known"

// Summary pools the results of many runs. The zero value has none.
type Summary struct {
	runsByClass map[string]int
	runCount    int
	dueHolders  oracle.Histogram
	chanceCount int
	cpuTime     time.Duration
}

// AddRun adds a run, and returns a line about it followed by one for each failure.
func (s *Summary) AddRun(name string, run *Report, cpuTime time.Duration) string {
	s.chanceCount += int(run.Exceptions.Chance)
	for _, point := range run.Series {
		_, judged := point.sumCoverage()
		// In a network of under ReplicaCount peers, each absent peer counts as a holder.
		absentCount := max(0, oracle.ReplicaCount-point.LivePeers)
		for holders, count := range judged.DueHolders {
			s.dueHolders[min(holders+absentCount, oracle.ReplicaCount)] += count
		}
	}
	return s.countRun(run.Classify(), name, run, cpuTime)
}

// AddExpectedFailure is AddRun for a scenario of an open bug. The run is a defect unless it
// has failures and all of them match pattern. Its checks are not pooled.
func (s *Summary) AddExpectedFailure(name string, run *Report, cpuTime time.Duration, pattern *regexp.Regexp) (text string, isExpected bool) {
	switch {
	case run.Passed:
		return s.countRun(classDefect, name, run, cpuTime) + "\n    the expected failure passed: run it without --expect-failure, and remove it from docs/known-issues.md", false
	case slices.ContainsFunc(run.Failures, func(failure string) bool { return !pattern.MatchString(failure) }):
		return s.countRun(classDefect, name, run, cpuTime) + fmt.Sprintf("\n    expected only failures that match %q", pattern), false
	}
	return s.countRun(classKnown, name, run, cpuTime), true
}

// countRun counts run in class, and returns the text of AddRun.
func (s *Summary) countRun(class, name string, run *Report, cpuTime time.Duration) string {
	if s.runsByClass == nil {
		s.runsByClass = make(map[string]int)
	}
	s.runsByClass[class]++
	s.runCount++
	s.cpuTime += cpuTime
	line := fmt.Sprintf("%-8s %-34s %4.0f s", class, name, cpuTime.Seconds())
	for _, column := range []struct {
		label  string
		metric scenario.Metric
	}{
		{"utilization", scenario.MetricUtilization}, {"min holders", scenario.MetricMinHolders}, {"unfindable", scenario.MetricNotFindableShare},
		{"at most 17", scenario.MetricShareUpTo17}, {"records/key", scenario.MetricRecordsPerKey}, {"dials/peer", scenario.MetricDialsPerPeer},
	} {
		if value, isSet := run.Metrics[column.metric]; isSet {
			line += fmt.Sprintf("  %s %.3g", column.label, value)
		}
	}
	if closest := run.ClosestBound; closest.Metric != "" && closest.Share < maxPrintedMargin {
		line += fmt.Sprintf("  margin of %s %.1f%%", closest.Metric, 100*closest.Share)
	}
	return strings.Join(append([]string{line}, run.Failures...), "\n    ")
}

func (s *Summary) getShare(checkCount int) float64 {
	return divideCounts(checkCount, s.dueHolders.CountKeys())
}

// IsPassed reports whether no run had a defect, and few enough checks failed by chance.
func (s *Summary) IsPassed() bool {
	return s.runsByClass[classDefect] == 0 && s.getShare(s.chanceCount) < maxChanceShare
}

func (s *Summary) String() string {
	return fmt.Sprintf(`
%s: %d runs in %.0f CPU-seconds: %d pass, %d overload, %d chance, %d small, %d defect, %d known
checks of P2: %d; share at 15 holders %.2g, at 16 %.2g, at 17 or fewer %.2g
failed by chance: %d, a share of %.2g, expected under %g
`,
		formatVerdict(s.IsPassed()), s.runCount, s.cpuTime.Seconds(),
		s.runsByClass[classPass], s.runsByClass[classOverload], s.runsByClass[classChance], s.runsByClass[classSmall], s.runsByClass[classDefect], s.runsByClass[classKnown],
		s.dueHolders.CountKeys(), s.getShare(s.dueHolders[15]), s.getShare(s.dueHolders[16]), s.getShare(s.dueHolders.CountAtMost(17)),
		s.chanceCount, s.getShare(s.chanceCount), maxChanceShare)
}
