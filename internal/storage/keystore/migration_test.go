package keystore

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// runWithFormat1Disk runs test with a copy of testdata/format1, whose keys are keys[25:805].
func runWithFormat1Disk(t *testing.T, test func(t *testing.T, disk *faultyDisk, keys [][]byte)) {
	keys := getSkewedKeys()
	synctest.Test(t, func(t *testing.T) {
		disk := newFaultyDisk(vfs.NewCrashableMem())
		_, err := vfs.Clone(vfs.Default, disk, "testdata/format1", testPath)
		require.NoError(t, err)
		test(t, disk.cutPower(100, 0), keys)
	})
}

// refuseNewFiles fills disk, but leaves the blocks of its files writable.
func refuseNewFiles(disk *faultyDisk) {
	disk.freeBytes.Store(0)
	disk.failOperations(func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpMkdirAll
	})
}

func TestFormat1StoreMigratesAfterItsDiskHasFilled(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithFormat1Disk(t, func(t *testing.T, disk *faultyDisk, keys [][]byte) {
			store := openStore(t, disk, manualLimits)
			synctest.Wait()
			if refuseNewFiles(disk); isRestarted {
				disk = disk.cutPower(100, 0)
				refuseNewFiles(disk)
				store = openStore(t, disk, manualLimits)
			}
			require.NoError(t, store.Delete(t.Context(), keys[25:26]))
			_, err := store.Catalog().Deny(t.Context(), keys[26:27], catalog.DenialOptions{DeniedAt: time.Now()})
			require.NoError(t, err)
			store = openStore(t, disk.cutPower(0, 0), manualLimits)
			requireKeys(t, store, keys[27:805])
			requireDenials(t, store, keys[26:27])
			version, err := store.opener.readFormat()
			require.NoError(t, err)
			require.Equal(t, plainFormatVersion, version)
		})
	}
}

func TestFormat1StoreThatIsFirstOpenedOnFullDiskAcceptsRemovals(t *testing.T) {
	runWithFormat1Disk(t, func(t *testing.T, disk *faultyDisk, keys [][]byte) {
		refuseNewFiles(disk)
		store := openStore(t, disk, manualLimits)
		err := store.Delete(t.Context(), keys[25:26])
		require.True(t, err == nil || errors.Is(err, syscall.ENOSPC), err)
		expectfail.Check(t, "STORE-22", err)

		disk.clearFaults()
		require.NoError(t, store.Delete(t.Context(), keys[25:26]))
		requireKeys(t, store, keys[26:805])
	})
}
