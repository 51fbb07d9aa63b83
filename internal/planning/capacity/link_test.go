package capacity_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// queryOverhead is the bytes of all messages of a link over those of its records.
const queryOverhead = 1.3

// link delivers streamRate records per second on each stream, up to rate. Work is available for maxStreams streams of each planner.
type link struct {
	rate, streamRate, maxStreams int
	// maxSessions and peerCount are 0 for numbers that are never reached. maxRate is the bandwidth limit.
	maxSessions, peerCount int
	maxRate                float64
}

// process is the planners of one capacity.Link. Its methods are those of the first.
type process struct {
	*capacity.Estimator
	estimators []*capacity.Estimator
	// sentRecords is the running total, in records of 100 bytes.
	sentRecords float64
}

func newProcess(plannerCount int) *process {
	p, shared := &process{}, capacity.NewLink(grace)
	for range plannerCount {
		p.estimators = append(p.estimators, capacity.NewEstimator(shared))
	}
	p.Estimator = p.estimators[0]
	return p
}

// send is Advance for e, with the bytes of sentRecords more records.
func (p *process) send(e *capacity.Estimator, sentRecords float64, activity capacity.Activity) {
	p.sentRecords += sentRecords
	activity.BytesSent, activity.RecordSize, activity.MaxSessions = uint64(100*p.sentRecords), 100, cmp.Or(activity.MaxSessions, 1e6)
	e.Advance(activity)
}

// run feeds the estimators of p for duration, and returns the mean rate and stream count of the second half.
func (l link) run(p *process, duration time.Duration) (rate, streamCount float64) {
	const step = 5 * time.Second
	stepCount, maxSessions := int(duration/step), cmp.Or(l.maxSessions, 1e6)
	for index := range stepCount {
		streams, total := make([]int, len(p.estimators)), 0
		for planner, e := range p.estimators {
			streams[planner] = min(e.GetConcurrency().Streams, l.maxStreams, maxSessions)
			total += streams[planner]
		}
		delivered := float64(min(l.rate, total*l.streamRate))
		for planner, e := range p.estimators {
			recordCount := delivered * step.Seconds() * float64(streams[planner]) / float64(max(1, total))
			hasWork := streams[planner] < l.maxStreams
			p.send(e, queryOverhead*recordCount, capacity.Activity{
				Elapsed: step, RecordCount: uint64(recordCount), AcknowledgementCount: uint64(streams[planner]), StreamCount: streams[planner],
				IsBacklogged: hasWork && streams[planner] == e.GetConcurrency().Streams, IsSessionBound: hasWork && total >= maxSessions,
				MaxSessions: maxSessions, MaxRate: l.maxRate, PeerCount: cmp.Or(l.peerCount, 1e6),
			})
			for range streams[planner] {
				e.UpdatePeerRate(0, e.StartChunk(), int(recordCount)/streams[planner], step, chunkTime)
			}
		}
		if index >= stepCount/2 {
			rate, streamCount = rate+2*delivered/float64(stepCount), streamCount+2*float64(total)/float64(stepCount)
		}
	}
	return rate, streamCount
}

// getLimit returns the measured limit of p, or 0.
func (p *process) getLimit() float64 {
	if !p.IsLinkSaturated() {
		return 0
	}
	return p.GetRate()
}

func TestEstimatorFillsTheLinkWithFewStreams(t *testing.T) {
	for _, neededStreams := range []int{1, 6, 50, 300} {
		e, l := newProcess(1), link{rate: 90_000, streamRate: 90_000 / neededStreams, maxStreams: 1e6}
		rate, streamCount := l.run(e, 4*time.Hour)
		require.Greater(t, rate, 0.8*float64(l.rate), "%d streams", neededStreams)
		require.Less(t, streamCount, float64(4*neededStreams))
		require.InEpsilon(t, l.rate, e.getLimit(), 0.1)
		require.InEpsilon(t, queryOverhead*float64(l.rate), e.GetMeasurement().Gross, 0.1)
	}
}

