package wire

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// identifyBatchPeer runs a session that lasts until identify has listed the batch protocol.
func identifyBatchPeer(t *testing.T, n *Network, server *mockServer) {
	opened := openSession(t, n, server)
	waitUntil(t, opened.CanRenew)
	opened.Close()
}

// batchHandler is the real handler of the batch protocol, with counters of its streams.
type batchHandler struct {
	*batchserver.Server
	openedCount, endedCount atomic.Int64
}

// addBatchHandler makes server a batch peer that calls onStream for each batch stream.
func addBatchHandler(t *testing.T, server *mockServer, onStream func()) *batchHandler {
	config := batchserver.DefaultConfig()
	config.FS, config.MaxRecordsPerProvider = vfs.NewMem(), 5000
	store, err := batchserver.Open("records", config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	handler := &batchHandler{Server: store.NewServer(server.ID(), nil)}
	server.SetStreamHandler(batch.ProtocolID, func(stream network.Stream) {
		defer handler.endedCount.Add(1)
		defer stream.Close()
		handler.openedCount.Add(1)
		onStream()
		_ = handler.ServeStream(stream.Conn().RemotePeer(), stream)
	})
	return handler
}

// orderedSource is a sliceSource in keyspace order, which the batch protocol requires. Its acknowledgedCount is not valid.
type orderedSource struct{ *sliceSource }

func newOrderedSource(keyCount int) orderedSource {
	source := newSource(keyCount)
	slices.SortStableFunc(source.keys, func(a, b []byte) int { return cmp.Compare(keyspace.Locate(a), keyspace.Locate(b)) })
	return orderedSource{source}
}

func (s orderedSource) ReadKeys(after []byte, limit int) ([][]byte, error) {
	remaining := s.keys[1+slices.IndexFunc(s.keys, func(key []byte) bool { return bytes.Equal(key, after) }):]
	return remaining[:min(limit, len(remaining))], nil
}

func TestBatchStreamIsNegotiatedBesideTheOpeningQuery(t *testing.T) {
	t.Parallel()
	// The query is answered only after the batch stream has arrived.
	negotiated := make(chan struct{})
	server := startMock(t, &mockServer{admit: func(request) bool { <-negotiated; return true }})
	handler := addBatchHandler(t, server, func() { close(negotiated) })
	n := newNetwork(t, server)
	identifyBatchPeer(t, n, server)

	require.NoError(t, visitPeer(t.Context(), n, server, newSource(1)))

	require.EqualValues(t, 1, handler.Usage().Records)
	require.Zero(t, server.loadCount(&server.recordCount))
}

func TestUpdateSizeCarriesOverToTheNextSessionWithinMaxBandwidth(t *testing.T) {
	t.Parallel()
	// 256 keys are two updates of the initial size. At 100,000 bytes per second, MaxWriteSize is less than one.
	for bandwidth, expectedUpdateCounts := range map[int64][]int{0: {2, 1}, 100_000: {2, 2}} {
		server := startMock(t, &mockServer{})
		addBatchHandler(t, server, func() {})
		n := newNetwork(t, server, func(config *Config) { config.MaxBandwidth, config.ProgressPeriod = bandwidth, time.Hour })
		identifyBatchPeer(t, n, server)
		for _, expected := range expectedUpdateCounts {
			opened, source := openSession(t, n, server), newOrderedSource(256)
			require.NoError(t, opened.Announce(t.Context(), source))
			opened.Close()
			require.Equal(t, expected, source.acknowledgementCount, "MaxBandwidth is %d", bandwidth)
		}
	}
}

func TestRefusedBatchProtocolFallsBackToStock(t *testing.T) {
	t.Parallel()
	server, source := startMock(t, &mockServer{}), newSource(100)
	server.SetStreamHandlerMatch(batch.ProtocolID, func(protocol.ID) bool { return false }, func(network.Stream) {})
	n := newNetwork(t, server)
	identifyBatchPeer(t, n, server)

	require.NoError(t, visitPeer(t.Context(), n, server, source))

	server.requireDelivered(t, source)
	require.False(t, openSession(t, n, server).CanRenew())
}

// openBatchSession returns a session with a new batch peer, after one Announce call.
func openBatchSession(t *testing.T) (*session, *batchHandler) {
	server := startMock(t, &mockServer{})
	handler, n := addBatchHandler(t, server, func() {}), newNetwork(t, server)
	identifyBatchPeer(t, n, server)
	opened := openSession(t, n, server).(*session)
	require.NoError(t, opened.Announce(t.Context(), newSource(1)))
	return opened, handler
}

func TestSessionKeepsOneBatchStreamUntilClose(t *testing.T) {
	t.Parallel()
	const callCount = 40
	opened, handler := openBatchSession(t)
	for keyCount := 1; keyCount < callCount; keyCount++ {
		source := newOrderedSource(keyCount)
		_, err := opened.FindNode(t.Context(), source.keys[0])
		require.NoError(t, err)
		require.NoError(t, opened.Announce(t.Context(), source))
		require.Equal(t, keyCount, source.recordCount)
	}
	require.NoError(t, opened.Renew(t.Context(), transport.Renewal{Changes: newOrderedSource(callCount)}))

	require.EqualValues(t, callCount, handler.Usage().Records)
	require.EqualValues(t, 1, handler.openedCount.Load())
	require.Zero(t, handler.endedCount.Load())
	opened.Close()
	waitUntil(t, func() bool { return handler.endedCount.Load() == 1 })
}

func TestFailedCallEndsTheBatchStream(t *testing.T) {
	t.Parallel()
	for _, expected := range []error{transport.ErrLocal, context.Canceled} {
		opened, handler := openBatchSession(t)
		ctx, cancel := context.WithCancel(t.Context())
		source := newSource(1)
		source.beforeRead = func() error {
			if errors.Is(expected, context.Canceled) {
				cancel()
				return nil
			}
			return errors.New("disk error")
		}
		require.ErrorIs(t, opened.Announce(ctx, source), expected)
		waitUntil(t, func() bool { return handler.endedCount.Load() == 1 })
		cancel()
	}
}

func TestUnusableBatchStreamIsReplaced(t *testing.T) {
	t.Parallel()
	cases := map[string]func(*session){
		"near the peer's idle timeout": func(s *session) { s.batchStream.writtenAt = time.Now().Add(-batch.IdleTimeout) },
		"connection closed":            func(s *session) { _ = s.conn.Close() },
		"addresses changed": func(s *session) {
			s.network.config.AnnounceAddrs = parseAddrs("/ip4/127.0.0.1/tcp/4001")
			s.network.template.Store(nil)
		},
	}
	for name, invalidateStream := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opened, handler := openBatchSession(t)
			invalidateStream(opened)

			require.NoError(t, opened.Announce(t.Context(), newOrderedSource(2)))

			providers, err := handler.GetProviders(makeKey(multihash.SHA2_256, 1))
			require.NoError(t, err)
			require.Equal(t, []peer.AddrInfo{{ID: opened.network.host.ID(), Addrs: opened.network.Addrs()}}, providers)
			require.EqualValues(t, 2, handler.openedCount.Load())
			waitUntil(t, func() bool { return handler.endedCount.Load() == 1 })
		})
	}
}

