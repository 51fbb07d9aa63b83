package localcluster_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

// startLookupPeer returns the --bootstrap flag of a network of one peer.
func startLookupPeer(t *testing.T) string {
	directory := t.TempDir()
	process, err := child.Start(t.Context(), child.Options{
		Arguments: []string{"keysweep", "peer", "--data-dir=" + directory, "--listen=/ip4/127.0.0.1/tcp/0"}, LogPath: directory + ".log",
	})
	require.NoError(t, err)
	t.Cleanup(func() { process.Terminate(os.Kill) })
	var id, addr string
	_, err = fmt.Sscanf(process.ReadyLine, "keysweep ready peer=%s listen=%s", &id, &addr)
	require.NoError(t, err)
	return fmt.Sprintf("--bootstrap=%s/p2p/%s", addr, id)
}

func startBucket(t *testing.T) localcluster.Bucket {
	bucket, stop, err := localcluster.StartBucket()
	require.NoError(t, err)
	t.Cleanup(stop)
	return bucket
}

// formatListing returns the output of "keysweep keys" for keys.
func formatListing(keys []multihash.Multihash) string {
	return apitest.FormatLines(slices.SortedFunc(slices.Values(keys), func(a, b multihash.Multihash) int {
		return cmp.Compare(keyspace.Locate(a), keyspace.Locate(b))
	}))
}

func (c *testCluster) sendRequest(method, address, path, token, body string) (status int, response string) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+address+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	result, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer result.Body.Close()
	content, err := io.ReadAll(result.Body)
	require.NoError(c.t, err)
	return result.StatusCode, string(content)
}

func TestCommandsWorkAtAnyMemberThroughDrainsStopsAndLosses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startBucket(t), 3, startLookupPeer(t), "--lease=3s", "--providers="+localcluster.FormatProviders(t.TempDir(), 8, nil, "main"))
	first, second, third, keys := c.Members[0], c.Members[1], c.Members[2], apitest.NewKeys(3000)
	require.Contains(t, c.runCommand(0, "", "cluster", "status", "--wait", "1m"), "ready: 8 shards on 3 members")
	require.Contains(t, c.runCommand(0, apitest.FormatLines(keys), "provide", "--api", first.APIAddress, "--wait", "1m"), "provided 3,000 keys")
	require.Contains(t, c.runCommand(0, apitest.FormatLines(keys[:1000]), "remove", "--api", second.APIAddress), "removed 1,000 keys")
	require.Equal(t, formatListing(keys[1000:]), c.runCommand(0, "", "keys", "--api", third.APIAddress))
	c.runCommand(3, "", "status", keyinput.FormatKey(keys[0]))
	c.runCommand(0, "", "status", keyinput.FormatKey(keys[1000]))
	_, verification := c.sendRequest(http.MethodPost, third.APIAddress, "/v1/verify/"+keyinput.FormatKey(keys[1000]), apiToken, "")
	require.Contains(t, verification, `"findable":true`)
	_, sample := c.sendRequest(http.MethodGet, third.APIAddress, "/v1/sample?count=500", apiToken, "")
	require.Len(t, slices.Compact(slices.Sorted(strings.Lines(sample))), 500)
	var stats node.Stats
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(0, "", "stats", "--json", "--api", second.APIAddress)), &stats))
	require.EqualValues(t, 2000, stats.Keys)
	require.Equal(t, []any{"main", 3, 8, []string{}}, []any{stats.Cluster.Provider, stats.Cluster.Members, stats.Cluster.Shards, stats.Cluster.MissingShards})
	require.Positive(t, stats.Cluster.OwnedKeys)
	require.Contains(t, c.runCommand(1, "", "backup", t.TempDir()+"/backup"), "not supported by a cluster")

	c.runCommand(0, "", "cluster", "drain", third.Address)
	require.True(t, third.Terminate(syscall.SIGTERM))
	require.True(t, second.Terminate(syscall.SIGTERM))
	require.Contains(t, c.runCommand(1, "", "cluster", "drain", "nobody:1"), "no live member")
	c.waitUntilSettled()
	require.Contains(t, c.runCommand(1, "", "cluster", "drain", first.Address), "no other active member")
	require.Equal(t, formatListing(keys[1000:]), c.runCommand(0, "", "keys"))

	// The only member is lost with its disk, and one with an empty disk takes over.
	c.runCommand(0, apitest.FormatLines(keys[:10]), "provide")
	first.Terminate(os.Kill)
	require.NoError(t, os.RemoveAll(third.DataDirectory))
	require.NoError(t, c.Start(t.Context(), third))
	require.Equal(t, formatListing(slices.Concat(keys[:10], keys[1000:])), c.runCommand(0, "", "keys"))
	c.waitUntilSettled()
	status, _ := c.sendRequest(http.MethodGet, third.APIAddress, "/readyz", "", "")
	require.Equal(t, http.StatusOK, status)
}

func TestReadsNameTheShardsOfALostMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startBucket(t), 2, startLookupPeer(t), "--providers="+localcluster.FormatProviders(t.TempDir(), 4, nil, "main"), "--lease=60s")
	survivor, lost := c.Members[0], c.Members[1]
	var lostIDs []string
	for _, shard := range c.waitUntilSettled().Shards {
		if shard.Owner == lost.Address {
			lostIDs = append(lostIDs, string(shard.ID))
		}
	}
	lost.Terminate(os.Kill)
	var stats node.Stats
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(0, "", "stats", "--json", "--api", survivor.APIAddress)), &stats))
	require.Len(t, lostIDs, 2)
	require.Equal(t, lostIDs, stats.Cluster.MissingShards)
	require.Equal(t, node.LimitMissingShard, stats.BindingLimit)
	status, _ := c.sendRequest(http.MethodGet, survivor.APIAddress, "/readyz", "", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	var cluster member.ClusterStatus
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(0, "", "cluster", "status", "--json")), &cluster))
	require.False(t, cluster.Ready)
}

func TestADenialHoldsForEveryProviderAlsoALaterOne(t *testing.T) {
	t.Parallel()
	directory, bootstrap := t.TempDir(), startLookupPeer(t)
	configPath := filepath.Join(directory, "cluster.yaml")
	writeConfig := func(announceAddrs []string, names ...string) {
		require.NoError(t, os.WriteFile(configPath, []byte("lease: 3s\nproviders: "+localcluster.FormatProviders(directory, 2, announceAddrs, names...)), 0o600))
	}
	writeConfig(nil, "a", "b")
	c, keys := startCluster(t, startBucket(t), 2, bootstrap, "--config="+configPath), apitest.NewKeys(100)
	require.Contains(t, c.runCommand(2, apitest.FormatLines(keys), "provide"), "set --provider")
	status, body := c.sendRequest(http.MethodGet, c.Members[0].APIAddress, "/v1/stats?provider=c", "wrong", "")
	require.Equal(t, http.StatusUnauthorized, status, body)
	c.runCommand(0, apitest.FormatLines(keys), "provide", "--provider", "a")
	c.runCommand(0, apitest.FormatLines(keys[:50]), "provide", "--provider", "b")
	_, body = c.sendRequest(http.MethodPost, c.Members[1].APIAddress, "/v1/deny", apiToken, apitest.FormatLines(keys[40:60]))
	require.JSONEq(t, `{"denied":20,"unchanged":0,"removed":30}`, body)
	c.runCommand(0, apitest.FormatLines(keys[55:60]), "allow")
	require.Equal(t, formatListing(slices.Concat(keys[:40], keys[60:])), c.runCommand(0, "", "keys", "--provider", "a"))
	require.Equal(t, formatListing(keys[:40]), c.runCommand(0, "", "keys", "--provider", "b"))

	// Only the restarted member has the new provider, and the other still makes denials hold for it.
	writeConfig(nil, "a", "b", "c")
	require.True(t, c.Members[0].Terminate(syscall.SIGTERM))
	require.NoError(t, c.Start(t.Context(), c.Members[0]))
	c.runCommand(0, apitest.FormatLines(keys), "provide", "--provider", "c", "--api", c.Members[0].APIAddress)
	c.runCommand(0, apitest.FormatLines(keys[:5]), "deny", "--api", c.Members[1].APIAddress)
	require.Equal(t, formatListing(slices.Concat(keys[5:40], keys[55:])), c.runCommand(0, "", "keys", "--provider", "c", "--api", c.Members[0].APIAddress))
	require.Len(t, slices.Collect(strings.Lines(c.runCommand(0, "", "denials", "--json"))), 20)

	serve := []string{"serve", bootstrap, "--config=" + configPath, "--data-dir=" + t.TempDir(), "--api=127.0.0.1:0", "--listen=/ip4/127.0.0.1/tcp/0"}
	writeConfig(nil, "a", "b")
	require.Contains(t, c.runCommand(1, "", serve...), `provider "c" is missing`)
	writeConfig([]string{"/ip4/127.0.0.1/tcp/1"}, "a", "b", "c")
	require.Contains(t, c.runCommand(1, "", serve...), "keysweep cluster set-addrs")
	require.Contains(t, c.runCommand(0, "", "cluster", "set-addrs", bootstrap, "--config="+configPath), "a, b, c")
	require.NoError(t, os.Remove(filepath.Join(directory, "b.key")))
	require.Contains(t, c.runCommand(1, "", serve...), "copy the file from another member")
}
