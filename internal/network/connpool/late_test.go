package connpool_test

import (
	"context"
	"testing"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

// scriptedNetwork passes each dial of the pool through dialPeer, and lists secondConn beside a peer's real connections.
type scriptedNetwork struct {
	network.Network
	dialPeer   func(context.Context, peer.ID) (network.Conn, error)
	secondConn *closeRecorder
}

func (n *scriptedNetwork) DialPeer(ctx context.Context, id peer.ID) (network.Conn, error) {
	return n.dialPeer(ctx, id)
}

func (n *scriptedNetwork) ConnsToPeer(id peer.ID) []network.Conn {
	if n.secondConn == nil {
		return n.Network.ConnsToPeer(id)
	}
	return append(n.Network.ConnsToPeer(id), n.secondConn)
}

type closeRecorder struct {
	network.Conn
	isClosed bool
}

func (c *closeRecorder) IsClosed() bool               { return c.isClosed }
func (c *closeRecorder) GetStreams() []network.Stream { return nil }
func (c *closeRecorder) Close() error                 { c.isClosed = true; return nil }

type scriptedHost struct {
	host.Host
	network *scriptedNetwork
}

func (h scriptedHost) Network() network.Network { return h.network }

func TestSecondConnectionOfADialIsClosed(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{false, true} {
		h, server := newPlainHost(t), newPlainHost(t)
		second, scripted := &closeRecorder{}, &scriptedNetwork{Network: h.Network()}
		scripted.dialPeer = func(ctx context.Context, id peer.ID) (conn network.Conn, err error) {
			if second.Conn, err = h.Network().DialPeer(ctx, id); !isLate {
				scripted.secondConn = second
			}
			return second.Conn, err
		}
		pool := newPool(t, scriptedHost{h, scripted}, 8)
		requireVisit(t, pool, server, true)
		require.Equal(t, !isLate, second.isClosed)
		scripted.secondConn = second
		require.NoError(t, pool.Close())
		require.True(t, second.isClosed)
	}
}

func TestConnectionOfACancelledDialIsCountedAndClosed(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{false, true} {
		h, server := newPlainHost(t), newPlainHost(t)
		ctx, cancel := context.WithCancel(t.Context())
		// Another host opens the connection, and the pool sees it during the dial or after its failure.
		hidden := newPlainHost(t)
		scripted := &scriptedNetwork{Network: h.Network()}
		notifier := &recordingNetwork{Network: scripted.Network}
		scripted.Network = notifier
		result := &closeRecorder{}
		scripted.dialPeer = func(ctx context.Context, id peer.ID) (network.Conn, error) {
			if err := hidden.Connect(ctx, *host.InfoFromHost(server)); err != nil {
				return nil, err
			}
			if result.Conn = hidden.Network().ConnsToPeer(id)[0]; !isLate {
				scripted.secondConn = result
			}
			cancel()
			return nil, ctx.Err()
		}
		pool := newPool(t, scriptedHost{h, scripted}, 8)
		if _, err := visitPeer(ctx, pool, *host.InfoFromHost(server)); isLate {
			require.ErrorIs(t, err, context.Canceled)
			scripted.secondConn = result
			notifier.notifiee.Connected(scripted, result)
		}
		waitUntil(t, func() bool { return pool.Usage().Connections == 1 })
		require.NoError(t, pool.Close())
		require.True(t, result.isClosed)
	}
}

type recordingNetwork struct {
	network.Network
	notifiee network.Notifiee
}

func (n *recordingNetwork) Notify(notifiee network.Notifiee) { n.notifiee = notifiee }

func TestConnectOnOriginalHostKeepsThePooledConnection(t *testing.T) {
	t.Parallel()
	h, server := newPlainHost(t), newPlainHost(t)
	pool := newPool(t, h, 8)
	requireVisit(t, pool, server, true)
	require.NoError(t, h.Connect(t.Context(), *host.InfoFromHost(server)))
	require.NoError(t, pool.Close())
	var violation error
	if !isConnected(h, server) {
		violation = network.ErrNoConn
	}
	expectfail.Check(t, "KB23", violation)
}
