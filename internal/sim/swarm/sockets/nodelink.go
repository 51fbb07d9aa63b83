package sockets

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const (
	// linkBurst is the idle time that a link makes up for, which covers a late timer.
	linkBurst = 20 * time.Millisecond
	// linkQuantum is the link time of one read, unless that is less than minLinkReadSize bytes.
	linkQuantum     = 250 * time.Microsecond
	minLinkReadSize = 1500
)

// nodeLinks limits the bytes that the peers read from each node. The swarm processes of a machine share a node's
// limit through a mapped file, which holds the Unix time in nanoseconds until which its link is busy.
type nodeLinks struct {
	directory string
	// bandwidth is in bytes per second.
	bandwidth int64

	mutex     sync.Mutex
	busyUntil map[peer.ID]*atomic.Int64
}

// getReadSize returns the most bytes of one read. Connections then share the link evenly, like TCP flows.
func (l *nodeLinks) getReadSize() int {
	return max(int(float64(l.bandwidth)*linkQuantum.Seconds()), minLinkReadSize)
}

// mapLink returns the shared state of a node's link, which stays mapped until the process ends.
func (l *nodeLinks) mapLink(node peer.ID) (*atomic.Int64, error) {
	const size = int(unsafe.Sizeof(atomic.Int64{}))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if mapped := l.busyUntil[node]; mapped != nil {
		return mapped, nil
	}
	file, err := os.OpenFile(filepath.Join(l.directory, "link-"+node.String()), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	data, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	l.busyUntil[node] = (*atomic.Int64)(unsafe.Pointer(&data[0]))
	return l.busyUntil[node], nil
}

// waitForBytes returns once the link of node has carried byteCount more bytes.
func (l *nodeLinks) waitForBytes(ctx context.Context, node peer.ID, byteCount int) error {
	busyUntil, err := l.mapLink(node)
	if err != nil {
		return err
	}
	for {
		now, previous := time.Now().UnixNano(), busyUntil.Load()
		end := max(previous, now-int64(linkBurst)) + int64(byteCount)*int64(time.Second)/l.bandwidth
		if busyUntil.CompareAndSwap(previous, end) {
			return swarm.SleepFor(ctx, time.Duration(end-now))
		}
	}
}
