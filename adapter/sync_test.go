package adapter_test

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/boxo/provider"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/adapter"
)

func newKeyProvider(keys ...multihash.Multihash) provider.KeyChanFunc {
	return func(context.Context) (<-chan cid.Cid, error) {
		cids := make(chan cid.Cid, len(keys))
		for _, key := range keys {
			cids <- cid.NewCidV1(cid.Raw, key)
		}
		close(cids)
		return cids, nil
	}
}

func TestPeriodicSyncKeepsKeysProvidedShortlyBeforeListing(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(3)
		listed, recent, stale := keys[0], keys[1], keys[2]
		system.SetKeyProvider(newKeyProvider(oversizedKey, identityKey, listed))
		synctest.Wait()
		require.Equal(t, keys[:1], announcer.listKeys())

		require.NoError(t, system.StartProviding(false, stale))
		time.Sleep(interval + 59*time.Second)
		require.NoError(t, system.StartProviding(false, recent))
		require.ElementsMatch(t, keys, announcer.listKeys())
		time.Sleep(2 * time.Second)
		require.ElementsMatch(t, keys[:2], announcer.listKeys())
		time.Sleep(interval)
		require.Equal(t, keys[:1], announcer.listKeys())
	})
}

func TestClearRemovesUnlistedKeysDuringListingDelay(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys, start := generateKeys(3), time.Now()
		require.NoError(t, system.StartProviding(false, keys[1]))
		require.ErrorContains(t, system.Reprovide(t.Context()), "SetKeyProvider")
		system.SetKeyProvider(newKeyProvider(keys[0]))
		synctest.Wait()
		require.NoError(t, system.StartProviding(false, keys[2]))

		require.Equal(t, 2, system.Clear())
		require.Equal(t, keys[:1], announcer.listKeys())
		require.Zero(t, time.Since(start))
	})
}

func TestFailedListingRemovesNothingAndIsRetried(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(2)
		require.NoError(t, system.StartProviding(false, keys[0]))
		var recovered atomic.Bool
		system.SetKeyProvider(func(ctx context.Context) (<-chan cid.Cid, error) {
			if !recovered.Load() {
				return nil, errors.New("datastore failed")
			}
			return newKeyProvider(keys[1])(ctx)
		})
		time.Sleep(time.Hour)
		require.ErrorContains(t, system.Reprovide(t.Context()), "datastore failed")
		require.Equal(t, keys[:1], announcer.listKeys())

		recovered.Store(true)
		time.Sleep(3 * time.Hour)
		require.Equal(t, keys[1:], announcer.listKeys())
	})
}

func TestCloseDuringListingRemovesNothing(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(1)
		require.NoError(t, system.StartProviding(false, keys...))
		system.SetKeyProvider(newKeyProvider())
		synctest.Wait()
		// The first sync is now in its listing delay, and will read this key provider.
		system.SetKeyProvider(func(ctx context.Context) (<-chan cid.Cid, error) {
			cids := make(chan cid.Cid)
			context.AfterFunc(ctx, func() { close(cids) })
			return cids, nil
		})
		time.Sleep(time.Hour)
		require.NoError(t, system.Close())
		require.Equal(t, keys, announcer.listKeys())
		require.ErrorIs(t, system.Reprovide(t.Context()), keysweep.ErrClosed)
	})
}

func TestRefusedKeysDoNotBlockAndAreSavedByLaterSync(t *testing.T) {
	for _, refusal := range []error{keysweep.ErrBacklog, keysweep.ErrCapacity, keysweep.ErrDiskFull, keysweep.ErrSyncInProgress} {
		runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
			keys := generateKeys(2)
			var storedCount atomic.Int64
			system.SetKeyProvider(func(ctx context.Context) (<-chan cid.Cid, error) {
				return newKeyProvider(keys[:storedCount.Load()]...)(ctx)
			})
			time.Sleep(time.Hour)

			storedCount.Store(2)
			announcer.refusal.Store(&refusal)
			start := time.Now()
			require.ErrorIs(t, system.StartProviding(false, keys...), refusal)
			require.Zero(t, time.Since(start))
			time.Sleep(10 * time.Hour)
			require.EqualValues(t, 2, system.SyncStatus().UnsavedKeys)
			require.Equal(t, refusal.Error(), system.SyncStatus().Error)

			announcer.refusal.Store(nil)
			time.Sleep(interval/11 + 2*time.Minute)
			require.ElementsMatch(t, keys, announcer.listKeys())
			require.Zero(t, system.SyncStatus().UnsavedKeys)
			require.Empty(t, system.SyncStatus().Error)
		})
	}
}

func TestIncompleteListingOnlyAddsKeys(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(2)
		require.NoError(t, system.StartProviding(false, keys[0]))
		system.SetKeySource(func(context.Context) iter.Seq2[multihash.Multihash, error] {
			return func(yield func(multihash.Multihash, error) bool) {
				_ = yield(keys[1], nil) && yield(nil, errors.New("block is unreadable"))
			}
		})
		time.Sleep(time.Hour)
		require.ElementsMatch(t, keys, announcer.listKeys())
		require.Contains(t, system.SyncStatus().Error, "block is unreadable")
	})
}

func TestCloseWaitsForKeySource(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, _ *fakeAnnouncer) {
		var inUse atomic.Bool
		system.SetKeySource(func(context.Context) iter.Seq2[multihash.Multihash, error] {
			return func(func(multihash.Multihash, error) bool) {
				inUse.Store(true)
				time.Sleep(time.Hour)
				inUse.Store(false)
			}
		})
		time.Sleep(90 * time.Minute)
		require.True(t, inUse.Load())
		require.NoError(t, system.Close())
		require.False(t, inUse.Load())
	})
}

func TestKeySourceMayReuseItsBuffer(t *testing.T) {
	runWithProvider(t, func(t *testing.T, system *adapter.Provider, announcer *fakeAnnouncer) {
		keys := generateKeys(3)
		system.SetKeySource(func(context.Context) iter.Seq2[multihash.Multihash, error] {
			return func(yield func(multihash.Multihash, error) bool) {
				buffer := make(multihash.Multihash, len(keys[0]))
				for _, key := range keys {
					if copy(buffer, key); !yield(buffer, nil) {
						return
					}
				}
				clear(buffer[2:])
			}
		})
		synctest.Wait()
		require.ElementsMatch(t, keys, announcer.listKeys())
	})
}
