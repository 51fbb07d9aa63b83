package sockets

import (
	"net/netip"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// getLoopbackIP returns an address that is particular to this process, so that each process has all ports.
func getLoopbackIP() netip.Addr {
	pid := os.Getpid() // At most 22 bits.
	return netip.AddrFrom4([4]byte{127, 128 | byte(pid>>16), byte(pid >> 8), byte(pid)})
}

// readTCPState reports whether the kernel has seen no close of the socket, and whether all written data is acknowledged.
func readTCPState(descriptor int) (isEstablished, isAcknowledged bool) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State == unix.BPF_TCP_ESTABLISHED, err == nil && info.Unacked == 0 && info.Notsent_bytes == 0
}

// requestHugePages asks for transparent huge pages for up to the next size bytes of the heap, because short-lived
// allocations cycle through all of them. The advice stays on the address range after its allocation is collected.
func requestHugePages(size uint64) {
	const maxSize = 8 << 30
	_ = unix.Madvise(make([]byte, min(size, maxSize)), unix.MADV_HUGEPAGE) // A kernel without huge pages only costs CPU time.
	debug.FreeOSMemory()
}
