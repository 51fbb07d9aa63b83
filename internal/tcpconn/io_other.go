//go:build !linux

package tcpconn

import (
	"io"
	"net"
)

func newSocketIO(socket *net.TCPConn) io.ReadWriter { return socket }
