package utilization

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// Tracker follows the utilization of one node through a run. Its backlog is that of an ideal node, which drains it
// with whatever upkeep leaves. It ignores removes, so its key count is an upper bound. Times must not decrease
// from one method call to the next. A copy is independent of the original.
type Tracker struct {
	scenario *scenario.Scenario
	clock    scenario.Clock
	// faults is the periods after which every record may have to be sent again.
	faults history.Windows

	now        time.Time
	conditions conditions
	keyCount   float64
	// The backlog needs transferSeconds for its records, and pendingVisits visits.
	transferSeconds, pendingVisits float64
	// deratedSeconds is transferSeconds for a node that uses only the Overloaded share of its limits.
	deratedSeconds float64
	// ingestShare is the share of the limits that recent calls need, with exponential decay.
	ingestShare float64
}

// ingestWindowsPerGrace sets the time constant of Tracker.ingestShare.
const ingestWindowsPerGrace = 8

func (t *Tracker) getGraceSeconds() float64 { return t.clock.Compress(t.scenario.GetGrace()).Seconds() }

// NewTracker returns the tracker of a node without keys.
func NewTracker(s *scenario.Scenario, clock scenario.Clock, faults history.Windows) Tracker {
	return Tracker{scenario: s, clock: clock, faults: faults, now: clock.Start, conditions: newConditions(s, 0)}
}

// addCall adds the keys of a provide, whatever its outcome, at the time of its return.
func (t *Tracker) addCall(call *history.Call) {
	t.advanceTo(call.ReturnedAt)
	traffic, keyCount := t.scenario.Traffic[call.Stream], float64(call.CountKeys())
	if traffic.From == "" {
		t.keyCount += keyCount
	}
	seconds := t.conditions.computeTransferSeconds(keyCount, len(traffic.Prefix))
	t.transferSeconds, t.deratedSeconds = t.transferSeconds+seconds, t.deratedSeconds+seconds
	t.ingestShare += seconds * ingestWindowsPerGrace / t.getGraceSeconds()
	t.pendingVisits = min(t.pendingVisits+keyCount*holderCount, t.conditions.routingEntries)
}

// computeAt returns the utilization at now.
func (t *Tracker) computeAt(now time.Time) Utilization {
	t.advanceTo(now)
	result := t.conditions.computeSteady(t.keyCount)
	drainSeconds := max(t.transferSeconds, t.pendingVisits/t.conditions.computeVisitRate())
	result.Backlog = drainSeconds / (t.getGraceSeconds() / 2)
	return result
}

// computeAdmissionLevel returns the utilization at now by which a refusal is judged. A closed-loop load
// is accepted at the node's own rate, so an ideal node never has a backlog of it. Its bytes therefore
// count as needed, but only as far as a node with the Overloaded share of the limits would have a backlog.
func (t *Tracker) computeAdmissionLevel(now time.Time) float64 {
	level := t.computeAt(now)
	neededShare := max(level.Bytes, level.Connections) + t.ingestShare
	return max(level.GetMax(), min(neededShare, t.deratedSeconds/(t.getGraceSeconds()/2)))
}

func (t *Tracker) advanceTo(now time.Time) {
	drainStart := t.now
	t.conditions = newConditions(t.scenario, t.clock.ToSimulated(now))
	for _, fault := range t.faults {
		if fault.Start.After(now) || fault.End.Before(drainStart) {
			continue
		}
		drainStart = fault.End
		t.transferSeconds = max(t.transferSeconds, t.conditions.computeTransferSeconds(t.keyCount, 0))
		t.deratedSeconds = max(t.deratedSeconds, t.transferSeconds)
		t.pendingVisits = t.conditions.routingEntries
	}
	elapsed, upkeep := max(0, now.Sub(drainStart).Seconds()), t.conditions.computeSteady(t.keyCount)
	upkeepShare := max(upkeep.Bytes, upkeep.Connections)
	t.transferSeconds = max(0, t.transferSeconds-elapsed*max(0, 1-upkeepShare))
	t.deratedSeconds = max(0, t.deratedSeconds-elapsed*max(0, Overloaded-upkeepShare))
	t.ingestShare *= math.Exp(-max(0, now.Sub(t.now).Seconds()) * ingestWindowsPerGrace / t.getGraceSeconds())
	// A visit for upkeep also carries the backlog.
	t.pendingVisits = max(0, t.pendingVisits-elapsed*t.conditions.computeVisitRate())
	t.now = now
}

// Replay returns the utilization at each sample of h, and checks P5's rule that no call that leaves it under MustAdmit is refused.
func (t *Tracker) Replay(h *history.History) (samples []Utilization, admission history.Result) {
	calls := h.Calls
	for _, sample := range h.Samples {
		for ; len(calls) > 0 && !calls[0].ReturnedAt.After(sample.Time); calls = calls[1:] {
			t.replayCall(h, &calls[0], &admission)
		}
		samples = append(samples, t.computeAt(sample.Time))
	}
	return samples, admission
}

func (t *Tracker) replayCall(h *history.History, call *history.Call, admission *history.Result) {
	hasFault := h.OverlapsFault(call)
	switch {
	case call.Operation != history.Provide:
	case call.Outcome == history.Acknowledged:
		t.addCall(call)
	case call.Outcome == history.Refused && !hasFault:
		admitted := *t
		admitted.addCall(call)
		if level := admitted.computeAdmissionLevel(call.ReturnedAt); level < MustAdmit {
			admission.AddViolations(1, "a call of %d keys that leaves a utilization of %.3f was refused at %s: %s", call.CountKeys(), level, h.FormatTime(call.ReturnedAt), call.Error)
		}
	}
}
