package wire

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-msgio/pbio"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/network/transport"
)

const (
	testProtocol = "/ipfs/kad/1.0.0"
	loopbackTCP  = "/ip4/127.0.0.1/tcp/0"
	loopbackQUIC = "/ip4/127.0.0.1/udp/0/quic-v1"
	// rustFrameLimit is the smallest frame limit of any implementation. Every mock server applies it.
	rustFrameLimit = 16 << 10
)

func parseAddrs(texts ...string) (addrs []multiaddr.Multiaddr) {
	for _, text := range texts {
		addrs = append(addrs, multiaddr.StringCast(text))
	}
	return addrs
}

func newPlainHost(t testing.TB, listenAddr string, options ...libp2p.Option) host.Host {
	h, err := libp2p.New(append(options, libp2p.ListenAddrStrings(listenAddr), libp2p.DisableMetrics())...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = h.Close() })
	return h
}

// newNetwork returns a Network on the daemon's host, with server as its bootstrap peer.
func newNetwork(t testing.TB, server host.Host, options ...func(*Config)) *Network {
	config := Config{
		Protocol: testProtocol, MaxConnections: 64, MaxDialRate: 1000, DialTimeout: 10 * time.Second, RPCTimeout: 10 * time.Second,
		IdleTimeout: time.Minute,
		Bootstrap:   func() []peer.AddrInfo { return []peer.AddrInfo{*host.InfoFromHost(server)} },
	}
	for _, option := range options {
		option(&config)
	}
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	h, err := nodehost.New(nodehost.Config{
		Identity: identity, ListenAddrs: parseAddrs(loopbackTCP), AnnounceAddrs: config.AnnounceAddrs,
		MaxConnections: config.MaxConnections, DialTimeout: config.DialTimeout,
	})
	require.NoError(t, err)
	n, err := New(h, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, n.Close())
		require.NoError(t, h.Close())
	})
	return n
}

func withRPCTimeout(timeout time.Duration) func(*Config) {
	return func(config *Config) { config.RPCTimeout = timeout }
}

// visitPeer does what the announcer does: a query with the first key, then a transfer.
func visitPeer(ctx context.Context, n *Network, server host.Host, source *sliceSource) error {
	opened, err := n.Open(ctx, *host.InfoFromHost(server), transport.Hooks{})
	if err != nil {
		return err
	}
	defer opened.Close()
	if _, err := opened.FindNode(ctx, source.keys[0]); err != nil {
		return err
	}
	return opened.Announce(ctx, source)
}

func openSession(t *testing.T, n *Network, server host.Host) transport.Session {
	opened, err := n.Open(t.Context(), *host.InfoFromHost(server), transport.Hooks{})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// makeKey returns a multihash whose digest ends with index.
func makeKey(hashCode uint64, index int) []byte {
	key, _ := multihash.Encode(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index)), hashCode)
	return key
}

func getKeyIndex(key []byte) int { return int(binary.BigEndian.Uint64(key[len(key)-8:])) }

// sliceSource is a transport.KeySource of keys from makeKey.
type sliceSource struct {
	acknowledgementCount int
	keys                 [][]byte
	// acknowledgedCount is the length of the acknowledged prefix of keys.
	acknowledgedCount, recordCount int
	beforeRead                     func() error
}

// newSource returns keyCount sha2-256 keys, except for blake3 keys at blake3Indexes.
func newSource(keyCount int, blake3Indexes ...int) *sliceSource {
	source := &sliceSource{}
	for index := range keyCount {
		source.keys = append(source.keys, makeKey(multihash.SHA2_256, index))
	}
	for _, index := range blake3Indexes {
		source.keys[index] = makeKey(multihash.BLAKE3, index)
	}
	return source
}

func (s *sliceSource) ReadKeys(after []byte, limit int) ([][]byte, error) {
	if s.beforeRead != nil {
		if err := s.beforeRead(); err != nil {
			return nil, err
		}
	}
	remaining := s.keys
	if after != nil {
		remaining = s.keys[getKeyIndex(after)+1:]
	}
	return remaining[:min(limit, len(remaining))], nil
}

func (s *sliceSource) Acknowledge(last []byte, recordCount int) {
	s.acknowledgementCount++
	s.acknowledgedCount = getKeyIndex(last) + 1
	s.recordCount += recordCount
}

// request is a message that a mockServer has read.
type request struct {
	*pb.Message
	stream network.Stream
	// index counts the earlier messages on the stream.
	index int
}

// mockServer is a DHT server that decodes with the reference protobuf code.
type mockServer struct {
	host.Host
	// admit resets the stream by returning false. nil admits everything.
	admit             func(request) bool
	echoes, readsOnce bool
	closerPeers       []*pb.Message_Peer
	// listProviders, if set, gives the providers of a reply to GET_PROVIDERS.
	listProviders func(key []byte) []*pb.Message_Peer

	mutex                                sync.Mutex
	stored                               map[string]bool
	streamCount, queryCount, recordCount int
}

func startMock(t testing.TB, server *mockServer) *mockServer {
	if server.Host == nil {
		server.Host = newPlainHost(t, loopbackTCP)
	}
	server.stored = map[string]bool{}
	server.SetStreamHandler(testProtocol, server.handleStream)
	return server
}

func (m *mockServer) handleStream(stream network.Stream) {
	defer stream.Close()
	m.withLock(func() { m.streamCount++ })
	reader, writer := pbio.NewDelimitedReader(stream, rustFrameLimit), pbio.NewDelimitedWriter(stream)
	for index := 0; index == 0 || !m.readsOnce; index++ {
		message := &pb.Message{}
		if reader.ReadMsg(message) != nil {
			return
		}
		if message.Type == pb.Message_PING || m.admit != nil && !m.admit(request{message, stream, index}) {
			_ = stream.Reset()
			return
		}
		if message.Type != addProvider {
			m.withLock(func() { m.queryCount++ })
			reply := &pb.Message{Type: message.Type, CloserPeers: m.closerPeers}
			if message.Type == getProviders && m.listProviders != nil {
				reply.ProviderPeers = m.listProviders(message.Key)
			}
			_ = writer.WriteMsg(reply)
			continue
		}
		m.withLock(func() { m.stored[string(message.Key)], m.recordCount = true, m.recordCount+1 })
		if m.echoes {
			_ = writer.WriteMsg(message)
		}
	}
}

func (m *mockServer) withLock(access func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	access()
}

func (m *mockServer) loadCount(counter *int) (count int) {
	m.withLock(func() { count = *counter })
	return count
}

// requireDelivered checks that source is acknowledged, and stored except at rejectedIndexes.
func (m *mockServer) requireDelivered(t *testing.T, source *sliceSource, rejectedIndexes ...int) {
	t.Helper()
	require.Equal(t, len(source.keys), source.acknowledgedCount)
	require.Equal(t, len(source.keys)-len(rejectedIndexes), source.recordCount)
	require.Equal(t, rejectedIndexes, m.listMissing(source.keys))
}

func (m *mockServer) listMissing(keys [][]byte) (indexes []int) {
	m.withLock(func() {
		for index, key := range keys {
			if !m.stored[string(key)] {
				indexes = append(indexes, index)
			}
		}
	})
	return indexes
}

// rejectRecords returns an admit function that refuses ADD_PROVIDER for the keys of source at indexes.
func rejectRecords(source *sliceSource, indexes ...int) func(request) bool {
	return func(r request) bool {
		return r.Type != addProvider || !slices.ContainsFunc(indexes, func(index int) bool { return bytes.Equal(source.keys[index], r.Key) })
	}
}
