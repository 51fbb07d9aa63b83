package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

var identityKeys = []multihash.Multihash{{multihash.IDENTITY, 1, 'a'}, {multihash.IDENTITY, 1, 'b'}}

func TestWritesReportWhatChanged(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 10)
	require.NoError(t, announcer.Provide(t.Context(), keys[:3]...))
	provided, err := announcer.ProvideKeys(t.Context(), slices.Concat(keys[:8], identityKeys, keys[7:8]), node.ProvideOptions{})
	require.NoError(t, err)
	require.Equal(t, node.ProvideResult{Added: 5, Unchanged: 4, Skipped: 2}, provided)
	removed, err := announcer.RemoveKeys(t.Context(), keys[5:])
	require.NoError(t, err)
	require.Equal(t, node.RemoveResult{Removed: 3, Absent: 2}, removed)
	require.ElementsMatch(t, keys[:5], listKeys(t, announcer))
}

func TestRemoveAndSyncDeleteSavedIdentityKeys(t *testing.T) {
	_, config := startServer(t)
	store, err := keystore.Open(filepath.Join(config.DataDir, "keystore"), keystore.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Put(t.Context(), [][]byte{identityKeys[0], identityKeys[1]}), store.Close()))

	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 1)
	removed, err := announcer.RemoveKeys(t.Context(), identityKeys[:1])
	require.NoError(t, err)
	require.Equal(t, node.RemoveResult{Removed: 1}, removed)
	synced, err := announcer.Sync(t.Context(), streamKeys(slices.Concat(keys, identityKeys), nil))
	require.NoError(t, err)
	require.Equal(t, node.SyncResult{Added: 1, Removed: 1, Skipped: 2}, synced)
	require.Equal(t, keys, listKeys(t, announcer))
}

func TestSyncGuardsJudgeRealRemovals(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 3000)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	_, err := announcer.SyncKeys(t.Context(), streamKeys(nil, nil), node.SyncOptions{AllowShrink: true})
	require.ErrorIs(t, err, node.ErrSyncEmpty)
	repeated := streamKeys(slices.Repeat(keys[:300], 12), nil)
	_, err = announcer.SyncKeys(t.Context(), repeated, node.SyncOptions{AllowEmpty: true})
	require.ErrorIs(t, err, node.ErrSyncShrink)
	require.EqualValues(t, len(keys), announcer.Stats().Keys)

	result, err := announcer.SyncKeys(t.Context(), repeated, node.SyncOptions{AllowShrink: true})
	require.NoError(t, err)
	require.Equal(t, node.SyncResult{Removed: 2700, Unchanged: 300}, result)
}

func TestRepairedNodeReportsDiskUntilSync(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 10)
	require.NoError(t, errors.Join(announcer.Provide(t.Context(), keys[:1]...), announcer.Provide(t.Context(), keys...), announcer.Close()))
	segment := filepath.Join(config.DataDir, "keystore", "log", "0000000000000001.wal")
	require.NoError(t, os.Truncate(segment, 100))
	_, err := node.Open(config, node.Options{Host: startHost(t)})
	require.ErrorIs(t, err, node.ErrCorrupt)
	require.ErrorContains(t, err, segment)

	repaired, err := node.Repair(t.Context(), config.DataDir, node.RepairOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 1, repaired.Keys)
	announcer = startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	require.Equal(t, node.LimitDisk, announcer.Stats().BindingLimit)
	require.Equal(t, "00000000-ffffffff", announcer.Stats().Damage[0].Positions)
	_, err = announcer.Sync(t.Context(), streamKeys(keys, nil))
	require.NoError(t, err)
	require.Empty(t, announcer.Stats().Damage)
}

func TestSyncIsJudgedByItsResult(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 20_001)
	require.NoError(t, errors.Join(announcer.Provide(t.Context(), keys[1:]...), announcer.Close()))
	config.Interval, config.RecordTTL, config.MaxBandwidth = time.Minute, time.Hour, 10_000
	announcer = startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	_, err := announcer.Sync(t.Context(), streamKeys(keys, nil))
	require.ErrorIs(t, err, node.ErrCapacity)
	require.EqualValues(t, 1, announcer.Stats().Totals.RefusedKeys)
	for _, isDryRun := range []bool{true, false} {
		result, err := announcer.SyncKeys(t.Context(), streamKeys(keys[:19_000], nil), node.SyncOptions{DryRun: isDryRun})
		require.NoError(t, err)
		require.Equal(t, node.SyncResult{Added: 1, Removed: 1001, Unchanged: 18_999}, result)
	}
}

func TestCloseDoesNotWaitForSyncInput(t *testing.T) {
	_, config := startServer(t)
	announcer := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	_, err := announcer.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		streamKeys(generateKeys(t, 0, 3), nil)(yield)
		require.EqualValues(t, 3, announcer.Stats().Sync.ListedKeys)
		require.NoError(t, announcer.Close())
	})
	require.ErrorIs(t, err, node.ErrClosed)
}

func TestSyncThatIsRefusedBeforeItsInputIsCounted(t *testing.T) {
	_, config := startServer(t)
	announcer := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	_, err := announcer.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		_, secondErr := announcer.Sync(t.Context(), streamKeys(generateKeys(t, 0, 1), nil))
		yield(generateKeys(t, 0, 1)[0], nil)
		if !errors.Is(secondErr, node.ErrSyncInProgress) {
			t.Errorf("the second sync returned %v, expected ErrSyncInProgress", secondErr)
		}
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, announcer.Stats().Totals.RefusedCalls)
}

func TestCombinedCallsHaveTheirOwnCounts(t *testing.T) {
	_, config := startServer(t)
	shard, keys := node.ClusterNode{Node: startAnnouncer(t, node.Options{Host: startHost(t)}, config)}, generateKeys(t, 0, 10)
	shares := []catalog.Share{{KeyCount: 5}, {KeyCount: 2}, {KeyCount: 4}}
	provided, err := shard.ProvideOnce(t.Context(), shares, slices.Concat(identityKeys, keys[:3], identityKeys, keys[2:6]), node.ProvideOptions{})
	require.NoError(t, err)
	require.Equal(t, []node.ProvideResult{{Added: 3, Skipped: 2}, {Skipped: 2}, {Added: 3, Unchanged: 1}}, provided)
	removed, err := shard.RemoveOnce(t.Context(), shares[1:], slices.Concat(keys[3:5], keys[4:8]))
	require.NoError(t, err)
	require.Equal(t, []node.RemoveResult{{Removed: 2}, {Removed: 1, Absent: 3}}, removed)
	require.ElementsMatch(t, keys[:3], listKeys(t, shard.Node))
}
