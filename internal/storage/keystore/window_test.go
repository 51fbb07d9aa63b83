package keystore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// runWithWindows runs test on a store that has saved keys[:1500], and whose windows need sort files.
func runWithWindows(t *testing.T, test func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte)) {
	synctest.Test(t, func(t *testing.T) {
		disk, windowLimits, keys := newFaultyDisk(vfs.NewCrashableMem()), manualLimits, makeKeys(0, 3000)
		windowLimits.windowKeys, windowLimits.sortBytes = 512, 64<<10
		store := openStore(t, disk, windowLimits)
		require.NoError(t, store.Put(t.Context(), keys[:1500]))
		flushAllPartitions(t, store)
		test(t, disk, store, keys)
	})
}

func TestSortedInputHoldsEveryKeyOnce(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		for _, isSortRefused := range []bool{false, true} {
			t.Run(fmt.Sprintf("replaces=%t/isSortRefused=%t", replaces, isSortRefused), func(t *testing.T) {
				runWithWindows(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
					var sortWriteCount atomic.Int64
					disk.failOperations(func(operation errorfs.Op) bool {
						return isWrite(operation) && strings.HasSuffix(operation.Path, ".sort") && sortWriteCount.Add(1) > 0 && isSortRefused
					})
					// The input has saved keys, repeats and new keys, and ends within a window.
					input := slices.Concat(keys[:700], keys[600:1000], keys[1500:], keys[1000:1300])
					result, err := store.Catalog().PutDataset(t.Context(), "a", streamKeys(input), catalog.DatasetOptions{Replace: replaces})
					require.NoError(t, err)
					require.Equal(t, catalog.DatasetResult{Keys: 2800, Added: 1500}, result)
					require.Positive(t, sortWriteCount.Load())

					_, store = restartAfterPowerLoss(t, disk)
					require.Equal(t, newKeySet(input), readDatasetKeys(t, store, "a"))
					_, err = store.Catalog().RemoveDataset(t.Context(), "a")
					require.NoError(t, err)
					requireKeys(t, store, keys[:1500])
				})
			})
		}
	}
}

func TestNewKeysOfADatasetDoNotWaitInAWindow(t *testing.T) {
	runWithWindows(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		batchKeys := manualLimits.syncBatchKeys
		_, err := store.Catalog().PutDataset(t.Context(), "a", func(yield func([]byte, error) bool) {
			for index, key := range keys[1500:] {
				require.LessOrEqual(t, 1500+index-int(store.Usage().Keys), batchKeys)
				require.True(t, yield(key, nil))
			}
		}, catalog.DatasetOptions{})
		require.NoError(t, err)
	})
}

func TestInputErrorWithinAWindowLeavesNoSortFile(t *testing.T) {
	runWithWindows(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		listSortFiles := func() []string {
			names, err := disk.List(disk.PathJoin(testPath, scratchDirectory))
			require.NoError(t, err)
			return names
		}
		inputErr := errors.New("input failed")
		_, err := store.Catalog().PutDataset(t.Context(), "a", func(yield func([]byte, error) bool) {
			streamKeys(keys[:500])(yield)
			require.NotEmpty(t, listSortFiles())
			yield(nil, inputErr)
		}, catalog.DatasetOptions{})
		require.ErrorIs(t, err, inputErr)
		require.Empty(t, listSortFiles())
		require.Equal(t, newKeySet(keys[:manualLimits.syncBatchKeys]), readDatasetKeys(t, store, "a"))
	})
}
