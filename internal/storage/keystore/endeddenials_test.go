package keystore

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

func TestRepairKeepsAllowThatOneCopyHasLost(t *testing.T) {
	for age := range catalog.DenialRanges {
		for _, acceptsLoss := range []bool{false, true} {
			runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
				allowed, deniedAgain, denied := makeKeys(1_000_000, 3), makeKeys(2_000_000, 3), makeKeys(3_000_000, 3)
				_, denyErr := store.Catalog().Deny(t.Context(), slices.Concat(allowed, deniedAgain, denied), catalog.DenialOptions{DeniedAt: time.Now()})
				require.NoError(t, errors.Join(denyErr, store.Put(t.Context(), keys)))
				flushAllPartitions(t, store)
				_, allowErr := store.Catalog().Allow(t.Context(), slices.Concat(allowed, deniedAgain), catalog.DenialOptions{})
				_, denyErr = store.Catalog().Deny(t.Context(), deniedAgain, catalog.DenialOptions{DeniedAt: time.Now()})
				require.NoError(t, errors.Join(allowErr, denyErr))
				flushAndClose(t, store)
				paths, _ := listTablesWith(t, disk, string(allowed[0][2:]))
				require.NoError(t, disk.Remove(paths[len(paths)-1-age]))
				store = repairStore(t, disk, acceptsLoss)
				require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
				requireDenials(t, store, slices.Concat(deniedAgain, denied))
			})
		}
	}
}

func TestRepairKeepsAllowThatFollowsALostOne(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, _ [][]byte) {
		allowed, marker := makeKeys(1_000_000, 3), makeKeys(2_000_000, 1)
		_, firstDenyErr := store.Catalog().Deny(t.Context(), slices.Concat(allowed, marker), catalog.DenialOptions{DeniedAt: time.Now()})
		_, lostAllowErr := store.Catalog().Allow(t.Context(), slices.Concat(allowed, marker), catalog.DenialOptions{})
		_, secondDenyErr := store.Catalog().Deny(t.Context(), allowed, catalog.DenialOptions{DeniedAt: time.Now().Add(time.Hour)})
		_, allowErr := store.Catalog().Allow(t.Context(), allowed, catalog.DenialOptions{})
		require.NoError(t, errors.Join(firstDenyErr, lostAllowErr, secondDenyErr, allowErr, store.Close()))
		path := disk.PathJoin(testPath, logDirectory, firstSegmentName)
		flipBit(t, disk, path, 8*strings.LastIndex(readTree(t, disk, testPath)[path], string(marker[0])))
		store = repairStore(t, disk, false)
		require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
		requireDenials(t, store, marker)
	})
}

// The compaction drops the deletions of the intact copy. If that copy loses its table instead, the denials stand.
func TestRepairKeepsAllowOfACompactedCopy(t *testing.T) {
	for index, keyRange := range catalog.DenialRanges {
		for _, losesCompactedCopy := range []bool{false, true} {
			runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
				allowed, denied := makeKeys(1_000_000, 3), makeKeys(2_000_000, 3)
				_, err := store.Catalog().Deny(t.Context(), slices.Concat(allowed, denied), catalog.DenialOptions{DeniedAt: time.Now()})
				require.NoError(t, errors.Join(err, store.Put(t.Context(), keys)))
				flushAllPartitions(t, store)
				_, err = store.Catalog().Allow(t.Context(), allowed, catalog.DenialOptions{})
				require.NoError(t, err)
				flushAllPartitions(t, store)
				// The removals make that copy's partition due.
				require.NoError(t, store.Delete(t.Context(), selectPartition(keys, store.layout.LocatePartition(keyRange.First))[:400]))
				flushAndClose(t, store)
				paths, _ := listTablesWith(t, disk, string(allowed[0][2:]))
				require.Len(t, paths, 2, "only copy %d has the denial and its deletion", 1-index)
				if losesCompactedCopy {
					paths, _ = listTablesWith(t, disk, string(denied[0][2:]))
				}
				require.NoError(t, disk.Remove(paths[len(paths)-1]))
				store = repairStore(t, disk, false)
				require.NoError(t, store.Catalog().FinishRemovals(t.Context()))
				requireDenials(t, store, denied)
			})
		}
	}
}
