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
	require.Zero(t, m.planner.GetLoad().IntakeCapacity, "the mean of 8 such samples is not significant")

	for range 4 {
		fillNewcomers(m, 1, 100*time.Second)
	}
	// One record a second makes 1,200 records for each of 212 peers. 8 of 12, less three standard errors, is 0.258.
	capacity := m.planner.GetLoad().IntakeCapacity
	require.InEpsilon(t, 1200*212/HolderCount/0.258, capacity, 0.05)

	m.saveCheckpoint()
	m.start()
	require.Equal(t, capacity, m.planner.GetLoad().IntakeCapacity)

	m.advanceTo(m.now.Add(m.config.Interval))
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
	m.planner.intake = intakeMeter{}
	for range minIntakeSamples {
		fillNewcomers(m, 1, 20*time.Minute)
	}
	require.InDelta(t, 1000, m.planner.intake.capacity, 50)
	fillNewcomers(m, 1, time.Second)
	// 8 of 9, less one standard error, is 0.78. Less three it is 0.57.
	require.InDelta(t, 1000/0.78, m.planner.intake.capacity, 60)
}

func TestOnlyALargeSlowMinorityLimitsIntake(t *testing.T) {
	for slowPercent, expected := range map[int]int64{10: 0, 40: 3700, 100: 1000} {
		var samples []intakeSample
		for index := range maxIntakeSamples {
			if samples = append(samples, intakeSample{KeyCount: unlimitedKeyCount}); index < maxIntakeSamples*slowPercent/100 {
				samples[index].KeyCount = 1000
			}
		}
		var meter intakeMeter
		meter.setSamples(samples)
		require.InDelta(t, expected, meter.capacity, 50, "%d%% slow peers", slowPercent)
	}
}

func TestBriefTransfersOfFewKeysDoNotOutvoteLaterOnes(t *testing.T) {
	var meter intakeMeter
	for range maxIntakeSamples {
		meter.add(intakeSample{KeyCount: unlimitedKeyCount, ReleasedKeys: 10})
	}
	for range minIntakeSamples {
		meter.expire(0, 5000)
		meter.add(intakeSample{KeyCount: 1000, ReleasedKeys: 5000})
	}
	require.EqualValues(t, 1000, meter.capacity)
}
