package batchserver

import (
	"bufio"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-msgio/pbio"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
)

func newLoopbackHost(t testing.TB, options ...libp2p.Option) host.Host {
	h, err := libp2p.New(append(options, libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

func (f *fixture) startDHT(t testing.TB) *dht.IpfsDHT {
	kademlia, err := f.NewDHT(newLoopbackHost(t))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, kademlia.Close()) })
	return kademlia
}

func openStream(t testing.TB, from, to host.Host, protocolID protocol.ID) network.Stream {
	require.NoError(t, from.Connect(t.Context(), *host.InfoFromHost(to)))
	stream, err := from.NewStream(t.Context(), to.ID(), protocolID)
	require.NoError(t, err)
	return stream
}

// sendStockRecords sends an ADD_PROVIDER frame for each key, and waits for the reply to a query behind them.
func sendStockRecords(stream network.Stream, provider peer.ID, keys keySet) error {
	buffered := bufio.NewWriterSize(stream, 60<<10)
	writer := pbio.NewDelimitedWriter(buffered)
	message := pb.NewMessage(pb.Message_ADD_PROVIDER, nil, 0)
	message.ProviderPeers = pb.RawPeerInfosToPBPeers([]peer.AddrInfo{{ID: provider, Addrs: testAddrs}})
	for _, entry := range keys {
		message.Key = entry.key
		if err := writer.WriteMsg(message); err != nil {
			return err
		}
	}
	return errors.Join(
		writer.WriteMsg(pb.NewMessage(pb.Message_FIND_NODE, []byte(provider), 0)),
		buffered.Flush(),
		pbio.NewDelimitedReader(stream, network.MessageSizeMax).ReadMsg(message),
	)
}

// newLookupClient returns FindProviders of an unmodified kad-dht client that knows only server.
func newLookupClient(t *testing.T, server host.Host) func(locatedKey) []peer.AddrInfo {
	client, err := dht.New(newLoopbackHost(t), dht.Mode(dht.ModeClient))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	require.NoError(t, client.Host().Connect(t.Context(), *host.InfoFromHost(server)))
	require.Eventually(t, func() bool { return client.RoutingTable().Size() == 1 }, time.Minute, 5*time.Millisecond)
	return func(entry locatedKey) []peer.AddrInfo {
		providers, err := client.FindProviders(context.Background(), cid.NewCidV1(cid.Raw, entry.key))
		require.NoError(t, err)
		return providers
	}
}

func TestUnmodifiedClientFindsStoredAndRenewedRecordsUntilExpiry(t *testing.T) {
	f, keys, announcer := newFixture(t), generateKeys(0, 100), newLoopbackHost(t)
	server := f.startDHT(t).Host()
	findProviders := newLookupClient(t, server)
	client := batch.NewClient(openStream(t, announcer, server, batch.ProtocolID), batch.ClientConfig{Addrs: testAddrs, RPCTimeout: time.Minute})
	removed, renewed, outside := keys[0], keys[1], keys[99]
	require.Empty(t, findProviders(renewed))

	require.NoError(t, client.Announce(t.Context(), &keySource{keys: keys}))
	for _, entry := range []locatedKey{removed, renewed, outside} {
		providers := findProviders(entry)
		require.Len(t, providers, 1)
		require.Equal(t, announcer.ID(), providers[0].ID)
		require.Contains(t, providers[0].Addrs, testAddrs[0])
	}

	f.advanceClock(testTTL / 2)
	require.NoError(t, client.Renew(t.Context(), newRenewal([]keyspace.Prefix{{Length: 1}}, keys[1:], nil)))
	require.Empty(t, findProviders(removed))
	require.Len(t, findProviders(outside), 1)

	f.advanceClock(testTTL / 2)
	require.Empty(t, findProviders(outside))
	require.Len(t, findProviders(renewed), 1)
	afterRestart := newLookupClient(t, f.startDHT(t).Host())(renewed)
	require.Equal(t, []peer.AddrInfo{{ID: announcer.ID(), Addrs: testAddrs}}, afterRestart, "addresses come from the store")

	f.advanceClock(testTTL / 2)
	require.Empty(t, findProviders(renewed))
}

func TestStockRecordsShareTheStore(t *testing.T) {
	f, keys, announcer := newFixture(t), generateKeys(0, 300), newLoopbackHost(t)
	f.clock.Store(time.Now().UnixNano())
	kademlia := f.startDHT(t)
	server, findProviders := kademlia.Host(), newLookupClient(t, kademlia.Host())

	require.Error(t, sendStockRecords(openStream(t, announcer, server, dht.ProtocolDHT), server.ID(), keys[:1]))
	require.Empty(t, findProviders(keys[0]), "only the sender can be the provider")

	require.NoError(t, sendStockRecords(openStream(t, announcer, server, dht.ProtocolDHT), announcer.ID(), keys))
	require.Len(t, findProviders(keys[0]), 1, "from the store")
	require.Len(t, findProviders(keys[299]), 1, "from the DHT's write buffer")
	require.NoError(t, kademlia.Close())

	f.observer.OnStore = func(key []byte) { t.Errorf("the renewal resent key %x", key) }
	f.advanceClock(testTTL * 3 / 4)
	require.NoError(t, f.sendRenewal(announcer.ID(), newRenewal(wholeKeyspace, keys, nil)))
	f.advanceClock(testTTL * 3 / 4)
	require.Equal(t, keys, f.listServedKeys(t, announcer.ID(), keys))
}

func TestOversizedAddressesAreNotStored(t *testing.T) {
	f, keys, announcer := newFixture(t), generateKeys(0, 1), newLoopbackHost(t)
	oversized := multiaddr.StringCast("/ip4/127.0.0.1/tcp/1" + strings.Repeat("/tls", 100))
	f.addrs = append(slices.Clone(testAddrs), oversized)
	require.NoError(t, f.announceKeys(testProvider, keys))
	providers, err := f.GetProviders(keys[0].key)
	require.NoError(t, err)
	require.Equal(t, testAddrs, providers[0].Addrs)

	server := f.startDHT(t).Host()
	stream, message := openStream(t, announcer, server, dht.ProtocolDHT), pb.NewMessage(pb.Message_ADD_PROVIDER, keys[0].key, 0)
	message.ProviderPeers = pb.RawPeerInfosToPBPeers([]peer.AddrInfo{{ID: announcer.ID(), Addrs: f.addrs}})
	require.NoError(t, pbio.NewDelimitedWriter(stream).WriteMsg(message))
	require.NoError(t, sendStockRecords(stream, announcer.ID(), nil))
	require.NotContains(t, server.Peerstore().Addrs(announcer.ID()), oversized)
}
