package keystore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// A commit publishes its view before the catalog indexes its denials, and a call may read its keys in between.
func TestAllowThatIsPreparedBeforeADenialIsIndexedSavesTheHeldKey(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), defaultLimits), makeKeys(0, 2)
	defer store.Close()
	replaceDataset(t, store, "dataset", keys)
	for index := range keys {
		_, err := store.Catalog().Deny(t.Context(), keys[index:][:1], catalog.DenialOptions{})
		require.NoError(t, err)
	}
	requireKeys(t, store, nil)

	// The index returns to its state before the second denial, and catches up when the first key asks for admission.
	var denialRows, deletions memtable.SortedRun
	current := store.view.Load()
	for _, part := range current.GetPartition(catalog.DenialRanges[0].First).AppendChanges(nil, keyspace.FullRange(), current.Sequence-1, 0) {
		for index := range part.Len() {
			denialRows.AppendRow(part.GetRow(index), false)
			deletions.AppendRow(part.GetRow(index), true)
		}
	}
	store.catalog.ApplyChanges(deletions)
	require.EqualValues(t, 1, store.Usage().DeniedKeys)
	counts, err := store.Catalog().Allow(t.Context(), keys, catalog.DenialOptions{Admit: func(int) error {
		store.catalog.ApplyChanges(denialRows)
		return nil
	}})
	require.NoError(t, err)
	require.Equal(t, 2, counts.Allowed)
	requireKeys(t, store, keys)
}
