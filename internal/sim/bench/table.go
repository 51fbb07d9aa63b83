package bench

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// WriteResults writes results as a table.
func WriteResults(output io.Writer, results []Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "announcer\tkeys\twall s\tCPU s\tpeers' CPU s\tRSS MiB\trecords/key\trecords/s\tMB\tdials\tpeak conns\tsampled\tbelow 15\tbelow 20")
	for _, r := range results {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.0f\t%d\t%.1f\t%.0f\t%.0f\t%d\t%d\t%d\t%d\t%d\n",
			r.Announcer, r.Keys, r.WallSeconds, r.CPUSeconds, r.PeerCPUSeconds, r.PeakRSSBytes>>20, float64(r.Records)/float64(r.Keys), r.RecordsPerSecond,
			float64(r.Bytes)/1e6, r.Dials, r.PeakConnections, r.Verdict.SampledKeys, r.Verdict.NotFindable, r.Verdict.Incomplete)
	}
	return table.Flush()
}

// WriteTimings writes timings as a table.
func WriteTimings(output io.Writer, timings []Timing) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "interface\tkeys/call\tcallers\tcalls\tkeys/s\tp50 ms\tp99 ms\tp99.9 ms")
	for _, t := range timings {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.0f\t%.2f\t%.2f\t%.2f\n",
			t.Interface, t.BatchSize, t.CallerCount, t.CallCount, t.KeysPerSecond, 1e3*t.P50.Seconds(), 1e3*t.P99.Seconds(), 1e3*t.P999.Seconds())
	}
	return table.Flush()
}
