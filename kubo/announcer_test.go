package kubo

import (
	"context"
	"fmt"
	"testing"

	"github.com/ipfs/boxo/blockstore"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep"
)

func openTestAnnouncer(t *testing.T) (*dualAnnouncer, *networkSelector) {
	dualDHT, config := newIsolatedDHT(t), keysweep.DefaultConfig()
	config.DataDir = t.TempDir()
	selector := newNetworkSelector(dualDHT, nil)
	announcer, err := openDualAnnouncer(dualDHT.WAN.Host(), config, selector)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, announcer.Close()) })
	return announcer, selector
}

func listSavedKeys(t *testing.T, announcer *dualAnnouncer) (keys []cid.Cid) {
	for key, err := range announcer.getCurrent().Keys(t.Context()) {
		require.NoError(t, err)
		keys = append(keys, cid.NewCidV0(key))
	}
	return keys
}

func TestProvideSucceedsDuringNetworkSwitch(t *testing.T) {
	announcer, selector := openTestAnnouncer(t)
	switching, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	var writer errgroup.Group
	keyCount := 0
	writer.Go(func() (err error) {
		for ; err == nil && switching.Err() == nil; keyCount++ {
			err = announcer.Provide(t.Context(), blocks.NewBlock(fmt.Append(nil, keyCount)).Multihash())
		}
		return err
	})
	for range 10 {
		require.NoError(t, announcer.switchNetwork(selector.lan))
	}
	stopWriter()
	require.NoError(t, writer.Wait())
	require.Len(t, listSavedKeys(t, announcer), keyCount)
}

func TestBlockedSyncDoesNotDelayNetworkSwitch(t *testing.T) {
	announcer, selector := openTestAnnouncer(t)
	listed := blocks.NewBlock([]byte("listed"))
	started, switched := make(chan struct{}, 2), make(chan struct{})
	var syncer errgroup.Group
	syncer.Go(func() error {
		_, err := announcer.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
			started <- struct{}{}
			<-switched
			yield(listed.Multihash(), nil)
		})
		return err
	})
	<-started
	require.NoError(t, announcer.switchNetwork(selector.lan))
	close(switched)
	require.NoError(t, syncer.Wait())
	require.Equal(t, []cid.Cid{listed.Cid()}, listSavedKeys(t, announcer))
}

func TestRemoveAbsentKeepsBlockThatWasAddedAgain(t *testing.T) {
	announcer, _ := openTestAnnouncer(t)
	store := blockstore.NewBlockstore(datastore.NewMapDatastore())
	deleted, addedAgain := blocks.NewBlock([]byte("deleted")), blocks.NewBlock([]byte("added again"))
	require.NoError(t, store.Put(t.Context(), addedAgain))
	require.NoError(t, announcer.Provide(t.Context(), deleted.Multihash(), addedAgain.Multihash()))

	require.NoError(t, announcer.RemoveAbsent(t.Context(), store, []cid.Cid{deleted.Cid(), addedAgain.Cid()}))
	require.Equal(t, []cid.Cid{addedAgain.Cid()}, listSavedKeys(t, announcer))
}
