package localcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

func TestClusterAdoptsAndSplitsANodeWithItsKeysLedgerDatasetsAndDenials(t *testing.T) {
	t.Parallel()
	bucket, bootstrap, directory, keys := startBucket(t), startLookupPeer(t), t.TempDir(), apitest.NewKeys(2000)
	nodeBucket, identityFile := bucket.URL+"-node", filepath.Join(directory, "node.key")
	ports, err := child.ChoosePorts("127.0.0.1", 1)
	require.NoError(t, err)
	nodeAPI := fmt.Sprint("--api=127.0.0.1:", ports[0])
	nodeArguments := []string{
		"serve", bootstrap, nodeAPI, "--cluster=", "--bucket=" + nodeBucket, "--lease=3s", "--identity-file=" + identityFile,
		"--data-dir=" + filepath.Join(directory, "node"), "--listen=/ip4/127.0.0.1/tcp/0",
	}
	single, err := child.Start(t.Context(), child.Options{
		Arguments: append([]string{"keysweep"}, nodeArguments...), Environment: bucket.ListVariables(), LogPath: filepath.Join(directory, "node.log"),
	})
	require.NoError(t, err)
	t.Cleanup(func() { single.Terminate(os.Kill) })
	client := &testCluster{&localcluster.Cluster{Bucket: bucket}, t}
	client.runCommand(0, apitest.FormatLines(keys), "provide", nodeAPI, "--wait=1m")
	client.runCommand(0, apitest.FormatLines(keys[:10]), "deny", nodeAPI)
	datasetKeys := apitest.NewKeys(len(keys) + 3)[len(keys):]
	client.runCommand(0, apitest.FormatLines(datasetKeys), "dataset", "add", "maps", nodeAPI)
	require.True(t, single.Terminate(syscall.SIGTERM))

	formatProviders := func(location string) string {
		return fmt.Sprintf("--providers=[{name: old, identity-file: %q, adopt: %q}, {name: new, identity-file: %q, shards: 2}]", identityFile, location, filepath.Join(directory, "new.key"))
	}
	// A wrong location registers nothing, so the right one still works.
	output := client.runCommand(1, "", "serve", bootstrap, "--api=127.0.0.1:0", "--data-dir="+t.TempDir(), formatProviders(nodeBucket+"-typo"))
	require.Contains(t, output, `provider "old": adopt: cannot use the bucket: no node has used it`)
	c := startCluster(t, bucket, 1, bootstrap, "--lease=3s", formatProviders(nodeBucket))

	require.Contains(t, c.runCommand(0, "", "cluster", "split", "--provider=old", "--shards=2"), "provider old has 2 shards")
	require.Contains(t, c.runCommand(2, "", "cluster", "split", "--provider=old", "--shards=1"), "cannot be merged")
	require.Contains(t, c.runCommand(2, "", "cluster", "split", "--provider=old", "--shards=3"), "power of two")
	require.Contains(t, c.runCommand(2, "", "cluster", "split", "--shards=2"), "set --provider")
	require.Equal(t, `{"name":"maps","keys":3}`+"\n", c.runCommand(0, "", "dataset", "list", "--json", "--provider=old"))
	require.ElementsMatch(t, strings.Fields(apitest.FormatLines(datasetKeys)), strings.Fields(c.runCommand(0, "", "dataset", "keys", "maps", "--provider=old")))
	c.runCommand(0, "", "dataset", "remove", "maps", "--provider=old")
	require.Equal(t, formatListing(keys[10:]), c.runCommand(0, "", "keys", "--provider=old"))
	c.runCommand(0, apitest.FormatLines(keys[10:]), "provide", "--provider=old", "--wait=1m")
	readStats := func(provider string) (stats node.Stats) {
		_, body := c.sendRequest(http.MethodGet, c.Members[0].APIAddress, "/v1/stats?provider="+provider, apiToken, "")
		require.NoError(t, json.Unmarshal([]byte(body), &stats), body)
		return stats
	}
	require.Less(t, readStats("old").Totals.Records, uint64(len(keys)/4), "the records were sent again")

	require.Eventually(t, func() bool { return readStats("new").DeniedKeys == 10 }, waitTimeout, 50*time.Millisecond)
	_, err = c.AddMember(t.Context())
	require.NoError(t, err)
	c.waitUntilSettled()
	c.runCommand(0, apitest.FormatLines(keys[:5]), "allow", "--provider=old")
	for _, m := range c.Members {
		require.True(t, m.Terminate(syscall.SIGTERM))
		require.NoError(t, c.Start(t.Context(), m))
		c.waitUntilSettled()
	}
	for _, provider := range []string{"--provider=old", "--provider=new"} {
		c.runCommand(0, apitest.FormatLines(keys[:5]), "provide", provider)
	}
	require.Equal(t, formatListing(keys[:5]), c.runCommand(0, "", "keys", "--provider=new"), "a later term imported the denials again")
	require.Empty(t, c.runCommand(0, "", "dataset", "list", "--json", "--provider=old"))
	require.Contains(t, c.runCommand(1, "", nodeArguments...), "it belongs to the cluster")
}
