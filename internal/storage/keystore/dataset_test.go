package keystore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func replaceDataset(t testing.TB, store *Store, name string, keys [][]byte) catalog.DatasetResult {
	t.Helper()
	result, err := store.Catalog().PutDataset(t.Context(), name, streamKeys(keys), catalog.DatasetOptions{Replace: true})
	require.NoError(t, err)
	return result
}

func TestReplacementKeepsSequencesOfSharedKeys(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), tinyLimits), makeKeys(0, 60)
	replaceDataset(t, store, "a", keys[:40])
	before, _, err := store.Get(keys[30])
	require.NoError(t, err)
	require.Equal(t, catalog.DatasetResult{Keys: 40, Added: 20, Removed: 20}, replaceDataset(t, store, "a", keys[20:]))
	after, _, err := store.Get(keys[30])
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestFailedReplacementIsUndone(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		go store.RunCleanup(t.Context())
		replaceDataset(t, store, "a", keys[500:520])
		inputErr := errors.New("input failed")
		_, err := store.Catalog().PutDataset(t.Context(), "a", func(yield func([]byte, error) bool) {
			streamKeys(keys[490:510])(yield)
			streamKeys(keys[600:700])(yield)
			yield(nil, inputErr)
		}, catalog.DatasetOptions{Replace: true})
		require.ErrorIs(t, err, inputErr)
		_, err = store.Catalog().PutDataset(t.Context(), "a", streamKeys(nil), catalog.DatasetOptions{Replace: true})
		require.ErrorIs(t, err, catalog.ErrEmptyInput)
		admittedCount := 0
		_, err = store.Catalog().PutDataset(t.Context(), "a", streamKeys(slices.Concat(keys[490:510], keys[600:700])), catalog.DatasetOptions{Replace: true, Admit: func(newKeyCount int) error {
			if admittedCount += newKeyCount; admittedCount > 90 {
				return ErrOverloaded
			}
			return nil
		}})
		require.ErrorIs(t, err, ErrOverloaded)
		time.Sleep(time.Second)
		requireKeys(t, store, keys[:520])
		require.Equal(t, newKeySet(keys[500:520]), readDatasetKeys(t, store, "a"))
	})
}

func TestFullDiskAllowsDenyAndDatasetRemoval(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[500:503])
		synctest.Wait()
		disk.freeBytes.Store(0)
		_, err := store.Catalog().PutDataset(t.Context(), "b", streamKeys(keys[:1]), catalog.DatasetOptions{})
		require.ErrorIs(t, err, ErrDiskFull)
		require.ErrorIs(t, store.Put(t.Context(), keys[500:501]), ErrDiskFull)
		_, denyErr := store.Catalog().Deny(t.Context(), keys[:1], catalog.DenialOptions{DeniedAt: time.Now()})
		_, removeErr := store.Catalog().RemoveDataset(t.Context(), "a")
		require.NoError(t, errors.Join(denyErr, removeErr))
		requireKeys(t, store, keys[1:500])
	})
}

func TestSyncCountsHeldAndDeniedKeys(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), tinyLimits), makeKeys(0, 50)
	require.NoError(t, store.Put(t.Context(), keys[:20]))
	replaceDataset(t, store, "a", keys[15:40])
	_, err := store.Catalog().Deny(t.Context(), keys[49:], catalog.DenialOptions{DeniedAt: time.Now()})
	require.NoError(t, err)
	plan, err := store.Reconciler().Plan(t.Context(), streamKeys(keys[30:]), reconcile.Attempt{})
	require.NoError(t, err)
	defer plan.Close()
	expected := reconcile.Result{Added: 9, Removed: 15, Unchanged: 10, Held: 5, Denied: 1}
	require.Equal(t, expected, plan.CountKeys())

	// A denial after the plan wins too.
	_, err = store.Catalog().Deny(t.Context(), keys[48:], catalog.DenialOptions{DeniedAt: time.Now()})
	require.NoError(t, err)
	applied, err := plan.Apply(t.Context(), reconcile.ApplyOptions{})
	require.NoError(t, err)
	expected.Added--
	require.Equal(t, expected, applied)
	_, err = store.Catalog().RemoveDataset(t.Context(), "a")
	require.NoError(t, err)
	requireKeys(t, store, keys[30:48])
}

