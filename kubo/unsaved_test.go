package kubo

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"testing"

	"github.com/ipfs/boxo/blockstore"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-datastore"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/adapter"
	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/node"
)

// overloadedAnnouncer refuses every provide.
type overloadedAnnouncer struct{ *blockAnnouncer }

func (overloadedAnnouncer) Provide(context.Context, ...multihash.Multihash) error {
	return node.ErrCapacity
}

func TestUnsavedKeysAreCountedAcrossRestartsUntilASync(t *testing.T) {
	repoPath, keys := t.TempDir(), []multihash.Multihash{computeKey("first"), computeKey("second")}
	runProvider := func(expectedCount int, use func(*adapter.Provider)) {
		announcer := startAnnouncer(t, repoPath)
		system := adapter.New(overloadedAnnouncer{announcer}, slog.New(slog.DiscardHandler))
		require.EqualValues(t, expectedCount, system.SyncStatus().UnsavedKeys)
		use(system)
		require.NoError(t, errors.Join(system.Close(), announcer.Close()))
	}
	for index, key := range keys {
		runProvider(index, func(system *adapter.Provider) {
			require.ErrorIs(t, system.StartProviding(false, key), node.ErrCapacity)
		})
	}
	runProvider(len(keys), func(system *adapter.Provider) {
		system.SetKeySource(func(context.Context) iter.Seq2[multihash.Multihash, error] { return streamKeys(nil, keys...) })
		require.NoError(t, system.Reprovide(t.Context()))
	})
	runProvider(0, func(*adapter.Provider) {})
}

func TestSyncBesideAnUnreadableBlockEndsTheCountOfUnsavedKeys(t *testing.T) {
	key := computeKey("refused")
	for expectedCount, listingErr := range []error{unreadableBlockError{error: errors.New("block is missing")}, errors.New("too many open files")} {
		announcer := startAnnouncer(t, t.TempDir())
		system := adapter.New(overloadedAnnouncer{announcer}, slog.New(slog.DiscardHandler))
		require.ErrorIs(t, system.StartProviding(false, key), node.ErrCapacity)
		system.SetKeySource(func(context.Context) iter.Seq2[multihash.Multihash, error] { return streamKeys(listingErr, key) })

		require.ErrorIs(t, system.Reprovide(t.Context()), listingErr)

		require.EqualValues(t, expectedCount, system.SyncStatus().UnsavedKeys)
		require.Contains(t, system.SyncStatus().Error, listingErr.Error())
		requireSavedKeys(t, announcer, key)
		require.NoError(t, system.Close())
	}
}

func TestWriteOfBlockWhoseKeyIsRefusedFails(t *testing.T) {
	system := adapter.New(overloadedAnnouncer{startAnnouncer(t, t.TempDir())}, slog.New(slog.DiscardHandler))
	defer system.Close()
	var violation error
	if blockstore.NewBlockstore(datastore.NewMapDatastore(), blockstore.Provider(system)).Put(t.Context(), blocks.NewBlock(nil)) == nil {
		violation = errors.New("the write succeeded, and its key is not saved")
	}
	require.EqualValues(t, 1, system.SyncStatus().UnsavedKeys)
	expectfail.Check(t, "KB8", violation)
}
