package connpool_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/connpool"
)

// countPeakPerSecond returns the most of times that fall within one second.
func countPeakPerSecond(times []time.Time) (peak int) {
	slices.SortFunc(times, time.Time.Compare)
	for first, last := 0, 0; last < len(times); last++ {
		for times[last].Sub(times[first]) > time.Second {
			first++
		}
		peak = max(peak, last-first+1)
	}
	return peak
}

func TestDialRateHoldsInEveryWindow(t *testing.T) {
	for _, dialRate := range []float64{0.5, 1, 2.5, 10, 200} {
		synctest.Test(t, func(t *testing.T) {
			limiter := connpool.NewLimiter(connpool.Limits{MaxConnections: 1, MaxDialRate: dialRate})
			var times []time.Time
			for index := range 1000 {
				if index%300 == 0 {
					time.Sleep(time.Minute)
				}
				require.NoError(t, limiter.WaitForDial(t.Context()))
				times = append(times, time.Now())
			}
			peak := countPeakPerSecond(times)
			require.LessOrEqual(t, peak, max(int(dialRate), 1))
			require.GreaterOrEqual(t, peak, int(0.9*dialRate))
		})
	}
}

func TestYieldingDialsKeepTheirRate(t *testing.T) {
	for _, dialRate := range []float64{200, 5000} {
		synctest.Test(t, func(t *testing.T) {
			yieldCount := 0
			limiter := connpool.NewLimiter(connpool.Limits{MaxConnections: 1, MaxDialRate: dialRate, YieldDial: func() {
				yieldCount++
				time.Sleep(15 * time.Millisecond)
			}})
			var times []time.Time
			for range 10_000 {
				require.NoError(t, limiter.WaitForDial(t.Context()))
				times = append(times, time.Now())
			}
			require.Positive(t, yieldCount)
			require.InDelta(t, 0.95*dialRate, countPeakPerSecond(times), 0.05*dialRate)
		})
	}
}

func TestNoWriterWaitsLongForBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := connpool.Limits{MaxConnections: 512, MaxDialRate: 1, MaxBandwidth: 100_000}
		limiter, start := connpool.NewLimiter(limits), time.Now()
		longestWaits := make([]time.Duration, limits.MaxConnections)
		var writers sync.WaitGroup
		for index := range longestWaits {
			writers.Go(func() {
				for range 10 {
					waitStart := time.Now()
					_ = limiter.WaitForBandwidth(t.Context(), limiter.MaxWriteSize())
					longestWaits[index] = max(longestWaits[index], time.Since(waitStart))
				}
			})
		}
		writers.Wait()
		require.LessOrEqual(t, slices.Max(longestWaits), 2*time.Second)
		require.InEpsilon(t, limits.MaxBandwidth, float64(limiter.Usage().BytesSent)/time.Since(start).Seconds(), 0.01)
	})
}

func TestCancelledWaitTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := connpool.NewLimiter(connpool.Limits{MaxConnections: 1, MaxDialRate: 1})
		require.NoError(t, limiter.AcquireConnection(t.Context()))
		require.NoError(t, limiter.WaitForDial(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()

		require.ErrorIs(t, limiter.WaitForDial(ctx), context.DeadlineExceeded)
		require.ErrorIs(t, limiter.AcquireConnection(ctx), context.DeadlineExceeded)

		limiter.ReleaseConnection()
		require.NoError(t, limiter.AcquireConnection(t.Context()))
		require.NoError(t, limiter.WaitForDial(t.Context()))
		require.EqualValues(t, 2, limiter.Usage().Dials)
		require.Equal(t, 1, limiter.Usage().PeakConnections)
	})
}
