package scheduler

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// pacerGrowth is the factor by which each recent dial lengthens the delay, and pacerDepth the dials after which it is longest.
	pacerGrowth = 1.4
	pacerDepth  = 21

	// retryTokensPerVisit keeps failed retries at 0.18 / 1.18 = 15% of all visits.
	retryTokensPerVisit = 0.18
	// scarceRetryTokensPerVisit applies while visits are scarce.
	scarceRetryTokensPerVisit = 0.05
	// retryTokensPerReturn rewards a retry that succeeds: peers that failed together often return together.
	retryTokensPerReturn = 4
	// minRetryBurst is the initial retry budget, and its capacity in a small network.
	minRetryBurst = 8
)

// DialPacer spaces the visits that new keys cause to one peer. The delay grows
// geometrically while dials are more frequent than one per maxDelay. The zero value has no delay.
type DialPacer struct{ drainedAt, notBefore clock.Instant }

// NotBefore returns the earliest time for the next visit.
func (d *DialPacer) NotBefore() clock.Instant { return d.notBefore }

// Inherit returns a pacer with the same recent dials, which allows a visit at once.
func (d *DialPacer) Inherit() DialPacer { return DialPacer{drainedAt: d.drainedAt} }

// RecordOtherDial counts a dial for other work toward the delay, if that is growing.
// If hasLeftNoKeys is set, the visit has served this pacer's keys too, and the delay starts again.
func (d *DialPacer) RecordOtherDial(now clock.Instant, hasLeftNoKeys bool, maxDelay time.Duration) {
	if d.drainedAt <= now.Add(maxDelay) {
		return
	}
	notBefore := d.notBefore
	if d.RecordVisit(now, true, 0, maxDelay); !hasLeftNoKeys {
		d.notBefore = notBefore
	}
}

// RecordVisit starts the delay after a visit that carried new keys. It is between minDelay and maxDelay.
func (d *DialPacer) RecordVisit(now clock.Instant, hasDialed bool, minDelay, maxDelay time.Duration) {
	if d.drainedAt = max(d.drainedAt, now); hasDialed {
		d.drainedAt = min(d.drainedAt.Add(maxDelay), now.Add(pacerDepth*maxDelay))
	}
	recentDials := float64(d.drainedAt.Sub(now)) / float64(maxDelay)
	d.notBefore = now.Add(max(minDelay, clock.Scale(maxDelay, math.Pow(pacerGrowth, recentDials-pacerDepth))))
}

// RetryBudget is a token bucket for visits to peers whose last visit failed. Answers and
// time fill it, and it never goes into debt, so retries cannot starve. The zero value holds minRetryBurst.
type RetryBudget struct {
	// surplus is the tokens less minRetryBurst.
	surplus float64
}

// HasToken reports whether a retry may start.
func (b *RetryBudget) HasToken() bool { return b.surplus+minRetryBurst >= 1 }

// Take accounts for a visit to a failed peer.
func (b *RetryBudget) Take() { b.surplus = max(b.surplus-1, -minRetryBurst) }

// Advance adds a token per quarter of grace, which keeps a quiet node retrying, and applies the capacity for liveCount peers.
func (b *RetryBudget) Advance(elapsed, grace time.Duration, liveCount int) {
	b.surplus = min(b.surplus+4*float64(elapsed)/float64(grace), float64(liveCount/4))
}

// RecordAnswer accounts for a visit that a peer answered. hasReturned tells whether its previous one had failed.
func (b *RetryBudget) RecordAnswer(hasReturned, isSessionLimited bool) {
	switch {
	case hasReturned:
		b.surplus += retryTokensPerReturn
	case isSessionLimited:
		b.surplus += scarceRetryTokensPerVisit
	default:
		b.surplus += retryTokensPerVisit
	}
}
