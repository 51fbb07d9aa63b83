package nodehost

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/ping"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/stretchr/testify/require"
)

// dialForRecords returns the secure channel of a connection that has carried a ping.
func dialForRecords(t *testing.T, h *nodeHost, server host.Host, recordCount int) protocol.ID {
	conn, err := h.DialAddr(t.Context(), server.ID(), server.Addrs()[0], recordCount, func() bool { return true })
	require.NoError(t, err)
	defer conn.Close()
	require.Eventually(t, func() bool { return h.identities.identities.Contains(server.ID()) }, time.Minute, time.Millisecond)
	require.NoError(t, (<-ping.Ping(t.Context(), h, server.ID())).Error)
	return conn.ConnState().Security
}

func TestLargeTransferUsesTLS(t *testing.T) {
	h, server := startDialer(t), startServer(t, libp2p.ListenAddrs(loopbackAddrs[0]))
	// The second round does not wait for the server's acceptance.
	for range 2 {
		require.EqualValues(t, libp2ptls.ID, dialForRecords(t, h, server, minTLSRecords))
		require.EqualValues(t, noise.ID, dialForRecords(t, h, server, minTLSRecords-1))
		require.Equal(t, acceptsNoise|acceptsTLS, h.identities.getSupport(server.ID()))
	}
}

func TestLargeTransferReachesPeerWithoutTLS(t *testing.T) {
	h, server := startDialer(t), startServer(t, libp2p.ListenAddrs(loopbackAddrs[0]), libp2p.Security(noise.ID, noise.New))
	for range 3 {
		require.EqualValues(t, noise.ID, dialForRecords(t, h, server, minTLSRecords))
	}
	require.Equal(t, acceptsNoise, h.identities.getSupport(server.ID()))
	require.True(t, getOutboundTCP(h).unconfirmedTLS.Contains(server.ID()))
}

func getOutboundTCP(h *nodeHost) outboundTCP {
	return h.Network().(*swarm.Swarm).TransportForDialing(loopbackAddrs[0]).(*tcpTransport).unwrapTransport().(outboundTCP)
}

type writeCountingConn struct {
	net.Conn
	writeCount atomic.Int32
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func connectBatchingTLS(t *testing.T) (client, server sec.SecureConn, socket *writeCountingConn) {
	key, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	id, err := peer.IDFromPrivateKey(key)
	require.NoError(t, err)
	channel, err := libp2ptls.New(libp2ptls.ID, key, nil)
	require.NoError(t, err)
	local, remote := net.Pipe()
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	accepted := make(chan sec.SecureConn)
	go func() {
		conn, _ := channel.SecureInbound(t.Context(), remote, id)
		accepted <- conn
	}()
	socket = &writeCountingConn{Conn: local}
	client, err = batchingTLS{channel, func(peer.ID) {}}.SecureOutbound(t.Context(), socket, id)
	require.NoError(t, err)
	server = <-accepted
	require.NotNil(t, server)
	socket.writeCount.Store(0)
	return client, server, socket
}

func TestTLSWriteIsOneSocketWrite(t *testing.T) {
	client, server, socket := connectBatchingTLS(t)
	sizes := []int{1, 64 << 10, 12, 1 << 20}
	for _, size := range sizes {
		data, written := make([]byte, size), make(chan error)
		_, _ = rand.Read(data)
		go func() {
			_, err := client.Write(data)
			written <- err
		}()
		received := make([]byte, size)
		_, err := io.ReadFull(server, received)
		require.NoError(t, err)
		require.NoError(t, <-written)
		require.True(t, bytes.Equal(data, received))
	}
	require.EqualValues(t, len(sizes), socket.writeCount.Load())
}

func TestCloseInterruptsBlockedTLSWrite(t *testing.T) {
	client, _, socket := connectBatchingTLS(t)
	written := make(chan error)
	go func() {
		_, err := client.Write([]byte("unread"))
		written <- err
	}()
	require.Eventually(t, func() bool { return socket.writeCount.Load() == 1 }, time.Minute, time.Millisecond)
	require.NoError(t, client.Close())
	require.ErrorIs(t, <-written, io.ErrClosedPipe)
}