func TestLightLoadIsNotTakenForALimit(t *testing.T) {
	e := newProcess(1)
	link{rate: 1e6, streamRate: 900, maxStreams: 2}.run(e, time.Hour)
	link{rate: 1e6, streamRate: 30, maxStreams: 2}.run(e, 10*time.Hour)
	require.InEpsilon(t, 1800, e.GetRate(), 0.01)
	require.Zero(t, e.getLimit())
}

func TestLinkIsMeasuredAfterTheStreamLimitHasExceededThePeerCount(t *testing.T) {
	e, l := newProcess(1), link{rate: 1e6, streamRate: 100, maxStreams: 45, peerCount: 45}
	rate, _ := l.run(e, 4*time.Hour)
	require.Greater(t, rate, 0.8*4500)
	require.Zero(t, e.getLimit(), "every further stream adds its rate")

	l.rate = 1000
	rate, streamCount := l.run(e, 2*time.Hour)
	require.InEpsilon(t, l.rate, e.getLimit(), 0.1)
	require.Greater(t, rate, 0.8*float64(l.rate))
	require.Less(t, streamCount, 30.0)
}

func TestIdlePartsOfSamplesDoNotLowerTheGrossRate(t *testing.T) {
	e := newProcess(1)
	link{rate: 1000, streamRate: 1000, maxStreams: 100}.run(e, 4*time.Hour)
	expected := e.GetMeasurement().Gross
	for range 12 {
		// Slow peers have the streams for a third of the time.
		for _, rate := range []int{1000, 1000, 900} {
			link{rate: rate, streamRate: 1000, maxStreams: 100}.run(e, 3*time.Minute)
			require.InEpsilon(t, expected, e.GetMeasurement().Gross, 0.02)
		}
	}
}

func TestLinkRateFollowsTheLink(t *testing.T) {
	e := newProcess(1)
	for _, rate := range []int{10_000, 1000, 50_000} {
		link{rate: rate, streamRate: 1000, maxStreams: 1e6}.run(e, 4*time.Hour)
		require.InEpsilon(t, rate, e.getLimit(), 0.25)
	}
	link{}.run(e, 2*interval)
	require.Zero(t, e.getLimit(), "an old measurement is no limit")
}

func TestLimitIsMeasuredWhileEveryConnectionIsBusy(t *testing.T) {
	for _, l := range []link{
		{rate: 10_000, streamRate: 10_000, maxSessions: 2}, {rate: 10_000, streamRate: 1000, maxSessions: 12},
		{rate: 1e6, streamRate: 1000, maxSessions: 2}, {rate: 1e6, streamRate: 1000, maxSessions: 300},
	} {
		e, expected := newProcess(1), min(l.rate, l.streamRate*l.maxSessions)
		l.maxStreams = 1e6
		l.run(e, 10*time.Minute)
		require.InEpsilon(t, expected, e.getLimit(), 0.1, "%+v", l)
		rate, _ := l.run(e, 4*time.Hour)
		require.InEpsilon(t, expected, e.getLimit(), 0.1, "%+v", l)
		require.InEpsilon(t, expected, rate, 0.1, "%+v", l)
	}
}

func TestSlowPeersOnAllConnectionsLowerNoLimit(t *testing.T) {
	e, l := newProcess(1), link{rate: 1e6, streamRate: 1000, maxStreams: 1e6, maxSessions: 40}
	l.run(e, time.Hour)
	l.streamRate = 20
	l.run(e, 4*time.Hour)
	require.InEpsilon(t, 40_000, e.getLimit(), 0.1)
}

