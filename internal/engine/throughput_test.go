package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThroughputIsKnownOnlyAroundBacklog(t *testing.T) {
	meter := throughputMeter{period: time.Minute}
	now, recordCount := time.Unix(1e9, 0), uint64(0)
	runFor := func(duration time.Duration, backlogged bool, rate uint64) (estimate float64) {
		for range duration / time.Second {
			estimate = meter.observe(now, backlogged, recordCount)
			now, recordCount = now.Add(time.Second), recordCount+rate
		}
		return estimate
	}
	require.Zero(t, runFor(time.Hour, false, 500), "a node without a backlog could send more")
	require.Zero(t, runFor(30*time.Second, true, 100))
	require.EqualValues(t, 100, runFor(30*time.Minute, true, 100))
	require.EqualValues(t, 100, runFor(30*time.Minute, true, 10), "the best period counts")
	require.EqualValues(t, 200, runFor(55*time.Minute, false, 200), "any period can raise the estimate")
	require.Zero(t, runFor(10*time.Minute, false, 200))

	runFor(time.Second, true, 0)
	now = now.Add(48 * time.Hour)
	require.Zero(t, runFor(time.Second, true, 0), "a pause is no measurement")
}
