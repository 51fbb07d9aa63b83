//go:build promisecheck

package promisecheck

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p-kad-dht/records"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/libp2p/go-libp2p/x/rate"
	"github.com/stretchr/testify/require"
)

const closestCount, findableCount = 20, 15

// dhtNetwork is go-libp2p-kad-dht servers, each on a loopback address of its own.
type dhtNetwork struct {
	t         *testing.T
	recordTTL time.Duration
	// limitsPerIP applies go-libp2p's default connection rate, from which loopback is otherwise exempt.
	limitsPerIP bool
	// usesQUIC makes the servers listen on QUIC instead of TCP.
	usesQUIC bool

	mutex     sync.Mutex
	servers   []*dht.IpfsDHT // the first is the bootstrap peer
	hostCount int
	// lastOpened has, for each multihash, the latest opening of a stream that carried its record.
	lastOpened  map[string]time.Time
	recordCount int
}

func startNetwork(t *testing.T, serverCount int, recordTTL time.Duration, limitsPerIP bool) *dhtNetwork {
	return (&dhtNetwork{t: t, recordTTL: recordTTL, limitsPerIP: limitsPerIP}).startServers(serverCount)
}

func (n *dhtNetwork) startServers(serverCount int) *dhtNetwork {
	n.lastOpened = map[string]time.Time{}
	for range serverCount {
		n.addServer()
	}
	for _, server := range n.listServers() {
		refreshRoutingTable(n.t, server)
	}
	return n
}

// joinNetwork starts a server or a client.
func (n *dhtNetwork) joinNetwork(mode dht.ModeOpt) *dht.IpfsDHT {
	n.hostCount++
	limiter := &rate.Limiter{}
	if n.limitsPerIP {
		limiter.SubnetRateLimiter.IPv4SubnetLimits = []rate.SubnetLimit{{PrefixLength: 32, Limit: rate.Limit{RPS: 0.2, Burst: 16}}}
	}
	resources, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(rcmgr.DefaultLimits.AutoScale()), rcmgr.WithMetricsDisabled(), rcmgr.WithConnRateLimiters(limiter))
	require.NoError(n.t, err)
	transport, addrSuffix := libp2p.Transport(tcp.NewTCPTransport), "tcp/0"
	if n.usesQUIC {
		transport, addrSuffix = libp2p.Transport(libp2pquic.NewTransport), "udp/0/quic-v1"
	}
	h, err := libp2p.New(transport, libp2p.ResourceManager(resources), libp2p.DisableMetrics(),
		libp2p.ListenAddrStrings(fmt.Sprintf("/ip4/127.1.%d.%d/%s", n.hostCount/250, 1+n.hostCount%250, addrSuffix)))
	require.NoError(n.t, err)
	server, err := dht.New(h, dht.Mode(mode), dht.OnRequestHook(n.recordRequest), dht.ProviderManagerOpts(records.ProvideValidity(n.recordTTL)))
	require.NoError(n.t, err)
	n.t.Cleanup(func() { stopServer(server) })
	if servers := n.listServers(); len(servers) > 0 {
		require.NoError(n.t, h.Connect(n.t.Context(), *host.InfoFromHost(servers[0].Host())))
		waitUntil(n.t, time.Minute, "a routing table entry", func() bool { return server.RoutingTable().Size() > 0 })
		refreshRoutingTable(n.t, server)
	}
	return server
}

func refreshRoutingTable(t *testing.T, server *dht.IpfsDHT) {
	if err := <-server.ForceRefresh(); err != nil {
		t.Logf("refresh of a routing table: %v", err)
	}
}

func stopServer(server *dht.IpfsDHT) {
	server.Close()
	server.Host().Close()
}

func (n *dhtNetwork) addServer() {
	server := n.joinNetwork(dht.ModeServer)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.servers = append(n.servers, server)
}

// replaceServer stops a server other than the bootstrap peer, and starts a new one.
func (n *dhtNetwork) replaceServer(random *rand.Rand) {
	n.mutex.Lock()
	index := 1 + random.IntN(len(n.servers)-1)
	server := n.servers[index]
	n.servers = slices.Delete(n.servers, index, index+1)
	n.mutex.Unlock()
	stopServer(server)
	n.addServer()
}

func (n *dhtNetwork) listServers() []*dht.IpfsDHT {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.servers)
}

func (n *dhtNetwork) getBootstrapAddr() string {
	h := n.listServers()[0].Host()
	return fmt.Sprintf("%s/p2p/%s", h.Addrs()[0], h.ID())
}

func (n *dhtNetwork) recordRequest(_ context.Context, stream network.Stream, request *pb.Message) {
	if request.GetType() != pb.Message_ADD_PROVIDER {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.recordCount++
	if key, opened := string(request.GetKey()), stream.Stat().Opened; opened.After(n.lastOpened[key]) {
		n.lastOpened[key] = opened
	}
}

func (n *dhtNetwork) getRecordCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.recordCount
}

func (n *dhtNetwork) getLastOpened(key cid.Cid) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.lastOpened[string(key.Hash())]
}

func computeDistance(a, b []byte) []byte {
	distance, other := sha256.Sum256(a), sha256.Sum256(b)
	for index := range distance {
		distance[index] ^= other[index]
	}
	return distance[:]
}

// countFindable returns for how many of keys at least findableCount of the closest servers name provider.
func (n *dhtNetwork) countFindable(provider peer.ID, keys []cid.Cid) (count int) {
	servers := n.listServers()
	for _, key := range keys {
		distances := map[*dht.IpfsDHT][]byte{}
		for _, server := range servers {
			distances[server] = computeDistance([]byte(server.PeerID()), key.Hash())
		}
		slices.SortFunc(servers, func(a, b *dht.IpfsDHT) int { return bytes.Compare(distances[a], distances[b]) })
		holderCount := 0
		for _, server := range servers[:closestCount] {
			// A server that has just stopped returns an error, and holds nothing.
			providers, _ := server.ProviderStore().GetProviders(n.t.Context(), key.Hash())
			if slices.ContainsFunc(providers, func(info peer.AddrInfo) bool { return info.ID == provider }) {
				holderCount++
			}
		}
		if holderCount >= findableCount {
			count++
		}
	}
	return count
}

func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(min(timeout/1000, time.Second)) {
		require.True(t, time.Now().Before(deadline), "timeout of %v while waiting for %s", timeout, description)
	}
}