func TestRaisedLimitVoidsOnlyItsOwnMeasurement(t *testing.T) {
	const rate = 1000
	for l, expectedRate := range map[link]float64{
		{rate: rate, streamRate: rate, maxRate: rate}: 0, {rate: rate, streamRate: rate, maxRate: 10 * rate}: rate,
		{rate: 1e6, streamRate: rate / 20, maxSessions: 20}: 0, {rate: rate, streamRate: rate, maxSessions: 100}: rate,
	} {
		e := newProcess(1)
		l.maxStreams = 1e6
		l.run(e, time.Hour)
		require.InEpsilon(t, rate, e.getLimit(), 0.01)
		e.Advance(capacity.Activity{MaxRate: 100 * rate, MaxSessions: 1000})
		require.InDelta(t, expectedRate, e.getLimit(), 10, "%+v", l)
	}
}

func TestLoweredBandwidthLimitDoesNotHideTheLink(t *testing.T) {
	e := newProcess(1)
	link{rate: 10_000, streamRate: 1000, maxStreams: 1e6}.run(e, time.Hour)
	link{rate: 500, streamRate: 1000, maxStreams: 1e6, maxRate: queryOverhead * 500}.run(e, 12*time.Hour)
	require.InEpsilon(t, 500, e.getLimit(), 0.1)
	require.InEpsilon(t, 10_000, e.GetMeasurement().Unthrottled.Net, 0.1)
}

func TestMeasurementOutlastsARestart(t *testing.T) {
	before, after, l := newProcess(1), newProcess(1), link{rate: 10_000, streamRate: 1000, maxStreams: 1e6}
	l.run(before, time.Hour)
	data, err := json.Marshal(before.TakeCheckpoint())
	require.NoError(t, err)
	var checkpoint capacity.LinkCheckpoint
	require.NoError(t, json.Unmarshal(data, &checkpoint))
	after.Restore(checkpoint)
	require.True(t, after.IsLinkSaturated())
	require.Equal(t, before.GetMeasurement(), after.GetMeasurement())

	l.rate = 50_000
	l.run(after, 30*time.Minute)
	require.InEpsilon(t, l.rate, after.getLimit(), 0.1, "the machine has a faster link")
}

func TestPlannersShareOneMeasurementAndItsStreams(t *testing.T) {
	p, l := newProcess(8), link{rate: 90_000, streamRate: 1500, maxStreams: 1e6}
	rate, streamCount := l.run(p, 4*time.Hour)
	require.InEpsilon(t, l.rate, rate, 0.15)
	require.Less(t, streamCount, 4.0*60)
	for _, e := range p.estimators {
		require.InEpsilon(t, l.rate, e.GetMeasurement().Net, 0.1)
		require.InEpsilon(t, l.rate/8, e.GetRate(), 0.1)
		require.GreaterOrEqual(t, e.GetConcurrency().Streams, 4)
	}

	for _, e := range p.estimators[1:] {
		e.Close()
	}
	p.estimators = p.estimators[:1]
	rate, _ = l.run(p, 5*time.Minute)
	require.Greater(t, rate, 0.5*float64(l.rate), "the remaining planner has all streams")
}

func TestOnlyAPeerFarBelowItsShareOfTheLinkIsSlow(t *testing.T) {
	e, l := newProcess(1), link{rate: 10_000, streamRate: 5000, maxStreams: 1e6}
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
	e := newProcess(1)
	link{rate: 10_000, streamRate: 5000, maxStreams: 1e6}.run(e, time.Hour)
	start := e.StartChunk()
	e.Advance(capacity.Activity{Elapsed: time.Hour, StreamCount: 1, WasPaused: true})
	require.Zero(t, e.UpdatePeerRate(0, start, 300, time.Hour, chunkTime))
}

func TestPausesDoNotLowerTheLinkRate(t *testing.T) {
	e, l := newProcess(1), link{rate: 10_000, streamRate: 5000, maxStreams: 1e6}
	for range 100 {
		l.run(e, 115*time.Second)
		e.Advance(capacity.Activity{Elapsed: 5 * time.Minute, StreamCount: 2, IsBacklogged: true, WasPaused: true})
	}
	require.InEpsilon(t, l.rate, e.getLimit(), 0.1)
}

