package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/capacity"
)

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// newLoad returns the load of an empty node that may send 1,000 records/s, and its capacity.
func newLoad() (capacity.Load, int64) {
	load := capacity.Load{Model: newModel(), LaneRoom: 1000}
	load.MaxBandwidth = 93_000
	limit, _ := load.ComputeCapacity()
	return load, limit
}

func TestReservedKeysCountTowardTheCapacity(t *testing.T) {
	var admission capacity.Admission
	load, limit := newLoad()
	load.KeyCount = limit - 100
	_, refusal := admission.Reserve(capacity.Request{KeyCount: 100}, load, startTime)
	require.Nil(t, refusal)

	_, refusal = admission.Reserve(capacity.Request{KeyCount: 1, IsSmall: true}, load, startTime)
	require.False(t, refusal.IsTemporary)
	require.Equal(t, capacity.Bandwidth, refusal.Resource)
	require.Equal(t, refusal, admission.GetRefusal(load, startTime.Add(time.Minute)))
	require.Nil(t, admission.GetRefusal(load, startTime.Add(grace)))

	admission.Release(100)
	_, refusal = admission.Reserve(capacity.Request{KeyCount: 100}, load, startTime)
	require.Nil(t, refusal)
}

func TestMarkedKeysHaveABoundedReserve(t *testing.T) {
	var admission capacity.Admission
	load, limit := newLoad()
	load.KeyCount, load.NewRecords = limit, 1e9
	hasPriority, refusal := admission.Reserve(capacity.Request{KeyCount: 500, IsMarked: true}, load, startTime)
	require.Nil(t, refusal)
	require.True(t, hasPriority)

	_, refusal = admission.Reserve(capacity.Request{KeyCount: load.LaneRoom + 1, IsMarked: true}, load, startTime)
	require.NotNil(t, refusal)
	load.KeyCount = limit + limit/5
	_, refusal = admission.Reserve(capacity.Request{KeyCount: 1, IsMarked: true}, load, startTime)
	require.NotNil(t, refusal)
}

func TestBacklogRefusesBulkCallsAndAdmitsAShareOfSmallOnes(t *testing.T) {
	var admission capacity.Admission
	load, _ := newLoad()
	load.NewRecords = 1000 * grace.Seconds() / 4
	require.Nil(t, load.CheckBacklog())
	load.NewRecords = 1000 * grace.Seconds()
	_, refusal := admission.Reserve(capacity.Request{KeyCount: 1000}, load, startTime)
	require.True(t, refusal.IsTemporary)

	admittedCount := 0
	for second := range 3600 {
		hasPriority, refusal := admission.Reserve(capacity.Request{KeyCount: 100, IsSmall: true}, load, startTime.Add(time.Duration(second)*time.Second))
		if require.Equal(t, refusal == nil, hasPriority); hasPriority {
			admittedCount += 100
			admission.Release(100)
		}
	}
	require.Positive(t, admittedCount)
	require.Less(t, admittedCount*capacity.MinHolderCount, 1000*3600/2)

	load.IsOffline = true
	require.Nil(t, load.CheckBacklog(), "an offline node accepts keys")
}
