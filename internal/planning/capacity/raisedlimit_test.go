package capacity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

func TestRaisedBandwidthLimitVoidsOnlyItsOwnMeasurement(t *testing.T) {
	const rate = 1000
	for maxRate, expectedRate := range map[float64]float64{rate: 0, 10 * rate: rate} {
		e := capacity.NewEstimator(chunkTime, interval)
		for range 3600 {
			e.Advance(capacity.Activity{
				Elapsed: time.Second, RecordCount: rate, AcknowledgementCount: rate, SentRecords: rate,
				StreamCount: e.GetConcurrency().Streams, IsBacklogged: true, MaxRate: maxRate,
			})
		}
		require.EqualValues(t, rate, e.GetLinkRate().Net)
		e.Advance(capacity.Activity{MaxRate: 100 * rate})
		require.Equal(t, expectedRate, e.GetLinkRate().Net)
	}
}
