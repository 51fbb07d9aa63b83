//go:build !linux

package tcpconn

import "net"

func wrapSocket(socket *net.TCPConn) net.Conn { return socket }
