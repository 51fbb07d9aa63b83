package interop

import (
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	kbucket "github.com/libp2p/go-libp2p-kbucket"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// findDistantKey returns a key none of whose holders, the spare included, is a server to which the daemon
// provider may stay connected: one of the closest to its ID, or of the few closest to its witness.
func (n *serverNetwork) findDistantKey(t *testing.T, provider peer.ID) cid.Cid {
	const witnessConnectionCount = 4
	waitUntil(t, func(c *assert.CollectT) { require.NotNil(c, n.valueKey.Load()) })
	excluded := slices.Concat(n.getClosestServers(string(provider)), n.getClosestServers(*n.valueKey.Load())[:witnessConnectionCount])
	for _, key := range generateKeys(t, 1000, multihash.SHA2_256) {
		holders := kbucket.SortClosestPeers(n.ids, kbucket.ConvertKey(string(key.Hash())))[:bucketSize+1]
		if !slices.ContainsFunc(holders, func(id peer.ID) bool { return slices.Contains(excluded, id) }) {
			return key
		}
	}
	t.Fatalf("every key has a holder that is close to %s or to its witness", provider)
	return cid.Undef
}

// findProviderAfterExpiry announces a key through a daemon, lets its holders drop the addresses
// that they learned from identify, and returns a new client with the record that it found.
func findProviderAfterExpiry(t *testing.T, daemonFlags ...string) (*dht.IpfsDHT, peer.AddrInfo) {
	network := startServerNetwork(t, wanProtocol)
	daemon := startDaemon(t, formatAddr(network.getBootstrapHost()), wanProtocol, daemonFlags...)
	key := network.findDistantKey(t, daemon.id)
	daemon.provideKeys(key)
	network.waitForRecord(t, daemon.id, key)
	holders := network.getClosestServers(string(key.Hash()))
	waitUntil(t, func(c *assert.CollectT) {
		for _, id := range holders {
			require.Empty(c, network.servers[id].Host().Network().ConnsToPeer(daemon.id))
		}
	})
	// A server shortens the addresses' TTL asynchronously after the disconnect, so one step may not suffice.
	waitUntil(t, func(c *assert.CollectT) {
		network.clockOffset.Add(int64(peerstore.RecentlyConnectedAddrTTL))
		for _, id := range holders {
			require.NotContains(c, network.servers[id].Host().Peerstore().Addrs(daemon.id), daemon.listenAddr)
		}
	})

	client := startKademlia(t, dht.ModeClient, wanProtocol)
	network.bootstrapNode(t, client)
	providers, err := client.FindProviders(t.Context(), key)
	require.NoError(t, err)
	require.Len(t, providers, 1)
	require.Equal(t, daemon.id, providers[0].ID)
	return client, providers[0]
}

func TestProviderIsReachableAfterIdentifyAddressesExpire(t *testing.T) {
	client, provider := findProviderAfterExpiry(t)
	require.Empty(t, provider.Addrs, "the record still has an address, so FindPeer is not tested")
	resolved, err := client.FindPeer(t.Context(), provider.ID)
	require.NoError(t, err)
	require.NoError(t, client.Host().Connect(t.Context(), resolved))
}

func TestGatewayAddressOutlivesIdentifyAddresses(t *testing.T) {
	const gatewayAddr = "/ip4/127.0.0.1/tcp/8080/http" // never dialled
	_, provider := findProviderAfterExpiry(t, "--announce-addr", gatewayAddr)
	require.Equal(t, []multiaddr.Multiaddr{multiaddr.StringCast(gatewayAddr)}, provider.Addrs)
}
