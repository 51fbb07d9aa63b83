package node_test

import (
	"errors"
	"iter"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func collectListing[T any](t *testing.T, listing iter.Seq2[T, error]) (elements []T) {
	for element, err := range listing {
		require.NoError(t, err)
		elements = append(elements, element)
	}
	return elements
}

func putDataset(t *testing.T, announcer *node.Node, name string, keys []multihash.Multihash) node.DatasetResult {
	result, err := announcer.PutDataset(t.Context(), name, keyinput.NewStream(keys...), node.DatasetOptions{Replace: true, Version: "v1"})
	require.NoError(t, err)
	return result
}

func TestRemovedDatasetLeavesKeysOfOthers(t *testing.T) {
	server, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 30)
	identity := multihash.Multihash{multihash.IDENTITY, 1, 'a'}
	require.Equal(t, node.DatasetResult{Keys: 30, Added: 30, Skipped: 1}, putDataset(t, announcer, "tree", append(keys, identity, keys[0])))
	require.Equal(t, node.DatasetResult{Keys: 10}, putDataset(t, announcer, "subtree", keys[:10]))
	require.NoError(t, announcer.Provide(t.Context(), keys[9:12]...))
	waitUntil(t, func() bool { return hasRecord(server, keys[29]) })

	removed, err := announcer.RemoveDataset(t.Context(), "tree")
	require.NoError(t, err)
	require.EqualValues(t, 18, removed.Removed)
	result, err := announcer.RemoveKeys(t.Context(), keys[8:11])
	require.NoError(t, err)
	require.Equal(t, node.RemoveResult{Removed: 1, Held: 2}, result)
	require.ElementsMatch(t, append(keys[:10:10], keys[11]), listKeys(t, announcer))
	require.Equal(t, []node.Dataset{{Name: "subtree", Keys: 10, Version: "v1"}}, collectListing(t, announcer.Datasets(t.Context())))
	require.EqualValues(t, 1, announcer.Stats().Datasets)
	_, err = announcer.RemoveDataset(t.Context(), "tree")
	require.ErrorIs(t, err, node.ErrNoDataset)
}

func TestInvalidDatasetInputChangesNothing(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 5000)
	for _, name := range []string{"", "a\nb", "\xff", strings.Repeat("a", node.MaxNameLength+1)} {
		_, err := announcer.PutDataset(t.Context(), name, keyinput.NewStream(keys[0]), node.DatasetOptions{})
		require.ErrorIs(t, err, node.ErrInvalidName)
	}
	putDataset(t, announcer, "a", keys[:2])
	_, err := announcer.PutDataset(t.Context(), "a", keyinput.NewStream(append(keys[2:], []byte{1})...), node.DatasetOptions{Replace: true})
	require.ErrorIs(t, err, node.ErrInvalidKey)
	waitUntil(t, func() bool { return announcer.Stats().Keys == 2 })
	require.ElementsMatch(t, keys[:2], listKeys(t, announcer))
}

func TestDeniedKeyStaysOutUntilAllowed(t *testing.T) {
	server, config := startServer(t)
	h, keys := startHost(t), generateKeys(t, 0, 3)
	var log strings.Builder
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	announcer := startAnnouncer(t, node.Options{Host: h}, config)
	denied, err := announcer.Deny(t.Context(), keys[:1])
	require.NoError(t, errors.Join(err, announcer.Close()))
	require.Equal(t, node.DenyResult{Denied: 1}, denied)
	require.Contains(t, log.String(), cid.NewCidV1(cid.Raw, keys[0]).String())

	announcer = startAnnouncer(t, node.Options{Host: h}, config)
	provided, provideErr := announcer.ProvideKeys(t.Context(), keys[:2], node.ProvideOptions{Priority: true})
	synced, syncErr := announcer.SyncKeys(t.Context(), keyinput.NewStream(keys[:2]...), node.SyncOptions{})
	status, statusErr := announcer.KeyStatus(t.Context(), keys[0])
	require.NoError(t, errors.Join(provideErr, syncErr, statusErr))
	require.Equal(t, node.ProvideResult{Added: 1, Denied: 1}, provided)
	require.Equal(t, node.SyncResult{Unchanged: 1, Denied: 1}, synced)
	require.Equal(t, node.DatasetResult{Keys: 3, Added: 1, Denied: 1}, putDataset(t, announcer, "a", keys))
	require.WithinDuration(t, time.Now(), status.Denial.DeniedAt, time.Hour)
	require.Equal(t, config.RecordTTL+config.Grace(), status.Denial.RecordsExpireAt.Sub(status.Denial.DeniedAt))
	require.Equal(t, []node.DeniedKey{{Key: keys[0], Denial: status.Denial}}, collectListing(t, announcer.Denials(t.Context())))
	waitUntil(t, func() bool { return hasRecord(server, keys[1]) && hasRecord(server, keys[2]) })
	require.False(t, status.Saved || hasRecord(server, keys[0]))

	allowed, err := announcer.Allow(t.Context(), keys)
	require.NoError(t, err)
	require.Equal(t, node.AllowResult{Allowed: 1, Added: 1}, allowed)
	waitUntil(t, func() bool { return hasRecord(server, keys[0]) })
}

func TestResendSendsSavedKeysAgain(t *testing.T) {
	server, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 11)
	require.NoError(t, announcer.Provide(t.Context(), keys[:10]...))
	waitUntilFindable(t, announcer, keys[0])
	waitUntil(t, func() bool { return announcer.Stats().Backlog.Records == 0 })
	recordCount := announcer.Stats().Totals.Records

	result, err := announcer.Resend(t.Context(), keys[5:])
	require.NoError(t, err)
	require.Equal(t, node.ResendResult{Resent: 5, Absent: 1}, result)
	waitUntil(t, func() bool { return announcer.Stats().Totals.Records >= recordCount+5 })
	require.False(t, hasRecord(server, keys[10]))
}

func TestResendAllSendsEveryRecordAgain(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 50)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	waitUntil(t, func() bool { return announcer.Stats().Totals.Records >= 50 && announcer.Stats().Backlog.Records == 0 })
	recordCount := announcer.Stats().Totals.Records
	require.NoError(t, announcer.ResendAll(t.Context()))
	waitUntil(t, func() bool { return announcer.Stats().Totals.Records >= recordCount+50 })
}
