package swarm

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCountPeakOverlap(t *testing.T) {
	spans := []Span{{0, 10}, {10, 20}, {5, 12}, {9, 11}, {7, 3}}
	require.Equal(t, 3, countPeakOverlap(spans, 0))
	require.Equal(t, 2, countPeakOverlap(spans, 2))
	require.Zero(t, countPeakOverlap(nil, 0))
}

func TestMeasurePeakRateIsALowerBoundUnderJitter(t *testing.T) {
	const perSecond = 200
	random := rand.New(rand.NewPCG(1, 2))
	for _, jitter := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second} {
		var times []int64
		for index := range 20 * perSecond {
			times = append(times, int64(index)*int64(time.Second/perSecond)+random.Int64N(int64(jitter)+1))
		}
		slices.Sort(times)
		peak := measurePeakRate(times, jitter)
		require.LessOrEqual(t, peak, float64(perSecond))
		require.GreaterOrEqual(t, peak, perSecond*(1-jitter.Seconds()/10))
	}
}
