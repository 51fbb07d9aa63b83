package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// newLoad returns the load of an empty node that may send 1,000 records/s, and its capacity.
func newLoad() (capacity.Load, int64) {
	load := capacity.Load{Model: newModel(), FreePriorityQueueSlots: 1000}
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

	_, refusal = admission.Reserve(capacity.Request{KeyCount: load.FreePriorityQueueSlots + 1, IsMarked: true}, load, startTime)
	require.NotNil(t, refusal)
	load.KeyCount = limit + limit/5
	_, refusal = admission.Reserve(capacity.Request{KeyCount: 1, IsMarked: true}, load, startTime)
	require.NotNil(t, refusal)
}

// node saves the keys that its admission grants, and delivers none.
type node struct {
	admission capacity.Admission
	load      capacity.Load
}

func newNode() *node {
	load, _ := newLoad()
	load.Link.Net = 1000
	return &node{load: load}
}

func (n *node) provideKeys(keyCount int, at time.Duration) (hasPriority bool, refusal *capacity.Refusal) {
	request := capacity.Request{KeyCount: keyCount, IsSmall: keyCount <= capacity.MaxSmallCallKeys}
	if hasPriority, refusal = n.admission.Reserve(request, n.load, startTime.Add(at)); refusal == nil {
		n.load = n.load.AddKeys(int64(keyCount))
		n.admission.Release(keyCount)
	}
	return hasPriority, refusal
}

// keysPerHour is what the bandwidth limit of newLoad carries.
const keysPerHour = 3600 * 1000 / capacity.DefaultHolderCount

func TestBacklogRefusesBulkCallsAndAdmitsAShareOfSmallOnes(t *testing.T) {
	n := newNode()
	for _, keyCount := range []int{keysPerHour / 2, 3 * keysPerHour} {
		_, refusal := n.provideKeys(keyCount, 0)
		require.Nil(t, refusal)
	}
	_, refusal := n.provideKeys(1000, 0)
	require.True(t, refusal.IsTemporary)
	hasPriority, _ := n.provideKeys(100, 0)
	require.True(t, hasPriority)

	deliveryCount := 0
	for at := time.Second; at < time.Hour; at += time.Second {
		switch hasPriority, refusal := n.provideKeys(100, at); {
		case hasPriority:
			deliveryCount += 200
		case refusal == nil:
			deliveryCount += 100
		}
	}
	require.InEpsilon(t, keysPerHour/4, deliveryCount, 0.15)

	n.load.IsOffline = true
	_, refusal = n.provideKeys(1000, time.Hour)
	require.Nil(t, refusal, "an offline node accepts keys")
}

func TestBacklogThatTheRateCouldHaveDrainedIsReportedAndRefusesNoCall(t *testing.T) {
	n := newNode()
	_, refusal := n.provideKeys(2*keysPerHour, 0)
	require.Nil(t, refusal)
	_, refusal = n.provideKeys(1000, 100*time.Minute)
	require.Nil(t, refusal)
	require.NotNil(t, n.load.CheckBacklog())
	require.Nil(t, n.admission.GetRefusal(n.load, startTime.Add(100*time.Minute)))
}

func TestBacklogFromBeforeTheLinkWasMeasuredCounts(t *testing.T) {
	n := newNode()
	n.load.MaxBandwidth = 0
	for minute := range time.Duration(4) {
		_, refusal := n.provideKeys(keysPerHour, minute*time.Minute)
		require.Nil(t, refusal)
	}
	n.load.Link = newLimit(1000, 1000)
	_, refusal := n.provideKeys(1000, time.Hour)
	require.NotNil(t, refusal)
	require.True(t, refusal.IsTemporary)
}

func TestWaitForTheBacklogIsNotReportedOnceItEnds(t *testing.T) {
	for _, waitsForBacklog := range []bool{false, true} {
		n := newNode()
		_, refusal := n.provideKeys(3*keysPerHour, 0)
		require.Nil(t, refusal)
		request, now := capacity.Request{KeyCount: 1000, WaitsForBacklog: waitsForBacklog}, startTime
		_, refusal = n.admission.Reserve(request, n.load, now)
		require.NotNil(t, n.admission.GetRefusal(n.load, now))
		for refusal != nil {
			require.True(t, refusal.IsTemporary)
			now = now.Add(time.Minute)
			_, refusal = n.admission.Reserve(request, n.load, now)
		}
		n.admission.Release(request.KeyCount)
		require.Equal(t, waitsForBacklog, n.admission.GetRefusal(n.load, now.Add(time.Minute)) == nil)
	}
}
