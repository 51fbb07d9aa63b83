package keystore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// getHashedKeys returns 1,500 sha2-256 multihashes in the first two partitions and the last one.
var getHashedKeys = sync.OnceValue(func() (keys [][]byte) {
	for index := 0; len(keys) < 1500; index++ {
		if key := makeKey(index); locateKeyPartition(key) < 2 || locateKeyPartition(key) == base.PartitionCount-1 {
			keys = append(keys, key)
		}
	}
	return keys
})

func locateKeyPartition(key []byte) base.Partition {
	return wholeLayout.LocatePartition(keyspace.Locate(key))
}

// selectPartition returns the keys of a partition, in keyspace order.
func selectPartition(keys [][]byte, index base.Partition) [][]byte {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return locateKeyPartition(key) != index })
	slices.SortFunc(keys, func(a, b []byte) int { return int(keyspace.Locate(a)) - int(keyspace.Locate(b)) })
	return keys
}

func runWithManualFlushes(t *testing.T, test func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte)) {
	keys := getHashedKeys()
	synctest.Test(t, func(t *testing.T) {
		disk := newFaultyDisk(vfs.NewCrashableMem())
		test(t, disk, openStore(t, disk, manualLimits), keys)
	})
}

func flushAndClose(t *testing.T, store *Store) {
	flushAllPartitions(t, store)
	require.NoError(t, store.Close())
}

func repairStore(t *testing.T, fs vfs.FS, acceptsLoss bool) *Store {
	_, err := Repair(t.Context(), testPath, Options{FS: fs, limits: manualLimits}, acceptsLoss)
	require.NoError(t, err)
	return openStore(t, fs, manualLimits)
}

func TestRevivedGarbageRowIsNotDrained(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceAcrossFlush(t, store, "collection", keys, nil)
		flushAndClose(t, store)
		damagePattern(t, disk, "collection", 0)
		store = openStore(t, disk, manualLimits)
		require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
		lostCount := countDamagedKeys(t, store, keys)
		require.NoError(t, store.Close())

		store = repairStore(t, disk, true)
		require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
		require.EqualValues(t, len(keys)-lostCount, store.Usage().Keys)
	})
}

// loseDatasetRow leaves a closed store with 100 plain keys, and a dataset of the other keys whose row is damaged.
func loseDatasetRow(t *testing.T, store *Store, keys [][]byte) {
	require.NoError(t, store.Put(t.Context(), keys[:100]))
	replaceDataset(t, store, "collection", keys[100:])
	flushAndClose(t, store)
	damagePattern(t, store.root.FS, "collection", 0)
}

func TestSyncCountsAndGuardsKeysOfLostDatasets(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		loseDatasetRow(t, store, keys)
		store = openStore(t, disk, manualLimits)
		plan, err := store.Reconciler().Plan(t.Context(), streamKeys(keys[:100]), reconcile.Attempt{})
		require.NoError(t, err)
		require.ErrorIs(t, plan.CheckGuards(reconcile.Guards{}), catalog.ErrShortInput)
		plan.Close()

		kept := syncCounted(t, store, keys[:100], true)
		require.Greater(t, kept.Held, int64(1000))
		require.NotEmpty(t, store.ListDamage())
		require.Equal(t, kept.Held, syncCounted(t, store, keys[:100], false).Removed)
		requireKeys(t, store, keys[:100])
		require.Empty(t, store.ListDamage())
	})
}

func TestSyncKeepsDamageFoundAfterItsComparison(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Put(t.Context(), keys))
		flushAllPartitions(t, store)
		var damageOnce sync.Once
		store.yieldBulk = func() {
			// In virtual time, the delay keeps the comparisons of the first two partitions ahead of that of the last.
			time.Sleep(time.Millisecond)
			if progress, _ := store.Reconciler().GetProgress(); progress.Phase == reconcile.Comparing && progress.PhaseShare >= 127.0/128 {
				damageOnce.Do(func() {
					damagePattern(t, disk, string(selectPartition(keys, 1)[0][2:]), 0)
					require.Error(t, store.Backup(t.Context(), "/backup"))
					time.Sleep(time.Millisecond)
				})
			}
		}
		_, err := syncKeys(t.Context(), store, streamKeys(keys), nil)
		require.NoError(t, err)
		require.NotZero(t, countDamagedKeys(t, store, keys))
		requireSyncHeals(t, store, keys)
	})
}

