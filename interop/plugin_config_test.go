package interop

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const settingsKey = "Plugins.Plugins.keysweep.Config"

func TestPluginHonoursStrategy(t *testing.T) {
	t.Parallel()
	for _, strategy := range []string{"roots", "pinned", "mfs", "mfs+unique", "pinned+mfs+entities"} {
		t.Run(strategy, func(t *testing.T) {
			node := newKuboNode(t, pluginBinary)
			node.run("config", "Provide.Strategy", strategy)
			pinned, inMFS, cached := node.addFile(), node.addFile("--pin=false"), node.addFile("--pin=false")
			node.run("files", "cp", "/ipfs/"+inMFS.root.String(), "/file")
			expected := map[string][]cid.Cid{
				"roots":               {pinned.root},
				"pinned":              {pinned.root, pinned.leaf},
				"mfs":                 {inMFS.root}, // Kubo's listing of MFS omits a file's chunks.
				"mfs+unique":          {inMFS.root, inMFS.leaf},
				"pinned+mfs+entities": {pinned.root, inMFS.root},
			}[strategy]

			server := joinNewServer(t, node.start())
			server.waitForRecords(t, node.id, expected...)
			require.Equal(t, len(expected), server.countRecords(t, node.id, pinned.root, pinned.leaf, inMFS.root, inMFS.leaf, cached.root, cached.leaf))
		})
	}
}

func TestPluginSavesNewRootBeforeThePinReturns(t *testing.T) {
	t.Parallel()
	for _, strategy := range []string{"pinned", "roots"} {
		t.Run(strategy, func(t *testing.T) {
			node := newKuboNode(t, pluginBinary).enableAPI()
			node.run("config", "Provide.Strategy", strategy)
			node.start().run("routing", "reprovide")
			added, pinned, updated := node.addFile(), node.addFile("--pin=false"), node.addFile("--pin=false")
			node.run("pin", "add", pinned.root.String())
			node.run("pin", "update", "--unpin=false", pinned.root.String(), updated.root.String())
			for _, file := range []addedFile{added, pinned, updated} {
				require.Contains(t, node.runClient("keys"), cid.NewCidV1(cid.Raw, file.root.Hash()).String())
			}
		})
	}
}

func TestPluginHonoursInterval(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "--json", "Provide", `{"Strategy": "pinned", "DHT": {"Interval": "20s"}}`)
	server := joinNewServer(t, node.start())
	kept, unpinned := node.addFile("--pin=false"), node.addFile("--pin=false")
	node.run("pin", "add", kept.root.String(), unpinned.root.String())
	server.waitForRecords(t, node.id, kept.leaf, unpinned.leaf)
	node.waitForKeyCount(2 * fileBlockCount)

	node.run("pin", "rm", unpinned.root.String())
	node.waitForKeyCount(fileBlockCount)

	before := node.getProviderStats(t)
	require.Equal(t, 20*time.Second, before.Sweep.Timing.ReprovidesInterval)
	waitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, before.Keysweep.Totals.Records+fileBlockCount, node.getProviderStats(c).Keysweep.Totals.Records)
	})
}

func TestPluginReplacesProvider(t *testing.T) {
	t.Parallel()
	for key, value := range map[string]string{
		"Provide.DHT.SweepEnabled":      "false",
		"Provide.DHT.Interval":          `"48h"`,
		"Routing.AcceleratedDHTClient":  "true",
		"Experimental.FilestoreEnabled": "true",
	} {
		t.Run(key, func(t *testing.T) {
			node := newKuboNode(t, pluginBinary)
			node.run("config", "--json", key, value)
			existing := node.addFile()
			joinNewServer(t, node.start()).waitForRecords(t, node.id, existing.leaf, node.addFile().leaf)
			require.NotNil(t, node.getProviderStats(t).Keysweep)
			node.daemon.stop(t)
		})
	}
}

