package node_test

import (
	"errors"
	"iter"
	"path/filepath"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

func TestProvidedKeyIsAnnouncedAndReported(t *testing.T) {
	server, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 2)
	require.NoError(t, announcer.Provide(t.Context(), keys[0]))
	waitUntilFindable(t, announcer, keys[0])
	require.True(t, hasRecord(server, keys[0]))

	status, err := announcer.KeyStatus(t.Context(), keys[0])
	require.NoError(t, err)
	require.Len(t, status.Holders, 1)
	require.Equal(t, server.PeerID().String(), status.Holders[0].PeerID)
	require.WithinRange(t, status.NextSlot, time.Now().Add(-time.Minute), time.Now().Add(config.Interval))
	status, err = announcer.KeyStatus(t.Context(), keys[1])
	require.NoError(t, err)
	require.False(t, status.Saved)
	require.Empty(t, status.Holders)

	for index, expected := range []node.Verification{{ClosestPeers: 1, Holders: 1, HoldersWithAddr: 1, Findable: true}, {ClosestPeers: 1}} {
		verification, err := announcer.Verify(t.Context(), keys[index])
		require.NoError(t, err)
		require.Equal(t, expected, verification)
	}
	waitUntil(t, func() bool {
		stats := announcer.Stats()
		return stats.KeepingUp && stats.EstimatedCoverage == 1 && stats.Keys == 1 && stats.Network.EstimatedSize == 1
	})
}

func TestRepeatedProvideSendsNothing(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startOnlineAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 101)
	require.NoError(t, announcer.Provide(t.Context(), keys[:100]...))
	waitUntilFindable(t, announcer, keys[0])
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	waitUntilFindable(t, announcer, keys[100])
	require.EqualValues(t, 101, announcer.Stats().Totals.Records)
}

func TestRestartTrustsOnlyItsOwnValidLedger(t *testing.T) {
	for name, expectedRecords := range map[string]uint64{"same node": 1, "other identity": 101, "damaged ledger": 101} {
		t.Run(name, func(t *testing.T) {
			_, config := startServer(t)
			h, keys := startHost(t), generateKeys(t, 0, 101)
			announcer := startOnlineAnnouncer(t, node.Options{Host: h}, config)
			require.NoError(t, announcer.Provide(t.Context(), keys[:100]...))
			waitUntilFindable(t, announcer, keys[0])
			require.NoError(t, announcer.Close())

			switch name {
			case "other identity":
				h = startHost(t)
			case "damaged ledger":
				store, err := keystore.Open(filepath.Join(config.DataDir, "keystore"), keystore.Options{})
				require.NoError(t, err)
				require.NoError(t, errors.Join(store.WriteState(map[string][]byte{"peer/x": []byte("{")}), store.Close()))
			}
			announcer = startOnlineAnnouncer(t, node.Options{Host: h}, config)
			// Without a ledger the earlier keys are renewed after an audit, which a new key could overtake.
			waitUntilFindable(t, announcer, keys[0])
			require.NoError(t, announcer.Provide(t.Context(), keys[100]))
			waitUntilFindable(t, announcer, keys[100])
			require.Equal(t, expectedRecords, announcer.Stats().Totals.Records)
		})
	}
}

func TestInvalidKeySavesNothing(t *testing.T) {
	_, config := startServer(t)
	announcer := startAnnouncer(t, node.Options{Host: startHost(t)}, config)
	longKey, err := multihash.Sum(make([]byte, 79), multihash.IDENTITY, -1)
	require.NoError(t, err)
	for _, invalid := range []multihash.Multihash{nil, {0x12, 0x20, 1}, longKey} {
		err := announcer.Provide(t.Context(), generateKeys(t, 0, 1)[0], invalid)
		require.ErrorIs(t, err, node.ErrInvalidKey)
		require.ErrorContains(t, err, "keys[1]")
	}
	require.Empty(t, listKeys(t, announcer))
}

