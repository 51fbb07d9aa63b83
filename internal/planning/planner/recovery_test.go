package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// clearRecords empties the stores of peers.
func clearRecords(peers []*modelPeer) {
	for _, p := range peers {
		clear(p.expiries)
	}
}

// checkFindable returns an error unless keys are findable by the peers' stores.
func (m *model) checkFindable(keys []modelKey) error {
	if holderCount := m.countMinHolders(keys, m.now); holderCount < keyspace.FindableCount {
		return fmt.Errorf("a key has %d holders", holderCount)
	}
	return nil
}

func TestNewKeysHideNoLostRecordsFromAudits(t *testing.T) {
	for _, callCount := range []int{1, 12} {
		m := startModel(t, 24)
		oldKeys := m.provideKeys(m.generatePositions(20))
		m.runFor(time.Hour)
		clearRecords(m.peers[:16])
		for range callCount {
			m.provideKeys(m.generatePositions(1200 / callCount))
			m.runFor(m.config.Grace / time.Duration(callCount))
		}
		require.NoError(t, m.checkFindable(oldKeys), "%d calls", callCount)
	}
}

func TestSecondLossBeforeAPassedAuditIsRepaired(t *testing.T) {
	m := startModel(t, 21)
	m.provideKeys(m.generatePositions(50))
	m.runFor(10 * time.Second)
	clearRecords(m.peers)
	for m.countMinHolders(m.keys, m.now) < 10 {
		m.runFor(10 * time.Second)
	}
	clearRecords(m.peers)
	m.runFor(m.config.Grace)
	require.NoError(t, m.checkFindable(m.keys))
}

func TestPartitionOfPeersThatNeverAnsweredHealsWithinAGrace(t *testing.T) {
	m := startModel(t, 28)
	setBehavior(m.peers[21:], unreachable)
	m.provideKeys(m.generatePositions(50))
	for range 200 {
		clear(m.counts)
		m.runFor(m.config.Grace)
		require.Positive(t, m.counts["failed-dials"], "none of the 7 partitioned peers was dialled for a whole grace")
	}
}

func TestOutageThatIsTooShortToConfirmMakesNoKeyFindable(t *testing.T) {
	m := startModel(t, 100)
	m.limits.MaxSessions = 4
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	key := m.provideKeys(m.generatePositions(1))[0]
	m.isOffline = true
	m.runFor(1300 * time.Millisecond)
	require.Equal(t, 12, m.planner.BuildReport().FailedPeers)
	m.isOffline = false
	for start := m.now; !m.planner.BuildKeyReport(key.position, key.sequence).Findable; m.runFor(100 * time.Millisecond) {
		require.Less(t, m.now.Sub(start), time.Minute)
	}
	require.NoError(t, m.checkFindable([]modelKey{key}))
}

func TestCanariesThatWaitForTheDialRateConfirmNoOutage(t *testing.T) {
	m := startModel(t, 60)
	m.provideKeys(m.generatePositions(200))
	m.runFor(10 * time.Minute)
	m.planner.ResendAll(func() {})
	m.limits.MaxSessions = 1
	m.advanceTo(m.now)
	for range 16 {
		task := m.planner.Poll().Start[0]
		m.planner.Admit(task, true)
		m.planner.Finish(task, planner.ResultPeerFailure)
	}
	canaries := m.planner.Poll().Start
	require.NotEmpty(t, canaries)

	m.advanceTo(m.now.Add(10 * time.Second))
	m.planner.Poll()
	require.True(t, m.planner.IsOnline(), "the outage is confirmed before any canary was dialled")

	for _, task := range canaries {
		m.planner.Admit(task, true)
	}
	m.advanceTo(m.now.Add(10 * time.Second))
	m.planner.Poll()
	require.False(t, m.planner.IsOnline())
}
