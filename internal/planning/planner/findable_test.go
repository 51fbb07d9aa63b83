package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// startModel returns a model with peerCount peers and a started planner.
func startModel(t *testing.T, peerCount int) *model {
	m := newModel(t)
	m.addPeers(t, peerCount)
	m.start()
	return m
}

// setBehavior gives peers the behavior.
func setBehavior(peers []*modelPeer, behavior string) {
	for _, p := range peers {
		p.behavior = behavior
	}
}

// listReportedKeys returns the keys that the planner reports as findable.
func (m *model) listReportedKeys() (keys []modelKey) {
	for _, key := range m.keys {
		if m.planner.BuildKeyReport(key.position, key.sequence).Findable {
			keys = append(keys, key)
		}
	}
	return keys
}

// getCoverage returns the planner's estimate of the findable share.
func (m *model) getCoverage() (coverage float64) {
	for _, region := range m.planner.BuildReport().Regions {
		coverage += region.Coverage * float64(region.Keys) / float64(len(m.keys))
	}
	return coverage
}

func TestKeyIsNotFindableBeforeItsLookupConverges(t *testing.T) {
	for seed := range uint64(2) {
		m := newModel(t)
		m.config.Seed, m.limits.DialRate, m.limits.MaxSessions = seed, 10, 8
		m.addPeers(t, 500)
		m.start()
		m.runFor(time.Minute)
		m.prioritizeKeys(m.provideKeys(m.generatePositions(100)))
		for range 20 {
			m.runFor(time.Second)
			require.GreaterOrEqual(t, m.countMinHolders(m.listReportedKeys(), m.now), keyspace.FindableCount, "seed %d at %v", seed, m.now)
		}
		m.runFor(2 * time.Minute)
		require.Len(t, m.listReportedKeys(), 100)
	}
}

func TestPartitionedNodeReportsNoKeyAsFindable(t *testing.T) {
	for _, reachedCount := range []int{1, 12} {
		for _, connectedTime := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(reachedCount, " peers after ", connectedTime), func(t *testing.T) {
				m := startModel(t, 60)
				m.provideKeys(m.generatePositions(100))
				m.runFor(connectedTime)
				setBehavior(m.peers[reachedCount:], unreachable)
				m.provideKeys(m.generatePositions(100))
				for step := range 10 {
					if m.runFor(20 * time.Minute); step == 7 {
						m.restart()
					}
					require.Zero(t, len(m.listReportedKeys()), "step %d", step)
					require.Zero(t, m.getCoverage(), "step %d", step)
					require.True(t, m.planner.BuildReport().IsPartitioned)
				}

				setBehavior(m.peers, "")
				m.runFor(m.config.Grace)
				require.Len(t, m.listReportedKeys(), 200)
			})
		}
	}
}

func TestKeysAreFindableInSmallAndPartlyUndialableNetworks(t *testing.T) {
	for _, network := range []struct {
		peerCount, faultyCount int
		behavior               string
	}{{1, 0, ""}, {5, 4, unreachable}, {20, 12, unreachable}, {30, 18, unreachable}, {400, 240, unreachable}, {12, 4, lying}, {60, 57, departed}} {
		t.Run(fmt.Sprint(network), func(t *testing.T) {
			m := startModel(t, network.peerCount)
			if network.behavior == departed {
				m.runFor(time.Minute)
			}
			setBehavior(m.peers[network.peerCount-network.faultyCount:], network.behavior)
			m.provideKeys(m.generatePositions(500))
			for range 10 {
				m.runFor(10 * time.Minute)
				require.Equal(t, 500, len(m.listReportedKeys()))
				require.False(t, m.planner.BuildReport().IsPartitioned)
			}
		})
	}
}
