package keystore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/filter"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// makeLastPartitionKeys returns count keys of the last partition, whose range ends at the highest position.
func makeLastPartitionKeys(count int) (keys [][]byte) {
	for index := 0; len(keys) < count; index++ {
		if key := makeKey(index); wholeLayout.LocatePartition(keyspace.Locate(key)) == base.PartitionCount-1 {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestRebuildCoversKeysFlushedBetweenItsSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, keys := openStore(t, vfs.NewMem(), tinyLimits), makeLastPartitionKeys(1000)
		require.NoError(t, store.Put(t.Context(), keys[:500]))
		synctest.Wait()
		rebuild := store.newFilterRebuild(base.PartitionCount-1, 1000)
		for range 30 {
			require.NoError(t, rebuild.runStep(memtable.SortedRun{}))
		}
		require.False(t, rebuild.isComplete)
		require.NoError(t, store.Put(t.Context(), keys[500:]))
		synctest.Wait()
		require.NoError(t, rebuild.finish(store.view.Load().Partitions[base.PartitionCount-1].FlushedCommit, memtable.SortedRun{}))

		expected := filter.NewBuilder(base.PartitionCount-1, 1000)
		for _, key := range keys {
			expected.AddHashes([]uint64{filter.HashKey(key)}, func() {})
		}
		writeFilter := func(built *filter.Builder) map[string]string {
			fs := vfs.NewMem()
			_, err := filter.NewSet(durable.Directory{FS: fs, Path: "/"}, func() {}).Write(0, 1, built)
			require.NoError(t, err)
			return readTree(t, fs, "/")
		}
		require.Equal(t, writeFilter(expected), writeFilter(rebuild.filter))
	})
}

func TestFullFilterIsReplacedBetweenFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, keys := openStore(t, vfs.NewMem(), tinyLimits), makeLastPartitionKeys(2000)
		putKeys := func(keys [][]byte) (filterSize int64) {
			require.NoError(t, store.Put(t.Context(), keys))
			synctest.Wait()
			return store.filters.Size()
		}
		initialSize := putKeys(keys[:500])
		capacity := filter.ComputeCapacity(initialSize)
		require.Equal(t, initialSize, putKeys(keys[:capacity+1]), "the flush must not wait for a rebuild")
		require.Greater(t, putKeys(keys[:capacity+2]), initialSize)
		putKeys(keys)
		requireKeys(t, store, keys)
	})
}

func TestSlowYieldDoesNotMakePutWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var yieldCount atomic.Int64
		store, err := Open(testPath, Options{FS: vfs.NewMem(), limits: tinyLimits, Yield: func() {
			yieldCount.Add(1)
			time.Sleep(10 * time.Millisecond)
		}})
		require.NoError(t, err)
		defer store.Close()
		start := time.Now()
		for _, key := range makeKeys(0, 300) {
			require.NoError(t, store.Put(t.Context(), [][]byte{key}))
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, 300*time.Millisecond, time.Since(start))
		require.Positive(t, yieldCount.Load())
	})
}
