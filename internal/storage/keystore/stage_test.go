package keystore

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// restartAfterPowerLoss returns the store on what disk would keep, once its cleanup has ended.
func restartAfterPowerLoss(t *testing.T, disk *faultyDisk) (*faultyDisk, *Store) {
	disk = disk.cutPower(0, 0)
	store := openStore(t, disk, manualLimits)
	require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
	return disk, store
}

func countCatalogRows(t *testing.T, store *Store) (count int) {
	for index := range base.Partition(base.PartitionCount) {
		rows, err := readCatalog(store, store.layout.GetRange(index), nil)
		require.NoError(t, err)
		count += rows.Len()
	}
	return count
}

func TestOnlyADecisionEndsAStagedGeneration(t *testing.T) {
	for decision, expected := range map[catalog.Decision][2]int{catalog.Accept: {200, 500}, catalog.Abort: {0, 300}, catalog.Remove: {0, 0}} {
		runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
			ctx := t.Context()
			replaceDataset(t, store, "a", keys[:300])
			result, err := store.Catalog().Stage(ctx, "a", 7, streamKeys(keys[200:500]), catalog.DatasetOptions{Version: "seventh"})
			require.NoError(t, err)
			require.Equal(t, catalog.DatasetResult{Keys: 300, Added: 200}, result)

			disk, store = restartAfterPowerLoss(t, disk)
			requireKeys(t, store, keys[:500])
			require.Equal(t, newKeySet(keys[:300]), readDatasetKeys(t, store, "a"))
			require.Empty(t, maps.Collect(store.Catalog().FindDatasets(keys[400])), "a staged key has a dataset")
			_, err = store.Catalog().Decide(t.Context(), "a", 8, catalog.Abort)
			require.ErrorIs(t, err, catalog.ErrGenerationPending)
			require.ErrorContains(t, err, "generation 7")
			_, addErr := store.Catalog().PutDataset(ctx, "a", streamKeys(keys[:1]), catalog.DatasetOptions{})
			_, removeErr := store.Catalog().RemoveDataset(ctx, "a")
			_, stageErr := store.Catalog().Stage(ctx, "a", 8, streamKeys(keys[:1]), catalog.DatasetOptions{})
			for _, err := range []error{addErr, removeErr, stageErr} {
				require.ErrorIs(t, err, catalog.ErrGenerationPending)
			}
			// A late copy of the call must not undo the stage.
			_, err = store.Catalog().Stage(ctx, "a", 7, streamKeys(nil), catalog.DatasetOptions{})
			require.NoError(t, err)

			for range 2 {
				result, err = store.Catalog().Decide(ctx, "a", 7, decision)
				require.NoError(t, err)
				require.EqualValues(t, expected[1]-expected[0], result.Keys)
				requireKeys(t, store, keys[expected[0]:expected[1]])
				disk, store = restartAfterPowerLoss(t, disk)
			}
			for _, generation := range []uint64{6, 7} {
				_, err = store.Catalog().Stage(ctx, "a", generation, streamKeys(keys[600:700]), catalog.DatasetOptions{})
				require.ErrorIs(t, err, catalog.ErrGenerationDecided)
			}
			_, err = store.Catalog().Decide(ctx, "a", 7, (decision+1)%3)
			require.ErrorIs(t, err, catalog.ErrGenerationDecided)
			_, err = store.Catalog().Decide(ctx, "a", 8, catalog.Remove)
			require.NoError(t, err)
			requireKeys(t, store, nil)
			require.Equal(t, 1, countCatalogRows(t, store), "only the last decision remains")
		})
	}
}

func TestAbortRefusesEarlierAndLaterWritesOfItsGeneration(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		resume, stalled := make(chan struct{}), make(chan error)
		go func() {
			_, err := store.Catalog().Stage(t.Context(), "a", 1, stallAfter(keys[:300], resume), catalog.DatasetOptions{})
			stalled <- err
		}()
		synctest.Wait()
		require.Positive(t, store.Usage().Keys)
		_, firstErr := store.Catalog().Decide(t.Context(), "a", 1, catalog.Abort)
		_, secondErr := store.Catalog().Decide(t.Context(), "b", 1, catalog.Abort)
		require.NoError(t, errors.Join(firstErr, secondErr))
		close(resume)
		require.ErrorIs(t, <-stalled, catalog.ErrGenerationDecided)
		_, err := store.Catalog().Stage(t.Context(), "b", 1, streamKeys(keys), catalog.DatasetOptions{})
		require.ErrorIs(t, err, catalog.ErrGenerationDecided)
		requireKeys(t, store, nil)
	})
}

