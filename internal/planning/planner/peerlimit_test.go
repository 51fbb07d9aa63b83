package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startMeasuredModel returns a model that has announced keys to peerCount fast peers.
func startMeasuredModel(t *testing.T, peerCount int) *model {
	m := startModel(t, peerCount)
	m.provideKeys(m.generatePositions(3000))
	m.runFor(10 * time.Minute)
	return m
}

// restart replaces the planner by one from a current checkpoint.
func (m *model) restart() {
	m.saveCheckpoint()
	m.start()
}

func TestDelayOfAllStreamsSetsNoCapacity(t *testing.T) {
	for name, delay := range map[string]struct {
		keyCount   int
		recordTime time.Duration
	}{
		"stall of 2 keys":  {2, 12 * time.Second},
		"stall of 12 keys": {12, 2 * time.Second},
		"slowed link":      {300, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMeasuredModel(t, 21)
			m.recordTime = delay.recordTime
			m.provideKeys(m.generatePositions(delay.keyCount))
			m.runFor(10 * time.Minute)
			require.Zero(t, m.planner.GetLoad().PeerSpeeds)
			m.restart()
			require.Zero(t, m.planner.GetLoad().PeerSpeeds)
		})
	}
}

func TestConfirmedPeerSpeedsOutlastARestartAndExpire(t *testing.T) {
	m := startModel(t, 100)
	m.recordTime = 2 * time.Second
	m.provideKeys(m.generatePositions(3000))
	m.runFor(2 * time.Hour)
	speeds := m.planner.GetLoad().PeerSpeeds
	require.InEpsilon(t, 2, speeds.MeanRecordSeconds, 0.25)
	m.restart()
	require.Equal(t, speeds, m.planner.GetLoad().PeerSpeeds)

	m.removeKeys(1)
	m.runFor(m.config.Interval + m.config.Grace)
	require.Zero(t, m.planner.GetLoad().PeerSpeeds)
}
