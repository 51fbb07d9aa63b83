package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// startHeldBacklog returns a model with 10,000 keys that are never released.
func startHeldBacklog(t *testing.T) *model {
	m := startAnnouncedModel(t)
	m.planner.window = deliveryWindow{inFlight: 1e9}
	m.provideKeys(10_000)
	m.runFor(time.Minute)
	return m
}

func TestSmallCommitsOvertakeABacklogAndAreRepaired(t *testing.T) {
	m := startHeldBacklog(t)
	for _, keyCount := range []int{20, 5000, 30} {
		m.provideKeys(keyCount)
		m.runFor(time.Minute)
	}
	m.runFor(2 * time.Hour)
	require.Equal(t, 50*HolderCount, m.counts["express records"])

	for range 20 {
		m.peers = append(m.peers, m.generatePeer())
	}
	m.runFor(time.Hour)
	for _, key := range m.keys {
		if key.sequence == 3 || key.sequence == 5 {
			for _, holder := range m.findClosest(key.position, (*modelPeer).isLive) {
				require.Contains(t, holder.expiries, key)
			}
		}
	}
}

func TestManySmallCommitsWaitWithTheBacklog(t *testing.T) {
	m := startHeldBacklog(t)
	for range 20 {
		m.provideKeys(100)
		m.runFor(time.Second)
	}
	m.runFor(90 * time.Minute)
	require.Equal(t, maxExpressKeys*HolderCount, m.counts["express records"])
}

// restoreKeys removes the keys of the commit sequence, lets 20 peers join, and saves the keys again with a backlog.
func restoreKeys(m *model, sequence Sequence, keyCount int) {
	var restored []RestoredKey
	m.keys = slices.DeleteFunc(m.keys, func(key modelKey) bool {
		selected := key.sequence == sequence && len(restored) < keyCount
		if selected {
			restored = append(restored, RestoredKey{key.position, sequence, 30 * time.Minute})
		}
		return selected
	})
	m.planner.UpdateKeys(m.sequence, nil, true)
	for range 20 {
		m.peers = append(m.peers, m.generatePeer())
	}
	m.runFor(30 * time.Minute)
	for _, key := range restored {
		m.keys = append(m.keys, modelKey{key.Position, m.sequence + 1})
	}
	m.planner.window = deliveryWindow{inFlight: 1e9}
	m.provideKeys(5000)
	m.planner.ReportRestoredKeys(restored)
	m.runFor(2 * time.Hour)
}

func TestRestoredKeysGoOnlyToThePeersThatLackThem(t *testing.T) {
	m := startAnnouncedModel(t)
	keys := slices.Clone(m.keys)
	restoreKeys(m, 1, len(keys))
	for _, key := range keys {
		for _, holder := range m.findClosest(key.position, (*modelPeer).isLive) {
			require.True(t, holder.expiries[key].After(m.now) || holder.expiries[modelKey{key.position, m.sequence}].After(m.now))
		}
	}
	require.Less(t, m.counts["express records"], len(keys)*HolderCount/8)
}

func TestRestoredKeysThatWereNeverReleasedGoToEveryHolder(t *testing.T) {
	m := startHeldBacklog(t)
	m.runFor(time.Minute)
	restoreKeys(m, 2, 50)
	require.Equal(t, 50*HolderCount, m.counts["express records"])
}

func TestSlotCancelsExpressKeysThatPredateARemove(t *testing.T) {
	m := startHeldBacklog(t)
	m.runFor(time.Hour)
	m.provideKeys(100)
	m.advanceTo(m.now.Add(time.Minute))
	task := startNextTask(m, classProbe)
	task.state.ledger.acknowledgeAll(allPositions, 1, m.planner.now)
	transfer := m.planner.Answer(task, Reply{})
	require.True(t, transfer.IsEmpty())
	m.advanceTo(m.now.Add(time.Second))
	m.planner.UpdateKeys(m.sequence, nil, true)
	m.planner.sweepTask(task, keyspace.FullRange().Set(), 0)
	require.True(t, task.cancelled)
}
