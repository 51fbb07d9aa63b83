package localcluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

func TestDatasetsSpanShardsAndSurviveTheLossOfTheirMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startBucket(t), 3, startLookupPeer(t), "--lease=5s", "--providers="+localcluster.FormatProviders(t.TempDir(), 4, nil, "main"))
	keys := apitest.NewKeys(1000)
	client, err := apiclient.NewFailover(c.ListAPIAddresses(), apiToken)
	require.NoError(t, err)
	put := func(name string, keys []multihash.Multihash, options node.DatasetOptions) node.DatasetResult {
		result, err := client.PutDataset(t.Context(), name, keyinput.NewStream(keys...), options)
		require.NoError(t, err)
		return result
	}
	require.Equal(t, node.DatasetResult{Keys: 100, Added: 100}, put("a", keys[:100], node.DatasetOptions{Replace: true, Version: "1"}))
	require.Equal(t, node.DatasetResult{Keys: 100, Added: 50}, put("b", keys[50:150], node.DatasetOptions{}))
	require.Equal(t, node.DatasetResult{Keys: 101, Added: 1}, put("b", keys[149:151], node.DatasetOptions{Version: "2"}))
	require.Equal(t, node.DatasetResult{Keys: 1, Removed: 49}, put("a", keys[:1], node.DatasetOptions{Replace: true}))
	require.Equal(t, formatListing(slices.Concat(keys[:1], keys[50:151])), c.runCommand(0, "", "keys"))
	require.Equal(t, `{"name":"a","keys":1}`+"\n"+`{"name":"b","keys":101,"version":"2"}`+"\n", c.runCommand(0, "", "dataset", "list", "--json"))
	require.ElementsMatch(t, strings.Fields(apitest.FormatLines(keys[50:151])), strings.Fields(c.runCommand(0, "", "dataset", "keys", "b")))
	require.Contains(t, c.runCommand(0, apitest.FormatLines(keys[50:60]), "remove"), "10")
	_, err = client.PutDataset(t.Context(), "a", keyinput.NewStream(), node.DatasetOptions{Replace: true})
	require.ErrorIs(t, err, node.ErrSyncEmpty)
	c.runCommand(0, "", "dataset", "remove", "b")
	c.runCommand(3, "", "dataset", "remove", "b")
	require.Equal(t, formatListing(keys[:1]), c.runCommand(0, "", "keys"))

	directory := t.TempDir()
	apitest.WriteCAR(t, filepath.Join(directory, "one.car"), keys[995:], 10, true)
	require.Contains(t, c.runCommand(0, "", "dataset", "sync", directory), "1 written")
	require.Contains(t, c.runCommand(0, "", "dataset", "sync", directory), "1 unchanged")
	before := c.runCommand(0, "", "keys")

	// The member of a replacement is killed after it has staged some keys.
	lost, large := c.Members[0], apitest.NewKeys(130_000)
	single, err := apiclient.New(lost.APIAddress, apiToken)
	require.NoError(t, err)
	_, err = single.PutDataset(t.Context(), "a", func(yield func(multihash.Multihash, error) bool) {
		keyinput.NewStream(large...)(yield)
		assert.Eventually(t, func() bool {
			stats, err := client.Stats(t.Context())
			return err == nil && stats.Keys > 1000
		}, waitTimeout, 50*time.Millisecond)
		lost.Terminate(os.Kill)
	}, node.DatasetOptions{Replace: true})
	require.Error(t, err)
	require.Eventually(t, func() bool {
		stats, err := client.Stats(t.Context())
		return err == nil && len(stats.Cluster.MissingShards) == 0 && stats.Keys == int64(strings.Count(before, "\n"))
	}, waitTimeout, 200*time.Millisecond)
	require.Equal(t, before, c.runCommand(0, "", "keys"))
	require.Equal(t, node.DatasetResult{Keys: 130_000, Added: 129_994}, put("a", large, node.DatasetOptions{Replace: true}))
}
