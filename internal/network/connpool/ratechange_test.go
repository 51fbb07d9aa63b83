package connpool_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/connpool"
)

func TestRaisedRatesApplyToWaitingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := connpool.NewLimiter(connpool.Limits{MaxConnections: 1, MaxDialRate: 0.001, MaxBandwidth: 1}), time.Now()
		errs := make(chan error)
		for range 3 {
			go func() { errs <- limiter.WaitForDial(t.Context()) }()
			go func() { errs <- limiter.WaitForBandwidth(t.Context(), 1000) }()
		}
		synctest.Wait()
		limiter.SetLimits(connpool.Limits{MaxConnections: 1, MaxDialRate: 200})
		for range 6 {
			require.NoError(t, <-errs)
		}
		require.Less(t, time.Since(start), time.Second)
	})
}