func TestInterruptedStageIsRepeatedButNotAccepted(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[:100])
		batchCount := 0
		_, err := store.Catalog().Stage(t.Context(), "a", 1, streamKeys(keys[50:500]), catalog.DatasetOptions{Admit: func(int) error {
			if batchCount++; batchCount > 2 {
				return ErrOverloaded
			}
			return nil
		}})
		require.ErrorIs(t, err, ErrOverloaded)
		_, store = restartAfterPowerLoss(t, disk)
		require.EqualValues(t, 100+2*manualLimits.syncBatchKeys, store.Usage().Keys)
		_, err = store.Catalog().Decide(t.Context(), "a", 1, catalog.Accept)
		require.ErrorIs(t, err, catalog.ErrNotStaged)

		_, stageErr := store.Catalog().Stage(t.Context(), "a", 1, streamKeys(keys[90:200]), catalog.DatasetOptions{})
		_, err = store.Catalog().Decide(t.Context(), "a", 1, catalog.Accept)
		require.NoError(t, errors.Join(stageErr, err))
		requireKeys(t, store, keys[90:200])
	})
}

func TestDenialLogEntryIsAppliedOnce(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		ctx := t.Context()
		_, denyErr := store.Catalog().Deny(ctx, keys[:2], catalog.DenialOptions{DeniedAt: time.Now(), LogIndex: 1})
		_, allowErr := store.Catalog().Allow(ctx, keys[:1], catalog.DenialOptions{LogIndex: 2})
		flushAllPartitions(t, store)
		_, emptyErr := store.Catalog().Deny(ctx, nil, catalog.DenialOptions{LogIndex: 5})
		require.NoError(t, errors.Join(denyErr, allowErr, emptyErr, store.Put(ctx, keys[:3])))

		_, store = restartAfterPowerLoss(t, disk)
		_, err := store.Catalog().Deny(ctx, keys[:2], catalog.DenialOptions{DeniedAt: time.Now(), LogIndex: 1})
		require.NoError(t, err)
		requireKeys(t, store, [][]byte{keys[0], keys[2]})
		index, err := store.Catalog().GetDenialLogIndex()
		require.NoError(t, err)
		require.EqualValues(t, 5, index)
		require.Equal(t, 4, countCatalogRows(t, store), "the denial and the index have two rows each")
	})
}

// Each key has one combination of a plain hold, a dataset's hold, a denial, and a sequence of calls.
func TestChangeDenialsHasTheEffectOfItsDeniesAndAllows(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		ctx, earlier, later := t.Context(), time.Unix(1000, 0).UTC(), time.Unix(2000, 0).UTC()
		sequences := []catalog.DenialChange{{DeniedAt: later}, {IsAllowed: true}, {DeniedAt: later, IsAllowed: true}}
		var plain, held, denied, expected, expectedWithoutDataset [][]byte
		changes, deniedAt := map[string]catalog.DenialChange{}, map[string]time.Time{}
		for index, key := range keys[:8*len(sequences)] {
			isPlain, isHeld, isDenied, change := index&1 > 0, index&2 > 0, index&4 > 0, sequences[index/8]
			keepsPlainHold := isPlain && !isDenied && change.DeniedAt.IsZero()
			for list, isListed := range map[*[][]byte]bool{
				&plain: isPlain, &held: isHeld, &denied: isDenied, &expected: keepsPlainHold || isHeld && change.IsAllowed, &expectedWithoutDataset: keepsPlainHold,
			} {
				if isListed {
					*list = append(*list, key)
				}
			}
			if changes[string(key)] = change; !change.IsAllowed {
				deniedAt[string(key)] = map[bool]time.Time{true: earlier, false: later}[isDenied]
			}
		}
		require.NoError(t, store.Put(ctx, plain))
		replaceDataset(t, store, "a", held)
		_, denyErr := store.Catalog().Deny(ctx, denied, catalog.DenialOptions{DeniedAt: earlier})
		flushAllPartitions(t, store)

		_, err := store.Catalog().ChangeDenials(ctx, changes, 7)

		require.NoError(t, errors.Join(denyErr, err))
		_, store = restartAfterPowerLoss(t, disk)
		requireKeys(t, store, expected)
		for key := range changes {
			denial, err := store.Catalog().FindDenial([]byte(key))
			require.NoError(t, err)
			require.Equal(t, deniedAt[key], denial.DeniedAt)
		}
		index, err := store.Catalog().GetDenialLogIndex()
		require.NoError(t, err)
		require.EqualValues(t, 7, index)
		replaceDataset(t, store, "a", keys[100:101])
		requireKeys(t, store, append(expectedWithoutDataset, keys[100]))
	})
}

