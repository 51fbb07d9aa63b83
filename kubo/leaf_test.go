package kubo

import (
	"bytes"
	"context"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/ipfs/boxo/blockstore"
	chunker "github.com/ipfs/boxo/chunker"
	"github.com/ipfs/boxo/datastore/dshelp"
	"github.com/ipfs/boxo/ipld/unixfs/importer"
	"github.com/ipfs/go-datastore"
	"github.com/stretchr/testify/require"
)

// failingLookups fails each Has of key.
type failingLookups struct {
	datastore.Datastore
	key datastore.Key
}

func (d failingLookups) Has(ctx context.Context, key datastore.Key) (bool, error) {
	if key == d.key {
		return false, syscall.EIO
	}
	return d.Datastore.Has(ctx, key)
}

func TestFailedLookupOfAChunkMakesTheListingIncomplete(t *testing.T) {
	f := newRepositoryFixture(t, "pinned")
	root, err := importer.BuildDagFromReader(f.dag, chunker.NewSizeSplitter(bytes.NewReader([]byte("ab")), 1))
	require.NoError(t, err)
	require.NoError(t, f.pinner.Pin(t.Context(), root, true, ""))
	f.Datastore = failingLookups{f.Datastore, blockstore.BlockPrefix.Child(dshelp.MultihashToDsKey(root.Links()[0].Cid.Hash()))}
	_, err = f.collectKeys(nil)
	require.ErrorContains(t, err, syscall.EIO.Error())
}

func TestOnlyALostBlockThatMayHaveLinksStopsRemovals(t *testing.T) {
	// The second root has inner nodes, because it would have over 174 links.
	for _, test := range []struct {
		chunkSize, chunkCount int
		isLeaf                bool
	}{{1, 2, true}, {127, 2, true}, {256 << 10, 2, true}, {16, 175, false}} {
		f, content := newRepositoryFixture(t, "pinned"), make([]byte, test.chunkSize*test.chunkCount)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		root, err := importer.BuildDagFromReader(f.dag, chunker.NewSizeSplitter(bytes.NewReader(content), int64(test.chunkSize)))
		require.NoError(t, err)
		require.NoError(t, f.pinner.Pin(t.Context(), root, true, ""))
		require.NoError(t, f.Blocks.DeleteBlock(t.Context(), root.Links()[1].Cid))

		keys, err := f.collectKeys(nil)

		require.Contains(t, keys, root.Links()[0].Cid.Hash())
		if test.isLeaf {
			require.NoError(t, err)
		} else {
			require.ErrorAs(t, err, new(unreadableBlockError))
		}
	}
}
