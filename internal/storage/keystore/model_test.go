package keystore

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

var modelSeedCount = flag.Int("model-seeds", 4, "number of seeds of TestStoreMatchesModel")

// model runs random operations on a store and on a map, and compares them.
type model struct {
	t      *testing.T
	random *rand.Rand
	disk   *faultyDisk
	store  *Store

	saved    map[string]savedKey
	sequence Sequence
	// summaries accumulates the results of TakeChanges since Open.
	summaries map[keyspace.Prefix16]Prefix16Summary
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), saved: map[string]savedKey{}}
				m.openDisk(newFaultyDisk(vfs.NewCrashableMem()))
				operations := slices.Concat(
					slices.Repeat([]func(){m.writeKeys, m.writeKeys, m.checkScan, m.checkGet}, 6),
					[]func(){m.checkSummaries, m.checkSnapshot, m.syncKeys, m.restart, m.crashDuringWrites, m.failDuringWrites, m.advanceTime},
				)
				for range 200 {
					operations[m.random.IntN(len(operations))]()
				}
				m.restart()
			})
		})
	}
}

func (m *model) openDisk(disk *faultyDisk) {
	m.disk, m.store, m.summaries = disk, openStore(m.t, disk, tinyLimits), map[keyspace.Prefix16]Prefix16Summary{}
}

// drawKeys returns 1 to limit keys, with repeats and a bias to the keys that share positions.
func (m *model) drawKeys(limit int) [][]byte {
	keys := make([][]byte, 1+m.random.IntN(limit))
	for index := range keys {
		keys[index] = getSkewedKeys()[m.random.IntN(1+m.random.IntN(500))]
	}
	return keys
}

// applyWrite applies one commit to the model.
func (m *model) applyWrite(keys [][]byte, deleting bool) {
	before := len(m.saved)
	for _, key := range keys {
		if _, isSaved := m.saved[string(key)]; deleting {
			delete(m.saved, string(key))
		} else if !isSaved {
			m.saved[string(key)] = savedKey{keyspace.Locate(key), string(key), m.sequence + 1}
		}
	}
	if len(m.saved) != before {
		m.sequence++
	}
}

// tryWrite makes a random Put or Delete, and applies it to the model if it succeeds.
func (m *model) tryWrite() error {
	keys, deleting, write := m.drawKeys(1+m.random.IntN(80)), m.random.IntN(3) == 0, m.store.Put
	if deleting {
		write = m.store.Delete
	}
	err := write(m.t.Context(), keys)
	if err == nil {
		m.applyWrite(keys, deleting)
	}
	return err
}

func (m *model) writeKeys() { require.NoError(m.t, m.tryWrite()) }

func (m *model) advanceTime() { time.Sleep(2 * settleDelay) }

func (m *model) selectKeys(keyRange keyspace.Range, after Sequence) (keys []savedKey) {
	for _, saved := range m.saved {
		if keyRange.Contains(saved.Position) && saved.Sequence > after {
			keys = append(keys, saved)
		}
	}
	slices.SortFunc(keys, compareSavedKeys)
	return keys
}

func (m *model) checkScan() {
	a, b := keyspace.Locate(m.drawKeys(1)[0]), keyspace.Locate(m.drawKeys(1)[0])-keyspace.Position(m.random.IntN(2))
	keyRange := keyspace.Range{First: min(a, b), Last: max(a, b)}
	for _, after := range []Sequence{0, m.sequence - min(m.sequence, 3), Sequence(m.random.Uint64N(uint64(m.sequence) + 1))} {
		expected := m.selectKeys(keyRange, after)
		m.checkScanUpTo(keyRange, after, (after+m.sequence)/2)
		require.Equal(m.t, expected, scanKeys(m.t, m.store, keyRange, after))

		first, err := m.store.First(keyRange, after, func(position keyspace.Position, _ Sequence) bool { return position%16 == 0 })
		require.NoError(m.t, err)
		accepted := slices.DeleteFunc(expected, func(saved savedKey) bool { return saved.Position%16 != 0 })
		require.Equal(m.t, append(accepted, savedKey{})[0].Key, string(first))
	}
}

func (m *model) checkScanUpTo(keyRange keyspace.Range, after, upTo Sequence) {
	var required []savedKey
	require.NoError(m.t, m.store.ScanUpTo(keyRange, after, upTo, func() {}, func(page Batch) bool {
		for index := range page.Len() {
			visited := savedKey{page.Position(index), string(page.Key(index)), page.Sequence(index)}
			require.Equal(m.t, m.saved[visited.Key], visited)
			if visited.Sequence <= upTo {
				required = append(required, visited)
			}
		}
		return true
	}))
	expected := slices.DeleteFunc(m.selectKeys(keyRange, after), func(saved savedKey) bool { return saved.Sequence > upTo })
	require.True(m.t, slices.Equal(expected, required), "expected %v, got %v", expected, required)
}

func (m *model) checkGet() {
	for _, key := range m.drawKeys(10) {
		sequence, isSaved, err := m.store.Get(key)
		require.NoError(m.t, err)
		require.Equal(m.t, m.saved[string(key)].Sequence, sequence)
		require.Equal(m.t, sequence > 0, isSaved)
	}
}

