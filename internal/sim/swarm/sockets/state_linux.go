package sockets

import "golang.org/x/sys/unix"

// isEstablished reports whether neither side has closed the TCP socket.
func isEstablished(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State == unix.BPF_TCP_ESTABLISHED
}
