package keystore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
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

type keySet map[string]bool

func newKeySet(keys [][]byte) keySet {
	set := keySet{}
	for _, key := range keys {
		set[string(key)] = true
	}
	return set
}

func (s keySet) unite(other keySet) keySet {
	union := keySet{}
	maps.Copy(union, s)
	maps.Copy(union, other)
	return union
}

func (s keySet) subtract(other keySet) keySet {
	rest := s.unite(nil)
	maps.DeleteFunc(rest, func(key string, _ bool) bool { return other[key] })
	return rest
}

// reference is the specification of datasets, plain calls and denials.
type reference struct {
	plain, denied keySet
	datasets      map[string]keySet
}

// replaceDataset returns a copy of r in which name has keys, or does not exist if keys is nil.
func (r reference) replaceDataset(name string, keys keySet) reference {
	r.datasets = maps.Clone(r.datasets)
	if r.datasets[name] = keys; keys == nil {
		delete(r.datasets, name)
	}
	return r
}

func (r reference) listSaved() keySet {
	saved := r.plain.unite(nil)
	for _, keys := range r.datasets {
		maps.Copy(saved, keys)
	}
	return saved.subtract(r.denied)
}

// catalogState is all that a store shows.
type catalogState struct {
	Saved, Denied keySet
	DatasetSizes  map[string]int
}

func (r reference) describe() catalogState {
	state := catalogState{r.listSaved(), r.denied.unite(nil), map[string]int{}}
	for name, keys := range r.datasets {
		state.DatasetSizes[name] = len(keys)
	}
	return state
}

func readCatalogState(t testing.TB, store *Store) catalogState {
	state := catalogState{keySet{}, keySet{}, map[string]int{}}
	for _, saved := range scanKeys(t, store, keyspace.FullRange(), 0) {
		require.False(t, state.Saved[saved.Key], "a key is saved twice")
		state.Saved[saved.Key] = true
	}
	for denied, err := range store.Catalog().ListDenials() {
		require.NoError(t, err)
		state.Denied[string(denied.Key)] = true
	}
	for dataset, err := range store.Catalog().ListDatasets() {
		require.NoError(t, err)
		state.DatasetSizes[dataset.Name] = int(dataset.Keys)
	}
	usage := store.Usage()
	require.Equal(t, []int{len(state.Saved), len(state.Denied), len(state.DatasetSizes)}, []int{int(usage.Keys), int(usage.DeniedKeys), int(usage.Datasets)})
	return state
}

// call is a random call. Its outcomes are the states that a crash may leave, of which the last is that of a success.
type call struct {
	name     string
	outcomes []reference
	// run returns the net change of the key count that the call reports.
	run func() (int64, error)
}

// datasetModel runs random calls on a store and on a reference.
type datasetModel struct {
	t        *testing.T
	random   *rand.Rand
	disk     *faultyDisk
	store    *Store
	expected reference
}

func TestDatasetsMatchReference(t *testing.T) {
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &datasetModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), expected: reference{datasets: map[string]keySet{}}}
				m.openDisk(newFaultyDisk(vfs.NewCrashableMem()))
				for step := range 120 {
					if step%6 == 5 {
						m.crashDuringCall(m.drawCall())
					} else {
						m.runCall(m.drawCall())
					}
				}
				m.checkBackup()
				m.checkNothingLeaks()
			})
		})
	}
}

func (m *datasetModel) openDisk(disk *faultyDisk) {
	m.disk, m.store = disk, openStore(m.t, disk, tinyLimits)
}

// drawKeys returns 1 to limit keys, with repeats and a bias to the keys that share positions.
func (m *datasetModel) drawKeys(limit int) [][]byte {
	keys := make([][]byte, 1+m.random.IntN(limit))
	for index := range keys {
		for keys[index] == nil || !m.store.scope.Contains(keyspace.Locate(keys[index])) {
			keys[index] = getSkewedKeys()[m.random.IntN(1+m.random.IntN(1+m.random.IntN(400)))]
		}
	}
	return keys
}

