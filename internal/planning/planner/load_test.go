package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPausesDuringTransfersMakeNoPeerSlow(t *testing.T) {
	m := newModel(t)
	m.recordTime = time.Millisecond
	m.addPeers(t, 60)
	m.start()
	m.provideKeys(m.generatePositions(5000))
	m.runFor(10 * time.Minute)

	m.planner.ResendAll(func() {})
	for range 20 {
		m.runFor(time.Second)
		m.pause(10 * time.Minute)
		require.Zero(t, m.planner.GetLoad().PeerSpeeds)
	}
}
