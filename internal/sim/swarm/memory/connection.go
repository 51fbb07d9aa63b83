package memory

import (
	"context"
	"errors"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/batch"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// multistreamHeader starts the protocol negotiation in both directions.
const multistreamHeader = "\x13/multistream/1.0.0\n"

var errClosed = errors.New("connection closed")

var lastConnectionID atomic.Uint64

// connection implements model.Link, and those methods of network.Conn that the product calls.
type connection struct {
	network.Conn
	id     string
	host   *nodeHost
	remote *model.Connection
	// ctx ends with the connection, and so do its streams.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	closeOnce sync.Once
	handlers  sync.WaitGroup
}

func newConnection(h *nodeHost, remote *model.Peer, startedAt time.Time) *connection {
	c := &connection{id: strconv.FormatUint(lastConnectionID.Add(1), 10), host: h}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.remote = remote.Connect(h.self, startedAt, c)
	return c
}

func (c *connection) ID() string                 { return c.id }
func (c *connection) RemotePeer() peer.ID        { return c.remote.Peer.Spec.ID }
func (c *connection) IsClosed() bool             { return c.ctx.Err() != nil }
func (c *connection) GetLastOpenTime() time.Time { return time.Now() }

// RemoteMultiaddr is a loopback address, so that the node accepts the peer's referrals to any other.
func (c *connection) RemoteMultiaddr() multiaddr.Multiaddr { return model.ListenAddr }

func (c *connection) ConnState() network.ConnectionState {
	return network.ConnectionState{Security: libp2ptls.ID}
}

// Abort implements model.Link.
func (c *connection) Abort() {
	c.closeOnce.Do(func() {
		c.cancel(errClosed)
		c.remote.Close()
	})
	c.host.notifyDisconnect(c)
}

func (c *connection) Close() error {
	c.Abort()
	c.handlers.Wait()
	return nil
}

func (c *connection) NewStream(context.Context) (network.Stream, error) {
	if c.IsClosed() {
		return nil, errClosed
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	return &stream{pipeEnd: newPipe(ctx, c.remote), connection: c, cancel: cancel}, nil
}

// stream is the node's end of a stream.
type stream struct {
	unsupportedMethods
	*pipeEnd
	connection *connection
	cancel     context.CancelCauseFunc
}

// unsupportedMethods puts the methods of network.Stream one level below those of pipeEnd, which therefore take precedence.
type unsupportedMethods struct{ network.Stream }

// SetProtocol starts the peer's handler.
func (s *stream) SetProtocol(id protocol.ID) error {
	s.connection.handlers.Go(func() { s.opposite.sendEnd(serveStream(s.opposite, id)) })
	return nil
}

func (s *stream) Reset() error {
	s.cancel(network.ErrReset)
	return nil
}

// Close ends the handler too. The node closes a stream only after its last reply.
func (s *stream) Close() error { return s.Reset() }

// serveStream accepts the protocol and runs its handler. It returns the error that the node reads.
func serveStream(end *pipeEnd, id protocol.ID) error {
	proposal := make([]byte, len(multistreamHeader)+len(id)+2)
	if _, err := io.ReadFull(end, proposal); err != nil {
		return err
	}
	if id == batch.ProtocolID {
		// The node receives the handler's error as a refusal or the end of the stream.
		if _, err := end.Write(proposal); err == nil {
			_ = end.remote.Peer.ServeBatch(end.ctx, end.remote.Node, end)
		}
		return io.EOF
	}
	handler := stockHandler{end: end, peer: end.remote.Peer, node: end.remote.Node, observer: end.remote.Peer.OpenStream(end.remote.Node, time.Now())}
	if _, err := end.Write(proposal); err == nil {
		_ = handler.serveFrames()
	}
	return network.ErrReset
}
