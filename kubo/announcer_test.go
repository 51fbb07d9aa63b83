package kubo

import (
	"testing"

	"github.com/ipfs/boxo/blockstore"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestRemoveAbsentKeepsBlockThatWasAddedAgain(t *testing.T) {
	h, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer h.Close()
	config := node.DefaultConfig()
	config.DataDir, config.BootstrapFunc = t.TempDir(), func() []peer.AddrInfo { return nil }
	announcer := &blockAnnouncer{}
	announcer.Node, err = node.Open(config, node.Options{Host: h})
	require.NoError(t, err)
	defer announcer.Close()
	store := blockstore.NewBlockstore(datastore.NewMapDatastore())
	deleted, addedAgain := blocks.NewBlock([]byte("deleted")), blocks.NewBlock([]byte("added again"))
	require.NoError(t, store.Put(t.Context(), addedAgain))
	require.NoError(t, announcer.Provide(t.Context(), deleted.Multihash(), addedAgain.Multihash()))

	require.NoError(t, announcer.RemoveAbsent(t.Context(), store, []cid.Cid{deleted.Cid(), addedAgain.Cid()}))
	saved, err := announcer.SampleKeys(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, []multihash.Multihash{addedAgain.Multihash()}, saved)
}
