package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// blockFirstOperation blocks the first operation that matches accepts, until the test calls resume.
func blockFirstOperation(t *testing.T, disk *faultyDisk, matches func(errorfs.Op) bool) (isBlocked *atomic.Bool, resume func()) {
	resumed, isBlocked := make(chan struct{}), new(atomic.Bool)
	disk.failOperations(func(operation errorfs.Op) bool {
		if matches(operation) && !isBlocked.Swap(true) {
			<-resumed
		}
		return false
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return isBlocked, resume
}

// createsTableFor matches the creation of a table by a "flush", a "merge" or a "salvage".
func createsTableFor(purpose string) func(errorfs.Op) bool {
	return func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpCreate && filepath.Ext(operation.Path) == ".sst" && strings.HasPrefix(filepath.Base(operation.Path), purpose)
	}
}

// requireNoDuplicates checks that a Put of the saved keys finds each of them.
func requireNoDuplicates(t *testing.T, store *Store, saved [][]byte) {
	t.Helper()
	counts, err := store.PutAdmitted(t.Context(), saved, nil)
	require.NoError(t, err)
	require.Zero(t, counts.Changed)
	requireKeys(t, store, saved)
}

func TestSlowFlushDoesNotHoldUpOtherPartitions(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		isBlocked, resume := blockFirstOperation(t, disk, createsTableFor("flush"))
		added := makeKeys(0, 600)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for batch := range slices.Chunk(added, 10) {
			require.NoError(t, store.Put(ctx, batch))
		}
		require.True(t, isBlocked.Load())
		requireNoDuplicates(t, openStore(t, disk.cutPower(0, 0), tinyLimits), slices.Concat(keys[:500], added))
		resume()
	})
}

func TestCompactionAfterRemovalsDoesNotHoldUpWrites(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Put(t.Context(), keys[:1000]))
		flushAllPartitions(t, store)
		fullSize := store.Usage().DiskBytes
		isBlocked, resume := blockFirstOperation(t, disk, createsTableFor("merge"))
		require.NoError(t, store.Delete(t.Context(), keys[10:1000]))
		flushAllPartitions(t, store)
		require.True(t, isBlocked.Load())
		require.NoError(t, store.Put(t.Context(), keys[1000:1010]))
		flushAllPartitions(t, store)
		require.Zero(t, store.view.Load().BufferedBytes)
		resume()
		time.Sleep(time.Minute)
		require.Less(t, store.Usage().DiskBytes, fullSize)
		requireNoDuplicates(t, store, slices.Concat(keys[:10], keys[1000:1010]))
	})
}

// Without merges each flush would add a table, and each table costs every scan a read.
func TestFlushesWaitForSlowMergesButNotForFailingOnes(t *testing.T) {
	for _, isFailing := range []bool{false, true} {
		runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
			resumed := make(chan struct{})
			disk.failOperations(func(operation errorfs.Op) bool {
				isMerge := createsTableFor("merge")(operation)
				if isMerge && !isFailing {
					<-resumed
				}
				return isMerge && isFailing
			})
			// Deleting and saving the same keys again makes any number of flushes.
			own, err := selectPartition(keys[500:], 1)[:100], error(nil)
			for round := 0; round < 60 && err == nil; round++ {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				err = cmp.Or(store.Put(ctx, own), store.Delete(ctx, own))
				synctest.Wait()
				cancel()
			}
			tableCount := countTables(store, 1)
			close(resumed)
			if isFailing {
				require.NoError(t, err)
				require.Greater(t, tableCount, 45)
			} else {
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Less(t, tableCount, 45)
			}
			disk.clearFaults()
			require.NoError(t, store.Put(t.Context(), own))
			time.Sleep(time.Minute)
			require.Less(t, countTables(store, 1), 10)
			requireNoDuplicates(t, openStore(t, disk.cutPower(0, 0), tinyLimits), slices.Concat(keys[:500], own))
		})
	}
}

func TestMergeWaitsUntilItFitsTheDisk(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		own := selectPartition(keys, 1)
		require.NoError(t, store.Put(t.Context(), own))
		flushAllPartitions(t, store)
		disk.freeBytes.Store(10 << 10)
		require.NoError(t, store.Delete(t.Context(), own[100:]))
		flushAllPartitions(t, store)
		time.Sleep(time.Minute)
		require.Equal(t, 2, countTables(store, 1))
		// This is room for the result, but not for the inputs.
		disk.freeBytes.Store(50 << 10)
		time.Sleep(time.Minute)
		require.Equal(t, 1, countTables(store, 1))
		requireKeys(t, store, own[:100])
	})
}

