package sockets

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// getLoopbackIP returns the only IPv4 loopback address that macOS configures.
func getLoopbackIP() netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, 1}) }

// readTCPState reports whether the kernel has seen no close of the socket, and whether all written data is acknowledged.
func readTCPState(descriptor int) (isEstablished, isAcknowledged bool) {
	const established = 4 // TCPS_ESTABLISHED
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.State == established, err == nil && info.Snd_sbbytes == 0
}

func requestHugePages(uint64) {}
