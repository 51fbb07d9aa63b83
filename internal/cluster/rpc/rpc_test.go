package rpc

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var countMethod = Method[int, int]{"count"}

func newTestIdentity(t *testing.T) *Identity {
	identity, err := NewIdentity()
	require.NoError(t, err)
	return identity
}

// startServer serves countMethod to client, and returns the address.
func startServer(t *testing.T, identity, client *Identity, handle func(context.Context, int, func(int) error) error) string {
	server := NewServer(identity, func(key []byte) bool { return bytes.Equal(key, client.PublicKey) })
	countMethod.HandleStream(server, handle)
	return serveOnLoopback(t, server)
}

func serveOnLoopback(t *testing.T, server *Server) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener, 0, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return listener.Addr().String()
}

func TestBothSidesMustHaveTheirPublishedKeys(t *testing.T) {
	server, client, stranger := newTestIdentity(t), newTestIdentity(t), newTestIdentity(t)
	var callCount atomic.Int64
	address := startServer(t, server, client, func(_ context.Context, _ int, send func(int) error) error { return send(int(callCount.Add(1))) })
	call := func(caller, expected *Identity) (int, error) {
		pool := NewPool(caller, new(net.Dialer).DialContext)
		defer pool.Close()
		return countMethod.Call(t.Context(), pool.GetPeer(address, expected.PublicKey), 0)
	}
	_, err := call(stranger, server)
	require.Error(t, err)
	_, err = call(client, stranger)
	require.ErrorIs(t, err, ErrNotSent)
	count, err := call(client, server)
	require.NoError(t, err)
	require.Equal(t, 1, count)
}

func TestAnIncompleteStreamIsAnError(t *testing.T) {
	identity := newTestIdentity(t)
	address := startServer(t, identity, identity, func(_ context.Context, count int, send func(int) error) error {
		for value := range count {
			_ = send(value)
		}
		if count > 3 {
			panic(http.ErrAbortHandler)
		}
		return errors.New("disk error")
	})
	peer := NewPool(identity, new(net.Dialer).DialContext).GetPeer(address, identity.PublicKey)
	var values []int
	receive := func(value int) error {
		values = append(values, value)
		return nil
	}
	require.ErrorContains(t, countMethod.Stream(t.Context(), peer, 3, receive), "disk error")
	require.Equal(t, []int{0, 1, 2}, values)
	require.ErrorIs(t, countMethod.Stream(t.Context(), peer, 10_000, receive), ErrNoResponse)
}

var doubleMethod = BatchedMethod[int, int]{"double", func(int) int { return 1 }}

func TestConcurrentCallsShareRequestsAndEndIndependently(t *testing.T) {
	const callCount, failing, blocked = 1000, 7, 500
	identity, arrivals, release, ended := newTestIdentity(t), make(chan struct{}, callCount), make(chan struct{}), make(chan struct{})
	server := NewServer(identity, func([]byte) bool { return true })
	doubleMethod.Handle(server, func(ctx context.Context, value int) (int, error) {
		arrivals <- struct{}{}
		if <-release; value == failing {
			return 0, errors.New("disk error")
		} else if value == blocked {
			<-ctx.Done()
			close(ended)
		}
		return 2 * value, nil
	})
	var dialCount atomic.Int64
	pool := NewPool(identity, func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	defer pool.Close()
	peer := pool.GetPeer(serveOnLoopback(t, server), identity.PublicKey)
	peer.transport.TLSHandshakeTimeout = 0
	blockedCtx, cancel := context.WithCancel(t.Context())
	var calls, blockedCall sync.WaitGroup
	blockedCall.Go(func() {
		_, err := doubleMethod.Call(blockedCtx, peer, blocked)
		assert.ErrorIs(t, err, ErrNoResponse)
	})
	for value := range callCount - 1 {
		calls.Go(func() {
			if result, err := doubleMethod.Call(t.Context(), peer, value-blocked); value-blocked == failing {
				assert.ErrorContains(t, err, "disk error")
			} else if assert.NoError(t, err) {
				assert.Equal(t, 2*(value-blocked), result)
			}
		})
	}
	for range callCount {
		<-arrivals
	}
	close(release)
	calls.Wait()
	cancel()
	blockedCall.Wait()
	<-ended
	require.LessOrEqual(t, dialCount.Load(), int64(maxConnections))
}
