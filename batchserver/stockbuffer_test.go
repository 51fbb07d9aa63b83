package batchserver

import (
	"testing"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/batch"
)

func TestRenewalDeletesBufferedStockRecords(t *testing.T) {
	f, announcer, other := newFixture(t), newLoopbackHost(t), newLoopbackHost(t)
	f.clock.Store(time.Now().UnixNano())
	kademlia := f.startDHT(t)
	server := kademlia.Host()
	countProviders := func(entry locatedKey) int {
		providers, err := kademlia.ProviderStore().GetProviders(t.Context(), entry.key)
		require.NoError(t, err)
		return len(providers)
	}
	otherKeys := generateKeys(1000, 1)
	require.NoError(t, sendStockRecords(openStream(t, other, server, dht.ProtocolDHT), other.ID(), otherKeys))
	client := batch.NewClient(openStream(t, announcer, server, batch.ProtocolID), batch.ClientConfig{Addrs: testAddrs, RPCTimeout: time.Minute})

	for _, keyCount := range []int{2, 255, 256, 300} {
		keys := generateKeys(0, keyCount)
		require.NoError(t, sendStockRecords(openStream(t, announcer, server, dht.ProtocolDHT), announcer.ID(), keys))
		require.NoError(t, client.Renew(t.Context(), newRenewal(wholeKeyspace, keys[:1], nil)))
		for _, removed := range keys[1:] {
			require.Zero(t, countProviders(removed))
		}
		require.Equal(t, 1, countProviders(keys[0]))
		require.Equal(t, 1, countProviders(otherKeys[0]))
		require.Equal(t, Usage{Records: 2, Providers: 2}, f.Usage())
	}
	f.checkConsistency(t)
}
