package deadline

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheRemoteDeadlinePassesFirstWhateverTheOffsetRateAndDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		for range 1000 {
			start, offset, rate := time.Now(), time.Duration(random.NormFloat64()*float64(time.Hour)), 0.99+0.02*random.Float64()
			getRemoteTime := func() time.Time { return start.Add(offset + time.Duration(rate*float64(time.Since(start)))) }
			delay := time.Duration(random.Int64N(int64(time.Second)))
			var clock RemoteClock
			for range 3 {
				local := time.Now().Add(10 * time.Second)
				remote, err := clock.Convert(t.Context(), local, func(context.Context) (time.Time, error) {
					defer time.Sleep(delay)
					return getRemoteTime(), nil
				})
				require.NoError(t, err)
				require.NoError(t, Wait(t.Context(), local))
				require.False(t, getRemoteTime().Before(remote))
				require.Less(t, getRemoteTime().Sub(remote), 2*delay+300*time.Millisecond)
			}
		}
	})
}
