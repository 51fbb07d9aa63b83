package gateway

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
)

// lossyConn discards its writes once isDropped is set.
type lossyConn struct {
	net.Conn
	isDropped atomic.Bool
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestDroppedHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, listener, protocols := &gatewaytest.Gateway{}, make(pipeListener), new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		server := &http.Server{Handler: source, Protocols: protocols, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		client, err := New(multiaddr.StringCast("/ip4/127.0.0.1/tcp/1/http"), 1) // Never dialled.
		require.NoError(t, err)
		defer client.Close()
		var latestConn atomic.Pointer[lossyConn]
		transport := client.transport.Load()
		transport.Protocols = protocols
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			listener <- serverEnd
			latestConn.Store(&lossyConn{Conn: clientEnd})
			return latestConn.Load(), nil
		}
		key := source.AddBlock([]byte("content"))
		fetchBlock := func() error {
			time.Sleep(time.Second)
			_, _, err := client.FetchBlock(t.Context(), key)
			return err
		}

		require.NoError(t, fetchBlock())
		latestConn.Load().isDropped.Store(true)
		require.Error(t, fetchBlock())
		require.NoError(t, fetchBlock())
	})
}
