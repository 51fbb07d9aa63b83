package keystore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// A replacement keeps the holder ID, so a damaged block can revive holds that the manifest does not list while it loses listed ones.
func TestAcceptLossLeavesRevivedKeysRemovable(t *testing.T) {
	const droppedCount = 10
	for _, addedCount := range []int{0, droppedCount, 2 * droppedCount} {
		t.Run(fmt.Sprint("added=", addedCount), func(t *testing.T) {
			runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
				own := selectPartition(keys, 1)
				dropped, kept, added := own[:droppedCount], own[droppedCount:200], own[200:][:addedCount]
				replaceDataset(t, store, "collection", slices.Concat(dropped, kept))
				flushAllPartitions(t, store)
				_, err := store.Catalog().PutDataset(t.Context(), "collection", streamKeys(slices.Concat(kept, added)), catalog.DatasetOptions{Replace: true, Version: "2"})
				require.NoError(t, err)
				flushAndClose(t, store)
				damagePattern(t, disk, string(dropped[0][2:]), 0)

				store = repairStore(t, disk, true)
				requireKeys(t, store, slices.Concat(dropped, kept))
				dataset, err := store.Catalog().GetDataset("collection")
				require.NoError(t, err)
				assert.Equal(t, catalog.Dataset{Name: "collection", Keys: 200}, dataset, "a dataset sync skips a file whose version is stored")
				_, err = store.Catalog().RemoveDataset(t.Context(), "collection")
				require.NoError(t, err)
				require.NoError(t, store.Delete(t.Context(), dropped))
				_, err = syncKeys(t.Context(), store, streamKeys(nil), nil)
				require.NoError(t, err)
				requireKeys(t, store, nil)
			})
		})
	}
}
