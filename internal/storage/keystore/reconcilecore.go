package keystore

import (
	"context"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// syncMarkerName is the state entry of reconcile.Replicas.WriteSyncMarker. Its namespace is that of no network.
const syncMarkerName = "/sync\x00restartable"

// Reconciler returns what runs the store's syncs.
func (s *Store) Reconciler() *reconcile.Reconciler { return s.reconciler }

// reconcileCore is the reconcile.Core of a store.
type reconcileCore struct{ catalogCore }

func (c reconcileCore) SubmitSync(ctx context.Context, batch reconcile.Batch, write *catalog.Request) error {
	return c.store.committer.submitRequest(ctx, &request{lookup: lookup{keys: batch.Keys, flushedCommits: batch.FlushedCommits}, Request: write, isFromSync: true})
}

func (c reconcileCore) MeasureUnreservedBytes() int64 {
	c.store.health.measureFreeSpace()
	return c.store.health.freeBytes.Load() - c.store.health.computeReserve()
}

func (c reconcileCore) listSalvageCommits() (commits base.PartitionCommits) {
	for index, state := range c.GetView().Partitions {
		commits[index] = state.LastSalvage
	}
	return commits
}

func (c reconcileCore) CheckNoSalvage(known *base.PartitionCommits) error {
	if c.store.salvager.hasDamagedPartition() || c.listSalvageCommits() != *known {
		return base.ErrSalvaged
	}
	return nil
}

func (c reconcileCore) ClearDamage(known *base.PartitionCommits) (err error) {
	c.RunBetweenCommits(func() {
		if err = c.CheckNoSalvage(known); err == nil && len(c.store.ListDamage()) > 0 {
			err = c.store.checkpoint.update(func(next *checkpoint) { next.Damage = nil })
		}
	})
	return err
}

func (c reconcileCore) ConfirmLatest() error { return c.store.committer.confirmLatest() }

func (c reconcileCore) ReadSyncMarker() (string, error) {
	entries, err := c.store.state.collectState()
	return string(entries[syncMarkerName]), err
}

func (c reconcileCore) WriteSyncMarker(id string) error {
	var value []byte
	if id != "" {
		value = []byte(id)
	}
	return c.store.WriteState(map[string][]byte{syncMarkerName: value})
}
