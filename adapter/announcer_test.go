package adapter_test

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync"
	"testing"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/adapter"
)

// The source lists a key, whose block is then deleted and whose key is removed. Its later listings omit the key, and fail.
func TestRemoveDuringFirstListingWins(t *testing.T) {
	h := must(libp2p.New(libp2p.NoListenAddrs))
	defer h.Close()
	config := keysweep.DefaultConfig()
	config.DataDir, config.BootstrapFunc = t.TempDir(), func() []peer.AddrInfo { return nil }
	announcer := must(keysweep.New(h, config))
	defer announcer.Close()
	system := adapter.New(announcer, slog.New(slog.DiscardHandler))
	defer system.Close()

	keys, removed, listingErr := generateKeys(2), make(chan error, 1), errors.New("read failed")
	var firstListing sync.Once
	system.SetKeySource(func(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
		return func(yield func(multihash.Multihash, error) bool) {
			proceeds := true
			firstListing.Do(func() {
				proceeds = yield(keys[0], nil) && yield(keys[1], nil)
				removed <- announcer.Remove(ctx, keys[0])
			})
			_ = proceeds && yield(nil, listingErr)
		}
	})
	require.NoError(t, <-removed)
	require.ErrorIs(t, system.Reprovide(t.Context()), listingErr)
	require.Equal(t, keys[1:], must(announcer.SampleKeys(t.Context(), 2)))
}