func TestRepairReportsLostTableWithEqualCounts(t *testing.T) {
	for fault, expectedCount := range map[string]int{"deletion": 2, "damaged block": 2, "damaged footer": 0} {
		runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
			keys, other := selectPartition(keys, 1), selectPartition(keys, 0)[:1]
			require.NoError(t, store.Put(t.Context(), keys[1:]))
			flushAllPartitions(t, store)
			require.NoError(t, errors.Join(store.Put(t.Context(), keys[:1]), store.Delete(t.Context(), keys[1:2])))
			flushAllPartitions(t, store)
			require.NoError(t, store.Put(t.Context(), other))
			flushAndClose(t, store)
			switch paths, files := listTablesWith(t, disk, string(keys[0][2:])); fault {
			case "deletion":
				require.NoError(t, disk.Remove(paths[0]))
			case "damaged block":
				damagePattern(t, disk, string(keys[0][2:]), 0)
			case "damaged footer":
				flipBit(t, disk, paths[0], 8*len(files[paths[0]])-1)
			}
			require.Equal(t, expectedCount, countDamagedKeys(t, repairStore(t, disk, false), slices.Concat(keys[:1], keys[2:], other)), fault)
		})
	}
}

func TestDamagedCopyDoesNotReviveDenials(t *testing.T) {
	for age := range catalog.DenialRanges {
		runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
			allowed := makeKeys(1_000_000, 3)
			_, denyErr := store.Catalog().Deny(t.Context(), allowed, catalog.DenialOptions{DeniedAt: time.Now()})
			require.NoError(t, errors.Join(denyErr, store.Put(t.Context(), keys)))
			flushAllPartitions(t, store)
			_, err := store.Catalog().Allow(t.Context(), allowed, catalog.DenialOptions{})
			require.NoError(t, err)
			flushAndClose(t, store)
			damagePattern(t, disk, string(allowed[0][2:]), age)
			store = openStore(t, disk, manualLimits)
			require.NotEmpty(t, store.ListDamage())
			requireSyncHeals(t, store, slices.Concat(keys, allowed))
			requireDenials(t, openStore(t, disk.cutPower(0, 0), manualLimits), nil)
		})
	}
}

func TestLostCopyOfDenialsIsRestored(t *testing.T) {
	for age := range catalog.DenialRanges {
		runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
			denied := makeKeys(1_000_000, 3)
			_, err := store.Catalog().Deny(t.Context(), denied, catalog.DenialOptions{DeniedAt: time.Now()})
			require.NoError(t, errors.Join(err, store.Put(t.Context(), keys)))
			flushAndClose(t, store)
			damagePattern(t, disk, string(denied[0][2:]), age)
			requireDenials(t, repairStore(t, disk.cutPower(100, 0), true), denied)

			store = openStore(t, disk.cutPower(100, 0), manualLimits)
			require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
			requireDenials(t, store, denied)

			store = openStore(t, disk, manualLimits)
			requireSyncHeals(t, store, keys)
			requireDenials(t, store, denied)
		})
	}
}

func TestAcceptedLossLeavesNoUnremovableKey(t *testing.T) {
	for _, losesDatasetRow := range []bool{true, false} {
		runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
			if loseDatasetRow(t, store, keys); !losesDatasetRow {
				damagePattern(t, disk, "bollection", 0) // This restores the bit.
				damagePattern(t, disk, string(selectPartition(keys, 1)[200][2:]), 0)
			}
			store = repairStore(t, disk, true)
			require.Empty(t, store.ListDamage())
			result, err := store.Catalog().PutDataset(t.Context(), "collection", streamKeys(keys[100:]), catalog.DatasetOptions{})
			require.NoError(t, err)
			require.EqualValues(t, len(keys)-100, result.Keys)
			_, err = store.Catalog().RemoveDataset(t.Context(), "collection")
			require.NoError(t, errors.Join(err, store.Delete(t.Context(), keys)))
			requireKeys(t, store, nil)
		})
	}
}

func TestRemovalFindsKeysOfLostManifest(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "collection", keys[:200])
		prefix := []byte{0, manifestRow, 1, 1}
		position := keyspace.Position(xxhash.Sum64(prefix))
		rows, err := readCatalog(store, keyspace.Range{First: position, Last: position}, prefix)
		require.NoError(t, err)
		flushAndClose(t, store)
		damagePattern(t, disk, string(rows.Key(0)[len(prefix):]), 0)
		store = openStore(t, disk, manualLimits)
		result, err := store.Catalog().RemoveDataset(t.Context(), "collection")
		require.NoError(t, err)
		require.EqualValues(t, 200, result.Removed)
		requireKeys(t, store, nil)
	})
}