func TestKeysBeyondCapacityAreRefused(t *testing.T) {
	_, config := startServer(t)
	config.Interval, config.RecordTTL, config.MaxBandwidth = time.Minute, time.Hour, 100_000
	// The capacity depends on the number of peers to probe.
	announcer := startOnlineAnnouncer(t, node.Options{Host: startHost(t)}, config)
	keys := generateKeys(t, 0, int(announcer.Stats().CapacityKeys)+1)
	require.ErrorIs(t, announcer.Provide(t.Context(), keys...), node.ErrOverloaded)
	require.Empty(t, listKeys(t, announcer))

	require.NoError(t, announcer.Provide(t.Context(), keys[1:]...))
	require.ErrorIs(t, announcer.Provide(t.Context(), keys[0]), node.ErrOverloaded)
	require.NoError(t, announcer.Provide(t.Context(), keys[1]), "a saved key adds no load")
	require.EqualValues(t, len(keys)+1, announcer.Stats().Totals.RefusedKeys)
	waitUntil(t, func() bool { return announcer.Stats().BindingLimit == node.LimitBandwidth })

	require.NoError(t, announcer.Remove(t.Context(), keys...))
	waitUntil(t, func() bool { return announcer.Provide(t.Context(), keys[0]) == nil })
}

// streamKeys yields keys and then finalErr, if it is not nil.
func streamKeys(keys []multihash.Multihash, finalErr error) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
		if finalErr != nil {
			yield(nil, finalErr)
		}
	}
}

func TestSyncReplacesSetUnlessInterrupted(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 30)
	require.NoError(t, announcer.Provide(t.Context(), keys[:20]...))
	streamErr := errors.New("source failed")
	_, err := announcer.Sync(t.Context(), streamKeys(keys[:5], streamErr))
	require.ErrorIs(t, err, streamErr)
	require.ElementsMatch(t, keys[:20], listKeys(t, announcer))

	result, err := announcer.Sync(t.Context(), streamKeys(keys[15:], nil))
	require.NoError(t, err)
	require.Equal(t, node.SyncResult{Added: 10, Removed: 15, Unchanged: 5}, result)
	require.ElementsMatch(t, keys[15:], listKeys(t, announcer))
}

func TestOfflineNodeListsSamplesAndBacksUpKeys(t *testing.T) {
	server, config := startServer(t)
	require.NoError(t, server.Host().Close())
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 40_000)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	require.Equal(t, node.LimitOffline, announcer.Stats().BindingLimit)

	expected := buildKeySet(keys)
	for _, count := range []int{0, 50, 50_000} {
		sample, err := announcer.SampleKeys(t.Context(), count)
		require.NoError(t, err)
		require.Len(t, buildKeySet(sample), min(count, len(keys)))
		require.Subset(t, expected, buildKeySet(sample))
	}

	config.DataDir = t.TempDir()
	require.NoError(t, announcer.Backup(t.Context(), config.DataDir))
	restored := listKeys(t, startAnnouncer(t, node.Options{Host: startHost(t)}, config))
	require.Len(t, restored, len(keys))
	require.Equal(t, expected, buildKeySet(restored))
}

func TestCallsFailAfterClose(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 1)
	require.NoError(t, announcer.Close())
	require.ErrorIs(t, announcer.Provide(t.Context(), keys...), node.ErrClosed)
	require.ErrorIs(t, announcer.Remove(t.Context(), keys...), node.ErrClosed)
	_, err := announcer.KeyStatus(t.Context(), keys[0])
	require.ErrorIs(t, err, node.ErrClosed)
	require.Zero(t, announcer.Stats().Keys)
}

func TestValidateNamesInvalidField(t *testing.T) {
	_, valid := startServer(t)
	require.NoError(t, valid.Validate())
	for field, invalidate := range map[string]func(*node.Config){
		"DataDir":        func(c *node.Config) { c.DataDir = "" },
		"Bootstrap":      func(c *node.Config) { c.Bootstrap = nil },
		"RecordTTL":      func(c *node.Config) { c.RecordTTL = c.Interval },
		"MaxConnections": func(c *node.Config) { c.MaxConnections = 0 },
		"AnnounceAddrs": func(c *node.Config) {
			c.AnnounceAddrs = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/0.0.0.0/tcp/4001")}
		},
		"/tcp/0": func(c *node.Config) {
			c.AnnounceAddrs = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")}
		},
	} {
		config := valid
		invalidate(&config)
		require.ErrorContains(t, config.Validate(), field)
	}
}
