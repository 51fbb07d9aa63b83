// Package tcpconn owns the daemon's outbound TCP sockets, which carry many small messages in a short life.
package tcpconn

import (
	"context"
	"fmt"
	"net"
	"time"
)

// Dial connects to address within timeout, unless that is 0. network is "tcp", "tcp4" or "tcp6".
func Dial(ctx context.Context, network, address string, timeout time.Duration) (net.Conn, error) {
	// The muxer has keep-alives of its own.
	dialed, err := (&net.Dialer{Timeout: timeout, KeepAlive: -1}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	socket, isTCP := dialed.(*net.TCPConn)
	if !isTCP {
		_ = dialed.Close()
		return nil, fmt.Errorf("dial %s: network is %q, must be TCP", address, network)
	}
	// As in go-libp2p, a closed socket skips TIME_WAIT. After an error the handshake fails too.
	_ = socket.SetLinger(0)
	return wrapSocket(socket), nil
}
