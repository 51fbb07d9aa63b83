package kubo

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/datastore/dshelp"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/ipfs/kubo/config"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func TestStrategyChangeKeepsKeysAndRequiresSync(t *testing.T) {
	directory := t.TempDir()
	startWith := func(strategy string, expectsSync bool) *syncMarker {
		marker := &syncMarker{path: filepath.Join(directory, markerFile)}
		needsSync, err := prepareDataDir(directory, &config.Config{Provide: config.Provide{Strategy: config.NewOptionalString(strategy)}}, marker)
		require.NoError(t, err)
		require.Equal(t, expectsSync, needsSync)
		return marker
	}
	startWith("pinned", false)
	store, err := keystore.Open(filepath.Join(directory, keystoreDirectory), keystore.Options{})
	require.NoError(t, err)
	plan, err := store.Reconciler().Plan(t.Context(), func(yield func([]byte, error) bool) { yield(blocks.NewBlock(nil).Multihash(), nil) }, reconcile.Attempt{})
	require.NoError(t, err)
	_, err = plan.Apply(t.Context(), reconcile.ApplyOptions{})
	require.NoError(t, err)
	plan.Close()
	require.NoError(t, store.Close())

	startWith("mfs", true)
	marker := startWith("mfs", true)
	require.True(t, marker.hasNewStrategy())
	marker.dropReferences(1)
	startWith("mfs", false)
	store, err = keystore.Open(filepath.Join(directory, keystoreDirectory), keystore.Options{})
	require.NoError(t, err)
	defer store.Close()
	require.EqualValues(t, 1, store.Usage().Keys)
}

func TestMarkerRemainsOnlyIfARemovalWasInterrupted(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		marker, started := &syncMarker{path: filepath.Join(t.TempDir(), markerFile)}, make(chan struct{})
		store := blockstore.NewGCBlockstore(blockstore.NewBlockstore(datastore.NewMapDatastore()), blockstore.NewGCLocker())
		observed := newRemovingBlockstore(markingBlockstore{store, marker}, func(ctx context.Context, _ blockstore.Blockstore, _ []cid.Cid) error {
			if close(started); isInterrupted {
				<-ctx.Done()
				return ctx.Err()
			}
			return nil
		})
		require.NoError(t, observed.DeleteBlock(t.Context(), blocks.NewBlock(nil).Cid()))
		<-started
		observed.Close()
		require.Equal(t, isInterrupted, mayExist(marker.path))
	}
}

func TestListedKeyOfDeletedBlockIsNotSavedAgain(t *testing.T) {
	h, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer h.Close()
	announcerConfig, announcer := node.DefaultConfig(), &blockAnnouncer{}
	announcerConfig.DataDir, announcerConfig.BootstrapFunc = t.TempDir(), func() []peer.AddrInfo { return nil }
	announcer.Node, err = node.Open(announcerConfig, node.Options{Host: h})
	require.NoError(t, err)
	defer announcer.Close()
	store, block := blockstore.NewBlockstore(datastore.NewMapDatastore()), blocks.NewBlock([]byte("deleted"))
	require.NoError(t, announcer.RemoveAbsent(t.Context(), store, []cid.Cid{block.Cid()}))
	for expectedCount := range 2 {
		require.NoError(t, announcer.Provide(t.Context(), block.Multihash()))
		saved, err := announcer.SampleKeys(t.Context(), 1)
		require.NoError(t, err)
		require.Len(t, saved, expectedCount)
		require.NoError(t, store.Put(t.Context(), block))
	}
}

func TestStartFindsOneDeletedBlockInALargeRepository(t *testing.T) {
	announcer, store, keys := startAnnouncer(t, t.TempDir()), datastore.NewMapDatastore(), make([]multihash.Multihash, 20*deletionSampleSize)
	for index := range keys {
		block := blocks.NewBlock(fmt.Append(nil, index))
		if keys[index] = block.Multihash(); index > 0 {
			require.NoError(t, store.Put(t.Context(), blockstore.BlockPrefix.Child(dshelp.MultihashToDsKey(keys[index])), nil))
		}
	}
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	// A random sample has the key in 1 of 20 starts, so all 10 have it in 1 of 10^13 runs.
	var violation error
	for range 10 {
		if !announcer.hasKeyOfDeletedBlock(uncachedBlocks{store: store}) {
			violation = errors.New("the start would announce the deleted block until its first sync")
		}
	}
	expectfail.Check(t, "KUBO-21", violation)
}
