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
