package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func toTime(seconds int) time.Time { return time.Unix(int64(seconds), 0) }

// newCall returns a call for key 0.
func newCall(operation Operation, outcome Outcome, invokedAt, returnedAt int) Call {
	return Call{
		Operation: operation, Outcome: outcome, Keys: []Span{{0, 1}}, SampledKeys: []KeyID{0},
		InvokedAt: toTime(invokedAt), ReturnedAt: toTime(returnedAt),
	}
}

func newHistory(calls ...Call) *History {
	return &History{
		Calls: calls, Listing: NewListing(1), SlotDeadline: 100 * time.Second,
		MaxConnections: 8, MaxDialRate: 20, FormatTime: time.Time.String,
	}
}

func TestCheckListing(t *testing.T) {
	provide, shardedRefusal := newCall(Provide, Acknowledged, 1, 2), newCall(Provide, Refused, 1, 2)
	shardedRefusal.IsSharded = true
	for name, test := range map[string]struct {
		calls []Call
		// ifListed and ifMissing are the expected violations of P1, P3 and P5.
		ifListed, ifMissing [3]uint64
	}{
		"never offered":                 {nil, [3]uint64{2: 1}, [3]uint64{}},
		"provided":                      {[]Call{provide}, [3]uint64{}, [3]uint64{0: 1}},
		"removed":                       {[]Call{provide, newCall(Remove, Acknowledged, 3, 4)}, [3]uint64{1: 1}, [3]uint64{}},
		"provided again":                {[]Call{provide, newCall(Remove, Acknowledged, 3, 4), newCall(Provide, Acknowledged, 5, 6)}, [3]uint64{}, [3]uint64{0: 1}},
		"refused":                       {[]Call{newCall(Provide, Refused, 1, 2)}, [3]uint64{2: 1}, [3]uint64{}},
		"refused by a cluster":          {[]Call{shardedRefusal}, [3]uint64{}, [3]uint64{}},
		"failed provide":                {[]Call{newCall(Provide, Failed, 1, 2)}, [3]uint64{}, [3]uint64{}},
		"failed provide of a saved key": {[]Call{provide, newCall(Provide, Failed, 3, 4)}, [3]uint64{}, [3]uint64{0: 1}},
		"failed remove":                 {[]Call{provide, newCall(Remove, Failed, 3, 4)}, [3]uint64{}, [3]uint64{}},
		"overlapping calls":             {[]Call{newCall(Remove, Acknowledged, 2, 3), newCall(Provide, Acknowledged, 1, 4)}, [3]uint64{}, [3]uint64{}},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(test.calls...)
			countViolations := func() [3]uint64 {
				provided, removed, refused := history.CheckListing()
				return [3]uint64{provided.Violations, removed.Violations, refused.Violations}
			}
			require.Equal(t, test.ifMissing, countViolations())
			history.Listing.Add(0)
			require.Equal(t, test.ifListed, countViolations())
		})
	}
}

func TestCheckListingRejectsRepeatedKey(t *testing.T) {
	history := newHistory(newCall(Provide, Acknowledged, 1, 2))
	history.Listing.Add(0)
	history.Listing.Add(0)
	_, _, refused := history.CheckListing()
	require.EqualValues(t, 1, refused.Violations)
}

func TestSegmentsMatchPerKeyStates(t *testing.T) {
	const keyCount = 12
	rapid.Check(t, func(t *rapid.T) {
		history := newHistory()
		history.Listing = NewListing(keyCount)
		var expected, actual [keyCount]KeyState
		for index := range rapid.IntRange(0, 10).Draw(t, "calls") {
			operation, outcome := Operation(rapid.IntRange(0, 1).Draw(t, "operation")), Outcome(rapid.IntRange(0, 3).Draw(t, "outcome"))
			call := newCall(operation, outcome, 10+2*index-rapid.IntRange(1, 5).Draw(t, "latency"), 10+2*index)
			call.Keys = nil
			for _, first := range rapid.SliceOfN(rapid.Uint64Range(0, keyCount-1), 1, 3).Draw(t, "spans") {
				span := Span{KeyID(first), rapid.Uint64Range(1, keyCount-first).Draw(t, "count")}
				call.Keys = append(call.Keys, span)
				for id := span.First; id < span.End(); id++ {
					expected[id].Apply(&call)
				}
			}
			history.Calls = append(history.Calls, call)
		}
		history.visitSegments(func(first, end KeyID, state KeyState) {
			for id := first; id < end; id++ {
				actual[id] = state
			}
		})
		require.Equal(t, expected, actual)
	})
}

