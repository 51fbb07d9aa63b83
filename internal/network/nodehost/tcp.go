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
	connectTimeout       time.Duration
	// isPrivate tells that a swarm key encrypts the negotiation.
	isPrivate bool
}

// dialPeer connects for about recordCount records to a peer of which known is known. It returns what the dial has shown.
func (t outboundTCP) dialPeer(
	ctx context.Context, addr multiaddr.Multiaddr, id peer.ID, recordCount int, known securitySupport,
) (transport.CapableConn, securitySupport, error) {
	upgrader, acceptance, isAccepted := t.noiseFirst, noiseAcceptance, known&acceptsNoise != 0
	proposesTLS := recordCount >= minTLSRecords && known&refusesTLS == 0
	if proposesTLS {
		upgrader, acceptance, isAccepted = t.tlsFirst, tlsAcceptance, known&acceptsTLS != 0
	}
	if !isAccepted || t.isPrivate {
		acceptance = ""
	}
	conn, err := t.dialAndUpgrade(ctx, addr, id, upgrader, acceptance)
	if err != nil {
		return nil, 0, err
	}
	shown := getSecuritySupport(conn.ConnState())
	if proposesTLS && shown != acceptsTLS {
		shown |= refusesTLS
	}
	return conn, shown, nil
}

// dialAndUpgrade does not wait for acceptance, unless that is empty.
func (t outboundTCP) dialAndUpgrade(
	ctx context.Context, addr multiaddr.Multiaddr, id peer.ID, upgrader transport.Upgrader, acceptance string,
) (transport.CapableConn, error) {
	networkName, address, err := manet.DialArgs(addr)
	if err != nil {
		return nil, err
	}
	socket, err := tcpconn.Dial(ctx, networkName, address, t.connectTimeout)
	if err != nil {
		return nil, err
	}
	if acceptance != "" {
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
