package wire

import (
	"slices"
	"sync"
	"testing"

	"github.com/libp2p/go-libp2p"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

const certificateHashes = "/certhash/uEiAkH5a4DPGKUuOBjYw0CgwjvcJCJMD2K_1aluKR_tpevQ/certhash/uEiAfbgiymPP2_nX7Dgir8B4QkksjHp2lVuJZz0F79Be9JA"

// kuboAddrs has the forms of a public Kubo's ten addresses. They are only announced, never dialled.
var kuboAddrs = parseAddrs(
	"/ip4/192.0.2.1/udp/4001/quic-v1/webtransport"+certificateHashes, "/ip6/2001:db8::1/udp/4001/quic-v1/webtransport"+certificateHashes,
	"/ip4/192.0.2.1/udp/4001/webrtc-direct"+certificateHashes[:57], "/ip6/2001:db8::1/udp/4001/webrtc-direct"+certificateHashes[:57],
	"/ip4/192.0.2.1/tcp/4001/tls/sni/192-0-2-1.k51qzi5uqu5dhb3p1l2ctbblbl2x8xkqfwsy0bmh4cdx3sy1xkz1z9oq7q7q7q.libp2p.invalid/ws",
	"/ip6/2001:db8::1/tcp/4001/tls/sni/2001-db8--1.k51qzi5uqu5dhb3p1l2ctbblbl2x8xkqfwsy0bmh4cdx3sy1xkz1z9oq7q7q7q.libp2p.invalid/ws",
	"/ip4/192.0.2.1/udp/4001/quic-v1", "/ip6/2001:db8::1/udp/4001/quic-v1", "/ip4/192.0.2.1/tcp/4001", "/ip6/2001:db8::1/tcp/4001",
)

// withKuboRecordAddrs puts kuboAddrs into the records of n, but not into identify, so that a server can learn them only from records.
func withKuboRecordAddrs(n *Network) *Network {
	n.config.AnnounceAddrs = kuboAddrs
	n.template.Store(newRecordTemplate(n.host.ID(), kuboAddrs))
	return n
}

func TestStockServerReturnsEveryAddressForCompactRecords(t *testing.T) {
	t.Parallel()
	server, source := startStockServer(t, loopbackTCP), newSource(20_000)
	n := withKuboRecordAddrs(newNetwork(t, server.Host()))

	require.NoError(t, visitPeer(t.Context(), n, server.Host(), source))

	usage := n.Usage()
	t.Logf("a full record has %d bytes; sent %.1f bytes per record", n.template.Load().recordSize, float64(usage.BytesSent)/float64(len(source.keys)))
	require.Equal(t, len(source.keys), source.recordCount)
	require.Less(t, int(usage.BytesSent), 100*len(source.keys))
	require.Equal(t, 91, usage.RecordSize)
	for _, index := range []int{0, 1, 5000, 19_999} {
		providers, err := server.ProviderStore().GetProviders(t.Context(), source.keys[index])
		require.NoError(t, err)
		require.Subset(t, providers[0].Addrs, kuboAddrs)
	}
}

// recordLog keeps the provider entry of each key's last record, and of the last record of all.
type recordLog struct {
	mutex     sync.Mutex
	byKey     map[string][]*pb.Message_Peer
	last      []*pb.Message_Peer
	testCount int
}

func (l *recordLog) addRequest(r request) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch r.Type {
	case addProvider:
		l.byKey[string(r.Key)], l.last = r.ProviderPeers, r.ProviderPeers
	case getProviders:
		l.testCount++
	}
	return true
}

func (l *recordLog) listFullIndexes(source *sliceSource) (indexes []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, key := range source.keys {
		if len(l.byKey[string(key)][0].Addrs) == len(kuboAddrs) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestOtherPeersGetEveryAddressInEveryRecord(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*mockServer, *recordLog){
		"addresses per record": func(m *mockServer, l *recordLog) {
			m.listProviders = func(key []byte) []*pb.Message_Peer { return l.byKey[string(key)] }
		},
		"addresses of the last record": func(m *mockServer, l *recordLog) {
			m.listProviders = func([]byte) []*pb.Message_Peer { return l.last }
		},
		"hides the provider's record": func(*mockServer, *recordLog) {},
		"echoes records":              func(m *mockServer, _ *recordLog) { m.echoes = true },
		"one message per stream":      func(m *mockServer, _ *recordLog) { m.readsOnce = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := &recordLog{byKey: map[string][]*pb.Message_Peer{}}
			server := &mockServer{admit: log.addRequest}
			configure(server, log)
			n := withKuboRecordAddrs(newNetwork(t, startMock(t, server)))
			for range 2 {
				source := newSource(200)
				require.NoError(t, visitPeer(t.Context(), n, server, source))
				require.Len(t, log.listFullIndexes(source), len(source.keys))
			}
			require.LessOrEqual(t, log.testCount, 1)
			require.Equal(t, n.template.Load().recordSize, n.Usage().RecordSize)
		})
	}
}

