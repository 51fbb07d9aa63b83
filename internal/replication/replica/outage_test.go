package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func TestSyncDoesNotRestartAfterCallsWithoutTheBucket(t *testing.T) {
	runWithOwner(t, "reseed", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		startSync := func(p *testProcess, isRestart bool) error {
			plan, err := p.waitUntilOwner(t).store.Reconciler().Plan(t.Context(), func(func([]byte, error) bool) {}, reconcile.Attempt{ID: "nightly", IsRestart: isRestart})
			if err == nil {
				plan.Close()
			}
			return err
		}
		require.NoError(t, startSync(owner, false))
		require.NoError(t, startSync(owner, true))
		owner.stop()
		putDetached(t, owner.fs, newKeys(10, 1))
		_, err := New(newConfig(objects, owner.fs)).Reseed(t.Context())
		require.NoError(t, err)
		for _, disk := range []linkLockedFS{owner.fs, newDisk(t)} {
			next := startProcess(t, newConfig(objects, disk))
			require.ErrorIs(t, startSync(next, true), reconcile.ErrStartLost)
			next.stop()
		}
	})
}

// putIntoTables saves 500 more keys of one shard, moves them to the tables, and stops owner.
func putIntoTables(t *testing.T, owner *testProcess) {
	store := owner.waitUntilOwner(t).store
	keys := slices.DeleteFunc(newKeys(10, 80_000), func(key []byte) bool { return (base.Layout{}).LocatePartition(keyspace.Locate(key)) != 1 })
	require.NoError(t, store.Put(t.Context(), keys[:500]))
	// A backup moves the commits of a damaged log to the tables.
	require.NoError(t, flipBit(owner.fs, listSegments(owner.fs)[0], 30))
	require.NoError(t, store.Backup(t.Context(), "/backup"))
	owner.stop()
}

func TestRepairedDiskIsRestoredUnlessItTookCalls(t *testing.T) {
	runWithOwner(t, "damaged table", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		putIntoTables(t, owner)
		damageLargestTable(t, owner.fs)
		repairDisk := func(fs linkLockedFS) {
			result, err := keystore.Repair(t.Context(), "/data/keystore", keystore.Options{FS: fs}, false)
			require.NoError(t, err)
			require.NotEmpty(t, result.Damage)
		}
		changed := owner.fs.copySynced()
		putDetached(t, changed, newKeys(90_000, 1))
		repairDisk(changed)
		_, err := New(newConfig(objects, changed)).Acquire(t.Context())
		require.ErrorIs(t, err, ErrRefused)

		repairDisk(owner.fs)
		requireKeyCount(t, startProcess(t, newConfig(objects, owner.fs)), 510)
	})
}

func TestDiskWithRepairedCheckpointIsRestoredUnlessItTookCalls(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		runWithOwner(t, fmt.Sprint("acceptsLoss=", acceptsLoss), func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
			owner.stop()
			require.NoError(t, flipBit(owner.fs, "/data/keystore/CHECKPOINT", 20))
			_, err := keystore.Repair(t.Context(), "/data/keystore", keystore.Options{FS: owner.fs}, acceptsLoss)
			require.NoError(t, err)
			changed := owner.fs.copySynced()
			putDetached(t, changed, newKeys(10, 1))
			_, err = New(newConfig(objects, changed)).Acquire(t.Context())
			require.ErrorIs(t, err, ErrRefused)

			requireKeyCount(t, startProcess(t, newConfig(objects, owner.fs)), 10)
			require.Len(t, listKeptKeystores(owner.fs), 2, "the damaged keystore and the repaired one")
		})
	}
}
