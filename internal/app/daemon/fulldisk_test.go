package daemon

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// startOfflineDaemon runs a daemon without peers until the test ends.
func startOfflineDaemon(t *testing.T, fs vfs.FS, dataDirectory string) *apiclient.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{Announcer: node.DefaultConfig(), FS: fs}
	config.Announcer.DataDir, config.Announcer.Logger = dataDirectory, slog.New(slog.DiscardHandler)
	config.Announcer.BootstrapFunc = func() []peer.AddrInfo { return nil }
	ctx, stop := context.WithCancel(t.Context())
	runErr := make(chan error, 1)
	go func() { runErr <- Run(ctx, config, listener, io.Discard) }()
	t.Cleanup(func() {
		stop()
		assert.NoError(t, <-runErr)
	})
	client, err := apiclient.New(listener.Addr().String(), "")
	require.NoError(t, err)
	return client
}

// fillableDisk can run out of space below /node. Preallocated log segments stay writable.
type fillableDisk struct {
	vfs.FS
	isFull, usesReservedSegment atomic.Bool
}

func (d *fillableDisk) injectError(operation errorfs.Op) error {
	if !d.isFull.Load() || !strings.HasPrefix(operation.Path, "/node") {
		return nil
	}
	allocations := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpLink, errorfs.OpFileWrite, errorfs.OpFileWriteAt}
	d.usesReservedSegment.CompareAndSwap(false, operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, "/spare/"))
	isPreallocated := d.usesReservedSegment.Load() && strings.Contains(operation.Path, "/log/0")
	if slices.Contains(allocations, operation.Kind) && !isPreallocated {
		return syscall.ENOSPC
	}
	return nil
}

func (d *fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func TestRemoveAndBackupWorkWithNoByteFree(t *testing.T) {
	disk, memory, keys := &fillableDisk{}, vfs.NewCrashableMem(), apitest.NewKeys(100)
	disk.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(disk.injectError))
	client := startOfflineDaemon(t, disk, "/node")
	require.NoError(t, client.Provide(t.Context(), keys[:90]))
	require.Eventually(t, func() bool {
		names, _ := memory.List("/node/keystore/spare")
		return len(names) > 1
	}, time.Minute, time.Millisecond)

	disk.isFull.Store(true)
	require.ErrorIs(t, client.Provide(t.Context(), keys[90:]), node.ErrDiskFull)
	result, err := client.RemoveKeys(t.Context(), keys[:10])
	require.NoError(t, err)
	require.EqualValues(t, 10, result.Removed)
	require.NoError(t, client.Backup(t.Context(), "/backup"))

	disk.isFull.Store(false)
	for _, directory := range []string{"/node", "/backup"} {
		saved, err := keyinput.CollectKeys(startOfflineDaemon(t, memory.CrashClone(vfs.CrashCloneCfg{}), directory).Keys(t.Context()))
		require.NoError(t, err)
		require.ElementsMatch(t, keys[10:90], saved, directory)
	}
}
