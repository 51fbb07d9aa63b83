package keystore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// manualLimits has small pages and batches, and a write buffer that only flushAllPartitions empties.
var manualLimits = limits{bufferBytes: 64 << 20, cacheBytes: 16 << 10, pageKeys: 64, syncBatchKeys: 64, sortBytes: 1 << 20}

func flushAllPartitions(t testing.TB, store *Store) {
	require.NoError(t, store.runInMaintainer((*maintainer).flushLog))
	synctest.Wait()
}

// replaceAcrossFlush puts the staged record and its deletion into different tables. A batch after that flush fails with interruption, unless that is nil.
func replaceAcrossFlush(t *testing.T, store *Store, name string, keys [][]byte, interruption error) {
	admittedCount, isFlushed := 0, false
	_, err := store.Catalog().PutDataset(t.Context(), name, streamKeys(keys), catalog.DatasetOptions{Replace: true, Admit: func(newKeyCount int) error {
		if isFlushed {
			return interruption
		} else if admittedCount += newKeyCount; admittedCount > len(keys)/2 {
			flushAllPartitions(t, store)
			isFlushed = true
		}
		return nil
	}})
	require.True(t, isFlushed)
	require.ErrorIs(t, err, interruption)
}

// listTablesWith returns the tables that contain pattern, oldest first, and the content of all files.
func listTablesWith(t *testing.T, fs vfs.FS, pattern string) (paths []string, files map[string]string) {
	files = readTree(t, fs, testPath)
	paths = slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(path string) bool {
		return !strings.HasSuffix(path, ".sst") || !strings.Contains(files[path], pattern)
	})
	require.NotEmpty(t, paths, "no table contains %q", pattern)
	return paths, files
}

// damagePattern flips a bit of pattern in a table that contains it. age is 0 for the newest such table.
func damagePattern(t *testing.T, fs vfs.FS, pattern string, age int) {
	paths, files := listTablesWith(t, fs, pattern)
	path := paths[len(paths)-1-age]
	flipBit(t, fs, path, 8*strings.Index(files[path], pattern))
}

// syncCounted checks that the plan, the result and the key count of a sync agree.
func syncCounted(t *testing.T, store *Store, keys [][]byte, keepsOrphanedKeys bool) reconcile.Result {
	t.Helper()
	plan, err := store.Reconciler().Plan(t.Context(), streamKeys(keys), reconcile.Attempt{})
	require.NoError(t, err)
	defer plan.Close()
	if keepsOrphanedKeys {
		plan.KeepOrphanedKeys()
	}
	planned, previousCount := plan.CountKeys(), store.Usage().Keys
	applied, err := plan.Apply(t.Context(), reconcile.ApplyOptions{})
	require.NoError(t, err)
	require.Equal(t, planned, applied)
	require.Equal(t, previousCount+applied.Added-applied.Removed, store.Usage().Keys)
	return applied
}

// catalogFixture is a stopped store with datasets, denials, ended denials and an interrupted replacement.
type catalogFixture struct {
	fs            *vfs.MemFS
	plain, denied [][]byte
	datasets      map[string][][]byte
	// interrupted is the keys that only the interrupted replacement holds.
	interrupted keySet
	expected    catalogState
}

func buildCatalogFixture(t *testing.T) *catalogFixture {
	keys := getSkewedKeys()[8:]
	f := &catalogFixture{
		fs: vfs.NewMem(), plain: slices.Concat(keys[20:300], keys[1400:1410]), denied: slices.Concat(keys[:10], keys[400:405]), interrupted: newKeySet(keys[1100:1300]),
		datasets: map[string][][]byte{"alpha": keys[280:600], "bravo": keys[550:800], "delta": keys[1300:1400]},
	}
	synctest.Test(t, func(t *testing.T) {
		store, allowed := openStore(t, f.fs, manualLimits), slices.Concat(keys[20:30], keys[410:415])
		require.NoError(t, store.Put(t.Context(), keys[:300]))
		_, denyErr := store.Catalog().Deny(t.Context(), slices.Concat(f.denied, allowed), catalog.DenialOptions{DeniedAt: time.Now()})
		replaceDataset(t, store, "bravo", keys[700:900])
		replaceDataset(t, store, "removed", keys[850:1100])
		replaceAcrossFlush(t, store, "alpha", f.datasets["alpha"], nil)
		replaceDataset(t, store, "bravo", f.datasets["bravo"])
		_, allowErr := store.Catalog().Allow(t.Context(), allowed, catalog.DenialOptions{})
		_, removeErr := store.Catalog().RemoveDataset(t.Context(), "removed")
		require.NoError(t, errors.Join(denyErr, allowErr, removeErr, store.Put(t.Context(), keys[20:30]), store.Delete(t.Context(), keys[10:20])))
		replaceAcrossFlush(t, store, "alpha", keys[1100:1300], errors.New("interrupted"))
		_, err := store.Catalog().PutDataset(t.Context(), "delta", streamKeys(f.datasets["delta"]), catalog.DatasetOptions{})
		require.NoError(t, errors.Join(err, store.Put(t.Context(), keys[1400:1410])))
	})
	expected := reference{plain: newKeySet(f.plain), denied: newKeySet(f.denied), datasets: map[string]keySet{}}
	for name, held := range f.datasets {
		expected.datasets[name] = newKeySet(held)
	}
	f.expected = expected.describe()
	return f
}