func TestSimultaneousAcknowledgementsMakeNoPeerSlow(t *testing.T) {
	// 100 streams share a link of 10 records/s for 20 minutes, and are all acknowledged in the last.
	e := newProcess(1)
	e.Advance(capacity.Activity{StreamCount: 100})
	start := e.StartChunk()
	e.send(e.Estimator, 11_400, capacity.Activity{Elapsed: 19 * time.Minute, StreamCount: 100})
	e.send(e.Estimator, 600, capacity.Activity{Elapsed: time.Minute, RecordCount: 12_000, AcknowledgementCount: 100, StreamCount: 10})
	require.Zero(t, e.GetRecordSeconds(e.UpdatePeerRate(0, start, 120, 20*time.Minute, chunkTime)))
}

func TestSlowPeersAreNotTakenForACongestedLink(t *testing.T) {
	const step, peerRate = 20 * time.Second, 0.25
	for latency, isCongested := range map[time.Duration]bool{500 * time.Millisecond: false, 8 * time.Second: true} {
		e := newProcess(1)
		for range time.Hour / step {
			streams := min(e.GetConcurrency().Streams, 100)
			recordCount := peerRate * step.Seconds() * float64(streams)
			e.send(e.Estimator, recordCount, capacity.Activity{
				Elapsed: step, RecordCount: uint64(recordCount), AcknowledgementCount: uint64(recordCount),
				StreamCount: streams, IsBacklogged: streams < 100,
			})
			e.RecordAnswer(latency)
		}
		require.Equal(t, isCongested, e.GetConcurrency().Streams < 100, "latency %v", latency)
	}
}

func TestSlowPeersOnAllConnectionsDoNotLowerTheLimit(t *testing.T) {
	for _, arePeersSlow := range []bool{false, true} {
		e := newProcess(1)
		link{rate: 90_000, streamRate: 30_000, maxStreams: 1e6, maxSessions: 64}.run(e, time.Hour)
		activity := capacity.Activity{Elapsed: chunkTime, RecordCount: 64 * 300, AcknowledgementCount: 64 * 6, StreamCount: 64, IsSessionBound: true, MaxSessions: 64, PeerCount: 1e6}
		expectedRate := 640
		if arePeersSlow {
			activity.SlowStreamCount, expectedRate = 60, 90_000
		}
		for range 240 {
			e.send(e.Estimator, 64*300, activity)
			for range 64 {
				e.UpdatePeerRate(0, e.StartChunk(), 300, chunkTime, chunkTime)
			}
		}
		require.InEpsilon(t, expectedRate, e.getLimit(), 0.1)
	}
}

func TestRecordSecondsIsThatOfAStreamOnALinkWithRoom(t *testing.T) {
	e := newProcess(1)
	link{rate: 90_000, streamRate: 1000, maxStreams: 1e6}.run(e, time.Hour)
	require.InEpsilon(t, 0.001, e.GetMeasurement().RecordSeconds, 0.01)
}

func TestTransfersOfOneRecordLowerNoLimit(t *testing.T) {
	const step, recordsPerStep = 5 * time.Second, 2500
	e := newProcess(1)
	link{rate: 10_000, streamRate: 1000, maxStreams: 1e6}.run(e, time.Hour)
	require.InEpsilon(t, 10_000, e.getLimit(), 0.1)
	// Work waits for the stream limit, but the visits set the rate, and no chunk is long.
	for range time.Hour / step {
		e.send(e.Estimator, recordsPerStep, capacity.Activity{
			Elapsed: step, RecordCount: recordsPerStep, AcknowledgementCount: recordsPerStep, StreamCount: e.GetConcurrency().Streams, IsBacklogged: true, PeerCount: 1e6,
		})
	}
	var violation error
	if limit := e.getLimit(); limit > 0 && limit < 5000 {
		violation = fmt.Errorf("the limit fell from 10000 to %.0f records/s", limit)
	}
	expectfail.Check(t, "PLAN-73", violation)
}
