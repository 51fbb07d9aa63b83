package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fillNewcomers adds peerCount peers that each take 100 records in duration.
func fillNewcomers(m *model, peerCount int, duration time.Duration) {
	for range peerCount {
		m.planner.addPeer(m.generatePeer().info)
	}
	tasks := startTransfers(m.planner)
	m.advanceTo(m.now.Add(duration))
	for _, task := range tasks {
		m.planner.Finish(task, Outcome{Progress: Progress{RecordCount: 100, All: task.transfer.getPositions()}})
	}
	m.advanceTo(m.now.Add(m.planner.periods.delivery))
}

func TestIntakeCapacityFollowsSlowNewcomers(t *testing.T) {
	m := startAnnouncedModel(t)
	for range 4 {
		fillNewcomers(m, 1, time.Second)
		fillNewcomers(m, 1, 100*time.Second)
	}
	require.Zero(t, m.planner.GetLoad().IntakeCapacity, "4 of 8 is not significantly more than a quarter")

	for range 4 {
		fillNewcomers(m, 1, 100*time.Second)
	}
	// One record a second makes 900 records for each of 212 peers.
	require.EqualValues(t, 900*212/HolderCount, m.planner.GetLoad().IntakeCapacity)

	m.saveCheckpoint()
	m.start()
	require.EqualValues(t, 900*212/HolderCount, m.planner.GetLoad().IntakeCapacity)

	m.advanceTo(m.now.Add(m.config.Interval / 2))
	require.Zero(t, m.planner.GetLoad().IntakeCapacity)
}

func TestMassJoinSetsNoIntakeCapacity(t *testing.T) {
	m := startAnnouncedModel(t)
	fillNewcomers(m, 50, 10*time.Minute)
	require.Len(t, m.planner.intake.samples, 1)
	require.Zero(t, m.planner.GetLoad().IntakeCapacity)
}

func TestReachedIntakeCapacityOutlastsAFewFastNewcomers(t *testing.T) {
	m := startAnnouncedModel(t)
	for range minIntakeSamples {
		fillNewcomers(m, 1, 15*time.Minute)
	}
	for range minIntakeSamples {
		fillNewcomers(m, 1, time.Second)
	}
	require.InDelta(t, 1000, m.planner.intake.capacity, 50)
	for range 2 * minIntakeSamples {
		fillNewcomers(m, 1, time.Second)
	}
	require.Zero(t, m.planner.intake.capacity)
}
