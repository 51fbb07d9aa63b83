package interop

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-msgio/pbio"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	wanProtocol protocol.ID = "/ipfs/kad/1.0.0"
	// lanProtocol is the only DHT that Kubo serves on loopback.
	lanProtocol protocol.ID = "/ipfs/lan/kad/1.0.0"
)

func newHost(t testing.TB, options ...libp2p.Option) host.Host {
	h, err := libp2p.New(append(options, libp2p.ListenAddrStrings(loopbackAddr))...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

// startKademlia starts an unmodified go-libp2p-kad-dht node in this process.
func startKademlia(t testing.TB, mode dht.ModeOpt, protocolID protocol.ID, options ...libp2p.Option) *dht.IpfsDHT {
	return startDHT(t, newHost(t, options...), dht.Mode(mode), dht.V1ProtocolOverride(protocolID))
}

func startDHT(t testing.TB, h host.Host, options ...dht.Option) *dht.IpfsDHT {
	node, err := dht.New(h, options...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	return node
}

func formatAddr(h host.Host) string { return h.Addrs()[0].String() + "/p2p/" + h.ID().String() }

// recordReader reads the records of one DHT server with GET_PROVIDERS.
type recordReader struct {
	serverAddr string
	client     host.Host
	protocol   protocol.ID
}

func newRecordReader(t testing.TB, serverAddr string, protocolID protocol.ID, options ...libp2p.Option) *recordReader {
	return &recordReader{serverAddr: serverAddr, client: newHost(t, options...), protocol: protocolID}
}

// startServer starts a go-libp2p-kad-dht server and returns its reader.
func startServer(t testing.TB, protocolID protocol.ID, options ...libp2p.Option) *recordReader {
	return newRecordReader(t, formatAddr(startKademlia(t, dht.ModeServer, protocolID, options...).Host()), protocolID, options...)
}

// countRecords returns for how many of keys the server names provider.
func (r *recordReader) countRecords(t require.TestingT, provider peer.ID, keys ...cid.Cid) int {
	return len(r.listRecordAddrs(t, provider, keys...))
}

// listRecordAddrs returns the addresses of each record of provider that the server has for keys.
func (r *recordReader) listRecordAddrs(t require.TestingT, provider peer.ID, keys ...cid.Cid) (records [][]multiaddr.Multiaddr) {
	server, err := peer.AddrInfoFromString(r.serverAddr)
	require.NoError(t, err)
	require.NoError(t, r.client.Connect(context.Background(), *server))
	stream, err := r.client.NewStream(context.Background(), server.ID, r.protocol)
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, stream.SetDeadline(time.Now().Add(bulkTimeout)))
	writer, reader := pbio.NewDelimitedWriter(stream), pbio.NewDelimitedReader(stream, 1<<20)
	for batch := range slices.Chunk(keys, 100) {
		for _, key := range batch {
			require.NoError(t, writer.WriteMsg(pb.NewMessage(pb.Message_GET_PROVIDERS, key.Hash(), 0)))
		}
		for range batch {
			var reply pb.Message
			require.NoError(t, reader.ReadMsg(&reply))
			if index := slices.IndexFunc(reply.ProviderPeers, func(p *pb.Message_Peer) bool { return peer.ID(p.Id) == provider }); index >= 0 {
				records = append(records, reply.ProviderPeers[index].Addresses())
			}
		}
	}
	return records
}

func (r *recordReader) waitForRecords(t testing.TB, provider peer.ID, keys ...cid.Cid) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, len(keys), r.countRecords(c, provider, keys...)) })
}
