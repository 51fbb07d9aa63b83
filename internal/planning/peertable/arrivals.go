package peertable

import (
	"math"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

// minMassArrivals is the unknown peers in one reply, above those that steady churn explains, that suggest a mass join.
const minMassArrivals = 4

// arrivalState is when replies have named a peer.
type arrivalState struct {
	wasNamed bool
	// isNewcomer is set until the first reply that spans the peer, if it was unknown in an explored part of the keyspace.
	isNewcomer bool
	// lastSpanned is the time of the last reply that named all peers around this one, or 0.
	lastSpanned clock.Instant
}

// massJoin extrapolates the newcomers that replies have named to the parts of the keyspace that no reply has spanned since startedAt.
type massJoin struct {
	startedAt clock.Instant
	// newcomerCount and knownCount count the peers that the first replies for each part have named.
	newcomerCount, knownCount float64
	// reporter sent the last reply that suggests a mass join, at reportedAt. It takes two peers to confirm one.
	reporter    *Peer
	reportedAt  clock.Instant
	isConfirmed bool
}

// recordArrivals enters named, the peers of a reply of responder that spans their positions.
func (f *Forecast) recordArrivals(responder *Peer, named []*Peer) {
	join, now := &f.massJoin, f.clock.Now()
	var newcomerCount, knownCount, unspannedCount, expectedCount float64
	for _, p := range named {
		switch {
		case p.isNewcomer:
			newcomerCount++
		case p.lastSpanned != 0:
			knownCount++
			expectedCount += f.estimateDepartures(p.lastSpanned)
			if p.lastSpanned < join.startedAt {
				unspannedCount++
			}
		}
		p.lastSpanned, p.isNewcomer = now, false
	}
	if knownCount > 0 && newcomerCount >= minMassArrivals+math.Floor(expectedCount) {
		isRecent := f.clock.Since(join.reportedAt) < f.config.Grace
		if 2*unspannedCount < newcomerCount {
			// These peers have arrived after startedAt.
			join.startedAt, join.newcomerCount, join.knownCount, unspannedCount = now, 0, 0, knownCount
			join.isConfirmed = join.isConfirmed && isRecent
		}
		join.isConfirmed = join.isConfirmed || isRecent && responder != join.reporter
		join.reporter, join.reportedAt = responder, now
	}
	if unspannedCount > 0 {
		join.newcomerCount, join.knownCount = join.newcomerCount+newcomerCount, join.knownCount+unspannedCount
	}
}

// estimateMassArrivals returns the churn that displaces as many holders as the unknown newcomers of a mass join around p do.
func (f *Forecast) estimateMassArrivals(p *Peer) float64 {
	join := &f.massJoin
	if !join.isConfirmed || max(p.lastSpanned, p.lastAnswer) >= join.startedAt {
		return 0
	}
	return math.Log1p(join.newcomerCount / join.knownCount)
}
