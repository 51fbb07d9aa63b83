// Package scheduler owns the order of the node's work: the value of each record and visit,
// the budgets of the link, the dials and the connections, and the chunks in which transfers are sent.
package scheduler

import (
	"github.com/keysweep/keysweep/internal/planning/clock"
)

// Kind is the reason for a visit or a chunk. It tells which budgets the work takes, and how its value changes while it waits.
type Kind uint8

// The kinds up to SlowTransfer are transfers, which take a share of the link.
const (
	Priority Kind = iota
	// NewKeys has ValueNewKey, or ValueFloor while the new keys are behind their Pace.
	NewKeys
	// Floor is a transfer that the floor may need by its deadline. It has ValueFloor while such
	// work is behind its Pace. Otherwise it has no value, and the same records wait as a Transfer.
	Floor
	// Transfer and SlowTransfer have a fixed value. A SlowTransfer goes to a slow peer.
	Transfer
	SlowTransfer
	// Address is one record that restores the node's addresses at a peer.
	Address
	Probe
	// Discovery is the first visit to a candidate.
	Discovery
	// Retry is a visit to a peer that failed or is late to answer.
	Retry
	kindCount
)

// IsTransfer reports whether work of this kind takes a share of the link.
func (k Kind) IsTransfer() bool { return k <= SlowTransfer }

// Work is something that one peer needs. Equal values go by Deadline.
type Work struct {
	Kind Kind
	// Value is that of the best record of a Transfer or a SlowTransfer, and otherwise 0.
	Value    Value
	Deadline clock.Instant
}

// LateProbesPerGrace divides the grace into the lateness from which a probe goes before most repairs.
const LateProbesPerGrace = 8

// GetValue returns the value that work has now.
func (q *Queue) GetValue(work Work) Value {
	lateness := q.clock.Since(work.Deadline)
	switch kind := work.Kind; {
	case kind == Priority && q.priorityShare.hasToken():
		return valuePriority
	case kind == Discovery || kind == Retry:
		return valueDiscovery
	case kind == Floor && (lateness > 0 || q.FloorPace.isBehind()):
		return ValueFloor
	case kind == NewKeys && (q.limits.AreDialsScarce && lateness > q.interval/4 || lateness > 0 && q.NewKeyPace.isBehind()):
		return ValueFloor
	case kind == Priority && q.limits.IsLinkSaturated && q.limits.IsLinkBusy:
		return valueExcessPriority
	case kind == NewKeys || kind == Priority:
		return ValueNewKey
	case kind == Address:
		return valueAddress
	case kind == Probe && lateness > 0 && q.hasHeldKeys && !q.probeShare.hasToken():
		return valueExcessProbe
	case kind == Probe && lateness > q.grace/LateProbesPerGrace && !q.limits.AreDialsScarce:
		return valueLateProbe
	case kind == Probe && lateness > 0:
		return valueOverdueProbe
	case kind == Probe:
		return ValueBackground
	default:
		return work.Value
	}
}

// IsBefore reports whether a goes before b.
func (q *Queue) IsBefore(a, b Work) bool {
	valueA, valueB := q.GetValue(a), q.GetValue(b)
	return valueA > valueB || valueA == valueB && q.getDeadline(a) < q.getDeadline(b)
}

// getDeadline makes priority keys that exceed their share wait somewhat longer than other new keys, because their many small visits would take the connections and leave the link idle.
func (q *Queue) getDeadline(work Work) clock.Instant {
	if work.Kind == Priority && !q.priorityShare.hasToken() {
		return work.Deadline.Add(q.grace / 5)
	}
	return work.Deadline
}