func (m *model) checkSummaries() {
	changes := m.store.TakeChanges()
	require.Equal(m.t, m.sequence, changes.Sequence)
	for _, summary := range changes.Prefixes {
		m.summaries[summary.Prefix16] = summary
	}
	expected, actual := map[keyspace.Prefix16]int64{}, map[keyspace.Prefix16]int64{}
	for _, saved := range m.saved {
		expected[saved.Position.Prefix16()]++
		latest := m.summaries[saved.Position.Prefix16()].Latest
		require.True(m.t, saved.Sequence <= latest && latest <= m.sequence)
	}
	for prefix16, summary := range m.summaries {
		if summary.Count != 0 {
			actual[prefix16] = summary.Count
		}
	}
	require.Equal(m.t, expected, actual)
	require.EqualValues(m.t, len(m.saved), m.store.Usage().Keys)
}

func (m *model) checkAllKeys() {
	require.Equal(m.t, m.selectKeys(keyspace.FullRange(), 0), scanKeys(m.t, m.store, keyspace.FullRange(), 0))
	m.checkSummaries()
}

func (m *model) checkSnapshot() {
	snapshot, err := m.store.Snapshot()
	require.NoError(m.t, err)
	expected := m.selectKeys(keyspace.FullRange(), 0)
	for range m.random.IntN(6) {
		m.writeKeys()
		m.checkScan()
	}
	require.NoError(m.t, snapshot.ScanKeys(keyspace.FullRange(), func(position keyspace.Position, key []byte) bool {
		require.NotEmpty(m.t, expected)
		require.Zero(m.t, compareSavedKeys(expected[0], savedKey{Position: position, Key: string(key)}))
		expected = expected[1:]
		return true
	}))
	require.Empty(m.t, expected)
	require.NoError(m.t, snapshot.Close())
}

func (m *model) syncKeys() {
	listed, previous, start := m.drawKeys(600), m.saved, m.sequence
	result, err := syncKeys(m.t.Context(), m.store, streamKeys(listed), nil)
	require.NoError(m.t, err)

	m.saved, m.sequence = map[string]savedKey{}, m.store.view.Load().Sequence
	var expected reconcile.Result
	for _, key := range listed {
		if _, isRepeat := m.saved[string(key)]; isRepeat {
			continue
		}
		saved, isOld := previous[string(key)]
		if isOld {
			expected.Unchanged++
		} else {
			expected.Added++
			sequence, _, err := m.store.Get(key)
			require.NoError(m.t, err)
			require.Greater(m.t, sequence, start)
			saved = savedKey{keyspace.Locate(key), string(key), sequence}
		}
		m.saved[string(key)] = saved
	}
	expected.Removed = int64(len(previous)) - expected.Unchanged
	require.Equal(m.t, expected, result)
	m.checkAllKeys()
}

func (m *model) restart() {
	require.NoError(m.t, m.store.Close())
	m.openDisk(m.disk)
	m.checkAllKeys()
}

// crashDuringWrites cuts the power at a random file operation, of a commit or of
// background work. Only the call in progress may go either way.
func (m *model) crashDuringWrites() {
	var crashed atomic.Pointer[faultyDisk]
	var remaining atomic.Int64
	remaining.Store(1 + m.random.Int64N(120))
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
	var before model
	for remaining.Load() > 0 {
		before = *m
		before.saved = maps.Clone(m.saved)
		keys, deleting := m.drawKeys(60), m.random.IntN(3) == 0
		_, err := m.store.committer.writeKeys(m.t.Context(), keys, &catalog.Request{Operation: map[bool]catalog.Operation{true: catalog.DeleteKeys}[deleting]})
		require.True(m.t, err == nil || remaining.Load() <= 0)
		if m.applyWrite(keys, deleting); remaining.Load() > 0 {
			before = *m
		}
	}
	synctest.Wait()
	_ = m.store.Close()
	m.openDisk(crashed.Load())
	if before.saved != nil && m.store.view.Load().Sequence == before.sequence {
		m.saved, m.sequence = before.saved, before.sequence
	}
	m.checkAllKeys()
}

// failDuringWrites fails a random share of all file operations, and then lets the store recover by itself.
func (m *model) failDuringWrites() {
	m.disk.failOperations(errorfs.Randomly([]float64{0.01, 0.05, 0.3}[m.random.IntN(3)], m.random.Int64()).Evaluate)
	for range 20 {
		_ = m.tryWrite()
		time.Sleep(time.Duration(m.random.IntN(2)) * retryDelay)
	}
	m.disk.clearFaults()
	time.Sleep(3 * retryDelay)
	require.False(m.t, m.store.Usage().Overloaded)
	if m.random.IntN(2) == 0 {
		crashed := m.disk.cutPower(50*m.random.IntN(3), m.random.Uint64())
		require.NoError(m.t, m.store.Close())
		m.openDisk(crashed)
	}
	m.checkAllKeys()
}
