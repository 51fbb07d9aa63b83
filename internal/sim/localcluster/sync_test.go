package localcluster_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

func TestASyncJudgesTheSumsOfAllShardsAndYieldsToLaterCalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startBucket(t), 3, startLookupPeer(t), "--lease=5s", "--providers="+localcluster.FormatProviders(t.TempDir(), 4, nil, "main"))
	keys := apitest.NewKeys(6000)
	client, err := apiclient.NewFailover(c.ListAPIAddresses(), apiToken)
	require.NoError(t, err)
	require.Contains(t, c.runCommand(0, apitest.FormatLines(keys), "sync", "-"), "6,000")

	// No shard would refuse to lose under 1,000 keys, but together they lose most.
	_, err = client.Sync(t.Context(), keyinput.NewStream(keys[:2800]...), apiclient.SyncOptions{})
	require.ErrorIs(t, err, node.ErrSyncShrink)
	require.Equal(t, formatListing(keys), c.runCommand(0, "", "keys"))

	// One shard would refuse to lose all of its keys.
	kept := slices.DeleteFunc(slices.Clone(keys), func(key multihash.Multihash) bool { return keyspace.Locate(key)>>30 == 0 })
	expected := node.SyncResult{Removed: int64(len(keys) - len(kept)), Unchanged: int64(len(kept))}
	for _, isDryRun := range []bool{true, false} {
		result, err := client.Sync(t.Context(), keyinput.NewStream(kept...), apiclient.SyncOptions{DryRun: isDryRun})
		require.NoError(t, err)
		require.Equal(t, expected, result)
	}

	late := apitest.NewKeys(6100)[6000:]
	_, err = client.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		_, removeErr := client.RemoveKeys(t.Context(), keys[:100])
		assert.NoError(t, errors.Join(removeErr, client.Provide(t.Context(), late)))
		_, syncErr := client.Sync(t.Context(), keyinput.NewStream(keys...), apiclient.SyncOptions{})
		assert.ErrorIs(t, syncErr, node.ErrSyncInProgress)
		keyinput.NewStream(keys...)(yield)
	}, apiclient.SyncOptions{})
	require.NoError(t, err)
	require.Equal(t, formatListing(slices.Concat(keys[100:], late)), c.runCommand(0, "", "keys"))

	// Whether or not the lost member has the sync's request, the sync starts again.
	attemptCount := 0
	_, err = client.WithRepeatableInput(func(error) bool { return true }).Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		if attemptCount++; attemptCount == 1 {
			c.Members[0].Terminate(os.Kill)
		}
		keyinput.NewStream(keys[:5000]...)(yield)
	}, apiclient.SyncOptions{})
	require.NoError(t, err)
	require.Greater(t, attemptCount, 1)
	require.Equal(t, formatListing(keys[:5000]), c.runCommand(0, "", "keys"))
}
