package keystore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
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
