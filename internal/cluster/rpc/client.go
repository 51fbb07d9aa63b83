package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
)

const (
	// maxConnections bounds the concurrent requests to one member, each of which takes a connection. Further ones wait.
	maxConnections = 128
	// frameTimeout bounds the wait for each response of a stream.
	frameTimeout = time.Minute
)

var (
	// ErrNotSent is wrapped by the error of a call that did not reach the other member.
	ErrNotSent = errors.New("cannot connect")
	// ErrNoResponse is wrapped by the error of a call that may have reached it.
	ErrNoResponse = errors.New("no complete response")
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Pool keeps a Peer for each address. It is safe for concurrent use.
type Pool struct {
	identity *Identity
	dial     DialFunc
	mutex    sync.Mutex
	peers    map[string]*Peer
}

// NewPool returns an empty pool.
func NewPool(identity *Identity, dial DialFunc) *Pool {
	return &Pool{identity: identity, dial: dial, peers: map[string]*Peer{}}
}

// GetPeer returns the client of the process at address that has publicKey.
func (p *Pool) GetPeer(address string, publicKey []byte) *Peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if peer := p.peers[address]; peer != nil && bytes.Equal(peer.publicKey, publicKey) {
		return peer
	}
	p.peers[address] = &Peer{address: address, publicKey: publicKey, transport: &http.Transport{
		DialContext: p.dial, TLSHandshakeTimeout: handshakeTimeout,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: idleTimeout, DisableCompression: true,
		TLSClientConfig: p.identity.newTLSConfig(func(key []byte) bool { return bytes.Equal(key, publicKey) }),
	}}
	return p.peers[address]
}

// Close closes the idle connections.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, peer := range p.peers {
		peer.transport.CloseIdleConnections()
	}
}

// Peer is the client of one other process.
type Peer struct {
	address   string
	publicKey []byte
	transport *http.Transport
	clock     deadline.RemoteClock
	// batchers has the batcher of each BatchedMethod, by name.
	batchers sync.Map
}

// wrapError returns the error of a call without a response.
func (p *Peer) wrapError(cause error, mayBeSent bool) error {
	if p.clock.Reset(); !mayBeSent {
		return fmt.Errorf("%w to member %s: %s", ErrNotSent, p.address, cause.Error())
	}
	return fmt.Errorf("%w from member %s: %s", ErrNoResponse, p.address, cause.Error())
}

// ConvertTime returns a time that the peer's clock reaches no later than the local one reaches local. Its error wraps ErrNotSent.
func (p *Peer) ConvertTime(ctx context.Context, local time.Time) (time.Time, error) {
	remote, err := p.clock.Convert(ctx, local, func(ctx context.Context) (time.Time, error) { return clockMethod.Call(ctx, p, true) })
	if err != nil && !errors.Is(err, ErrNotSent) {
		err = fmt.Errorf("%w: %s", ErrNotSent, err.Error())
	}
	return remote, err
}

// Call returns the one response of peer to request.
func (m Method[Request, Response]) Call(ctx context.Context, peer *Peer, request Request) (response Response, err error) {
	err = m.Stream(ctx, peer, request, func(value Response) error {
		response = value
		return nil
	})
	return response, err
}

// Stream passes the responses of peer to receive. It returns nil only if it has received all.
func (m Method[Request, Response]) Stream(ctx context.Context, peer *Peer, request Request, receive func(Response) error) error {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return err
	}
	return exchange(ctx, peer, m.Name, &body, receive)
}

// exchange sends body to the method name of peer, and is otherwise Method.Stream.
func exchange[Response any](ctx context.Context, peer *Peer, name string, body io.Reader, receive func(Response) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }})
	wrapError := func(cause error) error { return peer.wrapError(cause, hasConnected.Load()) }
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+peer.address+"/"+name, body)
	if err != nil {
		return wrapError(err)
	}
	idleTimer := time.AfterFunc(frameTimeout, cancel)
	defer idleTimer.Stop()
	response, err := peer.transport.RoundTrip(httpRequest)
	if err != nil {
		return wrapError(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("member %s answers the call %q with HTTP %d; it may need an upgrade", peer.address, name, response.StatusCode)
	}
	for decoder := gob.NewDecoder(response.Body); ; idleTimer.Reset(frameTimeout) {
		var next frame[Response]
		err := decoder.Decode(&next)
		switch idleTimer.Stop(); {
		case err != nil:
			return wrapError(cmp.Or(ctx.Err(), err))
		case next.IsLast:
			_, _ = io.Copy(io.Discard, response.Body) // Only a response that was read to its end leaves a reusable connection.
			if next.Error != "" {
				return fmt.Errorf("member %s: %s", peer.address, next.Error)
			}
			return nil
		}
		if err := receive(next.Value); err != nil {
			return err
		}
	}
}
