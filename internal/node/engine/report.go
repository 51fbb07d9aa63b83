package engine

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

const (
	// reportCostFactor is how many times its build time a report is reused, which bounds the planner time that readers take.
	reportCostFactor = 50
	// maxReportWait bounds the wait for a new report, or maxOutdatedReportWait if the previous one expired over maxReportAge ago.
	maxReportWait         = 100 * time.Millisecond
	maxOutdatedReportWait = 5 * time.Second
	maxReportAge          = time.Second
	// rateWindow is the time constant of the record rate.
	rateWindow = 30 * time.Second
)

// reportCache holds the last report.
type reportCache struct {
	mutex     sync.Mutex
	value     planner.Report
	expiresAt time.Time
	// built is closed when the report in progress is ready. It is nil if none is in progress.
	built chan struct{}
}

// GetLoad returns the current load without blocking.
func (e *Engine) GetLoad() capacity.Load { return *e.load.Load() }

// GetReport returns the planner's state, or the previous one if the planner is busy.
func (e *Engine) GetReport() planner.Report {
	cache := &e.report
	cache.mutex.Lock()
	if cache.built == nil && !time.Now().Before(cache.expiresAt) {
		cache.built = make(chan struct{})
		e.reportRequests <- struct{}{}
	}
	built := cache.built
	var timeout <-chan time.Time
	if time.Since(cache.expiresAt) <= maxReportAge {
		timeout = time.After(maxReportWait)
	} else if hasPrevious := !cache.expiresAt.IsZero(); hasPrevious {
		timeout = time.After(maxOutdatedReportWait)
	}
	cache.mutex.Unlock()
	if built != nil {
		select {
		case <-built:
		case <-e.ctx.Done():
		case <-timeout:
		}
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.value
}

// refreshReport answers a request of GetReport. It releases the engine's mutex between the steps of the report.
func (e *Engine) refreshReport(p *planner.Planner) {
	start := time.Now()
	report := p.BuildReportInSteps(e.yieldMutex)
	cache := &e.report
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	close(cache.built)
	cache.value, cache.expiresAt, cache.built = report, start.Add(min(reportCostFactor*time.Since(start), 2*time.Second)), nil
}

// yieldMutex lets the events that wait for the engine's mutex run.
func (e *Engine) yieldMutex() {
	e.mutex.Unlock()
	// Without this, the goroutine would take the mutex again before a waiter runs.
	runtime.Gosched()
	e.mutex.Lock()
}

// GetKeyReport returns what the ledger shows of the key at position that the commit sequence saved.
func (e *Engine) GetKeyReport(position keyspace.Position, sequence ledger.Sequence) planner.KeyReport {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.advancePlanner()
	report := e.planner.BuildKeyReport(position, sequence)
	if report.NeedsPoll {
		e.wakeAt = e.lastEvent.at
		e.timer.Reset(0)
	}
	return report
}

// GetRecordRate returns the recent number of acknowledged records per second.
func (e *Engine) GetRecordRate() float64 { return math.Round(e.rate.add(0)) }

// GetKeyRate returns the recent number of added keys per second.
func (e *Engine) GetKeyRate() float64 { return e.keyRate.add(0) }

// rateMeter is an exponentially weighted rate.
type rateMeter struct {
	mutex     sync.Mutex
	updatedAt time.Time
	// count and seconds decay together, so the rate is right from the first second.
	count, seconds float64
}

// add counts events and returns the rate per second.
func (m *rateMeter) add(count int) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	decay := math.Exp(-float64(now.Sub(m.updatedAt)) / float64(rateWindow))
	m.updatedAt = now
	m.count = m.count*decay + float64(count)
	m.seconds = m.seconds*decay + (1-decay)*rateWindow.Seconds()
	return m.count / max(m.seconds, 1)
}
