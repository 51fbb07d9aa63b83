package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// provideKeysInTurn provides 20 keys, each while the visits for the previous one may still run, and calls afterKey after each.
func (m *model) provideKeysInTurn(period time.Duration, afterKey func()) {
	m.runFor(2 * time.Minute)
	for range 20 {
		m.provideKeys(m.generatePositions(1))
		m.runFor(period)
		afterKey()
	}
}

var providePeriods = []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1100 * time.Millisecond, 1500 * time.Millisecond}

func TestKeyThatArrivesDuringAVisitIsNotFindableBeforeItsLookup(t *testing.T) {
	for _, period := range providePeriods {
		m := startModel(t, 600)
		checkReport := func() { require.NoError(t, m.checkFindable(m.listReportedKeys()), "period %v", period) }
		m.provideKeysInTurn(period, checkReport)
		for range 30 {
			m.runFor(time.Second)
			checkReport()
		}
		require.Len(t, m.listReportedKeys(), len(m.keys), "period %v", period)
	}
}

func TestKeyThatArrivesDuringAVisitIsLookedUpWithoutAReport(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 200 * time.Millisecond {
		m := startModel(t, 600)
		first := m.provideKeys(m.generatePositions(1))[0].position
		m.runFor(3 * time.Hour)
		m.provideKeys([]keyspace.Position{first ^ 1})
		m.runFor(delay)
		for depth := range 4 {
			m.provideKeys([]keyspace.Position{first ^ 1<<(keyspace.PositionBits-2-depth)})
		}
		m.runFor(time.Minute)
		require.NoError(t, m.checkFindable(m.keys), "delay %v", delay)
	}
}

func TestKeyThatWasSentWithoutALookupIsNotFindableAfterARestart(t *testing.T) {
	for _, period := range providePeriods {
		for keyCount := 2; keyCount <= 20; keyCount += 2 {
			m := startModel(t, 600)
			m.runFor(2 * time.Minute)
			for range keyCount {
				m.provideKeys(m.generatePositions(1))
				m.runFor(period)
			}
			m.restart()
			for range 30 {
				require.NoError(t, m.checkFindable(m.listReportedKeys()), "%d keys at a period of %v", keyCount, period)
				m.runFor(time.Second)
			}
			require.Len(t, m.listReportedKeys(), len(m.keys), "%d keys at a period of %v", keyCount, period)
		}
	}
}

func TestFirstRegionGetsItsRecordsWhileFewPeersAreKnown(t *testing.T) {
	m := newModel(t)
	m.addPeers(t, 20_000)
	setBehavior(m.peers[18_000:], unreachable)
	m.limits.MaxSessions, m.isDialRateEnforced = 480, true
	m.start()
	// The peers of the node's own lookup divide the keyspace into a few large regions.
	m.runFor(10 * time.Second)
	m.provideKeys(m.generatePositions(100_000))
	m.runFor(12 * time.Second)
	require.Greater(t, m.counts["records"], 10_000)
}
