package keystore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// testdata/format1 was written by commit 191be65, with tinyLimits.
func TestFormat1StoreOpensWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, keys := newFaultyDisk(vfs.NewCrashableMem()), getSkewedKeys()
		_, err := vfs.Clone(vfs.Default, disk, "testdata/format1", testPath)
		require.NoError(t, err)
		disk = disk.cutPower(100, 0)
		store := openStore(t, disk, tinyLimits)
		requireKeys(t, store, keys[25:805])
		require.Equal(t, map[string]string{"flushed": string(make([]byte, 200)), "cursor": "7"}, readState(t, store))

		require.NoError(t, errors.Join(store.Put(t.Context(), keys[800:806]), store.Delete(t.Context(), keys[25:26])))
		store = openStore(t, disk.cutPower(0, 0), tinyLimits)
		requireKeys(t, store, keys[26:806])
		version, err := store.opener.readFormat()
		require.NoError(t, err)
		require.Equal(t, 2, version)
	})
}

func TestOpenRefusesLogThatEndsBeforeItsCheckpoint(t *testing.T) {
	for name, writeCheckpoint := range map[string]func(*Store) error{
		"clean stop":  (*Store).Close,
		"state entry": func(store *Store) error { return store.WriteState(map[string][]byte{"cursor": {}}) },
		"delay":       func(*Store) error { time.Sleep(2 * checkpointDelay); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := newFaultyDisk(vfs.NewCrashableMem())
				store := openStore(t, disk, limits{})
				putInBatches(t, store, makeKeys(0, 3), 1)
				require.NoError(t, writeCheckpoint(store))
				disk = disk.cutPower(0, 0)
				flipBit(t, disk, store.root.Child(logDirectory).Join(firstSegmentName), 8*int(store.log.Size())-1)
				_, err := Open(testPath, Options{FS: disk})
				require.ErrorIs(t, err, ErrCorrupt)
				require.ErrorContains(t, err, firstSegmentName)
			})
		})
	}
}

// cleanPagesFS models Linux after a failed fsync: the file's new content stays readable, but reaches the disk only if it is written again.
type cleanPagesFS struct {
	*faultyDisk
	path, durableContent string
	isRewritten          atomic.Bool
}

func (fs *cleanPagesFS) reboot(t *testing.T) vfs.FS {
	rebooted := fs.cutPower(0, 0)
	if !fs.isRewritten.Load() {
		require.NoError(t, durable.Directory{FS: rebooted, Path: "/"}.WriteFile(fs.path, []byte(fs.durableContent)))
	}
	return rebooted
}

func TestReplayRewritesRecordOfFailedFsync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, keys := &cleanPagesFS{faultyDisk: newFaultyDisk(vfs.NewCrashableMem())}, makeKeys(0, 3)
		store := openStore(t, disk, limits{})
		require.NoError(t, store.Put(t.Context(), keys[:1]))
		disk.path = store.root.Child(logDirectory).Join(firstSegmentName)
		disk.durableContent = readTree(t, disk, store.root.Join(logDirectory))[disk.path]
		disk.failOperations(isSync)
		require.Error(t, store.Put(t.Context(), keys[1:2]))
		require.NoError(t, store.Close())

		disk.failOperations(func(operation errorfs.Op) bool {
			disk.isRewritten.CompareAndSwap(false, operation.Kind == errorfs.OpFileWriteAt && operation.Path == disk.path)
			return false
		})
		require.NoError(t, store.root.Child(logDirectory).RemoveFile("0000000000000002.wal"))
		store = openStore(t, disk, limits{})
		require.NoError(t, store.Put(t.Context(), keys[2:]))
		requireKeys(t, openStore(t, disk.reboot(t), limits{}), keys)
	})
}

func TestOpenThroughSymlinkIsRefused(t *testing.T) {
	path, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, link))
	store, err := Open(path, Options{})
	require.NoError(t, err)
	defer store.Close()
	_, err = Open(link, Options{})
	require.ErrorContains(t, err, "cannot lock the directory")
	_, err = Repair(t.Context(), link, Options{}, false)
	require.ErrorContains(t, err, "cannot lock the directory")
}

// fillDisk makes every write below testPath fail, except into the blocks of a reserved segment.
func fillDisk(disk *faultyDisk) {
	var usesReservedFile atomic.Bool
	disk.freeBytes.Store(0)
	disk.failOperations(func(operation errorfs.Op) bool {
		usesReservedFile.CompareAndSwap(false, operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, "/spare/"))
		needsSpace := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpLink, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, operation.Kind)
		isAllocated := usesReservedFile.Load() && strings.Contains(operation.Path, "/log/0")
		return needsSpace && !isAllocated && strings.HasPrefix(operation.Path, testPath)
	})
}

func TestFullDiskAllowsDeleteAndBackupToAnotherDisk(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.WriteState(map[string][]byte{"cursor": {'7'}}))
		fillDisk(disk)
		require.ErrorIs(t, store.Put(t.Context(), keys[500:501]), ErrDiskFull)
		require.NoError(t, store.Delete(t.Context(), keys[:3]))
		require.NoError(t, store.Backup(t.Context(), "/backup"))

		disk = disk.cutPower(0, 0)
		requireKeys(t, openStore(t, disk, tinyLimits), keys[3:500])
		restored := openBackup(t, disk)
		requireKeys(t, restored, keys[3:500])
		require.Equal(t, map[string]string{"cursor": "7"}, readState(t, restored))
	})
}

func openBackup(t *testing.T, fs vfs.FS) *Store {
	restored, err := Open("/backup", Options{FS: fs, limits: tinyLimits})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, restored.Close()) })
	return restored
}

func TestBackupReplacesDamagedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, keys := newFaultyDisk(vfs.NewCrashableMem()), makeKeys(0, 6)
		store := openStore(t, disk, limits{})
		putInBatches(t, store, keys, 2)
		flipBit(t, disk, store.root.Child(logDirectory).Join(firstSegmentName), 200)
		require.NoError(t, store.Backup(t.Context(), "/backup"))
		requireKeys(t, openBackup(t, disk), keys)
		requireKeys(t, openStore(t, disk.cutPower(0, 0), limits{}), keys)
	})
}

func TestBackupEndsWithItsContextAndWithClose(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, _ [][]byte) {
		disk.failOperations(func(operation errorfs.Op) bool {
			if operation.Kind == errorfs.OpLink {
				time.Sleep(time.Second)
			}
			return false
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		start := time.Now()
		require.ErrorIs(t, store.Backup(ctx, "/backup"), context.DeadlineExceeded)
		time.AfterFunc(time.Millisecond, func() { _ = store.Close() })
		require.ErrorIs(t, store.Backup(t.Context(), "/backup"), ErrClosed)
		require.Equal(t, 2*time.Second, time.Since(start))
		names, err := disk.List("/")
		require.NoError(t, err)
		require.Equal(t, []string{"data"}, names)
	})
}
