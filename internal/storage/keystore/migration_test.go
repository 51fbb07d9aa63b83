package keystore

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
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

// The disk fails from one write on, and then loses power. That covers the first manifest, the merges of the Pebble tables and the removal of Pebble's files.
func TestPebbleTablesAreReplacedDespitePowerLoss(t *testing.T) {
	for step, isComplete := int64(0), false; !isComplete; step++ {
		runWithFormat1Disk(t, func(t *testing.T, disk *faultyDisk, keys [][]byte) {
			store := openStore(t, disk, manualLimits)
			expectedState := readState(t, store)
			synctest.Wait()
			var writeCount atomic.Int64
			disk.failOperations(func(operation errorfs.Op) bool {
				return isWrite(operation) && !strings.Contains(operation.Path, filterDirectory) && writeCount.Add(1) > 3*step
			})
			_ = store.WriteState(map[string][]byte{"cursor": []byte("7")})
			synctest.Wait()
			isComplete = writeCount.Load() <= 3*step
			requireKeys(t, store, keys[25:805])

			disk = disk.cutPower(50, uint64(step))
			store = openStore(t, disk, manualLimits)
			requireNoDuplicates(t, store, keys[25:805])
			require.Equal(t, expectedState, readState(t, store))
			require.NoError(t, store.WriteState(map[string][]byte{"cursor": []byte("7")}))
			flushAllPartitions(t, store)
			require.Equal(t, expectedState, readState(t, store))
			requireNoDuplicates(t, store, keys[25:805])
			names, err := disk.List(store.root.Join(tableDirectory))
			require.NoError(t, err)
			require.Len(t, names, len(store.tables.ListFiles())+1)
			require.False(t, slices.ContainsFunc(names, regexp.MustCompile(`^\d+\.sst$`).MatchString), "a Pebble table remains among %v", names)
			version, err := store.opener.readFormat()
			require.NoError(t, err)
			require.Equal(t, formatVersion, version)
		})
	}
}

func TestBadSectorInPebbleTableStopsNeitherWritesNorRepair(t *testing.T) {
	runWithFormat1Disk(t, func(t *testing.T, disk *faultyDisk, keys [][]byte) {
		store := openStore(t, disk, manualLimits)
		synctest.Wait()
		unreadable := selectPartition(keys[200:300], 1)[0]
		breakSectorOfKey(t, disk, unreadable)
		require.NoError(t, store.Put(t.Context(), keys[805:900]))
		flushAllPartitions(t, store)
		skipped := newKeySet(keys[25:900]).subtract(listAnnouncedKeys(t, store, 0))
		require.True(t, skipped[string(unreadable)])
		require.Empty(t, skipped.subtract(newKeySet(selectPartition(keys, 1))))
		require.Empty(t, store.ListDamage())
		require.NoError(t, store.Close())

		store = repairStore(t, disk, false)
		lostCount := countDamagedKeys(t, store, keys[25:900])
		require.True(t, 0 < lostCount && lostCount <= 220, "%d keys are lost", lostCount)
		requireSyncHeals(t, store, keys[25:900])
	})
}
