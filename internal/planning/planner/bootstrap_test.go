package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBootstrapPeerThatNeverAnswersLeavesTheSavedPeersUsable(t *testing.T) {
	m := startModel(t, 40)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	m.saveCheckpoint()
	m.addPeers(t, 1)
	m.peers[0].behavior, m.peers[40].behavior = departed, departed
	restartWithOtherBootstrap := func() {
		m.peers[0], m.peers[40] = m.peers[40], m.peers[0]
		m.start()
		m.runFor(time.Minute)
		m.saveCheckpoint()
	}
	restartWithOtherBootstrap()
	require.False(t, m.planner.IsOnline())
	restartWithOtherBootstrap()
	require.True(t, m.planner.IsOnline())
	require.GreaterOrEqual(t, m.planner.BuildReport().LivePeers, 39)
}
