package planner

import (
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
