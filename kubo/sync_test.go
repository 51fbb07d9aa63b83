package kubo

import (
	"errors"
	"iter"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/boxo/blockstore"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// startAnnouncer starts an announcer without peers, which is closed at the end of the test.
func startAnnouncer(t *testing.T, repoPath string) *blockAnnouncer {
	dataDir := filepath.Join(repoPath, pluginName)
	require.NoError(t, os.MkdirAll(dataDir, 0o700))
	h, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	t.Cleanup(func() { _ = h.Close() })
	config, announcer := node.DefaultConfig(), &blockAnnouncer{unsavedCountFile: openUnsavedCountFile(dataDir)}
	config.DataDir, config.BootstrapFunc = dataDir, func() []peer.AddrInfo { return nil }
	announcer.Node, err = node.Open(config, node.Options{Host: h})
	require.NoError(t, err)
	t.Cleanup(func() { _ = announcer.Close() })
	announcer.denials = readDenialCopy(durable.Directory{FS: vfs.Default, Path: repoPath})
	require.NoError(t, announcer.mergeDenials(t.Context(), false))
	return announcer
}

func computeKey(content string) multihash.Multihash {
	return blocks.NewBlock([]byte(content)).Multihash()
}

// streamKeys yields keys, and then lastErr unless it is nil.
func streamKeys(lastErr error, keys ...multihash.Multihash) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
		if lastErr != nil {
			yield(nil, lastErr)
		}
	}
}

func requireSavedKeys(t *testing.T, announcer *blockAnnouncer, expected ...multihash.Multihash) {
	t.Helper()
	saved, err := announcer.SampleKeys(t.Context(), 100)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, saved)
}

func TestSyncSavesBlockThatWasDeletedAndAddedAgainBeforeItsListing(t *testing.T) {
	announcer, store := startAnnouncer(t, t.TempDir()), blockstore.NewBlockstore(datastore.NewMapDatastore())
	returned, deleted := blocks.NewBlock([]byte("returned")), blocks.NewBlock([]byte("deleted"))
	_, err := announcer.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		assert.NoError(t, announcer.RemoveAbsent(t.Context(), store, []cid.Cid{returned.Cid(), deleted.Cid()}))
		assert.NoError(t, store.Put(t.Context(), returned))
		streamKeys(nil, returned.Multihash(), deleted.Multihash())(yield)
	})
	require.NoError(t, err)
	requireSavedKeys(t, announcer, returned.Multihash())
}

func TestIncompleteListingRemovesKeysOnDenylist(t *testing.T) {
	announcer, unlisted, blocked := startAnnouncer(t, t.TempDir()), computeKey("unlisted"), computeKey("blocked")
	require.NoError(t, announcer.Provide(t.Context(), unlisted, blocked))
	announcer.denylists = loadDenylists(t, "", "/ipfs/"+cid.NewCidV0(blocked).String()+"\n")
	listingErr := errors.New("read failed")
	_, err := announcer.Sync(t.Context(), streamKeys(listingErr))
	require.ErrorIs(t, err, listingErr)
	requireSavedKeys(t, announcer, unlisted)
}

// The sync may wait for a backlog once its input has ended, so the key must be gone by then.
func TestKeysOnDenylistAreRemovedBeforeAnIncompleteSyncAdds(t *testing.T) {
	announcer, blocked := startAnnouncer(t, t.TempDir()), computeKey("blocked")
	require.NoError(t, announcer.Provide(t.Context(), blocked))
	announcer.denylists = loadDenylists(t, "", "/ipfs/"+cid.NewCidV0(blocked).String()+"\n")
	_, err := announcer.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		yield(nil, errors.New("read failed"))
		requireSavedKeys(t, announcer)
	})
	require.Error(t, err)
}

func TestOnlyANewStrategySkipsABlockThatStaysUnreadable(t *testing.T) {
	unreadableErr, otherErr := unreadableBlockError{error: errors.New("block is missing")}, errors.New("too many open files")
	for _, test := range []struct {
		hasNewStrategy, expectsRemoval bool
		secondErr                      error
	}{{true, true, unreadableErr}, {true, false, otherErr}, {false, false, unreadableErr}} {
		announcer, listed, unlisted := startAnnouncer(t, t.TempDir()), computeKey("listed"), computeKey("unlisted")
		require.NoError(t, announcer.Provide(t.Context(), listed, unlisted))
		announcer.hasNewStrategy = test.hasNewStrategy
		announcer.isWaitingForSync.Store(true)
		for _, listingErr := range []error{unreadableErr, test.secondErr} {
			requireSavedKeys(t, announcer, listed, unlisted)
			_, err := announcer.Sync(t.Context(), streamKeys(listingErr, listed))
			require.ErrorIs(t, err, listingErr)
		}
		if test.expectsRemoval {
			requireSavedKeys(t, announcer, listed)
		} else {
			requireSavedKeys(t, announcer, listed, unlisted)
		}
	}
}
