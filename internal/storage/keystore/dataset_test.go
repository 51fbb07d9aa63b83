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
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

func replaceDataset(t testing.TB, store *Store, name string, keys [][]byte) DatasetResult {
	t.Helper()
	result, err := store.PutDataset(t.Context(), name, streamKeys(keys), DatasetOptions{Replace: true})
	require.NoError(t, err)
	return result
}

func TestReplacementKeepsSequencesOfSharedKeys(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), tinyLimits), makeKeys(0, 60)
	replaceDataset(t, store, "a", keys[:40])
	before, _, err := store.Get(keys[30])
	require.NoError(t, err)
	require.Equal(t, DatasetResult{Keys: 40, Added: 20, Removed: 20}, replaceDataset(t, store, "a", keys[20:]))
	after, _, err := store.Get(keys[30])
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestFailedReplacementIsUndone(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		go store.RunCleanup(t.Context())
		replaceDataset(t, store, "a", keys[500:520])
		inputErr := errors.New("input failed")
		_, err := store.PutDataset(t.Context(), "a", func(yield func([]byte, error) bool) {
			streamKeys(keys[490:510])(yield)
			streamKeys(keys[600:700])(yield)
			yield(nil, inputErr)
		}, DatasetOptions{Replace: true})
		require.ErrorIs(t, err, inputErr)
		_, err = store.PutDataset(t.Context(), "a", streamKeys(nil), DatasetOptions{Replace: true})
		require.ErrorIs(t, err, ErrSyncEmpty)
		time.Sleep(time.Second)
		requireKeys(t, store, keys[:520])
	})
}

func TestFullDiskAllowsDenyAndDatasetRemoval(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[500:503])
		synctest.Wait()
		disk.freeBytes.Store(0)
		_, err := store.PutDataset(t.Context(), "b", streamKeys(keys[:1]), DatasetOptions{})
		require.ErrorIs(t, err, ErrDiskFull)
		require.ErrorIs(t, store.Put(t.Context(), keys[500:501]), ErrDiskFull)
		_, denyErr := store.Deny(t.Context(), keys[:1], time.Now())
		_, removeErr := store.RemoveDataset(t.Context(), "a")
		require.NoError(t, errors.Join(denyErr, removeErr))
		requireKeys(t, store, keys[1:500])
	})
}

func TestSyncCountsHeldAndDeniedKeys(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), tinyLimits), makeKeys(0, 50)
	require.NoError(t, store.Put(t.Context(), keys[:20]))
	replaceDataset(t, store, "a", keys[15:40])
	_, err := store.Deny(t.Context(), keys[49:], time.Now())
	require.NoError(t, err)
	plan, err := store.PlanSync(t.Context(), streamKeys(keys[30:]))
	require.NoError(t, err)
	defer plan.Close()
	expected := SyncResult{Added: 9, Removed: 15, Unchanged: 10, Held: 5, Denied: 1}
	require.Equal(t, expected, plan.CountKeys())

	// A denial after the plan wins too.
	_, err = store.Deny(t.Context(), keys[48:], time.Now())
	require.NoError(t, err)
	applied, err := plan.Apply(t.Context(), ApplyOptions{})
	require.NoError(t, err)
	expected.Added--
	require.Equal(t, expected, applied)
	_, err = store.RemoveDataset(t.Context(), "a")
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
					_, err = store.PutDataset(ctx, fmt.Sprint(caller), streamKeys(final[caller]), DatasetOptions{Replace: true})
				}
				err = errors.Join(err, checkSaved(store, final[caller]))
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
	for caller := range datasetCount {
		require.Equal(t, newKeySet(slices.Concat(final[caller:]...)), readCatalogState(t, store).Saved)
		_, err := store.RemoveDataset(t.Context(), fmt.Sprint(caller))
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
		_, err := store.Deny(t.Context(), keys[:1], time.Now())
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
	for dataset, err := range store.ListDatasets() {
		require.NoError(t, err)
		require.Equal(t, len(store.ListDamage()) > 0, dataset.IsDamaged)
	}
	replaceDataset(t, store, "a", keys[:400])
	replaceDataset(t, store, "b", keys[300:500])
	if _, err := store.RemoveDataset(ctx, "c"); !errors.Is(err, ErrNoDataset) {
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
	row := base.Row{Position: keyspace.Locate(shared), Key: shared}
	state := store.view.Load().GetPartition(row.Position)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found, err := store.readHolders(state, row, 1000)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.True(t, found.own > 0 && found.hasOther && found.plain == 0, "holders are %+v", found)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2000*memtable.EntrySize))
}
