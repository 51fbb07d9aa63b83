package nodehost

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/network/tcpconn"
)

// noiseAcceptance is a server's multistream-select reply to the proposal of Noise.
const noiseAcceptance = "\x13/multistream/1.0.0\n\x07/noise\n"

// outboundTCP is go-libp2p's TCP transport with the sockets of package tcpconn.
type outboundTCP struct {
	transport.Transport
	upgrader       transport.Upgrader
	connectTimeout time.Duration
	// acceptsNoise reports whether the peer is expected to reply with noiseAcceptance.
	acceptsNoise func(peer.ID) bool
}

func (t outboundTCP) Dial(ctx context.Context, addr multiaddr.Multiaddr, id peer.ID) (transport.CapableConn, error) {
	networkName, address, err := manet.DialArgs(addr)
	if err != nil {
		return nil, err
	}
	socket, err := tcpconn.Dial(ctx, networkName, address, t.connectTimeout)
	if err != nil {
		return nil, err
	}
	if t.acceptsNoise(id) {
		socket = &optimisticConn{Conn: socket, unread: noiseAcceptance}
	}
	wrapped, err := manet.WrapNetConn(socket)
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return t.upgrader.Upgrade(ctx, t.Transport, wrapped, network.DirOutbound, id, &network.NullScope{})
}

// optimisticConn is multistream-select's lazy negotiation, which go-libp2p's upgrader lacks. It returns
// noiseAcceptance before the server has sent it, so the handshake starts a round trip sooner.
type optimisticConn struct {
	net.Conn
	// unread is the part of noiseAcceptance that Read has not returned.
	unread      string
	isConfirmed bool
}

func (c *optimisticConn) Read(buffer []byte) (int, error) {
	if len(c.unread) > 0 {
		count := copy(buffer, c.unread)
		c.unread = c.unread[count:]
		return count, nil
	}
	if !c.isConfirmed {
		if err := c.readAcceptance(); err != nil {
			return 0, err
		}
		c.isConfirmed = true
	}
	return c.Conn.Read(buffer)
}

// readAcceptance fails at the first byte that differs from noiseAcceptance, because a refusal is shorter.
func (c *optimisticConn) readAcceptance() error {
	var buffer [len(noiseAcceptance)]byte
	for expected := []byte(noiseAcceptance); len(expected) > 0; {
		count, err := io.ReadAtLeast(c.Conn, buffer[:len(expected)], 1)
		if err != nil {
			return err
		}
		if !bytes.HasPrefix(expected, buffer[:count]) {
			return fmt.Errorf("negotiate Noise: received %q, expected %q", buffer[:count], expected)
		}
		expected = expected[count:]
	}
	return nil
}