func TestKnownImplementationGetsOneFullRecordPerWindow(t *testing.T) {
	t.Parallel()
	log := &recordLog{byKey: map[string][]*pb.Message_Peer{}}
	server := startMock(t, &mockServer{Host: newPlainHost(t, loopbackTCP, libp2p.UserAgent("kubo/0.22.0/")), admit: log.addRequest})
	n := withKuboRecordAddrs(newNetwork(t, server))
	// A visit may precede the end of identify, and then treats the peer as unknown.
	openSession(t, n, server)
	waitUntil(t, func() bool { _, err := n.host.Peerstore().Get(server.ID(), "AgentVersion"); return err == nil })
	for _, source := range []*sliceSource{newSource(3000), newSource(1)} {
		require.NoError(t, visitPeer(t.Context(), n, server, source))
		fullIndexes := log.listFullIndexes(source)
		require.Len(t, fullIndexes, source.acknowledgementCount)
		require.Zero(t, fullIndexes[0])
	}
	require.Zero(t, log.testCount)
}

func TestCompactAddressWorksByItself(t *testing.T) {
	const gatewayAddr = "/dns4/gateway.invalid/tcp/443/tls/http"
	for expected, addrs := range map[string][]multiaddr.Multiaddr{
		"/ip4/192.0.2.1/tcp/4001":      kuboAddrs,
		gatewayAddr:                    slices.Concat(kuboAddrs, parseAddrs("/ip4/127.0.0.1/tcp/80/http", gatewayAddr)),
		"/dns4/node.invalid/tcp/40001": parseAddrs("/ip4/169.254.0.1/tcp/1", loopbackAddr, privateAddr, "/dns4/node.invalid/tcp/40001"),
	} {
		require.Equal(t, expected, selectCompactAddr(addrs).String())
	}
}

func TestCompactRecordOfTLSGatewayHasOwnAddress(t *testing.T) {
	t.Parallel()
	gateway := parseAddrs("/dns4/gateway.invalid/tcp/443/tls/http")
	server, source := startStockServer(t, loopbackTCP), newSource(2000)
	n := newNetwork(t, server.Host(), func(config *Config) { config.AnnounceAddrs = gateway })

	require.NoError(t, visitPeer(t.Context(), n, server.Host(), source))

	require.Equal(t, 91, n.Usage().RecordSize)
	require.Equal(t, 91, ComputeRecordSize(gateway))
	require.Subset(t, n.host.Addrs(), n.template.Load().compact.addrs)
	providers, err := server.ProviderStore().GetProviders(t.Context(), source.keys[1999])
	require.NoError(t, err)
	require.Subset(t, providers[0].Addrs, gateway)
}

func TestCompactRecordKeepsGatewayAddressWithoutSubstitute(t *testing.T) {
	t.Parallel()
	const tlsGateway = "/dns4/gateway.invalid/tcp/443/tls/http"
	for name, addrs := range map[string][]multiaddr.Multiaddr{
		"identify cannot name the gateway":        parseAddrs("/dns4/gateway.invalid/tcp/80/http"),
		"own address is out of the peers' scopes": parseAddrs(tlsGateway, privateAddr),
		"own address is longer":                   parseAddrs(tlsGateway, "/dns4/a-long-name-of-the-node.invalid/tcp/4301"),
	} {
		n := newNetwork(t, newPlainHost(t, loopbackTCP), func(config *Config) { config.AnnounceAddrs = addrs })
		require.Equal(t, addrs[:1], n.template.Load().compact.addrs, name)
	}
}

func TestPeerThatAddsIdentifiedAddressesGetsGatewayInEveryRecord(t *testing.T) {
	t.Parallel()
	addrs := parseAddrs("/dns4/gateway.invalid/tcp/443/tls/http", "/ip4/127.0.0.1/tcp/1", "/ip4/127.0.0.1/udp/1/quic-v1")
	log := &recordLog{byKey: map[string][]*pb.Message_Peer{}}
	server := startMock(t, &mockServer{admit: log.addRequest, listProviders: func(key []byte) []*pb.Message_Peer {
		if stored := log.byKey[string(key)]; stored != nil {
			return []*pb.Message_Peer{{Id: stored[0].Id, Addrs: slices.Concat(stored[0].Addrs, [][]byte{addrs[2].Bytes()})}}
		}
		return nil
	}})
	n, source := newNetwork(t, server, func(config *Config) { config.AnnounceAddrs = addrs }), newSource(200)

	require.NoError(t, visitPeer(t.Context(), n, server, source))

	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, key := range source.keys {
		require.Contains(t, log.byKey[string(key)][0].Addrs, addrs[0].Bytes())
	}
}