func (s orderedSource) ScanKeys(keyRange keyspace.Range, visit func(keyspace.Position, []byte) bool) error {
	first, _ := slices.BinarySearchFunc(s.keys, keyRange.First, func(key []byte, first keyspace.Position) int {
		return cmp.Compare(keyspace.Locate(key), first)
	})
	for _, key := range s.keys[first:] {
		if position := keyspace.Locate(key); position > keyRange.Last || !visit(position, key) {
			break
		}
	}
	return nil
}

func (orderedSource) Close() error { return nil }

type fakeSavedKeys struct {
	orderedSource
	removedCount  uint64
	snapshotCount int
}

func (k *fakeSavedKeys) CountRemovedKeys() uint64 { return k.removedCount }

func (k *fakeSavedKeys) OpenSnapshot() (transport.Snapshot, error) {
	k.snapshotCount++
	return k.orderedSource, nil
}

func TestRecordsOfRemovedKeysAreDeletedAtTheQuota(t *testing.T) {
	t.Parallel()
	newKeyRange := func(first, end int) orderedSource {
		source := newOrderedSource(end)
		source.keys = slices.DeleteFunc(source.keys, func(key []byte) bool { return getKeyIndex(key) < first })
		return source
	}
	opened, handler := openBatchSession(t)
	require.NoError(t, opened.Announce(t.Context(), newKeyRange(0, 4000)))
	saved, added := &fakeSavedKeys{orderedSource: newKeyRange(3000, 7000), removedCount: 3000}, newKeyRange(4000, 7000)
	opened.network.config.SavedKeys = saved

	require.NoError(t, opened.Announce(t.Context(), added))

	require.Equal(t, 3000, added.recordCount)
	require.EqualValues(t, 4000, handler.Usage().Records)
	for _, key := range saved.keys {
		providers, err := handler.GetProviders(key)
		require.NoError(t, err)
		require.Len(t, providers, 1)
	}
	saved.orderedSource = newKeyRange(3000, 9000)
	require.True(t, batch.IsQuotaRefusal(opened.Announce(t.Context(), newKeyRange(7000, 9000))), "the saved keys exceed the quota")
	require.Equal(t, 1, saved.snapshotCount, "no key was removed since the last scan")
	saved.orderedSource, saved.removedCount = newKeyRange(5000, 9000), 5000
	require.NoError(t, opened.Announce(t.Context(), newKeyRange(7000, 9000)))
}

