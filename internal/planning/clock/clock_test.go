package clock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func TestStepsMoveNoTimerAndNeverUnderstateAge(t *testing.T) {
	random, systemTime := rand.New(rand.NewPCG(1, 1)), startTime
	c := clock.New(systemTime)
	for range 1000 {
		instant, wall := c.Now(), c.Wall()
		elapsed, step := time.Duration(random.Int64N(int64(time.Hour))), time.Duration(random.IntN(5)-2)*time.Hour
		systemTime = systemTime.Add(elapsed + step)
		c.Advance(systemTime, elapsed)

		require.Equal(t, elapsed, c.Since(instant))
		require.Equal(t, elapsed+max(step, 0), c.Wall().Sub(wall))
		require.True(t, systemTime.Equal(c.ConvertToTime(c.Wall())))
		require.Equal(t, c.Now().Add(time.Minute), c.ConvertToInstant(c.Wall().Add(time.Minute)))
	}
}

func TestJitterIsNoStep(t *testing.T) {
	c := clock.New(startTime)
	wall := c.Wall()
	c.Advance(startTime.Add(-time.Millisecond), time.Millisecond)
	require.Zero(t, c.Offset())
	require.Equal(t, wall, c.Wall())
}

func TestOffsetContinuesRecordTimesAfterRestart(t *testing.T) {
	before, systemTime := clock.New(startTime), startTime.Add(-30*time.Hour)
	before.Advance(systemTime, time.Minute)

	after := clock.New(systemTime.Add(time.Hour))
	after.SetOffset(before.Offset())
	require.Equal(t, time.Hour, after.Wall().Sub(before.Wall()))
	after.Advance(systemTime.Add(2*time.Hour), time.Hour)
	require.Equal(t, 2*time.Hour, after.Wall().Sub(before.Wall()))
}

func TestZeroInstantIsLongAgo(t *testing.T) {
	require.Greater(t, clock.New(startTime).Since(0), 365*24*time.Hour)
}

func TestBackoffGrowsToItsLimit(t *testing.T) {
	require.Equal(t, time.Second, clock.ComputeBackoff(time.Second, 1, time.Hour))
	for failureCount := 1; failureCount < 100; failureCount++ {
		current, next := clock.ComputeBackoff(time.Second, failureCount, time.Hour), clock.ComputeBackoff(time.Second, failureCount+1, time.Hour)
		require.True(t, current < next && next <= time.Hour || current == time.Hour && next == time.Hour, "failureCount %d", failureCount)
	}
}
