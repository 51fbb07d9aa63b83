package keystore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func makeScopedKeys(scope keyspace.Prefix, count int) (inside [][]byte, outside []byte) {
	for index := 0; len(inside) < count; index++ {
		if key := makeKey(index); scope.Contains(keyspace.Locate(key)) {
			inside = append(inside, key)
		} else {
			outside = key
		}
	}
	return inside, outside
}

func TestScopedStore(t *testing.T) {
	for _, scope := range []keyspace.Prefix{keyspace.NewPrefix(0, 1), keyspace.NewPrefix(0xa000_0000, 3), keyspace.NewPrefix(0xffff_ffff, 7), keyspace.NewPrefix(0x1234_5678, 9)} {
		t.Run(scope.String(), func(t *testing.T) {
			ctx, options := t.Context(), Options{FS: vfs.NewMem(), Scope: scope, limits: tinyLimits}
			keys, outside := makeScopedKeys(scope, 2000)
			store, err := Open(testPath, options)
			require.NoError(t, err)
			require.ErrorIs(t, store.Put(ctx, [][]byte{keys[0], outside}), ErrOutOfScope)
			_, err = store.Reconciler().Plan(ctx, streamKeys([][]byte{outside}), reconcile.Attempt{})
			require.ErrorIs(t, err, ErrOutOfScope)
			_, isSaved, err := store.Get(outside)
			require.NoError(t, err)
			require.False(t, isSaved)
			requireKeys(t, store, nil)

			putInBatches(t, store, keys, 100)
			require.NoError(t, store.runInMaintainer((*maintainer).flushLog))
			filledCount := 0
			for _, state := range store.view.Load().Partitions {
				if state.FlushedCommit > 0 {
					filledCount++
				}
			}
			require.Equal(t, base.PartitionCount>>max(0, int(scope.Length)-7), filledCount)
			require.NoError(t, store.Backup(ctx, "/backup"))
			require.NoError(t, store.Close())

			_, err = Open(testPath, Options{FS: options.FS})
			require.ErrorIs(t, err, ErrScopeMismatch)
			require.NoError(t, options.FS.RemoveAll(testPath+"/"+logDirectory))
			result, err := Repair(ctx, testPath, Options{FS: options.FS}, true)
			require.NoError(t, err)
			require.ErrorIs(t, result.Cause, ErrCorrupt)
			for _, path := range []string{testPath, "/backup"} {
				store, err = Open(path, options)
				require.NoError(t, err)
				requireKeys(t, store, keys)
				require.NoError(t, store.Close())
			}
		})
	}
}
