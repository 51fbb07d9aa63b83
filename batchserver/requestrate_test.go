package batchserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateOfFullScansIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount, keyCount = 200, 100
		f, keys, start := newFixture(t), generateKeys(0, keyCount), time.Now()
		require.NoError(t, f.announceKeys(testProvider, keys))
		require.NoError(t, f.announceKeys(otherProvider, keys))
		for index := range scanCount {
			require.NoError(t, f.renewKeys(keys))
			require.Equal(t, index > scanBurst, time.Since(start) > 0, index)
		}
		require.InDelta(t, float64((scanCount-scanBurst-1)*keyCount)/minScanRate, time.Since(start).Seconds(), 1e-3)

		start = time.Now()
		require.NoError(t, f.sendRenewal(otherProvider, newRenewal(wholeKeyspace, keys, nil)))
		require.Zero(t, time.Since(start))
	})
}

func TestLargeProviderScansOncePerPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 10_000_000
		var limiter scanLimiter
		for range scanBurst + 1 {
			limiter.addScan(recordOwner{}, recordCount, recordCount)
		}
		require.InDelta(t, scanPeriod, limiter.getDelay(recordOwner{}), float64(time.Millisecond))
		limiter.addScan(recordOwner{}, 1, 1)
		require.InDelta(t, scanPeriod, limiter.getDelay(recordOwner{}), float64(time.Millisecond), "deleting the records lowers no allowance")
	})
}
