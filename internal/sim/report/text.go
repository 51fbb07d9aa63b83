package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const (
	histogramWidth      = 40
	maxListedDips       = 12
	maxListedViolations = 12
)

// WriteText writes everything but the series.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	r.writeRun(table)
	if r.Comparison != nil {
		r.Comparison.writeRun(table)
	}
	fmt.Fprintf(table, "%s: %s\n", formatVerdict(r.Passed), r.Setup.Name)
	for _, failure := range r.Failures {
		fmt.Fprintf(table, "  %s\n", failure)
	}
	return table.Flush()
}

func (r *Report) writeRun(table io.Writer) {
	writeSection(table, strings.Join(append([]string{"Scenario", r.Setup.Name}, r.Setup.Overrides...), " "),
		append(slices.Clone(r.Setup.Summary), fmt.Sprintf("measured in %s of real time", formatTime(r.Setup.ElapsedRealSeconds))))
	writeSection(table, "Holders among the 20 closest peers at the end\tsampled keys", r.formatHistogram())
	writeSection(table, "Traffic\tacknowledged\trefused\tfailed\tcall p50\tp99\tfindable p50\tp99", formatRows(r.Streams, Stream.formatRow))
	writeSection(table, "Received by peers\trecords\tqueries\tdials\tstreams\tmessages\tbytes\trecords by tenth, %", r.formatIntervals())
	writeSection(table, "Milestones", formatRows(r.Milestones, func(m Milestone) string { return m.Name + "\t" + formatArrival(m.Time) }))
	writeSection(table, phaseHeading, formatRows(r.Phases, Phase.formatRow))
	r.writeBreakdown(table)
	writeSection(table, "Fault\tstart\tend\tP2 applies\tmin holders\t90% findable\t99%\tall due\tpeer records/s\tpeer connections", formatRows(r.Faults, Fault.formatRow))
	writeSection(table, fmt.Sprintf("Dips (%d)\tlength\tnot findable\tmin holders\tP2 suspended", len(r.Dips)), formatRows(r.Dips[:min(len(r.Dips), maxListedDips)], Dip.formatRow))
	writeSection(table, "First violations of P2", formatRows(r.Violations[:min(len(r.Violations), maxListedViolations)], Violation.String))
	writeSection(table, "Each peer's peak in one grace\tpeers\trecords/s p50\tp99\tmax\tconnections p50\tp99\tmax", r.formatPeerLoad())
	writeSection(table, "Metrics", r.formatMetrics())
	writeSection(table, "Promises", formatRows(r.Promises.listResults(), namedResult.formatRow))
	if r.Promises.P2.Violations > 0 {
		writeSection(table, "Violations of P2 that are explained by", []string{
			fmt.Sprint("overload\t", r.Exceptions.Overload), fmt.Sprint("chance\t", r.Exceptions.Chance), fmt.Sprint("a small network\t", r.Exceptions.SmallNetwork),
		})
	}
	writeSection(table, "Floor", r.formatFloor())
	writeSection(table, "Expectations", formatRows(r.Expectations, func(e Expectation) string { return formatVerdict(e.Met) + "\t" + e.Description }))
}

func writeSection(table io.Writer, heading string, rows []string) {
	if len(rows) > 0 {
		fmt.Fprintf(table, "%s\n  %s\n\n", heading, strings.Join(rows, "\n  "))
	}
}

func formatRows[T any](items []T, format func(T) string) (rows []string) {
	for _, item := range items {
		rows = append(rows, format(item))
	}
	return rows
}

func (r *Report) formatHistogram() (rows []string) {
	for holders, keyCount := range slices.Backward(r.FinalHolders[:]) {
		if keyCount > 0 || holders >= oracle.Quorum {
			width := int(math.Ceil(histogramWidth * divideCounts(keyCount, r.FinalHolders.CountKeys())))
			rows = append(rows, fmt.Sprintf("%2d %s\t%d", holders, strings.Repeat("#", width), keyCount))
		}
	}
	return rows
}

func (r *Report) formatIntervals() (rows []string) {
	for index, interval := range r.Intervals {
		shares := formatRows(interval.RecordShares[:], func(share float64) string { return fmt.Sprintf("%.0f", 100*share) })
		rows = append(rows, fmt.Sprintf("interval %d\t%s\t%s", index+1, interval.Traffic.formatRow(), strings.Join(shares, " ")))
	}
	return append(rows, "whole run\t"+r.Series[len(r.Series)-1].Traffic.formatRow())
}

func (r *Report) formatMetrics() (rows []string) {
	var cells []string
	for _, metric := range scenario.Metrics {
		if _, isSet := r.Metrics[metric]; isSet {
			cells = append(cells, fmt.Sprintf("%s\t%s", metric, r.Metrics.formatMetric(metric)))
		}
	}
	rows = cells[:(len(cells)+1)/2]
	for index, cell := range cells[len(rows):] {
		rows[index] += "\t\t" + cell
	}
	return rows
}

func (m Metrics) formatMetric(metric scenario.Metric) string {
	if value, isSet := m[metric]; isSet {
		return formatValue(value)
	}
	return "not measured"
}

func formatValue(value float64) string {
	if math.Abs(value) >= 1000 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.4g", value)
}

func (t Traffic) formatRow() string {
	return fmt.Sprintf("%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f", t.Records, t.Queries, t.Dials, t.Streams, t.Messages, t.Bytes)
}

func (s Stream) formatRow() string {
	return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s", s.Name, s.AcknowledgedKeys, s.RefusedKeys, s.FailedKeys, formatLatency(s.CallLatency), formatLatency(s.FindableLatency))
}

func formatLatency(latency Distribution) string {
	if latency.Count == 0 {
		return "-\t-"
	}
	return fmt.Sprintf("%.3f s\t%.3f s", latency.Median, latency.P99)
}

func (f Fault) formatRow() string {
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%.0f\t%.0f", f.Description, formatTime(f.Start), formatTime(f.End),
		formatTime(f.SuspendedUntil), f.MinHolders, formatArrival(f.Recovery90), formatArrival(f.Recovery99), formatTime(f.Recovery), f.PeerRecordRate, f.PeerConnections)
}

func (d Dip) formatRow() string {
	return fmt.Sprintf("%s\t%s\t%.3g%%\t%d\t%t", formatTime(d.Start), formatTime(d.End-d.Start), 100*d.Depth, d.MinHolders, d.Suspended)
}

func (n namedResult) formatRow() string {
	row := fmt.Sprintf("%s  %-14s  %d violations in %d checks", formatVerdict(n.result.Violations == 0), n.name, n.result.Violations, n.result.Checks)
	return strings.Join(append([]string{row}, n.result.Examples...), "\n          ")
}

// String returns the point as a line of progress.
func (p Point) String() string {
	all, _ := p.sumCoverage()
	savedCount := all.Holders.CountKeys()
	return fmt.Sprintf("%9s  %d peers  %d of %d sampled keys findable  %d due, %d of them not findable  %.0f records  %.0f dials",
		formatTime(p.Time), p.LivePeers, all.CountFindable(), savedCount, all.DueHolders.CountKeys(), all.NotFindable, p.Traffic.Records, p.Traffic.Dials)
}

func formatVerdict(passed bool) string {
	if passed {
		return "PASS"
	}
	return "FAIL"
}

func formatTime(seconds float64) string {
	return (time.Duration(math.Round(seconds)) * time.Second).String()
}

func formatArrival(seconds *float64) string {
	if seconds == nil {
		return "never"
	}
	return formatTime(*seconds)
}
