package capacity

import (
	"math"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// minEvidenceChunks is the chunk times for which a peer must have been the bottleneck. One stall adds at most 1.
	minEvidenceChunks = 1.5
	// minEvidenceTime is that bound in real time, long against the scheduling delays of a busy machine.
	minEvidenceTime = 5 * time.Second
	// minFasterFactor is a ratio between the rates of two streams that sharing a link does not explain.
	minFasterFactor = 16
	// rateClassCount is the number of powers of two into which chunk rates are divided, centred on 1 record/s.
	rateClassCount = 64
)

// PeerLimit is the evidence that a PeerRate is the peer's own, and not that of a stall or of a link that has slowed.
// A PeerRate alone only orders transfers. With a PeerLimit it also lowers the capacity. The zero value is no evidence.
type PeerLimit struct {
	// Rate is the PeerRate at ConfirmedAt, or 0 if none was confirmed.
	Rate        PeerRate   `json:"rate"`
	ConfirmedAt clock.Wall `json:"confirmed_at"`
	// EvidenceTime is for how long the peer has been the bottleneck since ConfirmedAt.
	EvidenceTime time.Duration `json:"evidence_time,omitempty"`
}

// HasEvidence reports whether the peer has been the bottleneck of a chunk while the link had room.
func (l PeerLimit) HasEvidence() bool { return l != PeerLimit{} }

// GetRate returns the rate at which a peer whose PeerRate is current limits the capacity, or 0 if none was confirmed after expiry.
func (l PeerLimit) GetRate(current PeerRate, expiry clock.Wall) PeerRate {
	if l.Rate == 0 || l.ConfirmedAt <= expiry {
		return 0
	}
	return max(l.Rate, current)
}

// ChunkSample describes a chunk that a peer has acknowledged.
type ChunkSample struct {
	Start              ChunkStart
	RecordCount        int
	Elapsed, TimeLimit time.Duration
	// IsComplete is false if the chunk ended at its time limit or key limit.
	IsComplete bool
}

func (s ChunkSample) getRate() float64 {
	return float64(s.RecordCount) / max(s.Elapsed, time.Millisecond).Seconds()
}

func getRateClass(rate float64) int {
	return min(max(math.Ilogb(rate)+rateClassCount/2, 0), rateClassCount-1)
}

// UpdatePeerLimit enters sample into the limit of its peer. rate is the result of UpdatePeerRate for the same chunk.
func (e *Estimator) UpdatePeerLimit(limit PeerLimit, rate PeerRate, sample ChunkSample, now clock.Wall) PeerLimit {
	if sample.RecordCount == 0 || sample.Start.pauseCount != e.view.pauseCount {
		return limit
	}
	class := getRateClass(sample.getRate())
	e.latestChunkStarts[class] = max(e.latestChunkStarts[class], sample.Start.uptime)
	if rate == 0 {
		return PeerLimit{}
	}
	hasFewRecords := sample.IsComplete && sample.RecordCount < minRecordsPerStream
	if hasFewRecords || !isLongChunk(sample.Elapsed, sample.TimeLimit) || !e.hadLinkHeadroom(sample) {
		return limit
	}
	limit.EvidenceTime += min(sample.Elapsed, sample.TimeLimit)
	if limit.EvidenceTime < max(clock.Scale(sample.TimeLimit, minEvidenceChunks), minEvidenceTime) {
		return limit
	}
	return PeerLimit{Rate: rate, ConfirmedAt: now}
}

// hadLinkHeadroom reports whether the link could have carried sample faster. An earlier peak rate does not show that.
func (e *Estimator) hadLinkHeadroom(sample ChunkSample) bool {
	if e.doStreamsScale() && 2*sample.getRate() >= e.view.search.scalableStreamRate {
		return true
	}
	fasterStarts := e.latestChunkStarts[getRateClass(minFasterFactor*sample.getRate()):]
	return slices.Max(fasterStarts) > sample.Start.uptime
}