func TestUploadThatPredatesDamageKeepsItReported(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		_, err := store.Catalog().PutDataset(t.Context(), "collection", func(yield func([]byte, error) bool) {
			streamKeys(keys)(yield)
			flushAllPartitions(t, store)
			damagePattern(t, disk, string(selectPartition(keys[:1000], 1)[200][2:]), 0)
			require.Error(t, store.Backup(t.Context(), "/backup"))
			synctest.Wait()
			syncCounted(t, store, nil, false)
		}, catalog.DatasetOptions{Replace: true})
		require.NoError(t, err)
		require.NotZero(t, countDamagedKeys(t, store, keys))
	})
}

func TestGenerationIDIsNotReused(t *testing.T) {
	for name, restart := range map[string]func(*testing.T, *faultyDisk, *Store) *Store{
		"clean stop": func(t *testing.T, disk *faultyDisk, store *Store) *Store {
			require.NoError(t, store.Close())
			return openStore(t, disk, manualLimits)
		},
		"power loss": func(t *testing.T, disk *faultyDisk, _ *Store) *Store {
			return openStore(t, disk.cutPower(0, 0), manualLimits)
		},
		"power loss after a flush": func(t *testing.T, disk *faultyDisk, store *Store) *Store {
			flushAllPartitions(t, store)
			return openStore(t, disk.cutPower(0, 0), manualLimits)
		},
		"lost checkpoint": func(t *testing.T, disk *faultyDisk, store *Store) *Store {
			require.NoError(t, errors.Join(store.Close(), store.root.RemoveFile(checkpointName)))
			return repairStore(t, disk, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
				replaceDataset(t, store, "a", keys[:1])
				_, err := store.Catalog().RemoveDataset(t.Context(), "a")
				require.NoError(t, err)
				require.GreaterOrEqual(t, restart(t, disk, store).catalog.SkipIDs(0), catalog.ID(1))
			})
		})
	}
}

// testdata/format2 was written by commit 8a274e8, with manualLimits. Its log holds two manifest rows of one reused
// generation ID, which that commit could not flush.
func TestFormat2StoreOpensWholeAndFlushes(t *testing.T) {
	keys := getHashedKeys()
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		_, err := vfs.Clone(vfs.Default, fs, "testdata/format2", testPath)
		require.NoError(t, err)
		expected := reference{plain: newKeySet(keys[2:100]), denied: newKeySet(keys[:2]), datasets: map[string]keySet{
			"collection": newKeySet(keys[90:130]), "roots": newKeySet(selectPartition(keys[200:], 1)[:2]),
		}}
		for range 2 {
			store := openStore(t, fs, manualLimits)
			require.Equal(t, expected.describe(), readCatalogState(t, store))
			require.Equal(t, map[string]string{"cursor": "7"}, readState(t, store))
			require.Empty(t, store.ListDamage())
			flushAndClose(t, store)
		}
	})
}

func TestDamagedBlockLosesNoKey(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Put(t.Context(), keys))
		flushAndClose(t, store)
		damagePattern(t, disk, string(keys[0][2:]), 0)
		var violation error
		if lostCount := countDamagedKeys(t, openStore(t, disk, manualLimits), keys); lostCount > 0 {
			violation = fmt.Errorf("one flipped bit lost %d keys", lostCount)
		}
		expectfail.Check(t, "KB6", violation)
	})
}

func TestEarlierDamageDoesNotEndDenialsOfLostTable(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		denied, earlier := makeKeys(1_000_000, 3), []Damage{{Last: wholeLayout.GetRange(base.Partition(0)).Last, Cause: "tables/000001.sst"}}
		require.NoError(t, store.checkpoint.update(func(next *checkpoint) { next.addDamage(earlier, 0) }))
		_, err := store.Catalog().Deny(t.Context(), denied, catalog.DenialOptions{DeniedAt: time.Now()})
		require.NoError(t, errors.Join(err, store.Put(t.Context(), keys)))
		flushAndClose(t, store)
		paths, _ := listTablesWith(t, disk, string(denied[0][2:]))
		require.NoError(t, disk.Remove(paths[1]))
		store = repairStore(t, disk, false)
		require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
		requireDenials(t, store, denied)
	})
}
