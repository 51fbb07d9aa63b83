package keysweep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeysBeyondMeasuredThroughputAreRefused(t *testing.T) {
	a := admission{config: DefaultConfig()}
	// 80% of 1,000 records/s sweeps and repairs 1.306 million keys, at 48.5 records a key in 22 h.
	d := demand{keyCount: 1_400_000, recordSize: 93, measuredAt: time.Now()}
	require.NoError(t, a.reserve(1, d), "without a measurement there is no limit")

	d.MaxRecordRate, d.Backlogged = 1000, true
	require.ErrorIs(t, a.reserve(1, d), ErrBacklog)
	require.Equal(t, LimitThroughput, a.getLimit(d))

	d.Backlogged = false
	err := a.reserve(1, d)
	require.ErrorIs(t, err, ErrCapacity)
	require.NotErrorIs(t, err, ErrBacklog, "Sync must not wait for a backlog that has drained")

	d.keyCount = 1_300_000
	require.NoError(t, a.reserve(1, d))
}

func TestKeysBeyondNewcomersIntakeAreRefused(t *testing.T) {
	a := admission{config: DefaultConfig()}
	d := demand{keyCount: 900, recordSize: 93, measuredAt: time.Now()}
	d.IntakeCapacity = 1000
	require.ErrorIs(t, a.reserve(101, d), ErrOverloaded)
	require.NoError(t, a.reserve(60, d))
	require.ErrorIs(t, a.reserve(60, d), ErrOverloaded, "the keys of a call in progress count")
	require.Equal(t, LimitThroughput, a.getLimit(d))

	d.measuredAt = d.measuredAt.Add(a.config.Grace())
	require.Equal(t, LimitNone, a.getLimit(d))
	d.keyCount = 1000
	require.Equal(t, LimitThroughput, a.getLimit(d))
}