func (m *datasetModel) drawCall() call {
	ctx, store, before, after := m.t.Context(), m.store, m.expected, m.expected
	name, keys := fmt.Sprint("dataset-", m.random.IntN(12)), m.drawKeys(40)
	listed := newKeySet(keys)
	countKeys := func(sign int64, write func() (Counts, error)) func() (int64, error) {
		return func() (int64, error) {
			counts, err := write()
			return sign * int64(counts.Changed), err
		}
	}
	putDataset := func(options catalog.DatasetOptions) func() (int64, error) {
		return func() (int64, error) {
			result, err := store.Catalog().PutDataset(ctx, name, streamKeys(keys), options)
			return result.Added - result.Removed, err
		}
	}
	switch m.random.IntN(13) {
	case 0, 1:
		after.plain = before.plain.unite(listed.subtract(before.denied))
		return call{"put", []reference{before, after}, countKeys(1, func() (Counts, error) { return store.PutAdmitted(ctx, keys, nil) })}
	case 2:
		after.plain = before.plain.subtract(listed)
		return call{"delete", []reference{before, after}, countKeys(-1, func() (Counts, error) { return store.DeleteCounted(ctx, keys) })}
	case 3:
		keys = m.drawKeys(6)
		after.plain, after.denied = before.plain.subtract(newKeySet(keys)), before.denied.unite(newKeySet(keys))
		return call{"deny", []reference{before, after}, countKeys(-1, func() (Counts, error) {
			return store.Catalog().Deny(ctx, keys, catalog.DenialOptions{DeniedAt: time.Now()})
		})}
	case 4:
		after.denied = before.denied.subtract(listed)
		return call{"allow", []reference{before, after}, countKeys(1, func() (Counts, error) { return store.Catalog().Allow(ctx, keys, catalog.DenialOptions{}) })}
	case 5:
		return call{"resend", []reference{before}, countKeys(0, func() (Counts, error) { return store.Resend(ctx, keys) })}
	case 6:
		after.plain = listed.subtract(before.denied)
		return call{"sync", []reference{after}, func() (int64, error) {
			result, err := syncKeys(ctx, store, streamKeys(keys), nil)
			return result.Added - result.Removed, err
		}}
	case 7, 8:
		outcomes := []reference{before}
		for batch := range slices.Chunk(keys, tinyLimits.syncBatchKeys) {
			after = after.replaceDataset(name, after.datasets[name].unite(newKeySet(batch)))
			outcomes = append(outcomes, after)
		}
		return call{"add to " + name, outcomes, putDataset(catalog.DatasetOptions{})}
	case 9, 10, 11:
		return call{"replace " + name, []reference{before, before.replaceDataset(name, listed)}, putDataset(catalog.DatasetOptions{Replace: true})}
	default:
		return call{"remove " + name, []reference{before, before.replaceDataset(name, nil)}, func() (int64, error) {
			result, err := store.Catalog().RemoveDataset(ctx, name)
			if before.datasets[name] == nil && errors.Is(err, catalog.ErrNoDataset) {
				err = nil
			}
			return -result.Removed, err
		}}
	}
}

func (m *datasetModel) runCall(c call) {
	previousCount := len(m.expected.listSaved())
	change, err := c.run()
	require.NoError(m.t, err, c.name)
	m.expected = c.outcomes[len(c.outcomes)-1]
	require.Equal(m.t, m.expected.describe(), readCatalogState(m.t, m.store), c.name)
	require.EqualValues(m.t, len(m.expected.listSaved())-previousCount, change, c.name)
	for name, keys := range m.expected.datasets {
		if strings.HasSuffix(c.name, " "+name) {
			require.Equal(m.t, keys, readDatasetKeys(m.t, m.store, name), c.name)
		}
	}
}

func readDatasetKeys(t testing.TB, store *Store, name string) keySet {
	keys := keySet{}
	for key, err := range store.Catalog().ListDatasetKeys(name) {
		require.NoError(t, err)
		require.False(t, keys[string(key)], "a key is listed twice")
		keys[string(key)] = true
	}
	return keys
}

// crashDuringCall cuts the power at a random file operation during c, or after it.
func (m *datasetModel) crashDuringCall(c call) {
	if c.name == "sync" {
		m.runCall(c) // A sync is not atomic.
		return
	}
	var crashed atomic.Pointer[faultyDisk]
	var remaining atomic.Int64
	remaining.Store(1 + m.random.Int64N(1+m.random.Int64N(60)))
	disk, keptPercent, seed := m.disk, 50*m.random.IntN(3), m.random.Uint64()
	disk.failOperations(func(operation errorfs.Op) bool {
		if !isWrite(operation) {
			return false
		}
		left := remaining.Add(-1)
		if left == 0 {
			crashed.Store(disk.cutPower(keptPercent, seed))
		}
		return left <= 0
	})
	if _, err := c.run(); err == nil && remaining.Load() > 0 {
		c.outcomes = c.outcomes[len(c.outcomes)-1:]
	}
	synctest.Wait()
	crashed.CompareAndSwap(nil, disk.cutPower(keptPercent, seed))
	_ = m.store.Close()
	m.openDisk(crashed.Load())
	require.NoError(m.t, m.store.Catalog().FinishRemovals(m.t.Context()))
	m.expected = m.selectOutcome(c)
}

