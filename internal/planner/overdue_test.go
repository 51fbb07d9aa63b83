package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestRepairIsOverloadedOnlyIfSlowPeersEndangerKeys(t *testing.T) {
	for slowCount, expected := range map[int]bool{2: false, criticalRisk: true} {
		m := startLoadedModel(t)
		p := m.planner
		p.intake.sustained, p.pausedUntil = true, p.now+2*time.Hour
		for _, state := range p.table.findClosest(keyspace.FullRange().Last)[:slowCount] {
			state.slow = true
			dropRecords(p, lastPositions, state)
		}
		m.runFor(40 * time.Minute)
		require.False(t, p.GetLoad().RepairOverloaded)
		m.runFor(30 * time.Minute)
		require.Equal(t, expected, p.GetLoad().RepairOverloaded)
		m.runFor(8 * time.Hour)
		require.False(t, p.GetLoad().RepairOverloaded)
	}
}

func TestSlowPeersUseIdleSessionsAndLeaveAQuarterFree(t *testing.T) {
	p := startLoadedModel(t).planner
	for _, state := range p.table.sorted {
		state.slow = true
		makeRecordsDue(p, state)
	}
	require.Len(t, startTransfers(p), p.config.MaxTasks*3/4)
}

func TestSlowPeersUseEverySessionForEndangeredKeys(t *testing.T) {
	p := startLoadedModel(t).planner
	for _, state := range p.table.sorted[:100] {
		state.slow = true
		dropRecords(p, allPositions, state)
	}
	require.Len(t, startTransfers(p), p.config.MaxTasks)
}
