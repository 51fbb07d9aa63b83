package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestNodeWithOneKeyFindsItsAnchorsAndTheHolders(t *testing.T) {
	for _, peerCount := range []int{80, 1000} {
		for _, provideDelay := range []time.Duration{0, queryDuration / 2, time.Minute} {
			for seed := range 5 {
				t.Run(fmt.Sprintf("peers=%d/delay=%v/seed=%d", peerCount, provideDelay, seed), func(t *testing.T) {
					m := newModel(t)
					m.serial, m.keySerial = peerCount*seed, seed
					m.addPeers(t, peerCount)
					m.start()
					m.runFor(provideDelay)
					m.provideKeys(m.generatePositions(1))
					m.runFor(30 * time.Second)

					var expected []peer.ID
					for _, closest := range m.findClosest(keyspace.Locate([]byte(m.config.Self)), func(*modelPeer) bool { return true })[:8] {
						expected = append(expected, closest.info.ID)
					}
					require.ElementsMatch(t, expected, m.anchors)
					require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(m.keys, m.now))
				})
			}
		}
	}
}
