package sockets

import (
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/keysweep/keysweep/internal/sim/cputime"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const pollPeriod = 100 * time.Millisecond

// monitor measures whether the process keeps up.
type monitor struct {
	mutex     sync.Mutex
	maxLag    time.Duration
	cpuTime   time.Duration
	coreTimes cputime.Times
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
	cpuTime, coreTimes := time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), cputime.ReadTimes(os.Getpid())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report.SchedulerLag = m.getLag()
	report.CPUUtilization = (cpuTime - m.cpuTime).Seconds() / time.Since(m.takenAt).Seconds() / float64(runtime.GOMAXPROCS(0))
	report.CoreTimes = coreTimes.Subtract(m.coreTimes)
	m.maxLag, m.cpuTime, m.coreTimes, m.takenAt = 0, cpuTime, coreTimes, time.Now()
}
