package sockets

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// getLoopbackIP returns the only IPv4 loopback address that macOS configures.
func getLoopbackIP() netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, 1}) }

// isEstablished reports whether neither side has closed the TCP socket.
func isEstablished(descriptor int) bool {
	const established = 4 // TCPS_ESTABLISHED
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.State == established
}
