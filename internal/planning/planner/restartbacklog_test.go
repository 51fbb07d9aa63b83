package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogDoesNotGrowThroughARestart(t *testing.T) {
	m := startModel(t, 30)
	m.recordTime = time.Second
	m.runFor(3 * time.Second)
	for range 8 {
		m.provideKeys(m.generatePositions(500))
		m.runFor(50 * time.Millisecond)
	}
	m.runFor(6 * time.Second)
	before := m.planner.BuildReport().BacklogRecords
	m.restart()
	m.runFor(6 * time.Second)
	require.InEpsilon(t, before, m.planner.BuildReport().BacklogRecords, 0.1)
}

func TestLoadHasTheReleasedRecordsBeforeTheFirstPoll(t *testing.T) {
	m := startModel(t, 30)
	m.recordTime = time.Second
	m.runFor(3 * time.Second)
	m.provideKeys(m.generatePositions(500))
	m.runFor(6 * time.Second)
	before := m.planner.GetLoad().NewRecords
	m.saveCheckpoint()
	m.start()
	require.InEpsilon(t, before, m.planner.GetLoad().NewRecords, 0.1)
}
