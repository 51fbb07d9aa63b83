package keystore

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestRestartsOnFullDiskContinueInOneReservedFile(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Put(t.Context(), keys[:20]))
		flushAllPartitions(t, store)
		fillDisk(disk)
		for key := range slices.Chunk(keys[:8], 1) {
			require.NoError(t, store.Delete(t.Context(), key))
			require.NoError(t, store.Close())
			store = openStore(t, disk, manualLimits)
		}
		requireKeys(t, openStore(t, disk.cutPower(0, 0), manualLimits), keys[8:20])
	})
}

func TestCallsWithoutNewKeysUseReserve(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[500:540])
		disk.freeBytes.Store(uint64(tinyLimits.bufferBytes))
		require.ErrorIs(t, store.Put(t.Context(), keys[539:541]), ErrDiskFull)
		_, err := syncKeys(t.Context(), store, streamKeys(keys[50:500]), nil)
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), keys[500:510]))
		replaceDataset(t, store, "a", keys[510:530])
		requireKeys(t, store, keys[50:530])
	})
}

func TestIdleStoreNoticesFullDisk(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, _ [][]byte) {
		time.Sleep(time.Hour)
		disk.freeBytes.Store(0)
		time.Sleep(20 * time.Second)
		require.True(t, store.Usage().Overloaded)
	})
}

func TestPutLeavesReservedFilesToRemovals(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		time.Sleep(time.Minute)
		disk.failOperations(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpCreate })
		savedCount, err := putUntilError(t, store, keys)
		require.ErrorIs(t, err, ErrDiskFull)
		require.NoError(t, store.Delete(t.Context(), keys[:1]))
		require.True(t, store.Usage().Overloaded)
		disk.clearFaults()
		time.Sleep(3 * retryDelay)
		require.NoError(t, store.Put(t.Context(), keys[savedCount:][:1]))
		requireKeys(t, store, keys[1:savedCount+1])
	})
}