func TestCheckReceipts(t *testing.T) {
	for name, test := range map[string]struct {
		openedAt, receivedAt int
		laterCalls           []Call
		tolerance            time.Duration
		outages              Windows
		expectedViolations   uint64
	}{
		"before the remove":                {openedAt: 3, receivedAt: 4},
		"stream opened during the remove":  {openedAt: 15, receivedAt: 30},
		"stream opened after the remove":   {openedAt: 21, receivedAt: 22, expectedViolations: 1},
		"within the clock tolerance":       {openedAt: 21, receivedAt: 22, tolerance: 2 * time.Second},
		"beyond the clock tolerance":       {openedAt: 23, receivedAt: 24, tolerance: 2 * time.Second, expectedViolations: 1},
		"older stream after the next slot": {openedAt: 5, receivedAt: 121, expectedViolations: 1},
		"older stream of a paused node":    {openedAt: 5, receivedAt: 121, outages: Windows{{toTime(25), toTime(120)}}},
		"provided again":                   {openedAt: 21, receivedAt: 31, laterCalls: []Call{newCall(Provide, Acknowledged, 30, 40)}},
		"perhaps provided again":           {openedAt: 41, receivedAt: 42, laterCalls: []Call{newCall(Provide, Failed, 30, 40)}},
		"before it was provided again":     {openedAt: 21, receivedAt: 22, laterCalls: []Call{newCall(Provide, Acknowledged, 30, 40)}, expectedViolations: 1},
		"after a refused provide":          {openedAt: 41, receivedAt: 42, laterCalls: []Call{newCall(Provide, Refused, 30, 40)}, expectedViolations: 1},
	} {
		t.Run(name, func(t *testing.T) {
			history := newHistory(newCall(Provide, Acknowledged, 1, 2), newCall(Remove, Acknowledged, 10, 20))
			history.Calls = append(history.Calls, test.laterCalls...)
			history.ClockTolerance, history.Outages = test.tolerance, test.outages
			history.Receipts = []Receipt{{0, toTime(test.openedAt), toTime(test.receivedAt)}}
			require.Equal(t, test.expectedViolations, history.CheckReceipts().Violations)
		})
	}
}

func TestCheckLimits(t *testing.T) {
	history := newHistory()
	history.Samples = []Sample{{PeakConnections: 8, PeakDialRate: 20}, {PeakConnections: 9}, {PeakDialRate: 21}}
	result := history.CheckLimits()
	require.EqualValues(t, 2, result.Violations)
	require.Contains(t, result.Examples[0], "9 connections")
	require.Contains(t, result.Examples[1], "21 dials")
}

func TestCheckOverload(t *testing.T) {
	history := newHistory(newCall(Provide, Failed, 1, 2), newCall(Provide, Canceled, 3, 4))
	require.EqualValues(t, 1, history.CheckOverload().Violations, "failure without a fault")
	history.DiskFaults = Windows{{toTime(2), toTime(3)}}
	require.Zero(t, history.CheckOverload().Violations)

	history = newHistory(newCall(Remove, Refused, 1, 2))
	require.EqualValues(t, 1, history.CheckOverload().Violations, "refused remove")

	history = newHistory(newCall(Provide, Refused, 1, 2), newCall(Provide, Refused, 4, 5))
	history.Samples = []Sample{{Time: toTime(3)}}
	require.Zero(t, history.CheckOverload().Violations)
	history.Samples[0].ClaimsIdle = true
	require.EqualValues(t, 1, history.CheckOverload().Violations, "overload missing from stats")
}

func TestOnlyAFailoverAllowsARefusedRemove(t *testing.T) {
	history := newHistory(newCall(Remove, Refused, 1, 2), newCall(Provide, Failed, 3, 4), newCall(Remove, Refused, 7, 8), newCall(Provide, Failed, 9, 10))
	history.Failovers = Windows{{toTime(2), toTime(6)}}
	require.EqualValues(t, 2, history.CheckOverload().Violations)
}

func TestEachMemberHasItsOwnConnectionCap(t *testing.T) {
	history := newHistory()
	history.MaxMemberConnections, history.Samples = 4, []Sample{{PeakConnections: 8, PeakMemberSockets: 4}, {PeakConnections: 8, PeakMemberSockets: 5}}
	require.EqualValues(t, 1, history.CheckLimits().Violations)
}
