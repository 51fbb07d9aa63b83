package planner_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestRenewalsOfExtraReplicasLeaveScarceDialsToRepairs(t *testing.T) {
	const peerCount, dialsPerPeer = 100, 3.8
	m, random := startModel(t, peerCount), rand.New(rand.NewPCG(1, 0))
	m.isDialRateEnforced, m.limits.DialRate = true, dialsPerPeer*peerCount/m.config.Interval.Seconds()
	m.provideKeys(m.generatePositions(1000))
	unfindableCount, checkCount := 0, 0
	for hour := range 55 {
		// 5% of the peers are replaced each hour. The bootstrap peer stays.
		for range peerCount / 20 {
			live := slices.DeleteFunc(slices.Clone(m.peers[1:]), func(p *modelPeer) bool { return p.behavior == departed })
			live[random.IntN(len(live))].behavior = departed
			m.addPeers(t, 1)
			m.runFor(time.Hour / (peerCount / 20))
		}
		for index := 0; hour >= 24 && index < len(m.keys); index += 20 {
			if checkCount++; m.countMinHolders(m.keys[index:index+1], m.now) < keyspace.FindableCount {
				unfindableCount++
			}
		}
	}
	require.Less(t, float64(unfindableCount)/float64(checkCount), 0.25, "share of unfindable keys")
}