func TestDenylistLiftsOnlyItsOwnDenials(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		ctx, first := t.Context(), time.Unix(1000, 0).UTC()
		replaceDataset(t, store, "a", keys[:3])
		_, plainErr := store.Catalog().Deny(ctx, keys[:1], catalog.DenialOptions{DeniedAt: first})
		_, listedErr := store.Catalog().Deny(ctx, keys[:3], catalog.DenialOptions{DeniedAt: first, IsFromList: true})
		flushAllPartitions(t, store)
		_, laterErr := store.Catalog().Deny(ctx, keys[1:2], catalog.DenialOptions{DeniedAt: time.Now()})
		require.NoError(t, errors.Join(plainErr, listedErr, laterErr))

		_, store = restartAfterPowerLoss(t, disk)
		for index, key := range keys[:3] {
			denial, err := store.Catalog().FindDenial(key)
			require.NoError(t, err)
			require.Equal(t, catalog.Denial{Key: key, DeniedAt: first, IsFromList: index == 2}, denial)
		}
		counts, err := store.Catalog().Allow(ctx, keys[:3], catalog.DenialOptions{IsFromList: true})
		require.NoError(t, err)
		require.Equal(t, Counts{Distinct: 3, Changed: 1, Denied: 3, Allowed: 1}, counts)
		requireKeys(t, store, keys[2:3])
	})
}

func TestReplacementTouchesOnlyTheChangedKeys(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[:1000])
		flushAllPartitions(t, store)
		require.Equal(t, catalog.DatasetResult{Keys: 1000, Added: 10, Removed: 10}, replaceDataset(t, store, "a", keys[10:1010]))
		changedCount := 0
		for index, state := range store.view.Load().Partitions {
			changes := memtable.MergeRuns(state.AppendChanges(nil, store.layout.GetRange(base.Partition(index)), 0, 0)...)
			for rowIndex := range changes.Len() {
				if row := changes.Key(rowIndex); !base.IsCatalogRow(row) || row[1] == holderRow {
					changedCount++
				}
			}
		}
		require.Equal(t, 2*20, changedCount, "each changed key has its own row and one holder row")
	})
}

// A hold that an interrupted replacement has yet to drop must not pass for a lasting one.
func TestWriteAfterInterruptedDrainKeepsItsKeys(t *testing.T) {
	for _, isReplacement := range []bool{false, true} {
		runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
			replaceDataset(t, store, "a", keys[:500])
			var crashed atomic.Pointer[faultyDisk]
			disk.failOperations(func(operation errorfs.Op) bool {
				if dataset, _ := store.Catalog().GetDataset("a"); dataset.Keys == 100 && isWrite(operation) && strings.HasSuffix(operation.Path, ".wal") {
					crashed.CompareAndSwap(nil, disk.cutPower(0, 0))
				}
				return false
			})
			replaceDataset(t, store, "a", keys[:100])
			disk.clearFaults()
			store = openStore(t, crashed.Load(), manualLimits)
			require.EqualValues(t, 500, store.Usage().Keys)
			result, err := store.Catalog().PutDataset(t.Context(), "a", streamKeys(keys[:300]), catalog.DatasetOptions{Replace: isReplacement})
			require.NoError(t, errors.Join(err, store.Catalog().FinishRemovals(t.Context())))
			require.EqualValues(t, 300, result.Keys)
			requireKeys(t, store, keys[:300])
		})
	}
}

func TestKeyOfManyFlushedDatasetsKeepsItsHolders(t *testing.T) {
	const datasetCount = 5000
	runWithManualFlushes(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		shared := keys[:1]
		for index := range datasetCount {
			replaceDataset(t, store, fmt.Sprint(index), shared)
		}
		flushAllPartitions(t, store)
		position := keyspace.Locate(shared[0])
		require.NoError(t, catalogCore{store}.ReadPositions(store.view.Load().GetPartition(position), []keyspace.Position{position}, func(_ int, rows catalog.PositionRows) error {
			require.True(t, rows.IsTruncated)
			return nil
		}))
		require.NoError(t, store.Put(t.Context(), shared))
		names := keySet{}
		for name, err := range store.Catalog().FindDatasets(shared[0]) {
			require.NoError(t, err)
			names[name] = true
		}
		require.Len(t, names, datasetCount)
		for name := range names {
			result, err := store.Catalog().RemoveDataset(t.Context(), name)
			require.NoError(t, err)
			require.Zero(t, result.Removed)
		}
		requireKeys(t, store, shared)
		require.Zero(t, countCatalogRows(t, store))
	})
}