func TestWritesGoOnDuringSalvage(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		own := selectPartition(keys, 1)
		require.NoError(t, store.Put(t.Context(), own[:400]))
		flushAndClose(t, store)
		damagePattern(t, disk, string(own[0][2:]), 0)
		store = openStore(t, disk, manualLimits)
		require.NoError(t, store.Put(t.Context(), own[400:420]))
		isBlocked, resume := blockFirstOperation(t, disk, createsTableFor("salvage"))
		go func() { _, _, _ = store.Get(own[0]) }()
		synctest.Wait()
		require.True(t, isBlocked.Load())

		others := selectPartition(keys, 0)
		require.NoError(t, errors.Join(store.Put(t.Context(), own[420:450]), store.Delete(t.Context(), own[410:430]), store.Put(t.Context(), others)))
		expected, interrupted := slices.Concat(own[:410], own[430:450], others), disk.cutPower(0, 0)
		resume()
		synctest.Wait()
		for _, checked := range []*Store{store, openStore(t, disk.cutPower(0, 0), manualLimits), openStore(t, interrupted, manualLimits)} {
			lostCount := countDamagedKeys(t, checked, expected)
			require.True(t, 0 < lostCount && lostCount <= 220, "%d keys are lost, expected those of one block", lostCount)
			counts, err := checked.PutAdmitted(t.Context(), slices.Concat(own[400:410], own[430:450]), nil)
			require.NoError(t, err)
			require.Zero(t, counts.Changed, "the keys that were saved since the flush must survive")
			requireSyncHeals(t, checked, expected)
		}
	})
}

// The salvage revives a key whose deletion is unreadable. A Put during the salvage does not see that row, because the key has no fingerprint.
func TestPutDuringSalvageDoesNotDuplicateRevivedKey(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		own := selectPartition(keys, 1)
		require.NoError(t, store.Put(t.Context(), own[:400]))
		flushAllPartitions(t, store)
		require.NoError(t, store.Delete(t.Context(), own[:10]))
		flushAndClose(t, store)
		require.NoError(t, disk.RemoveAll(store.root.Join(filterDirectory)))
		store = openStore(t, disk, manualLimits)
		synctest.Wait()
		damagePattern(t, disk, string(own[0][2:]), 0)
		isBlocked, resume := blockFirstOperation(t, disk, createsTableFor("salvage"))
		go func() { _ = store.VerifyTables(t.Context()) }()
		synctest.Wait()
		require.True(t, isBlocked.Load())
		require.NoError(t, store.Put(t.Context(), own[:5]))
		resume()
		synctest.Wait()

		requireKeys(t, store, own[:400])
		require.NoError(t, store.Delete(t.Context(), own[:10]))
		flushAllPartitions(t, store)
		requireKeys(t, store, own[10:400])
	})
}

// Each copy of the disk is taken within a flush, a merge or rebuild of fingerprints, or a compaction.
func TestPowerLossDuringBackgroundWorkLosesNoKey(t *testing.T) {
	keys := getSkewedKeys()[8:1208]
	synctest.Test(t, func(t *testing.T) {
		type crash struct {
			disk *faultyDisk
			// savedCount keys were saved, and the first deletedCount of them deleted again.
			savedCount, deletedCount int
		}
		disk := newFaultyDisk(vfs.NewCrashableMem())
		store := openStore(t, disk, tinyLimits)
		var mutex sync.Mutex
		var crashes []crash
		var current crash
		operationCount := 0
		disk.failOperations(func(operation errorfs.Op) bool {
			mutex.Lock()
			defer mutex.Unlock()
			// MemFS holds a lock during a link.
			if isWrite(operation) && operation.Kind != errorfs.OpLink && !strings.Contains(operation.Path, logDirectory) {
				if operationCount++; operationCount%10 == 0 {
					crashes = append(crashes, crash{disk.cutPower(operationCount%3*50, uint64(operationCount)), current.savedCount, current.deletedCount})
				}
			}
			return false
		})
		const batchSize = 60
		for first := 0; first < len(keys); first += batchSize {
			next := crash{savedCount: first + batchSize, deletedCount: max(0, first-300)}
			require.NoError(t, errors.Join(store.Put(t.Context(), keys[first:next.savedCount]), store.Delete(t.Context(), keys[current.deletedCount:next.deletedCount])))
			mutex.Lock()
			current = next
			mutex.Unlock()
		}
		require.NoError(t, store.Close())
		require.Greater(t, len(crashes), 30)
		for _, crashed := range crashes {
			restarted := openStore(t, crashed.disk, manualLimits)
			// The calls in progress may or may not have taken effect.
			kept := keys[min(crashed.deletedCount+batchSize, crashed.savedCount):crashed.savedCount]
			require.NoError(t, restarted.Delete(t.Context(), slices.Concat(keys[crashed.deletedCount:][:batchSize], keys[crashed.savedCount:])))
			requireNoDuplicates(t, restarted, kept)
			require.NoError(t, restarted.Close())
		}
	})
}

