package keystore

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	benchmarkKeyCount  = 8_000_000
	benchmarkBatchSize = 4000
)

func openDiskStore(b *testing.B) *Store {
	store, err := Open(b.TempDir(), Options{FS: vfs.Default})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	return store
}

// runPerKey runs a sub-benchmark of operation, which returns how many keys it handled.
func runPerKey(b *testing.B, name string, operation func() int) {
	b.Run(name, func(b *testing.B) {
		keyCount := 0
		for b.Loop() {
			keyCount += operation()
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(keyCount), "ns/key")
	})
}

func BenchmarkHash(b *testing.B) {
	keys := makeKeys(0, benchmarkBatchSize)
	runPerKey(b, "position", func() int {
		for _, key := range keys {
			keyspace.Locate(key)
		}
		return len(keys)
	})
	runPerKey(b, "position_and_sort", func() int {
		located, err := locateKeys(keyspace.Prefix{}, keys)
		require.NoError(b, err)
		return located.Len()
	})
}

func BenchmarkPut(b *testing.B) {
	for _, batchSize := range []int{1, 100, 100_000} {
		store := openDiskStore(b)
		runPerKey(b, fmt.Sprint("keys=", batchSize), func() int {
			require.NoError(b, store.Put(b.Context(), makeKeys(int(store.Usage().Keys), batchSize)))
			return batchSize
		})
	}
}

// BenchmarkManyStores loads 25.6 million keys into the stores of one MemoryBudget at once, as a member of a cluster does. "ulimit -n" sizes the file cache.
func BenchmarkManyStores(b *testing.B) {
	const totalKeys, callKeys = 25_600_000, 2000
	for _, storeCount := range []int{1, 8, 64} {
		var peakBytes atomic.Int64
		runPerKey(b, fmt.Sprint("stores=", storeCount), func() int {
			budget := NewMemoryBudget(0)
			var loaders errgroup.Group
			for range storeCount {
				store, err := Open(b.TempDir(), Options{FS: vfs.Default, Memory: budget})
				require.NoError(b, err)
				defer store.Close()
				defer func() { require.EqualValues(b, totalKeys/storeCount, store.Usage().Keys) }()
				loaders.Go(func() (err error) {
					for first := 0; first < totalKeys/storeCount && err == nil; first += callKeys {
						err = store.Put(b.Context(), makeKeys(first, callKeys))
						usedBytes, _ := budget.measureBuffers()
						peakBytes.Store(max(peakBytes.Load(), int64(usedBytes)))
					}
					return err
				})
			}
			require.NoError(b, loaders.Wait())
			return totalKeys
		})
		if peakBytes.Load() > 0 {
			fmt.Printf("peak of the write buffers: %d MiB\n", peakBytes.Load()>>20)
		}
	}
}

func openFilledStore(b *testing.B) *Store {
	store := openDiskStore(b)
	for first := 0; first < benchmarkKeyCount; first += benchmarkBatchSize {
		require.NoError(b, store.Put(b.Context(), makeKeys(first, benchmarkBatchSize)))
	}
	return store
}

func BenchmarkRead(b *testing.B) {
	store := openFilledStore(b)
	latest := store.TakeChanges().Sequence
	drawRegion := func() keyspace.Range { return keyspace.NewPrefix(keyspace.Position(rand.Uint32()), 5).Range() }
	// scanRegion reads a region as transfers do: with a new call of Scan for every 256 keys.
	scanRegion := func(peerCount int, after Sequence) (keyCount int) {
		store.reader.cache.clear()
		region := drawRegion()
		for range peerCount {
			for rest, more := region, true; more; {
				more = false
				require.NoError(b, store.Scan(rest, after, func(page Batch) bool {
					for index := range min(page.Len(), 256) {
						keyCount += int(page.Key(index)[0]) / 0x12
						rest.First = page.Position(index) + 1
					}
					more = rest.First > 0
					return false
				}))
			}
		}
		return keyCount
	}
	runPerKey(b, "scan/peers=1", func() int { return scanRegion(1, 0) })
	runPerKey(b, "scan/peers=21", func() int { return scanRegion(21, 0) })
	for _, newKeyCount := range []Sequence{40_000, 2_400_000} {
		runPerKey(b, fmt.Sprint("scan/new_keys=", newKeyCount), func() int { return scanRegion(1, latest-newKeyCount/benchmarkBatchSize) })
	}
	runPerKey(b, "first", func() int {
		_, err := store.First(keyspace.Range{First: keyspace.Position(rand.Uint32()), Last: 1<<32 - 1}, 0, func(keyspace.Position, Sequence) bool { return true })
		require.NoError(b, err)
		return 1
	})
	lookUp := func(first int) int {
		keys, err := locateKeys(keyspace.Prefix{}, makeKeys(first+rand.IntN(benchmarkKeyCount/2), 100))
		require.NoError(b, err)
		require.NoError(b, store.reader.lookUpKeys(b.Context(), store.view.Load(), &lookup{keys: keys}))
		return keys.Len()
	}
	runPerKey(b, "lookup/saved", func() int { return lookUp(0) })
	runPerKey(b, "lookup/new", func() int { return lookUp(benchmarkKeyCount) })
}

// BenchmarkAddRun fills one partition's runs as small calls do, a key at a time, up to the usual size of a flush.
func BenchmarkAddRun(b *testing.B) {
	keys, err := locateKeys(keyspace.Prefix{}, makeKeys(0, 18_000))
	require.NoError(b, err)
	order := rand.Perm(keys.Len())
	b.ReportAllocs()
	for b.Loop() {
		state := new(memtable.Partition)
		for _, index := range order {
			state = state.AddRun(memtable.CommitRun{Changes: keys.Slice(index, index+1)})
		}
	}
}