// Each caller owns one holder, so the final state does not depend on the order of the calls.
func TestConcurrentHoldersOfSameKeys(t *testing.T) {
	const datasetCount, roundCount = 12, 25
	store, keys := openStore(t, vfs.NewMem(), tinyLimits), getSkewedKeys()[:120]
	final := make([][][]byte, datasetCount+1)
	callers, ctx := errgroup.WithContext(t.Context())
	for caller := range final {
		callers.Go(func() (err error) {
			random := rand.New(rand.NewPCG(uint64(caller), 2))
			for round := 0; round < roundCount && err == nil; round++ {
				final[caller] = append(slices.Clone(keys[random.IntN(100):][:1+random.IntN(12)]), keys[0])
				if caller == datasetCount {
					_, err = syncKeys(ctx, store, streamKeys(final[caller]), nil)
				} else {
					_, err = store.Catalog().PutDataset(ctx, fmt.Sprint(caller), streamKeys(final[caller]), catalog.DatasetOptions{Replace: true})
				}
				err = errors.Join(err, checkSaved(store, final[caller]))
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
	for caller := range datasetCount {
		require.Equal(t, newKeySet(slices.Concat(final[caller:]...)), readCatalogState(t, store).Saved)
		_, err := store.Catalog().RemoveDataset(t.Context(), fmt.Sprint(caller))
		require.NoError(t, err)
	}
	require.Equal(t, newKeySet(final[datasetCount]), readCatalogState(t, store).Saved)
}

func checkSaved(store *Store, keys [][]byte) error {
	for _, key := range keys {
		if _, isSaved, err := store.Get(key); !isSaved {
			return errors.Join(fmt.Errorf("key %x is held and not saved", key), err)
		}
	}
	return nil
}

// After damage to any table, replacing the datasets and syncing restores the set exactly, and the denials hold throughout.
func TestDatasetsHealAfterDamage(t *testing.T) {
	intact, keys := vfs.NewMem(), getSkewedKeys()[8:]
	datasets := map[string][][]byte{"a": keys[:400], "b": keys[300:700], "c": keys[700:900]}
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, intact, tinyLimits)
		for name, held := range datasets {
			replaceDataset(t, store, name, held)
		}
		_, err := store.Catalog().Deny(t.Context(), keys[:1], catalog.DenialOptions{DeniedAt: time.Now()})
		require.NoError(t, errors.Join(err, store.Put(t.Context(), keys[850:1000]), store.runInMaintainer((*maintainer).flushLog)))
	})
	files := readTree(t, intact, testPath)
	isSmall := func(path string) bool { return !strings.HasSuffix(path, ".sst") || len(files[path]) < 12<<10 }
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), isSmall)
	require.NotEmpty(t, paths)
	for _, path := range paths[:min(len(paths), 4)] {
		for name, damage := range map[string]func(*testing.T, vfs.FS){
			"deleted": func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove(path)) },
			"bit":     func(t *testing.T, fs vfs.FS) { flipBit(t, fs, path, 4*len(files[path])) },
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				fs := vfs.NewMem()
				_, err := vfs.Clone(intact, fs, testPath, testPath)
				require.NoError(t, err)
				damage(t, fs)
				_, err = Repair(t.Context(), testPath, Options{FS: fs, limits: tinyLimits}, false)
				require.NoError(t, err)
				healDatasets(t.Context(), t, openStore(t, fs, tinyLimits), keys)
			})
		}
	}
}

func healDatasets(ctx context.Context, t *testing.T, store *Store, keys [][]byte) {
	for dataset, err := range store.Catalog().ListDatasets() {
		require.NoError(t, err)
		require.Equal(t, len(store.ListDamage()) > 0, dataset.IsDamaged)
	}
	replaceDataset(t, store, "a", keys[:400])
	replaceDataset(t, store, "b", keys[300:500])
	if _, err := store.Catalog().RemoveDataset(ctx, "c"); !errors.Is(err, catalog.ErrNoDataset) {
		require.NoError(t, err)
	}
	_, err := syncKeys(ctx, store, streamKeys(keys[850:1000]), nil)
	require.NoError(t, err)
	requireKeys(t, store, slices.Concat(keys[1:500], keys[850:1000]))
	require.Empty(t, store.ListDamage())
}

func TestKeyOfManyDatasetsIsNotCopiedForEach(t *testing.T) {
	store, shared := openStore(t, vfs.NewMem(), limits{}), makeKey(0)
	for index := range 2000 {
		replaceDataset(t, store, fmt.Sprint(index), [][]byte{shared})
	}
	request := &request{lookup: lookup{keys: memtable.SortedRun{}}, Request: &catalog.Request{Operation: catalog.PutKeys}}
	request.keys.AppendKey(memtable.Entry{Position: keyspace.Locate(shared)}, shared)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := store.reader.lookUpRequest(t.Context(), store.view.Load(), request)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.True(t, request.AddsPlainHold())
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2000*memtable.EntrySize))
}
