package planner

import (
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// verificationDelaysPerGrace makes a verification wait for deliveries for at most a minute by default.
const verificationDelaysPerGrace = 120

// verifyFailures starts the verification of peers for a key report, unless it must wait. It reports whether it has.
func (p *Planner) verifyFailures(peers []*peertable.Peer) bool {
	waitingCount := p.queue.CountWaiting(scheduler.NewKeys) + p.queue.CountWaiting(scheduler.Priority) + p.queue.CountWaiting(scheduler.Discovery)
	// The samples go before deliveries, which matters if they take the dials of over a second.
	if waitingCount+p.dispatch.unadmittedCount > 0 && float64(len(peers)) > p.limits.DialRate && p.deferVerification() {
		return false
	}
	hasStarted := p.table.VerifyFailures(peers)
	if hasStarted {
		p.dispatch.lookups.verifyAt = 0
	}
	return hasStarted
}

// deferVerification reports whether a verification may still wait for deliveries, which never end under steady ingest.
func (p *Planner) deferVerification() bool {
	verifyAt, maxDelay := &p.dispatch.lookups.verifyAt, p.config.Grace/verificationDelaysPerGrace
	if *verifyAt == 0 || p.clock.Since(*verifyAt) > maxDelay {
		*verifyAt = p.clock.Now().Add(maxDelay)
	}
	return p.clock.Now() < *verifyAt
}