func TestPruneDeletesRemovedKeysOfItsPrefixesAndSendsNoBacklog(t *testing.T) {
	t.Parallel()
	const sentCount, removedCount = 2000, 300
	opened, handler := openBatchSession(t)
	sent, saved := newOrderedSource(sentCount), &fakeSavedKeys{orderedSource: newOrderedSource(2 * sentCount)}
	saved.keys = slices.DeleteFunc(saved.keys, func(key []byte) bool { return getKeyIndex(key) < removedCount })
	require.NoError(t, opened.Announce(t.Context(), sent))
	prefix := keyspace.NewPrefix(0, 1)

	require.NoError(t, opened.Prune(t.Context(), []keyspace.Prefix{prefix}, saved.OpenSnapshot))

	for _, key := range sent.keys {
		providers, err := handler.GetProviders(key)
		require.NoError(t, err)
		require.Equal(t, getKeyIndex(key) < removedCount && prefix.Contains(keyspace.Locate(key)), len(providers) == 0)
	}
	require.LessOrEqual(t, int(handler.Usage().Records), sentCount)
}

type reorderableSource struct {
	orderedSource
	allowsAnyOrder bool
}

func (s *reorderableSource) AllowAnyOrder() { s.allowsAnyOrder = true }

func TestOnlyStockPeerAllowsAnyOrder(t *testing.T) {
	t.Parallel()
	for _, hasBatch := range []bool{false, true} {
		server := startMock(t, &mockServer{})
		n := newNetwork(t, server)
		if hasBatch {
			addBatchHandler(t, server, func() {})
			identifyBatchPeer(t, n, server)
		}
		source := &reorderableSource{orderedSource: newOrderedSource(10)}

		require.NoError(t, openSession(t, n, server).Announce(t.Context(), source))

		require.Equal(t, 10, source.recordCount)
		require.Equal(t, !hasBatch, source.allowsAnyOrder)
	}
}
