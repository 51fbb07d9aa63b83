package keystore

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestShrinkingSyncUsesReserveAfterReservedFileWasUsed(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		syncWithFreeBytes := func(freeBytes uint64, listed [][]byte) error {
			disk.freeBytes.Store(freeBytes)
			time.Sleep(time.Minute)
			_, err := syncKeys(t.Context(), store, streamKeys(listed), nil)
			return err
		}
		lowFreeBytes := uint64(tinyLimits.bufferBytes)
		time.Sleep(time.Minute)
		require.NoError(t, syncWithFreeBytes(lowFreeBytes, keys[1:500]))

		synctest.Wait()
		fillDisk(disk)
		require.ErrorIs(t, store.Put(t.Context(), keys[500:501]), ErrDiskFull)
		require.NoError(t, store.Delete(t.Context(), keys[1:2]))
		// The maintainer must be idle, so that it does not measure the free space that clearFaults sets.
		synctest.Wait()
		disk.clearFaults()
		require.NoError(t, syncWithFreeBytes(lowFreeBytes, keys[3:500]))
		requireKeys(t, store, keys[3:500])
		require.True(t, store.log.HasReservedFiles())
		require.ErrorIs(t, store.Put(t.Context(), keys[500:501]), ErrDiskFull)

		require.NoError(t, syncWithFreeBytes(1<<40, keys[3:500]))
		requireKeys(t, store, keys[3:500])
	})
}

func TestReplicatedStoreDetachesOnFullDisk(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		time.Sleep(time.Minute)
		require.NoError(t, errors.Join(store.SetHistory("history"), store.Close()))
		var hasSpace atomic.Bool
		disk.freeBytes.Store(0)
		disk.failOperations(func(operation errorfs.Op) bool {
			hasSpace.CompareAndSwap(false, operation.Kind == errorfs.OpRemove && strings.Contains(operation.Path, "/spare/"))
			return operation.Kind == errorfs.OpCreate && !hasSpace.Load()
		})
		store, err := Open(testPath, Options{FS: disk, limits: tinyLimits})
		require.NoError(t, err)
		reservedFileNames, err := disk.List(disk.PathJoin(testPath, "spare"))
		require.NoError(t, err)
		require.Len(t, reservedFileNames, 4)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		saved, _, err := ReadReplication(disk, testPath)
		require.NoError(t, err)
		require.True(t, saved.IsDetached)
		require.NoError(t, store.Delete(t.Context(), keys[:1]))
		requireKeys(t, store, keys[1:500])
	})
}
