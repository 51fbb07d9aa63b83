package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWithoutALedgerRepairsGoFirstAndNoPresumedHolderIsReported(t *testing.T) {
	m := startModel(t, 200)
	m.provideKeys(m.generatePositions(4000))
	m.runFor(time.Hour)
	// No peer has these keys, although each passes its audit.
	m.provideKeys(m.generatePositions(40))
	m.addPeers(t, 20)
	clear(m.records)
	m.limits.MaxSessions, m.recordTime = 4, 200*time.Millisecond
	m.start()
	m.planner.AssumeLostLedger()

	countRecords := func(peers []*modelPeer) (recordCount int) {
		for _, p := range peers {
			recordCount += len(p.expiries)
		}
		return recordCount
	}
	clear(m.counts)
	for m.counts["records"] < 21*len(m.keys)/3 {
		m.runFor(time.Minute)
		require.NoError(t, m.checkFindable(m.listReportedKeys()))
		require.LessOrEqual(t, m.getCoverage(), 0.5)
	}
	require.Greater(t, countRecords(m.peers[200:]), 20*len(m.keys)*17/220, "the newcomers have most of their records after a third of the resend")

	m.runFor(3 * time.Hour)
	require.Len(t, m.listReportedKeys(), len(m.keys))
	require.NoError(t, m.checkFindable(m.keys))
}