func TestBloomFiltersAreReplacedDespitePowerLoss(t *testing.T) {
	for step, isComplete := int64(0), false; !isComplete; step++ {
		runWithFormat1Disk(t, func(t *testing.T, disk *faultyDisk, keys [][]byte) {
			var writeCount atomic.Int64
			disk.failOperations(func(operation errorfs.Op) bool {
				return isWrite(operation) && strings.Contains(operation.Path, filterDirectory) && writeCount.Add(1) > step
			})
			store := openStore(t, disk, manualLimits)
			synctest.Wait()
			isComplete = writeCount.Load() <= step
			requireNoDuplicates(t, store, keys[25:805])

			disk = disk.cutPower(50, uint64(step))
			store = openStore(t, disk, manualLimits)
			requireNoDuplicates(t, store, keys[25:805])
			synctest.Wait()
			requireNoDuplicates(t, store, keys[25:805])
			names, err := disk.List(store.root.Join(filterDirectory))
			require.NoError(t, err)
			require.ElementsMatch(t, store.fingerprints.ListNames(), names)
			absent, err := locateKeys(keyspace.Prefix{}, selectPartition(keys[1000:], 0))
			require.NoError(t, err)
			require.Empty(t, store.fingerprints.FindCandidates(0, absent))
		})
	}
}

func TestStoresShareMemoryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, fs, keys := NewMemoryBudget(DefaultMemoryBytes/4096), vfs.NewMem(), getSkewedKeys()
		var stores []*Store
		for index := range 4 {
			store, err := Open(fmt.Sprint("/", index), Options{FS: fs, Memory: budget})
			require.NoError(t, err)
			defer store.Close()
			stores = append(stores, store)
		}
		putInBatches(t, stores[0], keys[:700], 100)
		synctest.Wait()
		require.Greater(t, stores[0].view.Load().BufferedBytes, budget.bufferBytes/2, "a store may use what the others leave")
		for _, store := range stores[1:] {
			putInBatches(t, store, slices.Concat(keys, keys), 100)
			requireKeys(t, store, keys)
			synctest.Wait()
			usedBytes, _ := budget.measureBuffers()
			require.LessOrEqual(t, usedBytes, budget.bufferBytes)
			require.LessOrEqual(t, budget.batches.size, budget.batches.capacity)
		}
		requireKeys(t, stores[0], keys[:700])
		putInBatches(t, stores[3], keys[:1500], 1)
		synctest.Wait()
		require.Positive(t, stores[3].fingerprints.GetFilterBytes())
		time.Sleep(2 * settleDelay)
		for _, store := range stores {
			require.Zero(t, store.fingerprints.GetFilterBytes(), "an idle store holds no filter")
			require.NoError(t, store.Close())
		}
		require.Zero(t, budget.batches.size)
	})
}

func TestBackupSucceedsWithoutFingerprintFiles(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.root.Child(filterDirectory).RemoveFile(store.fingerprints.ListNames()[0]))
		require.NoError(t, store.Backup(t.Context(), "/backup"))
		restored, err := Open("/backup", Options{FS: disk})
		require.NoError(t, err)
		defer restored.Close()
		requireNoDuplicates(t, restored, keys[:500])
	})
}
