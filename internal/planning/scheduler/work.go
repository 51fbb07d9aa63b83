// Package scheduler owns the order of the node's work: one queue with strict
// ranks, the chunks in which transfers are sent, and the replica deficits that order repairs.
package scheduler

import (
	"github.com/keysweep/keysweep/internal/planning/clock"
)

// Kind is the reason for a visit or a chunk.
type Kind uint8

// The kinds up to Background are transfers.
const (
	Priority Kind = iota
	// Repair sends established keys that the peer lacks and most of their holders have.
	Repair
	NewKeys
	Renewal
	// Background is a transfer on which no key depends before its deadline.
	Background
	Probe
	// Discovery is the first visit to a candidate.
	Discovery
	// Retry is a visit to a peer that failed or is late to answer.
	Retry
	kindCount
)

// IsTransfer reports whether work of this kind sends records.
func (k Kind) IsTransfer() bool { return k <= Background }

// Work is something that one peer needs.
type Work struct {
	Kind Kind
	// Deficit is 1 to MaxDeficit for a Repair, and otherwise 0.
	Deficit  int
	Deadline clock.Instant
}

// rank orders work: a lower rank goes first, and equal ranks go by deadline.
type rank int

const (
	rankPriority rank = iota
	rankDiscovery
	rankFloor
	// rankRepair is that of MaxDeficit. Each lower deficit adds one.
	rankRepair
	rankOverdueProbe = rankRepair + MaxDeficit
	rankSweep        = rankOverdueProbe + 1
	rankBackground   = rankSweep + 1
	rankCount        = rankBackground + 1
)

// rankUnseenDeficit is that of a deficit of 4, which churn may have caused around a peer whose probe is later than maxProbeLateness.
const rankUnseenDeficit = rankRepair + MaxDeficit - 4

func (q *Queue) getRank(work Work) rank {
	lateness := q.clock.Since(work.Deadline)
	switch {
	case work.Kind == Priority && q.priorityTokens >= 1:
		return rankPriority
	case work.Kind == Discovery || work.Kind == Retry:
		return rankDiscovery
	case work.Kind == NewKeys && q.newKeyFloor.isBehind(lateness, q.limits.AreDialsScarce):
		return rankFloor
	case work.Kind == Renewal && q.renewalFloor.isAtRisk(lateness, q.limits.AreDialsScarce):
		return rankFloor
	case (work.Kind == NewKeys || work.Kind == Renewal) && q.isSweepBelowSessionShare():
		return rankFloor
	case (work.Kind == Renewal || work.Kind == Background) && q.renewalFloor.isBehind(lateness, q.limits.AreDialsScarce):
		return rankFloor
	case (work.Kind == Renewal || work.Kind == Background) && q.renewalFloor.isBehind(lateness+q.limits.SweepLead, false):
		return rankUnseenDeficit
	case work.Kind == Repair:
		return rankRepair + rank(MaxDeficit-work.Deficit)
	case work.Kind == Probe && lateness > q.maxProbeLateness && !q.limits.AreDialsScarce:
		return rankUnseenDeficit
	case work.Kind == Probe && lateness > 0:
		return rankOverdueProbe
	case work.Kind == Probe || work.Kind == Background:
		return rankBackground
	default:
		return rankSweep
	}
}

// isSweepBelowSessionShare reports whether the sessions limit the node, and the sweep has less than its share of them.
// Probes can take every session, and a cycle of the sweep costs as much as only a few probes of each peer.
func (q *Queue) isSweepBelowSessionShare() bool {
	share := q.limits.MaxSessions / sessionsPerSweepSession
	return !q.limits.IsLinkSaturated && q.sessionCount >= q.limits.MaxSessions-share && q.streams[rankFloor]+q.streams[rankSweep] < share
}

// IsBefore reports whether a goes before b.
func (q *Queue) IsBefore(a, b Work) bool {
	rankA, rankB := q.getRank(a), q.getRank(b)
	return rankA < rankB || rankA == rankB && q.getDeadline(a, rankA) < q.getDeadline(b, rankB)
}

// getDeadline orders priority keys that exceed their share within their rank. On a saturated link they go first.
// Otherwise they wait somewhat longer than other new keys, because their many small visits would take the connections and leave the link idle.
func (q *Queue) getDeadline(work Work, workRank rank) clock.Instant {
	switch {
	case work.Kind != Priority || workRank == rankPriority:
		return work.Deadline
	case q.limits.IsLinkSaturated:
		return 0
	default:
		return work.Deadline.Add(q.excessPriorityDelay)
	}
}
