// Package history checks the promises against what clients sent and got back
// and what peers received. Its functions are pure, and all times are wall-clock
// times of the machine that observed them.
package history

import "time"

// KeyID numbers the keys of one node from 0.
type KeyID uint64

// Span is Count consecutive key IDs.
type Span struct {
	First KeyID
	Count uint64
}

// End returns the ID after the last one of s.
func (s Span) End() KeyID { return s.First + KeyID(s.Count) }

// Operation is what a call asked for.
type Operation uint8

// The operations.
const (
	Remove Operation = iota
	Provide
)

// Outcome is what a call got back.
type Outcome uint8

// The outcomes.
const (
	// Acknowledged means that the call took effect.
	Acknowledged Outcome = iota
	// Refused means that the node reported overload, so the call had no effect unless Call.IsSharded.
	Refused
	// Failed means any other error. The call may have taken effect.
	Failed
	// Canceled means that the run ended while the call waited. The call may have taken effect.
	Canceled
)

// Call is one finished Provide or Remove.
type Call struct {
	// Stream is the index of the traffic stream in the scenario.
	Stream    int
	Operation Operation
	Outcome   Outcome
	// IsSharded tells that the call went to a cluster, some of whose shards may apply a call that another refuses.
	IsSharded bool
	Keys      []Span
	// SkippedKeys counts the call's identity multihashes. A node must never save them, so Keys omits them.
	SkippedKeys uint64
	// SampledKeys is those of Keys for which peers keep exact records.
	SampledKeys []KeyID
	// ScheduledAt is when the open-loop schedule required the call. It is zero in a bulk load.
	ScheduledAt, InvokedAt, ReturnedAt time.Time
	Error                              string
}

// CountKeys returns the number of keys in c.Keys, repeats included.
func (c *Call) CountKeys() (count uint64) {
	for _, span := range c.Keys {
		count += span.Count
	}
	return count
}

// MayHaveEffect reports whether c may have changed any of its keys.
func (c *Call) MayHaveEffect() bool { return c.Outcome != Refused || c.IsSharded }

// Status is what a client may conclude about a key.
type Status uint8

// The statuses.
const (
	Absent Status = iota
	Saved
	// Uncertain follows a failed call, or a provide and a remove that overlapped.
	Uncertain
)

// KeyState derives a key's Status from its calls. The zero value is a key that was never provided.
type KeyState struct {
	Status Status
	// Since is when the call that set Status returned.
	Since time.Time
	// lastReturnedAt is indexed by Operation.
	lastReturnedAt [2]time.Time
}

// Apply accounts for call. Calls must be applied in the order of ReturnedAt.
func (s *KeyState) Apply(call *Call) {
	if !call.MayHaveEffect() {
		return
	}
	status, opposite := Saved, Remove
	if call.Operation == Remove {
		status, opposite = Absent, Provide
	}
	overlapped := !s.lastReturnedAt[opposite].Before(call.InvokedAt)
	if overlapped || call.Outcome != Acknowledged && s.Status != status {
		status = Uncertain
	}
	if status != s.Status {
		s.Status, s.Since = status, call.ReturnedAt
	}
	s.lastReturnedAt[call.Operation] = call.ReturnedAt
}

// Window is a period, both ends included.
type Window struct {
	Start, End time.Time
}

// Windows is a set of periods that may overlap.
type Windows []Window

// Overlaps reports whether any window shares an instant with the period from start to end.
func (w Windows) Overlaps(start, end time.Time) bool {
	for _, window := range w {
		if !window.Start.After(end) && !window.End.Before(start) {
			return true
		}
	}
	return false
}
