package keystore

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

func TestHoldsBeforeRemovalLeaveHalfOfTheReservedFilesToDenials(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		time.Sleep(time.Minute)
		synctest.Wait()
		fillDisk(disk)
		_, err := store.Catalog().PutDataset(t.Context(), "new", streamKeys(keys[500:501]), catalog.DatasetOptions{MayUseReserve: true})
		require.ErrorIs(t, err, ErrDiskFull)
		_, err = store.Catalog().PutDataset(t.Context(), "addition", streamKeys(keys[:1]), catalog.DatasetOptions{})
		require.ErrorIs(t, err, ErrDiskFull)
		for restart := range 6 {
			result, err := store.Catalog().PutDataset(t.Context(), fmt.Sprint(restart), streamKeys(keys[:500]), catalog.DatasetOptions{MayUseReserve: true})
			require.ErrorIs(t, err, ErrDiskFull)
			require.True(t, restart > 0 || result.Keys > 0)
			require.NoError(t, store.Close())
			store = openStore(t, disk, tinyLimits)
		}
		reservedFileNames, err := disk.List(disk.PathJoin(testPath, "spare"))
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(reservedFileNames), 2)
		_, err = store.Catalog().Deny(t.Context(), keys[:1], catalog.DenialOptions{DeniedAt: time.Now()})
		require.NoError(t, err)
	})
}

func TestHoldsBeforeRemovalTakeOneSegmentOfTheFreeSpace(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		for episode := range 2 {
			time.Sleep(time.Minute)
			disk.freeBytes.Store(1)
			result, err := store.Catalog().PutDataset(t.Context(), fmt.Sprint(episode), streamKeys(keys[:500]), catalog.DatasetOptions{MayUseReserve: true})
			require.ErrorIs(t, err, ErrDiskFull)
			require.Positive(t, result.Keys)
			disk.clearFaults()
			require.NoError(t, store.Delete(t.Context(), keys[500:501]))
		}
	})
}
