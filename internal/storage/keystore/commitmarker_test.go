package keystore

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

func TestEmptiedCheckpointOpensWhole(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		replaceDataset(t, store, "a", keys[490:520])
		_, err := store.Catalog().Deny(t.Context(), keys[:2], catalog.DenialOptions{DeniedAt: time.Now()})
		require.NoError(t, errors.Join(err, store.WriteState(map[string][]byte{"cursor": {'7'}})))
		expected := readCatalogState(t, store)
		require.NoError(t, errors.Join(store.Close(), store.root.WriteFile(checkpointName, nil)))
		_, err = Open(testPath, Options{FS: disk})
		require.ErrorIs(t, err, ErrCorrupt, "a store with the file COMMIT has lost its checkpoint to a fault")

		require.NoError(t, store.root.RemoveFile("COMMIT"))
		for range 2 {
			store = openStore(t, disk, tinyLimits)
			require.Equal(t, expected, readCatalogState(t, store))
			require.Equal(t, map[string]string{"cursor": "7"}, readState(t, store))
			require.Empty(t, store.ListDamage())
			_, err = store.Resend(t.Context(), keys[2:3])
			require.NoError(t, errors.Join(err, store.Close()))
		}
	})
}

// openWithDamagedLastCommit crashes a store before its checkpoint, keeps keptPercent of the unsynced data, and damages the last commit.
func openWithDamagedLastCommit(t *testing.T, keptPercent int, replicator Replicator) (*faultyDisk, error) {
	disk := newFaultyDisk(vfs.NewCrashableMem())
	store, err := Open(testPath, Options{FS: disk, Replicator: replicator})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	putInBatches(t, store, makeKeys(0, 3), 1)
	disk = disk.cutPower(keptPercent, 0)
	flipBit(t, disk, store.root.Child(logDirectory).Join(firstSegmentName), 8*int(store.log.Size())-1)
	reopened, err := Open(testPath, Options{FS: disk})
	if err == nil {
		require.NoError(t, reopened.Close())
	}
	return disk, err
}

func TestDamagedLastCommitIsReportedAfterKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, err := openWithDamagedLastCommit(t, 100, nil)
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorContains(t, err, firstSegmentName)
		_, err = Repair(t.Context(), testPath, Options{FS: disk}, false)
		require.NoError(t, err)
		store := openStore(t, disk, limits{})
		require.Equal(t, 1, countDamagedKeys(t, store, makeKeys(0, 3)))
		require.EqualValues(t, 3, store.GetLastCommit())
	})
}

func TestDamagedLastCommitIsReportedAfterPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := openWithDamagedLastCommit(t, 0, nil)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

func TestDamagedLastReplicatedCommitIsReportedAfterPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := openWithDamagedLastCommit(t, 0, &acceptingReplicator{})
		require.ErrorIs(t, err, ErrCorrupt)
	})
}
