package sockets

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const pollPeriod = 100 * time.Millisecond

// monitor measures whether the process keeps up.
type monitor struct {
	mutex        sync.Mutex
	maxLag       time.Duration
	cpuTime      time.Duration
	machineTimes procfs.CPUStat
	// dueAt is when the timer should fire next.
	takenAt, dueAt time.Time
}

func (s *Shard) runMonitor() {
	for swarm.SleepFor(s.ctx, s.monitor.recordLag()) == nil {
		s.pollLinks()
	}
}

// pollLinks brings the open times and byte counts of all TCP connections up to date.
func (s *Shard) pollLinks() {
	s.mutex.Lock()
	links := slices.Collect(maps.Keys(s.links))
	s.mutex.Unlock()
	for _, link := range links {
		link.probeState()
		link.flushByteCount()
	}
}

// recordLag records how late the timer was, and returns its next delay.
func (m *monitor) recordLag() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.maxLag, m.dueAt = m.getLag(), time.Now().Add(pollPeriod)
	return pollPeriod
}

// getLag is never 0, which would stand for virtual time.
func (m *monitor) getLag() time.Duration {
	if m.dueAt.IsZero() {
		return time.Nanosecond
	}
	return max(m.maxLag, time.Since(m.dueAt), time.Nanosecond)
}

// takeMeasurements enters the figures since the previous call into report.
func (m *monitor) takeMeasurements(report *swarm.ShardReport) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	cpuTime, machineTimes := time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), readMachineTimes()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report.SchedulerLag = m.getLag()
	report.CPUUtilization = (cpuTime - m.cpuTime).Seconds() / time.Since(m.takenAt).Seconds() / float64(runtime.GOMAXPROCS(0))
	report.MachineUtilization = computeUtilization(m.machineTimes, machineTimes)
	m.maxLag, m.cpuTime, m.machineTimes, m.takenAt = 0, cpuTime, machineTimes, time.Now()
}

// readMachineTimes returns the zero value on a system without /proc/stat.
func readMachineTimes() procfs.CPUStat {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := filesystem.Stat() // An error comes with the zero value.
	return stat.CPUTotal
}

// computeUtilization returns the share of the CPU time between two readings that was not idle, or 0 if none passed.
func computeUtilization(before, after procfs.CPUStat) float64 {
	sumBusy := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	busy, idle := sumBusy(after)-sumBusy(before), after.Idle+after.Iowait-before.Idle-before.Iowait
	if busy <= 0 {
		return 0
	}
	return busy / (busy + idle)
}
