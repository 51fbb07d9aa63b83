package keystore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func putForCall(t *testing.T, store *Store, call catalog.Call, keys [][]byte) Counts {
	counts, err := store.Write(t.Context(), keys, &catalog.Request{Operation: catalog.PutKeys, Shares: []catalog.Share{{Call: call}}})
	require.NoError(t, err)
	return counts
}

func TestRepeatedCallChangesNothingAtAFollowerOrAfterARestart(t *testing.T) {
	ownerDisk, keys, repeat := vfs.NewMem(), makeKeys(0, 10), catalog.Call{ID: 7, IsRepeat: true}
	replicator := &recordingReplicator{}
	owner, err := Open(testPath, Options{FS: ownerDisk, Replicator: replicator, limits: tinyLimits})
	require.NoError(t, err)
	require.Equal(t, 10, putForCall(t, owner, repeat, keys).Changed)
	require.NoError(t, owner.Delete(t.Context(), keys))
	_, err = owner.Catalog().Deny(t.Context(), keys[:1], catalog.DenialOptions{})
	require.NoError(t, err)
	others := makeKeys(10, 5000)
	putInBatches(t, owner, others, 500)
	require.NoError(t, owner.Close())

	follower, _ := openReplicatedStore(t, vfs.NewMem(), 0)
	require.NoError(t, follower.ApplyCommits(replicator.takeRecords(), false))
	restarted, _ := openReplicatedStore(t, ownerDisk, 0)
	for _, store := range []*Store{follower, restarted} {
		require.Equal(t, Counts{Distinct: 10, Denied: 1}, putForCall(t, store, repeat, keys))
		requireKeys(t, store, others)
	}
}

func TestReceiptsExpireUnlessTheirCallIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := openReplicatedStore(t, vfs.NewMem(), 0)
		putForCall(t, store, catalog.Call{ID: 1}, makeKeys(1, 1))
		putForCall(t, store, catalog.Call{ID: 2}, makeKeys(2, 1))
		for range 10 {
			time.Sleep(catalog.ReceiptLifetime * 2 / 3)
			putForCall(t, store, catalog.Call{ID: 2, IsRepeat: true}, makeKeys(2, 1))
		}
		receipts := store.Catalog().Receipts()
		require.False(t, receipts.IsApplied(catalog.Call{ID: 1, IsRepeat: true}))
		require.True(t, receipts.IsApplied(catalog.Call{ID: 2, IsRepeat: true}))
		require.Equal(t, 2, countCatalogRows(t, store))
	})
}

func TestSyncRefusesToStartOrRestartIfItCouldUndoACallSinceItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, replicator := openReplicatedStore(t, vfs.NewMem(), 0)
		follower, _ := openReplicatedStore(t, vfs.NewMem(), 0)
		requestedAt := time.Now()
		time.Sleep(time.Second)
		putForCall(t, owner, catalog.Call{ID: 1}, makeKeys(0, 1))
		require.NoError(t, follower.ApplyCommits(replicator.takeRecords(), false))
		_, err := follower.Reconciler().Plan(t.Context(), streamKeys(nil), reconcile.Attempt{RequestedAt: requestedAt})
		require.ErrorIs(t, err, reconcile.ErrStartLost)

		plan, err := owner.Reconciler().Plan(t.Context(), streamKeys(nil), reconcile.Attempt{ID: "a", RequestedAt: requestedAt})
		require.NoError(t, err)
		plan.Close()
		_, err = owner.Reconciler().Plan(t.Context(), streamKeys(nil), reconcile.Attempt{ID: "a", IsRestart: true})
		require.ErrorIs(t, err, reconcile.ErrStartLost)
	})
}