func TestCatalogDamageIsNeverWidenedOrHidden(t *testing.T) {
	f := buildCatalogFixture(t)
	files := readTree(t, f.fs, testPath)
	for index, path := range slices.Sorted(maps.Keys(files)) {
		if !strings.HasSuffix(path, ".sst") && !strings.HasSuffix(path, ".wal") && !strings.HasSuffix(path, checkpointName) {
			continue
		}
		// Most tables hold only a header and one manifest. The default seeds take a sample of them.
		if strings.HasSuffix(path, ".sst") && len(files[path]) < 10<<10 && index%16 >= *damageSeedCount {
			continue
		}
		runCase := func(name string, damage func(*testing.T, vfs.FS)) {
			t.Run(strings.TrimPrefix(path, testPath+"/")+"/"+name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					fs := vfs.NewMem()
					_, err := vfs.Clone(f.fs, fs, testPath, testPath)
					require.NoError(t, err)
					damage(t, fs)
					f.checkRecovery(t, fs)
				})
			})
		}
		runCase("deleted", func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove(path)) })
		size := len(strings.TrimRight(files[path], "\x00"))
		for seed := range min(*damageSeedCount, size) {
			bitOffset := rand.New(rand.NewPCG(uint64(seed), uint64(index))).IntN(8 * size)
			runCase(fmt.Sprint("bit=", bitOffset), func(t *testing.T, fs vfs.FS) { flipBit(t, fs, path, bitOffset) })
		}
	}
}

// checkRecovery follows an operator through a repair, a restart, the cleanup and a routine sync, and then to a healthy store.
func (f *catalogFixture) checkRecovery(t *testing.T, fs vfs.FS) {
	options := Options{FS: fs, limits: manualLimits}
	store, err := Open(testPath, options)
	if err == nil {
		for index := range base.Partition(base.PartitionCount) {
			_, err := readCatalog(store, wholeLayout.GetRange(index), nil)
			require.NoError(t, err)
		}
		require.NoError(t, errors.Join(store.Catalog().FinishRemovals(t.Context()), store.Close()))
	} else {
		_, err = Repair(t.Context(), testPath, options, false)
		require.NoError(t, err)
	}
	store = openStore(t, fs, manualLimits)
	require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
	f.requireDifferencesReported(t, store)
	syncCounted(t, store, f.plain, true)
	f.requireDifferencesReported(t, store)

	for name, held := range f.datasets {
		replaceDataset(t, store, name, held)
	}
	if _, err := store.Catalog().RemoveDataset(t.Context(), "removed"); !errors.Is(err, catalog.ErrNoDataset) {
		require.NoError(t, err)
	}
	syncCounted(t, store, f.plain, false)
	require.NoError(t, store.Close())
	store = openStore(t, fs, manualLimits)
	require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
	require.Empty(t, store.ListDamage())
	f.requireDifferencesReported(t, store)

	_, err = store.Catalog().Allow(t.Context(), f.denied, catalog.DenialOptions{})
	require.NoError(t, err)
	model := &datasetModel{t: t, store: store, expected: reference{plain: newKeySet(f.plain), datasets: map[string]keySet{}}}
	for name := range f.datasets {
		model.expected.datasets[name] = nil
	}
	model.checkNothingLeaks()
}

func (f *catalogFixture) requireDifferencesReported(t *testing.T, store *Store) {
	t.Helper()
	saved := keySet{}
	for _, key := range scanKeys(t, store, keyspace.FullRange(), 0) {
		saved[key.Key] = true
	}
	// The keys of the interrupted replacement were saved before the damage, and may wait for the sync.
	for key := range f.expected.Saved.subtract(saved).unite(saved.subtract(f.expected.Saved).subtract(f.interrupted)) {
		position := keyspace.Locate([]byte(key))
		require.True(t, containsDamage(store.ListDamage(), position), "position %d differs, and the damage is %v", position, store.ListDamage())
	}
	require.Equal(t, saved, saved.subtract(f.expected.Denied), "a denied key is saved")
	requireDenials(t, store, f.denied)
	if len(store.ListDamage()) == 0 {
		require.Equal(t, f.expected, readCatalogState(t, store))
	}
}

// requireDenials checks that memory and both copies hold exactly the denials of expected.
func requireDenials(t *testing.T, store *Store, expected [][]byte) {
	t.Helper()
	require.EqualValues(t, len(expected), store.Usage().DeniedKeys)
	for _, keyRange := range catalog.DenialRanges {
		rows, err := readCatalog(store, keyRange, []byte{0, denialRow})
		require.NoError(t, err)
		stored := keySet{}
		for index := range rows.Len() {
			stored[string(rows.Key(index)[10:])] = true
		}
		require.Equal(t, newKeySet(expected), stored)
	}
}

func containsDamage(entries []Damage, position keyspace.Position) bool {
	return slices.ContainsFunc(entries, func(entry Damage) bool { return entry.First <= position && position <= entry.Last })
}
