package sockets

import "golang.org/x/sys/unix"

// isEstablished reports whether neither side has closed the TCP socket.
func isEstablished(descriptor int) bool {
	const established = 4 // TCPS_ESTABLISHED
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.State == established
}
