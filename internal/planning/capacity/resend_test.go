package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// newResendLoad returns a node that sends the records of 36,000 keys in half a grace.
func newResendLoad(backlogKeyCount float64, freePriorityQueueSlots int) capacity.Load {
	return capacity.Load{
		Model:    capacity.Model{Interval: 22 * time.Hour, Grace: 2 * time.Hour, PeerCount: 1000, Link: capacity.Measurement{LinkRate: capacity.LinkRate{Net: 10 * capacity.DefaultHolderCount}}},
		KeyCount: 100_000, NewRecords: backlogKeyCount * capacity.DefaultHolderCount, FreePriorityQueueSlots: freePriorityQueueSlots,
	}
}

func TestResentKeysAreHeldForAtMostHalfAGrace(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount int
		load     capacity.Load
		expected capacity.ResendMethod
	}{
		"small call":               {100, newResendLoad(1e6, 0), capacity.ResendWithPriority},
		"short call":               {35_000, newResendLoad(0, 1000), capacity.ResendAsNew},
		"long call":                {37_000, newResendLoad(0, 1000), capacity.ResendByRenewal},
		"backlog":                  {500, newResendLoad(36_000, 1000), capacity.ResendWithPriority},
		"backlog and a small lane": {501, newResendLoad(36_000, 1000), capacity.ResendByRenewal},
		"unknown rate":             {1e6, capacity.Load{Model: newModel()}, capacity.ResendAsNew},
	} {
		require.Equal(t, test.expected, new(capacity.Admission).ChooseResendMethod(test.keyCount, test.load, time.Unix(1, 0)), name)
	}
}

func TestOverlappingResendsAddUp(t *testing.T) {
	var admission capacity.Admission
	now := time.Unix(1, 0)
	for range 3 {
		require.Equal(t, capacity.ResendAsNew, admission.ChooseResendMethod(10_000, newResendLoad(10_000, 0), now))
	}
	require.Equal(t, capacity.ResendByRenewal, admission.ChooseResendMethod(10_000, newResendLoad(10_000, 0), now.Add(time.Minute)))
	require.Equal(t, capacity.ResendAsNew, admission.ChooseResendMethod(10_000, newResendLoad(0, 0), now.Add(time.Minute)))
}

func TestSmallResendsKeepTheirPriorityWithinHalfOfTheRate(t *testing.T) {
	// The node sends 100 keys in 10 s.
	for period, expected := range map[time.Duration]capacity.ResendMethod{21 * time.Second: capacity.ResendWithPriority, 10 * time.Second: capacity.ResendByRenewal} {
		var admission capacity.Admission
		var method capacity.ResendMethod
		for index := range 1000 {
			method = admission.ChooseResendMethod(100, newResendLoad(1e6, 0), time.Unix(1, 0).Add(time.Duration(index)*period))
		}
		require.Equal(t, expected, method, "period %v", period)
	}
}
