package storebench

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// targetLatency is the target for the p99 of Provide. A timeline counts the calls that exceed it.
const targetLatency = 25 * time.Millisecond

// cpuSample is cumulative CPU times in seconds: the daemon's, the whole machine's, and the machine's steal time.
type cpuSample struct {
	daemon, machine, steal float64
}

func readCPUSample(pid int) (cpuSample, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuSample{}, err
	}
	process, err := fs.Proc(pid)
	if err != nil {
		return cpuSample{}, err
	}
	daemon, daemonErr := process.Stat()
	machine, machineErr := fs.Stat()
	total := machine.CPUTotal
	return cpuSample{daemon.CPUTime(), total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, total.Steal}, cmp.Or(daemonErr, machineErr)
}

// timeline is a cpuSample from the start of a load, one after each second, and one from its end.
type timeline []cpuSample

// recordTimeline samples the process pid until done is closed.
func recordTimeline(pid int, done <-chan struct{}) (samples timeline, err error) {
	start := time.Now()
	for isDone := false; ; {
		sample, err := readCPUSample(pid)
		if samples = append(samples, sample); err != nil || isDone {
			return samples, err
		}
		select {
		case <-time.After(time.Until(start.Add(time.Duration(len(samples)) * time.Second))):
		case <-done:
			isDone = true
		}
	}
}

// computeStealShare returns the machine's steal time divided by the CPU time that it used.
func (t timeline) computeStealShare() float64 {
	first, last := t[0], t[len(t)-1]
	if last.machine == first.machine {
		return 0
	}
	return (last.steal - first.steal) / (last.machine - first.machine)
}

// writeCSV writes one row for each second. latencies is in call order, with callRate calls scheduled per second.
func (t timeline) writeCSV(path string, latencies []time.Duration, callRate float64) error {
	content := bytes.NewBufferString("second,calls,slow_calls,p50_ms,max_ms,daemon_cpu_s,machine_cpu_s,steal_s\n")
	findFirstCall := func(second int) int { return min(int(float64(second)*callRate), len(latencies)) }
	for second := range len(t) - 1 {
		sorted := slices.Sorted(slices.Values(latencies[findFirstCall(second):findFirstCall(second+1)]))
		if len(sorted) == 0 {
			continue
		}
		fastCount, _ := slices.BinarySearch(sorted, targetLatency+1)
		start, end := t[second], t[second+1]
		fmt.Fprintf(content, "%d,%d,%d,%.1f,%.1f,%.2f,%.2f,%.2f\n", second, len(sorted), len(sorted)-fastCount,
			getQuantileMillis(sorted, 0.5), getQuantileMillis(sorted, 1), end.daemon-start.daemon, end.machine-start.machine, end.steal-start.steal)
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}
