package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// queryOverhead is the bytes of all messages of a link over those of its records.
const queryOverhead = 1.3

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
			SentRecords: queryOverhead * float64(delivered) * step.Seconds(), StreamCount: streams, IsBacklogged: streams < l.maxStreams,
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
		require.InEpsilon(t, l.rate, e.GetLinkRate().Net, 0.1)
		require.InEpsilon(t, queryOverhead*float64(l.rate), e.GetLinkRate().Gross, 0.1)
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
		require.InEpsilon(t, rate, e.GetLinkRate().Net, 0.25)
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

func TestPauseMakesNoPeerSlow(t *testing.T) {
	e := capacity.NewEstimator(chunkTime, interval)
	link{rate: 10_000, streamRate: 5000, maxStreams: 1e6}.run(e, time.Hour)
	start := e.StartChunk()
	e.Advance(capacity.Activity{Elapsed: time.Hour, StreamCount: 1, WasPaused: true})
	require.Zero(t, e.UpdatePeerRate(0, start, 300, time.Hour, chunkTime))
}

func TestPausesDoNotLowerTheLinkRate(t *testing.T) {
	e, l := capacity.NewEstimator(chunkTime, interval), link{rate: 10_000, streamRate: 5000, maxStreams: 1e6}
	for range 100 {
		l.run(e, 115*time.Second)
		e.Advance(capacity.Activity{Elapsed: 5 * time.Minute, StreamCount: 2, IsBacklogged: true, WasPaused: true})
	}
	require.InEpsilon(t, l.rate, e.GetLinkRate().Net, 0.1)
}

func TestSimultaneousAcknowledgementsMakeNoPeerSlow(t *testing.T) {
	// 100 streams share a link of 10 records/s for 20 minutes, and are all acknowledged in the last.
	e := capacity.NewEstimator(chunkTime, interval)
	e.Advance(capacity.Activity{StreamCount: 100})
	start := e.StartChunk()
	e.Advance(capacity.Activity{Elapsed: 19 * time.Minute, SentRecords: 11_400, StreamCount: 100})
	e.Advance(capacity.Activity{Elapsed: time.Minute, SentRecords: 600, RecordCount: 12_000, AcknowledgementCount: 100, StreamCount: 10})
	require.Zero(t, e.GetRecordSeconds(e.UpdatePeerRate(0, start, 120, 20*time.Minute, chunkTime)))
}

func TestSlowPeersAreNotTakenForACongestedLink(t *testing.T) {
	const step, peerRate = 20 * time.Second, 0.25
	for latency, isCongested := range map[time.Duration]bool{500 * time.Millisecond: false, 8 * time.Second: true} {
		e := capacity.NewEstimator(chunkTime, interval)
		for range time.Hour / step {
			streams := min(e.GetConcurrency().Streams, 100)
			recordCount := peerRate * step.Seconds() * float64(streams)
			e.Advance(capacity.Activity{
				Elapsed: step, RecordCount: uint64(recordCount), AcknowledgementCount: uint64(recordCount), SentRecords: recordCount,
				StreamCount: streams, IsBacklogged: streams < 100,
			})
			e.RecordAnswer(latency)
		}
		require.Equal(t, isCongested, e.GetConcurrency().Streams < 100, "latency %v", latency)
	}
}
