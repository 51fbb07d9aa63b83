package nodehost

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/network/tcpconn"
	enginetransport "github.com/keysweep/keysweep/internal/network/transport"
)

// A server's multistream-select replies to the proposals of Noise and of TLS.
const (
	noiseAcceptance = "\x13/multistream/1.0.0\n\x07/noise\n"
	tlsAcceptance   = "\x13/multistream/1.0.0\n\x0b/tls/1.0.0\n"
)

// minTLSRecords is the transfer for which TLS is proposed before Noise. Its handshake costs about as
// much more as AES-GCM saves on half as many records. journal/design/full-size.md has the measurements.
const minTLSRecords = 32 << 10

// outboundTCP is go-libp2p's TCP transport with the sockets of package tcpconn.
type outboundTCP struct {
	transport.Transport
	noiseFirst, tlsFirst transport.Upgrader
	// unconfirmedTLS holds the peers that have sent no data over TLS since it was last proposed to them. They get Noise first,
	// which also works if the clocks of the two sides are over an hour apart.
	unconfirmedTLS *lru.Cache[peer.ID, struct{}]
	connectTimeout time.Duration
	// isPrivate tells that a swarm key encrypts the negotiation.
	isPrivate bool
}

// dialPeer connects for about recordCount records to a peer of which known is known.
func (t outboundTCP) dialPeer(ctx context.Context, addr multiaddr.Multiaddr, id peer.ID, recordCount int, known securitySupport) (transport.CapableConn, error) {
	networkName, address, err := manet.DialArgs(addr)
	if err != nil {
		return nil, err
	}
	socket, err := tcpconn.Dial(ctx, networkName, address, t.connectTimeout)
	if err != nil {
		return nil, err
	}
	if recordCount < minTLSRecords || t.unconfirmedTLS.Contains(id) {
		return t.upgradeSocket(ctx, socket, id, t.noiseFirst, noiseAcceptance, known&acceptsNoise != 0)
	}
	t.unconfirmedTLS.Add(id, struct{}{})
	conn, err := t.upgradeSocket(ctx, socket, id, t.tlsFirst, tlsAcceptance, known&acceptsTLS != 0)
	if err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("%w: %w", enginetransport.ErrTLSFailed, err)
	}
	return conn, err
}

// upgradeSocket does not wait for acceptance if isAccepted is set. It closes socket if it fails.
func (t outboundTCP) upgradeSocket(
	ctx context.Context, socket net.Conn, id peer.ID, upgrader transport.Upgrader, acceptance string, isAccepted bool,
) (transport.CapableConn, error) {
	if isAccepted && !t.isPrivate {
		socket = &optimisticConn{Conn: socket, unread: acceptance, acceptance: acceptance}
	}
	wrapped, err := manet.WrapNetConn(socket)
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return upgrader.Upgrade(ctx, t.Transport, wrapped, network.DirOutbound, id, &network.NullScope{})
}

// optimisticConn is multistream-select's lazy negotiation, which go-libp2p's upgrader lacks. It returns
// acceptance before the server has sent it, so the handshake starts a round trip sooner.
type optimisticConn struct {
	net.Conn
	// unread is the part of acceptance that Read has not returned.
	acceptance, unread string
	isConfirmed        bool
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

// readAcceptance fails at the first byte that differs from acceptance, because a refusal is shorter.
func (c *optimisticConn) readAcceptance() error {
	buffer := make([]byte, len(c.acceptance))
	for expected := []byte(c.acceptance); len(expected) > 0; {
		count, err := io.ReadAtLeast(c.Conn, buffer[:len(expected)], 1)
		if err != nil {
			return err
		}
		if !bytes.HasPrefix(expected, buffer[:count]) {
			return fmt.Errorf("negotiate security: received %q, expected %q", buffer[:count], expected)
		}
		expected = expected[count:]
	}
	return nil
}