func TestKeyListingReportsAReplacement(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[:500])
		var errs []error
		for _, err := range store.Catalog().ListDatasetKeys("a") {
			if errs = append(errs, err); len(errs) == 1 {
				replaceDataset(t, store, "a", keys[1:501])
			}
		}
		require.ErrorIs(t, errs[len(errs)-1], catalog.ErrDatasetChanged)
		for _, err := range store.Catalog().ListDatasetKeys("b") {
			require.ErrorIs(t, err, catalog.ErrNoDataset)
		}
	})
}

// The migration of a dataset is its next replacement. The power fails at each of its writes in turn.
func TestFormat2DatasetSurvivesInterruptedMigration(t *testing.T) {
	keys := getHashedKeys()
	before := reference{plain: newKeySet(keys[2:100]), denied: newKeySet(keys[:2]), datasets: map[string]keySet{
		"collection": newKeySet(keys[90:130]), "roots": newKeySet(selectPartition(keys[200:], 1)[:2]),
	}}
	after := before.replaceDataset("collection", newKeySet(keys[110:200]))
	for step, isInterrupted := int64(1), true; isInterrupted; step++ {
		synctest.Test(t, func(t *testing.T) {
			disk := newFaultyDisk(vfs.NewCrashableMem())
			_, err := vfs.Clone(vfs.Default, disk, "testdata/format2", testPath)
			require.NoError(t, err)
			disk = disk.cutPower(100, 0)
			store := openStore(t, disk, manualLimits)
			require.Equal(t, before.datasets["collection"], readDatasetKeys(t, store, "collection"))
			synctest.Wait()
			var writeCount atomic.Int64
			var crashed atomic.Pointer[faultyDisk]
			disk.failOperations(func(operation errorfs.Op) bool {
				if isWrite(operation) && writeCount.Add(1) == step {
					crashed.Store(disk.cutPower(50, uint64(step)))
				}
				return false
			})
			replaceDataset(t, store, "collection", keys[110:200])
			isInterrupted = !crashed.CompareAndSwap(nil, disk.cutPower(0, 0))

			_, store = restartAfterPowerLoss(t, crashed.Load().cutPower(100, 0))
			state := readCatalogState(t, store)
			require.Contains(t, []catalogState{after.describe(), before.describe()}[:1+min(1, writeCount.Load()/step)], state, "step %d", step)
			replaceDataset(t, store, "collection", keys[110:200])
			replaceDataset(t, store, "collection", keys[120:200])
			require.Equal(t, after.replaceDataset("collection", newKeySet(keys[120:200])).describe(), readCatalogState(t, store))
			version, err := store.opener.readFormat()
			require.NoError(t, err)
			require.Equal(t, formatVersion, version)
		})
	}
}

func TestFormatStaysUntilARowNeedsIt(t *testing.T) {
	runWithFormat1Disk(t, func(t *testing.T, disk *faultyDisk, keys [][]byte) {
		store := openStore(t, disk, manualLimits)
		requireFormat := func(expected int) {
			t.Helper()
			version, err := store.opener.readFormat()
			require.NoError(t, err)
			require.Equal(t, expected, version)
		}
		_, err := store.Catalog().Deny(t.Context(), keys[:1], catalog.DenialOptions{DeniedAt: time.Now()})
		require.NoError(t, errors.Join(err, store.Put(t.Context(), keys[:100])))
		synctest.Wait()
		requireFormat(plainFormatVersion)

		// Without room for FORMAT, the log tells the next Open, which upgrades it before a flush.
		disk.failOperations(func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpCreate && !strings.HasSuffix(operation.Path, ".wal")
		})
		replaceDataset(t, store, "a", keys[100:200])
		requireFormat(plainFormatVersion)
		disk, store = restartAfterPowerLoss(t, disk)
		flushAllPartitions(t, store)
		requireFormat(formatVersion)

		require.NoError(t, errors.Join(store.Close(), store.root.WriteFile(formatFile, fmt.Appendf(nil, formatLine, formatVersion^2))))
		store = openStore(t, disk, manualLimits)
		require.Positive(t, store.checkpoint.current.Load().LastGeneration, "a flipped bit in FORMAT has hidden the checkpoint")
		requireKeys(t, store, keys[1:805])
	})
}

func TestReplacementWithoutRoomForItsSortFileChangesNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[500:700])
		disk.failOperations(func(operation errorfs.Op) bool {
			return isWrite(operation) && strings.HasSuffix(operation.Path, ".sort")
		})
		_, err := store.Catalog().PutDataset(t.Context(), "a", streamKeys(keys[600:800]), catalog.DatasetOptions{Replace: true})
		require.ErrorIs(t, err, ErrDiskFull)
		requireKeys(t, store, keys[:700])
	})
}
