package cli

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

// exhaustibleDisk has no free byte once isFull is set. It can then create no file, and still write to the existing ones.
type exhaustibleDisk struct {
	vfs.FS
	isFull atomic.Bool
	// spareCount counts the created spare segments.
	spareCount atomic.Int64
}

func (d *exhaustibleDisk) injectError(operation errorfs.Op) error {
	if operation.Kind != errorfs.OpCreate {
		return nil
	} else if d.isFull.Load() {
		return syscall.ENOSPC
	} else if strings.Contains(operation.Path, "/spare/") {
		d.spareCount.Add(1)
	}
	return nil
}

func (d *exhaustibleDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func TestDirectorySyncRemovesWithNoByteFree(t *testing.T) {
	disk, keys := &exhaustibleDisk{}, apitest.NewKeys(40)
	disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(disk.injectError))
	f := newDirectoryFixtureOn(t, disk)
	require.Eventually(t, func() bool { return disk.spareCount.Load() >= 4 }, time.Minute, time.Millisecond)
	f.writeCAR("changed.car", keys[:10])
	removed := f.writeCAR("removed.car", keys[10:20])
	requireResult(t, f.syncDirectory(), 0)

	disk.isFull.Store(true)
	require.NoError(t, os.Remove(removed))
	f.writeCAR("changed.car", slices.Concat(keys[:12], keys[20:30]))
	f.writeCAR("new.car", slices.Concat(keys[12:14], keys[30:]))
	requireResult(t, f.syncDirectory(), exitUnavailable, "disk is full", "1 removed")
	requireSavedKeys(t, keys[:14])
}
