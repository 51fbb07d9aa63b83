package keystore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func requireEmptyScratch(t *testing.T, store *Store) {
	synctest.Wait() // A flush in progress has its table there.
	names, err := store.root.FS.List(store.root.Join(scratchDirectory))
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestSyncOfUnchangedSetCommitsNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		sequence, usage := store.TakeChanges().Sequence, store.Usage()
		for range 3 {
			result, err := syncKeys(t.Context(), store, streamKeys(slices.Concat(keys[:500], keys[:100])), func(context.Context, int, reconcile.Result) error {
				return errors.New("admit was called without new keys")
			})
			require.NoError(t, err)
			require.Equal(t, reconcile.Result{Unchanged: 500}, result)
		}
		require.Equal(t, Changes{Sequence: sequence}, store.TakeChanges())
		require.Equal(t, usage, store.Usage())
		requireEmptyScratch(t, store)
	})
}

func TestInterruptedSyncRemovesNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		interruption := errors.New("interruption")
		_, err := syncKeys(t.Context(), store, func(yield func([]byte, error) bool) {
			streamKeys(keys[:300])(yield)
			yield(nil, interruption)
		}, nil)
		require.ErrorIs(t, err, interruption)

		ctx, cancel := context.WithCancel(t.Context())
		_, err = syncKeys(ctx, store, func(yield func([]byte, error) bool) {
			streamKeys(keys[:300])(yield)
			cancel()
		}, nil)
		require.ErrorIs(t, err, context.Canceled)

		_, err = syncKeys(t.Context(), store, streamKeys(keys[400:600]), func(context.Context, int, reconcile.Result) error { return interruption })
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
			result, err := syncKeys(t.Context(), store, streamKeys(keys[:500]), nil)
			succeeded = readCount.Load() < step
			require.Equal(t, succeeded, err == nil)
			require.Zero(t, result.Removed)
		}
	})
}

func TestWritesDuringSyncWin(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		result, err := syncKeys(t.Context(), store, func(yield func([]byte, error) bool) {
			streamKeys(slices.Concat(keys[100:300], keys[500:550]))(yield)
			// Saved and new keys that are not listed; then saved and new keys that are listed before and after the call.
			require.NoError(t, store.Put(t.Context(), slices.Concat(keys[90:100], keys[700:710])))
			require.NoError(t, store.Delete(t.Context(), slices.Concat(keys[290:310], keys[540:560])))
			streamKeys(slices.Concat(keys[300:500], keys[550:600]))(yield)
		}, nil)
		require.NoError(t, err)
		require.EqualValues(t, 90, result.Removed)
		requireKeys(t, store, slices.Concat(keys[90:290], keys[310:540], keys[560:600], keys[700:710]))
	})
}

func TestOverridesBeyondMemoryWinOverSync(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		plan, err := store.Reconciler().Plan(t.Context(), streamKeys(keys[500:3000]), reconcile.Attempt{})
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), keys[:400]))
		require.NoError(t, store.Delete(t.Context(), keys[600:]))
		result, err := plan.Apply(t.Context(), reconcile.ApplyOptions{})
		require.NoError(t, err)
		require.Equal(t, reconcile.Result{Added: 100, Removed: 100}, result)
		plan.Close()
		requireKeys(t, store, slices.Concat(keys[:400], keys[500:600]))
		requireEmptyScratch(t, store)
	})
}

func TestWritesDuringApplyWin(t *testing.T) {
	for _, removeFirst := range []bool{false, true} {
		runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
			plan, err := store.Reconciler().Plan(t.Context(), streamKeys(keys[500:1000]), reconcile.Attempt{})
			require.NoError(t, err)
			defer plan.Close()
			// The plan yields between the choice of a batch and its commit.
			writtenCount := 0
			store.yieldBulk = func() {
				if writtenCount < 400 {
					require.NoError(t, store.Put(t.Context(), keys[writtenCount:][:3]))
					require.NoError(t, store.Delete(t.Context(), keys[500+writtenCount:][:3]))
					writtenCount += 3
				}
			}
			_, err = plan.Apply(t.Context(), reconcile.ApplyOptions{RemoveFirst: removeFirst})
			require.NoError(t, err)
			require.Greater(t, writtenCount, 200)
			for index, key := range keys[:1000] {
				_, isSaved, err := store.Get(key)
				require.NoError(t, err)
				require.Equal(t, index < writtenCount || index >= 500+writtenCount, isSaved, "key %d after %d writes, RemoveFirst %t", index, writtenCount, removeFirst)
			}
			requireKeys(t, store, slices.Concat(keys[:writtenCount], keys[500+writtenCount:1000]))
		})
	}
}

func TestFailedDeleteDoesNotOverrideSync(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		_, err := syncKeys(t.Context(), store, func(yield func([]byte, error) bool) {
			disk.failOperations(isSync)
			require.Error(t, store.Delete(t.Context(), keys[499:501]))
			disk.clearFaults()
			time.Sleep(3 * retryDelay) // The failure can move the log to its reserved file, which refuses sort files until the next retry.
			streamKeys(keys[:501])(yield)
		}, nil)
		require.NoError(t, err)
		requireKeys(t, store, keys[:501])
	})
}

func TestSyncLeavesDiskReserveFree(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		disk.freeBytes.Store(uint64(store.health.computeReserve() - 1))
		// The sorters may write the first 500 keys while the input is still shorter than the store, which is allowed.
		_, err := store.Reconciler().Plan(t.Context(), streamKeys(keys[:1000]), reconcile.Attempt{})
		require.ErrorIs(t, err, ErrDiskFull)

		// Little free space makes the plan compare its input several times.
		disk.freeBytes.Store(uint64(store.health.computeReserve()))
		var hasCompared atomic.Bool
		store.yieldBulk = func() {
			progress, _ := store.Reconciler().GetProgress()
			hasCompared.CompareAndSwap(false, progress.Phase == reconcile.Comparing)
		}
		plan, err := store.Reconciler().Plan(t.Context(), func(yield func([]byte, error) bool) {
			streamKeys(slices.Repeat(keys[100:900], 3))(yield)
			require.True(t, hasCompared.Load())
		}, reconcile.Attempt{})
		require.NoError(t, err)
		require.Equal(t, reconcile.Result{Added: 400, Removed: 100, Unchanged: 400}, plan.CountKeys())
		plan.Close()
		requireKeys(t, store, keys[:500])
	})
}

func TestPutOfSavedKeysWinsOverSyncUnderOverload(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		disk.freeBytes.Store(0)
		refuse := func(newKeyCount int) error { return fmt.Errorf("refused %d keys", newKeyCount) }
		_, err := syncKeys(t.Context(), store, func(func([]byte, error) bool) {
			_, err := store.PutAdmitted(t.Context(), keys[:50], refuse)
			require.NoError(t, err)
			_, err = store.PutAdmitted(t.Context(), slices.Concat(keys[490:502], keys[500:502]), refuse)
			require.EqualError(t, err, "refused 2 keys")
		}, nil)
		require.NoError(t, err)
		requireKeys(t, store, keys[:50])
	})
}

func TestSecondSyncIsRefused(t *testing.T) {
	store := openStore(t, vfs.NewMem(), limits{})
	_, err := syncKeys(t.Context(), store, func(func([]byte, error) bool) {
		_, err := syncKeys(t.Context(), store, streamKeys(makeKeys(0, 1)), nil)
		require.ErrorIs(t, err, ErrOverloaded)
	}, nil)
	require.NoError(t, err)
}