// selectOutcome returns the outcome of c that the store shows. Outcomes can differ in hidden holds only, so it compares those too.
func (m *datasetModel) selectOutcome(c call) reference {
	actual, actualHolds := readCatalogState(m.t, m.store), m.readHolds()
	for _, outcome := range c.outcomes {
		expected, expectedHolds := outcome.describe(), map[string]keySet{}
		for name, keys := range outcome.datasets {
			for key := range keys {
				expectedHolds[key] = expectedHolds[key].unite(keySet{name: true})
				if outcome.plain[key] {
					expectedHolds[key][""] = true
				}
			}
		}
		if fmt.Sprint(expected, expectedHolds) == fmt.Sprint(actual, actualHolds) {
			return outcome
		}
	}
	require.FailNow(m.t, "the store shows no possible outcome", "after a crash during %q", c.name)
	return reference{}
}

// readHolds returns for each key with holder rows the names of its datasets, and "" for a plain hold.
func (m *datasetModel) readHolds() map[string]keySet {
	holds := map[string]keySet{}
	for _, key := range getSkewedKeys()[:400] {
		position, digest := keyspace.Locate(key), sha256.Sum256(key)
		names := keySet{}
		for name, err := range m.store.Catalog().FindDatasets(key) {
			require.NoError(m.t, err)
			names[name] = true
		}
		prefix := append([]byte{0, holderRow}, digest[4:10]...)
		rows, err := readCatalog(m.store, keyspace.Range{First: position, Last: position}, prefix)
		require.NoError(m.t, err)
		if _, hasPlainHold := rows.FindLatest(position, append(prefix, 0)); hasPlainHold {
			names[""] = true
		}
		require.Len(m.t, names, rows.Len(), "a removed or aborted holder holds a key")
		if len(names) > 0 {
			holds[string(key)] = names
		}
	}
	return holds
}

// The kinds of catalog rows, as docs/storage.md defines them.
const (
	holderRow   = 0x80
	manifestRow = 0x81
	denialRow   = 0x84
)

// readCatalog returns the sorted catalog rows that start with prefix in keyRange, which is within one partition.
func readCatalog(store *Store, keyRange keyspace.Range, prefix []byte) (rows memtable.SortedRun, err error) {
	err = store.salvager.retryAfterSalvage(func() error {
		rows.Reset()
		return catalogCore{store}.ScanCatalog(store.view.Load().GetPartition(keyRange.First), keyRange, prefix, func(row base.Row) bool {
			rows.AppendRow(row, false)
			return true
		})
	})
	rows.SortEntries()
	return rows, err
}

func (m *datasetModel) checkBackup() {
	require.NoError(m.t, m.store.Backup(m.t.Context(), "/backup"))
	require.Equal(m.t, m.expected.describe(), readCatalogState(m.t, openBackup(m.t, m.disk)))
}

func (m *datasetModel) checkNothingLeaks() {
	for name := range m.expected.datasets {
		_, err := m.store.Catalog().RemoveDataset(m.t.Context(), name)
		require.NoError(m.t, err)
	}
	keys := slices.DeleteFunc(slices.Clone(getSkewedKeys()[:400]), func(key []byte) bool { return !m.store.scope.Contains(keyspace.Locate(key)) })
	_, err := m.store.Catalog().Allow(m.t.Context(), keys, catalog.DenialOptions{})
	require.NoError(m.t, err)
	require.Equal(m.t, reference{plain: m.expected.plain}.describe(), readCatalogState(m.t, m.store))
	for index := range base.Partition(base.PartitionCount) {
		rows, err := readCatalog(m.store, m.store.layout.GetRange(index), nil)
		require.NoError(m.t, err)
		require.Zero(m.t, rows.Len(), "catalog rows remain in partition %d", index)
	}
}
