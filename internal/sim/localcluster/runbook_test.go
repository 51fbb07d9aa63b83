package localcluster_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

// runbookShell defines the programs of the runbooks. ssh passes the API address of its member to the test, and waits until that has acted.
const runbookShell = `
keysweep() { "$TEST_BINARY" client "$@"; }
ssh() { echo "${api:-$1} $4" >&3; read -r; }
kubectl() { :; }; editor() { :; }; openssl() { :; }
`

const exampleAddr = "/dns4/gateway.example.org/tcp/443/tls/http"

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join("../../..", path))
	require.NoError(t, err)
	return string(content)
}

// runbooks runs the sections of docs/cluster-runbooks.md.
type runbooks struct {
	*testCluster
	// blocks has the commands of each section that has not run.
	blocks map[string]string
	// replacer puts the test's paths and addresses in the place of the page's.
	replacer *strings.Replacer
}

func (r *runbooks) runSection(heading string) string {
	t, block := r.t, r.blocks[heading]
	require.NotEmpty(t, block, heading)
	delete(r.blocks, heading)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	requests, requestWriter, err := os.Pipe()
	require.NoError(t, err)
	defer requests.Close()
	var output strings.Builder
	shell := exec.CommandContext(ctx, "bash", "-e", "-c", runbookShell+r.replacer.Replace(block))
	executable, err := os.Executable()
	require.NoError(t, err)
	shell.Env = append(r.listClientVariables(), "TEST_BINARY="+executable)
	shell.Dir, shell.ExtraFiles, shell.Stdout, shell.Stderr, shell.WaitDelay = r.Directory, []*os.File{requestWriter}, &output, &output, time.Second
	replies, err := shell.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	require.NoError(t, requestWriter.Close())
	for lines := bufio.NewScanner(requests); lines.Scan(); fmt.Fprintln(replies) {
		api, verb, _ := strings.Cut(lines.Text(), " ")
		target := r.Members[slices.Index(r.ListAPIAddresses(), api)]
		if require.True(t, target.Terminate(syscall.SIGTERM)); verb == "restart" {
			require.NoError(t, r.Start(t.Context(), target))
		}
	}
	require.NoError(t, shell.Wait(), "%s: %s", heading, &output)
	return output.String()
}

// startFailingBucket returns a bucket that answers no request while isDown is set.
func startFailingBucket(t *testing.T, isDown *atomic.Bool) localcluster.Bucket {
	bucket := startBucket(t)
	target, err := url.Parse(bucket.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 100}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	bucket.URL = front.URL + target.Path
	return bucket
}

// The members run with the config of the StatefulSet. That of docs/cluster.md, with other addresses, replaces it in "New addresses".
func TestRunbooksOfACluster(t *testing.T) {
	t.Parallel()
	var isBucketDown atomic.Bool
	bucket, bootstrap, directory, keys := startFailingBucket(t, &isBucketDown), startLookupPeer(t), t.TempDir(), apitest.NewKeys(500)
	configPath, statefulSet := filepath.Join(directory, "config.yaml"), readRepositoryFile(t, "deploy/cluster-statefulset.yaml")
	writeConfig := func(config, announceAddr string) {
		config = regexp.MustCompile(`/etc/keysweep/\S*main.key`).ReplaceAllLiteralString(config, filepath.Join(directory, "main.key"))
		config = strings.NewReplacer(
			"https://s3.example.org/my-bucket/keysweep", bucket.URL, "amino", strings.TrimPrefix(bootstrap, "--bootstrap="), exampleAddr, announceAddr, "shards: 16", "shards: 2",
		).Replace(config)
		require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	}
	r := &runbooks{testCluster: &testCluster{&localcluster.Cluster{Directory: directory, Bucket: bucket}, t}, blocks: map[string]string{}, replacer: strings.NewReplacer()}
	for _, section := range strings.Split(readRepositoryFile(t, "docs/cluster-runbooks.md"), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
			r.blocks[heading] += match[1]
		}
	}
	peerID := strings.TrimSpace(r.runSection("Kubernetes"))
	var configMap struct{ Data map[string]string }
	require.NoError(t, yaml.Unmarshal([]byte(statefulSet), &configMap))
	writeConfig(configMap.Data["cluster.yaml"], "/ip4/127.0.0.1/tcp/1/http")
	r.testCluster = startCluster(t, bucket, 3, "--config="+configPath, "--lease=3s")
	last := r.Members[2]
	r.replacer = strings.NewReplacer("/etc/keysweep/config.yaml", configPath, "--shards 32", "--shards 4")
	probes := regexp.MustCompile(`httpGet: \{path: "?([^",]+)`).FindAllStringSubmatch(statefulSet, -1)
	require.Len(t, probes, 3)
	for _, probe := range probes {
		require.Eventually(t, func() bool {
			status, _ := r.sendRequest(http.MethodGet, last.APIAddress, probe[1], "", "")
			return status == http.StatusOK
		}, waitTimeout, 50*time.Millisecond, probe[1])
	}
	r.runCommand(0, apitest.FormatLines(keys), "provide")

	setUp := regexp.MustCompile("(?s)```yaml\n(.*?) *```").FindStringSubmatch(readRepositoryFile(t, "docs/cluster.md"))
	writeConfig(setUp[1], "/ip4/127.0.0.1/tcp/2/http")
	require.Contains(t, r.runSection("New addresses"), "changed the addresses of main")
	require.Equal(t, 3, strings.Count(r.runSection("A rolling upgrade"), "FOLLOWERS"))
	require.Contains(t, r.runSection("More members"), "provider main has 4 shards")
	require.Eventually(t, func() bool {
		_, stats := r.sendRequest(http.MethodGet, last.APIAddress, "/v1/stats", apiToken, "")
		return strings.Contains(stats, peerID) && strings.Contains(stats, "/tcp/2/http")
	}, waitTimeout, 50*time.Millisecond)
	r.waitUntilSettled()

	isBucketDown.Store(true)
	r.replacer = strings.NewReplacer("keysweep cluster force-announce", "until keysweep cluster force-announce; do sleep 0.5; done",
		"keysweep cluster status", "until keysweep cluster status | grep 'announcing 4 of 4 shards'; do sleep 0.2; done")
	require.Contains(t, r.runSection("An outage of the bucket"), "the members announce 4 shards without the bucket")
	isBucketDown.Store(false)
	r.waitUntilSettled()

	r.replacer = strings.NewReplacer("c:6301", last.Address, "ssh c ", "ssh "+last.APIAddress+" ", "keysweep stats", "keysweep stats --api "+r.Members[0].APIAddress)
	require.Contains(t, r.runSection("Retiring a member"), "holds no shard")
	r.Members[1].Terminate(os.Kill)
	r.runSection("A lost member")
	require.Equal(t, formatListing(keys), r.runCommand(0, "", "keys"))
	require.Empty(t, r.blocks)
}
