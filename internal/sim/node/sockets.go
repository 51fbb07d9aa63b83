package node

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keysweep/keysweep/internal/sim/child"
)

const (
	minSocketSamplePeriod = 20 * time.Millisecond
	// socketSampleDutyCycle keeps sampling below one 25th of a core.
	socketSampleDutyCycle = 25
	tcpStateListen        = 10
)

// watchSockets raises peakSockets until the daemon exits.
func (p *Process) watchSockets(daemon *child.Process, endpoint Endpoint) {
	for {
		startedAt := time.Now()
		if count := countPeerSockets(daemon.Pid, endpoint, p.peakSockets.Load()); count > p.peakSockets.Load() {
			p.peakSockets.Store(count)
		}
		select {
		case <-time.After(max(minSocketSamplePeriod, socketSampleDutyCycle*time.Since(startedAt))):
		case <-daemon.Done():
			return
		}
	}
}

// countPeerSockets returns a number of TCP sockets to peers, dials in progress
// included, that the process had open at one instant. It returns 0 if that
// cannot exceed threshold, or if /proc cannot be read.
func countPeerSockets(pid int, endpoint Endpoint, threshold int64) (count int64) {
	// Neither listing is atomic, but what is in both was open between them.
	before, after := listSockets(pid), listSockets(pid)
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || int64(len(after)) <= threshold {
		return 0
	}
	table, _ := filesystem.NetTCP() //nolint:staticcheck // Netlink is faster, but builds only on Linux.
	for _, socket := range table {
		if before[socket.Inode] && after[socket.Inode] && socket.St != tcpStateListen && endpoint.isPeerSocket(int(socket.LocalPort), int(socket.RemPort)) {
			delete(after, socket.Inode) // a table that changes while it is read can repeat a row
			count++
		}
	}
	return count
}

// isPeerSocket reports whether a connection is neither a client's, nor one between members or to the bucket's proxy.
func (e Endpoint) isPeerSocket(localPort, remotePort int) bool {
	isClusterSocket := e.MemberPort != 0 && (localPort == e.MemberPort || child.IsChoosablePort(remotePort))
	return localPort != e.APIPort && !isClusterSocket
}

func listSockets(pid int) map[uint64]bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	targets, _ := process.FileDescriptorTargets()
	inodes := make(map[uint64]bool)
	for _, target := range targets {
		var inode uint64
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes[inode] = true
		}
	}
	return inodes
}
