package keystore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func requireEmptyScratch(t *testing.T, store *Store) {
	names, err := store.root.fs.List(store.tables.scratch.path)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestSyncOfUnchangedSetCommitsNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		sequence, usage := store.TakeChanges().Sequence, store.Usage()
		for range 3 {
			result, err := store.Sync(t.Context(), streamKeys(slices.Concat(keys[:500], keys[:100])), SyncOptions{Admit: func(context.Context, int) error {
				return errors.New("admit was called without new keys")
			}})
			require.NoError(t, err)
			require.Equal(t, SyncResult{Unchanged: 500}, result)
		}
		require.Equal(t, Changes{Sequence: sequence}, store.TakeChanges())
		require.Equal(t, usage, store.Usage())
		requireEmptyScratch(t, store)
	})
}

func TestInterruptedSyncRemovesNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		interruption := errors.New("interruption")
		_, err := store.Sync(t.Context(), func(yield func([]byte, error) bool) {
			streamKeys(keys[:300])(yield)
			yield(nil, interruption)
		}, unguarded)
		require.ErrorIs(t, err, interruption)

		ctx, cancel := context.WithCancel(t.Context())
		_, err = store.Sync(ctx, func(yield func([]byte, error) bool) {
			streamKeys(keys[:300])(yield)
			cancel()
		}, unguarded)
		require.ErrorIs(t, err, context.Canceled)

		_, err = store.Sync(t.Context(), streamKeys(keys[400:600]), SyncOptions{Admit: func(context.Context, int) error { return interruption }})
		require.ErrorIs(t, err, interruption)

		requireKeys(t, store, keys[:500])
		requireEmptyScratch(t, store)
	})
}

func TestSortFileErrorRemovesNoListedKey(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		for step, succeeded := int64(1), false; !succeeded; step++ {
			var readCount atomic.Int64
			disk.failOperations(func(operation errorfs.Op) bool {
				return operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, scratchDirectory) && readCount.Add(1) == step
			})
			result, err := store.Sync(t.Context(), streamKeys(keys[:500]), unguarded)
			succeeded = readCount.Load() < step
			require.Equal(t, succeeded, err == nil)
			require.Zero(t, result.Removed)
		}
	})
}

func TestWritesDuringSyncWin(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		result, err := store.Sync(t.Context(), func(yield func([]byte, error) bool) {
			streamKeys(slices.Concat(keys[100:300], keys[500:550]))(yield)
			// Saved and new keys that are not listed; then saved and new keys that are listed before and after the call.
			require.NoError(t, store.Put(t.Context(), slices.Concat(keys[90:100], keys[700:710])))
			require.NoError(t, store.Delete(t.Context(), slices.Concat(keys[290:310], keys[540:560])))
			streamKeys(slices.Concat(keys[300:500], keys[550:600]))(yield)
		}, unguarded)
		require.NoError(t, err)
		require.EqualValues(t, 90, result.Removed)
		requireKeys(t, store, slices.Concat(keys[90:290], keys[310:540], keys[560:600], keys[700:710]))
	})
}

func TestSyncFailsWhenOverridesExceedTheirBound(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		_, err := store.Sync(t.Context(), func(func([]byte, error) bool) {
			require.NoError(t, store.Put(t.Context(), keys[:2*tinyLimits.overrideKeys]))
		}, unguarded)
		require.ErrorIs(t, err, ErrOverloaded)
		requireKeys(t, store, keys[:500])
	})
}

func TestPutOfSavedKeysWinsOverSyncUnderOverload(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		disk.freeBytes.Store(0)
		refuse := func(newKeyCount int) error { return fmt.Errorf("refused %d keys", newKeyCount) }
		_, err := store.Sync(t.Context(), func(func([]byte, error) bool) {
			_, err := store.PutAdmitted(t.Context(), keys[:50], refuse)
			require.NoError(t, err)
			_, err = store.PutAdmitted(t.Context(), slices.Concat(keys[490:502], keys[500:502]), refuse)
			require.EqualError(t, err, "refused 2 keys")
		}, unguarded)
		require.NoError(t, err)
		requireKeys(t, store, keys[:50])
	})
}

func TestSecondSyncIsRefused(t *testing.T) {
	store := openStore(t, vfs.NewMem(), limits{})
	_, err := store.Sync(t.Context(), func(func([]byte, error) bool) {
		_, err := store.Sync(t.Context(), streamKeys(makeKeys(0, 1)), unguarded)
		require.ErrorIs(t, err, ErrOverloaded)
	}, unguarded)
	require.NoError(t, err)
}
