package localcluster_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

// formatHashedRules returns a denylist that does not reveal keys.
func formatHashedRules(keys ...multihash.Multihash) string {
	var list []byte
	for _, key := range keys {
		list = fmt.Appendf(list, "//%x\n", sha256.Sum256([]byte(cid.NewCidV1(cid.Raw, key).String()+"/")))
	}
	return string(list)
}

// It is not parallel, because the object store sets variables.
func TestCARFilesQueriesRoutingAndDenylistsWorkOnACluster(t *testing.T) {
	objects, keys, listPath := apitest.StartObjectStore(t), apitest.NewKeys(400), filepath.Join(t.TempDir(), "list.deny")
	listed := []multihash.Multihash{keys[5], keys[105], keys[205], keys[305]}
	require.NoError(t, os.WriteFile(listPath, []byte(formatHashedRules(listed...)), 0o600))
	c := startCluster(t, startBucket(t), 1, startLookupPeer(t), "--denylist="+listPath, "--providers="+localcluster.FormatProviders(t.TempDir(), 4, nil, "main"))
	ports, err := child.ChoosePorts("127.0.0.1", 1)
	require.NoError(t, err)
	routingAddress := fmt.Sprint("127.0.0.1:", ports[0])
	c.Arguments = append(c.Arguments, "--routing-listen="+routingAddress)
	second, err := c.AddMember(t.Context())
	require.NoError(t, err)
	c.waitUntilSettled()
	formatUnlisted := func(keys []multihash.Multihash) string {
		return formatListing(slices.DeleteFunc(slices.Clone(keys), func(key multihash.Multihash) bool {
			return slices.ContainsFunc(listed, func(other multihash.Multihash) bool { return slices.Equal(key, other) })
		}))
	}

	for number := range 5 {
		apitest.WriteCAR(t, filepath.Join(objects.Directory, fmt.Sprint(number, ".car")), keys[20*number:][:20], 10, true)
	}
	require.Contains(t, c.runCommand(0, "", "dataset", "sync", "--prefix=cars/", "s3://"+apitest.BucketName), "5 written")
	require.NoError(t, os.Remove(filepath.Join(objects.Directory, "4.car")))
	require.Contains(t, c.runCommand(0, "", "dataset", "sync", "--prefix=cars/", "s3://"+apitest.BucketName), "0 written, 1 removed, 4 unchanged")

	carPath := filepath.Join(t.TempDir(), "body.car")
	apitest.WriteCAR(t, carPath, keys[80:200], 10, true)
	body, err := os.ReadFile(carPath)
	require.NoError(t, err)
	status, response := c.sendRequest(http.MethodPut, second.APIAddress, "/v1/dataset?name=body", apiToken, string(body))
	require.Equal(t, http.StatusOK, status)
	require.JSONEq(t, `{"keys":120,"added":119,"removed":0,"denied":1}`, response)
	c.runCommand(0, apitest.FormatLines(keys[200:300]), "sync", "-")
	c.runCommand(0, apitest.FormatLines(keys[300:]), "provide")
	require.Equal(t, formatUnlisted(keys), c.runCommand(0, "", "keys"))

	c.runCommand(0, "", "dataset", "status", "--wait=1m", "cars/1.car")
	require.ElementsMatch(t, strings.Fields(apitest.FormatLines(keys[80:200])), strings.Fields(c.runCommand(0, "", "dataset", "keys", "body")))
	require.Contains(t, c.runCommand(0, "", "status", keyinput.FormatKey(keys[20])), "cars/1.car")
	require.Contains(t, c.runCommand(2, "", "allow", keyinput.FormatKey(keys[5])), "a denylist")
	for index, key := range keys[:12] {
		_, response := c.sendRequest(http.MethodGet, routingAddress, "/routing/v1/providers/"+keyinput.FormatKey(key), "", "")
		require.Equal(t, index != 5, strings.Contains(response, `"ID"`), response)
	}

	// A member reads the list when it starts, and scans each shard that it takes over.
	listed = append(listed, keys[30:50]...)
	require.NoError(t, os.WriteFile(listPath, []byte(formatHashedRules(listed...)), 0o600))
	require.True(t, second.Terminate(os.Interrupt))
	require.NoError(t, c.Start(t.Context(), second))
	c.waitUntilSettled()
	require.True(t, c.Members[0].Terminate(os.Interrupt))
	require.Eventually(t, func() bool { return c.runCommand(0, "", "keys") == formatUnlisted(keys) }, waitTimeout, 100*time.Millisecond)
}
