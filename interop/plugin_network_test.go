package interop

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ipfs/go-cid"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-msgio/pbio"
	"github.com/miekg/dns"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startLoopbackResolver returns the URL of a DNS-over-HTTP server that resolves every name to 127.0.0.1.
func startLoopbackResolver(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var query dns.Msg
		body, err := io.ReadAll(r.Body)
		if !assert.NoError(t, err) || !assert.NoError(t, query.Unpack(body)) {
			return
		}
		reply := new(dns.Msg).SetReply(&query)
		if question := query.Question[0]; question.Qtype == dns.TypeA {
			header := dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}
			reply.Answer = []dns.RR{&dns.A{Hdr: header, A: net.IPv4(127, 0, 0, 1)}}
		}
		packed, err := reply.Pack()
		assert.NoError(t, err)
		w.Header().Set("Content-Type", "application/dns-message")
		_, _ = w.Write(packed)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// startReferrer returns the address of a LAN DHT server that names referred only in replies for key.
// Kubo's own DHT never asks for key, so it opens no connection that the plugin could use.
func startReferrer(t *testing.T, key cid.Cid, referred peer.AddrInfo) string {
	referrer := newHost(t)
	referrer.SetStreamHandler(lanProtocol, func(stream network.Stream) {
		defer stream.Close()
		writer, reader := pbio.NewDelimitedWriter(stream), pbio.NewDelimitedReader(stream, 1<<20)
		for request := new(pb.Message); reader.ReadMsg(request) == nil; {
			reply := pb.NewMessage(request.Type, request.Key, 0)
			if bytes.Equal(request.Key, key.Hash()) {
				reply.CloserPeers = pb.RawPeerInfosToPBPeers([]peer.AddrInfo{referred})
			}
			if request.Type != pb.Message_ADD_PROVIDER && writer.WriteMsg(reply) != nil {
				return
			}
		}
	})
	return formatAddr(referrer)
}

func TestPluginResolvesNamesWithKuboResolvers(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "Provide.Strategy", "roots")
	node.run("config", "--json", "DNS.Resolvers", fmt.Sprintf(`{".": %q}`, startLoopbackResolver(t)))
	root, server := node.addFile().root, startKademlia(t, dht.ModeServer, lanProtocol).Host()
	namedAddr := multiaddr.StringCast("/dns4/server.invalid").Encapsulate(server.Addrs()[0][1:])
	node.start().connectTo(startReferrer(t, root, peer.AddrInfo{ID: server.ID(), Addrs: []multiaddr.Multiaddr{namedAddr}}))
	newRecordReader(t, formatAddr(server), lanProtocol).waitForRecords(t, node.id, root)
}

func TestPluginOnBothNetworksIsFoundByLANNeighbour(t *testing.T) {
	t.Parallel()
	node, neighbour := newKuboNode(t, pluginBinary), newKuboNode(t, stockBinary).start()
	node.extraEnv = []string{"TEST_DHT_STUB=1"} // admits loopback peers to Kubo's WAN DHT
	wanServer, lanServer := startServer(t, wanProtocol), startServer(t, lanProtocol)
	node.start("--routing=dhtclient").connectTo(wanServer.serverAddr)
	wanServer.waitForRecords(t, node.id, node.addFile().leaf)

	node.connectTo(lanServer.serverAddr)
	neighbour.connectTo(lanServer.serverAddr)
	leaf := node.addFile().leaf
	waitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, node.id.String(), runCommand(c, neighbour.newCommand("routing", "findprovs", "-n1", leaf.String()), ""))
	})
}
