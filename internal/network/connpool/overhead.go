package connpool

import (
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
)

// These estimate the bytes that libp2p adds in both directions, without IP, TCP and UDP headers. A shared
// host does not expose its sockets. TestUsageAccountsForTheBytesThatPeersSee compares them with a measurement.
const (
	// The handshake sizes include identify in both directions. TLS and QUIC exchange certificates and a post-quantum key.
	noiseHandshakeSize = 1900
	tlsHandshakeSize   = 5600
	quicHandshakeSize  = 7400
	// streamOverheadSize is the protocol negotiation, and the frames that open and close a stream.
	streamOverheadSize = 250
	// writeOverheadSize is the headers of the multiplexer and of the encryption.
	writeOverheadSize = 30
)

func estimateHandshakeSize(conn network.Conn) int {
	switch conn.ConnState().Security {
	case noise.ID:
		return noiseHandshakeSize
	case libp2ptls.ID:
		return tlsHandshakeSize
	default:
		return quicHandshakeSize
	}
}
