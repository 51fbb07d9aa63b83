package wire

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/batch"
)

// identifyBatchPeer runs a session that lasts until identify has listed the batch protocol.
func identifyBatchPeer(t *testing.T, n *Network, server *mockServer) {
	opened := openSession(t, n, server)
	waitUntil(t, opened.CanRenew)
	opened.Close()
}

func TestBatchStreamIsNegotiatedBesideTheOpeningQuery(t *testing.T) {
	t.Parallel()
	config := batchserver.DefaultConfig()
	config.FS = vfs.NewMem()
	store, err := batchserver.Open("records", config)
	require.NoError(t, err)
	defer store.Close()
	// The query is answered only after the batch stream has arrived.
	negotiated := make(chan struct{})
	server := startMock(t, &mockServer{admit: func(request) bool { <-negotiated; return true }})
	handler := store.NewServer(server.ID(), nil)
	server.SetStreamHandler(batch.ProtocolID, func(stream network.Stream) {
		defer stream.Close()
		close(negotiated)
		_ = handler.ServeStream(stream.Conn().RemotePeer(), stream)
	})
	n := newNetwork(t, server)
	identifyBatchPeer(t, n, server)

	require.NoError(t, visitPeer(t.Context(), n, server, newSource(1)))

	require.EqualValues(t, 1, handler.Usage().Records)
	require.Zero(t, server.loadCount(&server.recordCount))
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
