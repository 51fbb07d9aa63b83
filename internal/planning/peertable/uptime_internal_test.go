package peertable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

func TestMatureDepartureBeforeTheSurveyIsOneOfManyPeers(t *testing.T) {
	probes := NewProbeSchedule(22 * time.Hour)
	table := New(Config{Interval: 22 * time.Hour, Grace: 2 * time.Hour, Clock: clock.New(time.Unix(1e9, 0)), Probes: probes})
	probes.uptimes.youngCount = 1000
	table.Forecast.endUptime(&Peer{})
	require.InDelta(t, 0.002, probes.uptimes.mature.departedShare, 0.001)
}
