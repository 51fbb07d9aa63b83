package memlimit

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimitFollowsALiveHeapAboveTheBudget(t *testing.T) {
	const budget, liveSize = 64 << 20, 96 << 20
	var limit atomic.Int64
	waitUntil := func(isExpected func(int64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			return isExpected(limit.Load())
		}, time.Minute, time.Millisecond)
	}
	adjustAfterCollections(func() int64 { return budget }, limit.Store)
	waitUntil(func(limit int64) bool { return limit == budget })

	live := make([]byte, liveSize)
	waitUntil(func(limit int64) bool { return limit >= liveSize+liveSize/minGarbageDivisor && limit < 2*liveSize })
	runtime.KeepAlive(live)

	waitUntil(func(limit int64) bool { return limit == budget })
}

func TestOnlyASmallHeapGetsMoreGarbage(t *testing.T) {
	for liveBytes, expected := range map[uint64]uint64{0: 400, 2 << 20: 400, 8 << 20: 200, 16 << 20: 100, 1 << 40: 100} {
		require.Equal(t, expected, computeGCPercent(liveBytes), "%d live bytes", liveBytes)
	}
}
