package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestNewAddressOfAnsweredPeerIsLearnedAfterItsVisitFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		saveKeys(t, config, "old", 200)
		startEngine(t, config)
		time.Sleep(time.Minute)
		network.mutex.Lock()
		omittedCount := network.omittedCount
		network.movedAddrs = map[peer.ID]multiaddr.Multiaddr{network.peers[1].ID: multiaddr.StringCast("/ip4/127.0.0.1/tcp/2")}
		network.mutex.Unlock()
		require.Positive(t, omittedCount)

		keys := saveKeys(t, config, "new", 200)
		time.Sleep(time.Hour)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys...))
	})
}
