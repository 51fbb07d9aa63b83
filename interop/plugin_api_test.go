package interop

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const apiToken = "secret"

// enableAPI makes the next start serve keysweep's API on a free port.
func (n *kuboNode) enableAPI() *kuboNode {
	n.run("config", settingsKey+".API", "127.0.0.1:0")
	n.run("config", settingsKey+".APIToken", apiToken)
	return n
}

func (n *kuboNode) getAPIURL() string {
	match := regexp.MustCompile(`keysweep API server listening on (\S+)`).FindStringSubmatch(n.daemon.readLog(n.t))
	require.NotNil(n.t, match)
	return match[1]
}

// newClientCommand returns a `keysweep` command for the plugin's API.
func (n *kuboNode) newClientCommand(args ...string) *exec.Cmd {
	return newCommand(n.t.Context(), daemonBinary, append(args, "--api", n.getAPIURL(), "--api-token", apiToken)...)
}

func (n *kuboNode) runClient(args ...string) string {
	return runCommand(n.t, n.newClientCommand(args...), "")
}

// scrapeMetrics returns the content of Kubo's own Prometheus endpoint.
func (n *kuboNode) scrapeMetrics(t require.TestingT) string {
	content, err := os.ReadFile(filepath.Join(n.repoPath, "api"))
	require.NoError(t, err)
	address, err := manet.ToNetAddr(multiaddr.StringCast(string(content)))
	require.NoError(t, err)
	return fetchURL(t, "http://"+address.String()+"/debug/metrics/prometheus", http.StatusOK)
}

func fetchURL(t require.TestingT, url string, expectedStatus int) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, "%s", body)
	return string(body)
}

func TestPluginExportsMetricsOnKuboEndpoint(t *testing.T) {
	t.Parallel()
	node, _ := startPlugin(t, "pinned")
	node.waitForStat(`Peers: +1 live`)
	require.NotContains(t, node.daemon.readLog(t), "keysweep API server")
	node.addFile("--fast-provide-dag")
	waitUntil(t, func(c *assert.CollectT) {
		metrics := node.scrapeMetrics(c)
		for _, line := range []string{"keysweep_keys 4", "keysweep_keeping_up 1", "keysweep_unsaved_keys 0", "keysweep_strategy_sync_failed 0", "ipfs_info{"} {
			require.Contains(c, metrics, "\n"+line)
		}
		// A key of a small call may be sent twice.
		require.Regexp(c, `\nprovider_provides_total\{dht="lan"\} [4-8]\n`, metrics)
	})
}

func TestPluginServesAPIAndStatusPage(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary).enableAPI()
	node.run("config", "Provide.Strategy", "roots")
	node.run("config", settingsKey+".MaxBandwidth", "8Mbit")
	server := joinNewServer(t, node.start())
	root := node.addFile().root
	server.waitForRecords(t, node.id, root)
	node.waitForStat(`Findable: +100.00%`)

	require.Regexp(t, `"keys":1,.*"capacity_keys":[1-9]`, node.runClient("stats", "--json"))
	require.Contains(t, node.runClient("status", "--json", root.String()), `"findable":true`)
	node.runClient("verify", "--fetch", root.String())
	daemon := startDaemon(t, server.serverAddr, lanProtocol)
	fleetTable := node.runClient("stats", node.getAPIURL(), daemon.api)
	require.Contains(t, fleetTable, strings.TrimPrefix(node.getAPIURL(), "http://"))
	require.Contains(t, fetchURL(t, node.getAPIURL(), http.StatusOK), "<title>")
	fetchURL(t, node.getAPIURL()+"/v1/stats", http.StatusUnauthorized)

	for _, args := range [][]string{{"provide"}, {"remove"}, {"sync"}, {"dataset", "add", "name"}} {
		command := node.newClientCommand(args...)
		command.Stdin = strings.NewReader(root.String() + "\n")
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "they follow Kubo's Provide.Strategy")
	}
	node.waitForKeyCount(1)
	node.daemon.stop(t)
}

func TestPluginRefusesAPIAddressInUse(t *testing.T) {
	t.Parallel()
	first, second := newKuboNode(t, pluginBinary).enableAPI().start(), newKuboNode(t, pluginBinary)
	second.run("config", settingsKey+".API", strings.TrimPrefix(first.getAPIURL(), "http://"))
	second.requireFailure(settingsKey+": API: listen", "daemon")
}
