package planner_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

var seedCount = flag.Int("seeds", 8, "the number of seeds of TestEveryKeyReachesItsClosestPeersThroughCrashes")

// requireTruthfulKeyReports checks a sample of the keys: each holder that the planner names must have the record.
func (m *model) requireTruthfulKeyReports(random *rand.Rand) {
	for range min(50, len(m.keys)) {
		key := m.keys[random.IntN(len(m.keys))]
		for _, holder := range m.planner.BuildKeyReport(key.position, key.sequence).Holders {
			if expiry := m.byID[holder.ID].expiries[key.position]; !m.now.Before(expiry) {
				m.t.Fatalf("at %v the planner names a holder of %v whose record expires at %v", m.now, key, expiry)
			}
		}
	}
}

// applyRandomEvent changes the keys, the network or the node. removed is the keys that it may provide again.
func (m *model) applyRandomEvent(random *rand.Rand, removed *[]keyspace.Position) {
	switch random.IntN(12) {
	case 0, 1:
		m.provideKeys(m.generatePositions(1 + random.IntN(300)))
	case 2:
		m.prioritizeKeys(m.provideKeys(m.generatePositions(1 + random.IntN(10))))
	case 3:
		*removed = append(*removed, m.removeKeys(5+random.IntN(50))...)
	case 4:
		if len(*removed) > 0 {
			m.provideKeys(*removed)
			*removed = nil
		}
	case 5:
		m.addPeers(m.t, 1+random.IntN(8))
	case 6:
		for range random.IntN(8) {
			m.peers[1+random.IntN(len(m.peers)-1)].behavior = []string{departed, unreachable, ""}[random.IntN(3)]
		}
	case 7, 8:
		m.saveCheckpoint()
	case 9:
		m.now = m.now.Add(time.Duration(random.IntN(3)*random.IntN(10)) * time.Hour)
		m.start()
	case 10:
		m.isOffline = random.IntN(3) == 0
	default:
		m.clockOffset += time.Duration(random.IntN(60)-30) * time.Hour
	}
}

func TestEveryKeyReachesItsClosestPeersThroughCrashes(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, m := rand.New(rand.NewPCG(seed, 1)), newModel(t)
			m.config.Seed, m.limits.MaxSessions = seed, []int{2, 8, 64}[random.IntN(3)]
			m.recordTime = time.Duration(random.IntN(3)) * 50 * time.Millisecond
			m.addPeers(t, 50+random.IntN(50))
			m.start()
			m.provideKeys(m.generatePositions(200))
			var removed []keyspace.Position
			for range 60 {
				m.applyRandomEvent(random, &removed)
				m.runFor(time.Second << random.IntN(12))
				m.requireTruthfulKeyReports(random)
			}
			m.isOffline = false
			m.runFor(2 * m.config.Grace)
			require.GreaterOrEqual(t, m.countMinHolders(m.keys, m.now), keyspace.FindableCount)
			m.runFor(m.config.Interval)
			require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(m.keys, m.now))
			m.requireTruthfulKeyReports(random)
			for _, key := range m.keys[:50] {
				require.True(t, m.planner.BuildKeyReport(key.position, key.sequence).Findable)
			}
		})
	}
}

func TestBulkLoadOnAColdTableReachesTheClosestPeers(t *testing.T) {
	const peerCount, keyCount = 500, 2000
	for seed := range 4 {
		m := newModel(t)
		m.serial = 1000 * seed
		m.addPeers(t, peerCount)
		m.start()
		m.runFor(time.Minute)
		m.provideKeys(m.generatePositions(keyCount))
		m.runFor(2 * time.Minute)
		require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(m.keys, m.now), "seed %d", seed)
		require.Less(t, m.counts["records"], 22*keyCount, "seed %d", seed)
	}
}
