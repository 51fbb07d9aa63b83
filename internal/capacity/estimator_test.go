package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/capacity"
)

// link delivers streamRate records per second on each stream, up to rate. Work is available for maxStreams streams.
type link struct{ rate, streamRate, maxStreams int }

// run feeds the estimator for duration, and returns the mean rate and stream count of the second half.
func (l link) run(e *capacity.Estimator, duration time.Duration) (rate, streamCount float64) {
	const step = 5 * time.Second
	stepCount := int(duration / step)
	for index := range stepCount {
		streams := min(e.GetConcurrency().Streams, l.maxStreams)
		delivered := min(l.rate, streams*l.streamRate)
		e.Advance(capacity.Activity{
			Elapsed: step, RecordCount: uint64(delivered) * uint64(step/time.Second), AcknowledgementCount: uint64(streams),
			StreamCount: streams, IsBacklogged: streams < l.maxStreams,
		})
		if index >= stepCount/2 {
			rate, streamCount = rate+2*float64(delivered)/float64(stepCount), streamCount+2*float64(streams)/float64(stepCount)
		}
	}
	return rate, streamCount
}

func TestEstimatorFillsTheLinkWithFewStreams(t *testing.T) {
	for _, neededStreams := range []int{1, 6, 50, 300} {
		e, l := capacity.NewEstimator(chunkTime, interval), link{rate: 90_000, streamRate: 90_000 / neededStreams, maxStreams: 1e6}
		rate, streamCount := l.run(e, 4*time.Hour)
		require.Greater(t, rate, 0.8*float64(l.rate), "%d streams", neededStreams)
		require.Less(t, streamCount, float64(4*neededStreams))
		require.InEpsilon(t, l.rate, e.GetLinkRate(), 0.1)
	}
}

func TestLightLoadIsNotTakenForALimit(t *testing.T) {
	e := capacity.NewEstimator(chunkTime, interval)
	link{rate: 1e6, streamRate: 900, maxStreams: 2}.run(e, time.Hour)
	link{rate: 1e6, streamRate: 30, maxStreams: 2}.run(e, 10*time.Hour)
	require.InEpsilon(t, 1800, e.GetRate(), 0.01)
	require.Zero(t, e.GetLinkRate())
	require.False(t, e.IsLinkSaturated())
}

func TestLinkRateFollowsTheLink(t *testing.T) {
	e := capacity.NewEstimator(chunkTime, interval)
	for _, rate := range []int{10_000, 1000, 50_000} {
		link{rate: rate, streamRate: 1000, maxStreams: 1e6}.run(e, 4*time.Hour)
		require.InEpsilon(t, rate, e.GetLinkRate(), 0.25)
	}
	link{}.run(e, 2*interval)
	require.Zero(t, e.GetLinkRate(), "an old measurement is no limit")
}

func TestOnlyAPeerFarBelowItsShareOfTheLinkIsSlow(t *testing.T) {
	e, l := capacity.NewEstimator(chunkTime, interval), link{rate: 10_000, streamRate: 5000, maxStreams: 1e6}
	l.run(e, time.Hour)
	measureRecordSeconds := func(recordCount int, elapsed time.Duration) float64 {
		start := e.StartChunk()
		l.run(e, elapsed)
		return e.GetRecordSeconds(e.UpdatePeerRate(0, start, recordCount, elapsed, chunkTime))
	}
	require.InEpsilon(t, 0.1, measureRecordSeconds(300, chunkTime), 0.01)
	require.Zero(t, measureRecordSeconds(100_000, chunkTime), "the link set the pace")
	require.Zero(t, measureRecordSeconds(1, 5*time.Second), "a short chunk is mostly latency")
}