func TestPluginIsInactive(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		reason, key, value string
		stockProvider      bool
	}{
		{"Provide.Enabled is false", "Provide.Enabled", "false", false},
		{"Provide.DHT.Interval is 0", "Provide", `{"Enabled": true, "DHT": {"Interval": "0s"}}`, true},
		{"Routing.Type or --routing is none", "Routing.Type", `"none"`, false},
		{"Plugins.Plugins.keysweep.Disabled is true", "Plugins.Plugins.keysweep.Disabled", "true", true},
	} {
		t.Run(test.reason, func(t *testing.T) {
			node := newKuboNode(t, pluginBinary)
			node.run("config", "--json", test.key, test.value)
			node.start().addFile()
			require.NoDirExists(t, filepath.Join(node.repoPath, "keysweep"))
			require.Equal(t, 1, strings.Count(node.daemon.readLog(t), "the keysweep plugin is inactive because "+test.reason))
			if test.stockProvider {
				require.Contains(t, node.run("provide", "stat"), "Reprovide queue")
			} else {
				node.requireFailure("NoopProvider", "provide", "stat")
			}
		})
	}
}

func TestPluginIsInactiveWithCustomRouting(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	const method = `{"RouterName": "lan"}`
	node.run("config", "--json", "Routing", fmt.Sprintf(`{"Type": "custom", "Routers": {"lan": {"Type": "dht", "Parameters": {"Mode": "client"}}},
		"Methods": {"provide": %[1]s, "find-providers": %[1]s, "find-peers": %[1]s, "get-ipns": %[1]s, "put-ipns": %[1]s}}`, method))
	require.Equal(t, 1, strings.Count(node.start().daemon.readLog(t), "the keysweep plugin is inactive because Routing.Type is custom"))
}

func TestPluginNoticeCanBeDisabled(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "--json", "Plugins.Plugins", `{"keysweep": {"Disabled": true}, "keysweep-notice": {"Disabled": true}}`)
	require.NotContains(t, node.start().daemon.readLog(t), "keysweep")
}

func TestPluginSettings(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	for value, message := range map[string]string{
		`{"MaxConection": 8}`:     `invalid ` + settingsKey + `: unknown key "MaxConection"`,
		`{"MaxDialRate": "fast"}`: "MaxDialRate: expected a number per second",
		`{"MaxConnections": 0}`:   "MaxConnections is 0, must be at least 1",
	} {
		node.run("config", "--json", settingsKey, value)
		node.requireFailure(message, "daemon")
	}
	node.run("config", "--json", settingsKey, `{"MaxConnections": 8}`)
	require.Contains(t, node.start().run("provide", "stat"), "0 of 8")
}

func TestPluginAnnouncesInPrivateSwarm(t *testing.T) {
	t.Parallel()
	swarmKey := bytes.Repeat([]byte{7}, 32)
	server := startServer(t, lanProtocol, libp2p.PrivateNetwork(swarmKey))
	node := newKuboNode(t, pluginBinary)
	require.NoError(t, os.WriteFile(filepath.Join(node.repoPath, "swarm.key"), fmt.Appendf(nil, "/key/swarm/psk/1.0.0/\n/base16/\n%x", swarmKey), 0o600))
	node.run("bootstrap", "add", server.serverAddr)
	server.waitForRecords(t, node.id, node.start().addFile().leaf)
}

func TestPluginAnnouncesOnLANAndWANAndKeepsLedgers(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.extraEnv = []string{"TEST_DHT_STUB=1"} // admits loopback peers to Kubo's WAN DHT
	before := node.start().addFile()
	lanServer := joinNewServer(t, node)
	lanServer.waitForRecords(t, node.id, before.leaf)

	wanServer := startServer(t, wanProtocol)
	node.connectTo(wanServer.serverAddr)
	after := node.addFile()
	wanServer.waitForRecords(t, node.id, before.leaf, after.leaf)
	lanServer.waitForRecords(t, node.id, after.leaf)
	const announcedOnWAN = `(?s)keysweep on /ipfs/kad/1.0.0
.*Findable: +100.00%
Backlog: +0 records`
	node.waitForStat(announcedOnWAN)
	node.daemon.stop(t)

	node.start().connectTo(wanServer.serverAddr)
	node.connectTo(lanServer.serverAddr)
	afterRestart := node.addFile()
	wanServer.waitForRecords(t, node.id, afterRestart.leaf)
	lanServer.waitForRecords(t, node.id, afterRestart.leaf)
	node.waitForStat(announcedOnWAN)
	// A resent ledger would cover the three files.
	require.Less(t, node.getProviderStats(t).Keysweep.Totals.Records, 2*fileBlockCount)
}
