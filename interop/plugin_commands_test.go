package interop

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// joinNewServer connects node to a new LAN DHT server, which holds no record yet.
func joinNewServer(t *testing.T, node *kuboNode) *recordReader {
	server := startServer(t, lanProtocol)
	node.connectTo(server.serverAddr)
	return server
}

// startPlugin starts the plugin's Kubo with the given Provide.Strategy, and a DHT server.
func startPlugin(t *testing.T, strategy string) (*kuboNode, *recordReader) {
	node := newKuboNode(t, pluginBinary)
	node.run("config", "Provide.Strategy", strategy)
	return node, joinNewServer(t, node.start())
}

// The network has more servers than the plugin's connection cap.
func TestPluginAnnouncesEveryBlockToItsClosestServers(t *testing.T) {
	network := startServerNetwork(t, lanProtocol)
	node := newKuboNode(t, pluginBinary)
	node.run("bootstrap", "add", formatAddr(network.getBootstrapHost()))
	node.start("--routing=dhtclient").run("add", "--recursive", writeSmallFiles(t, 100))
	blocks := strings.Fields(node.run("refs", "local"))
	require.Greater(t, len(blocks), 100)
	for _, block := range blocks {
		network.waitForRecord(t, node.id, cid.MustParse(block))
	}
}

func TestPluginProvideCommands(t *testing.T) {
	t.Parallel()
	node, server := startPlugin(t, "roots")
	first, second := node.addFile("--pin=false"), node.addFile("--pin=false")

	node.run("routing", "provide", "--recursive", first.root.String())
	server.waitForRecords(t, node.id, first.root, first.leaf)
	require.Zero(t, server.countRecords(t, node.id, second.leaf))
	node.run("provide", "once", second.leaf.String())
	server.waitForRecords(t, node.id, second.leaf)
	node.run("pin", "add", second.root.String())
	server.waitForRecords(t, node.id, second.root)
	node.waitForKeyCount(fileBlockCount + 2)

	require.Equal(t, fmt.Sprintf("removed %d items from provide queue", fileBlockCount+1), node.run("provide", "clear"))
	node.waitForKeyCount(1)
	node.run("pin", "rm", second.root.String())
	node.run("routing", "reprovide")
	node.waitForKeyCount(0)
}

func TestPluginStatCommands(t *testing.T) {
	t.Parallel()
	node, _ := startPlugin(t, "roots")
	node.addFile()
	for _, args := range [][]string{{"provide", "stat"}, {"provide", "stat", "--all", "--compact"}, {"stats", "provide"}, {"stats", "reprovide"}} {
		waitUntil(t, func(c *assert.CollectT) {
			require.Regexp(c, `^Status: +keeping up\n.*\nCIDs scheduled: +1\nFindable: +100.00%`, runCommand(c, node.newCommand(args...), ""))
		})
	}
	node.binary = stockBinary
	require.Regexp(t, `CIDs scheduled: +1\n`, node.run("provide", "stat", "--all"))
}

func TestPluginStopsAnnouncingCollectedBlocks(t *testing.T) {
	t.Parallel()
	node, server := startPlugin(t, "all")
	kept, collected := node.addFile(), node.addFile()
	server.waitForRecords(t, node.id, kept.leaf, collected.leaf)
	node.waitForKeyCount(node.countBlocks())

	node.run("pin", "rm", collected.root.String())
	require.Contains(t, node.run("repo", "gc"), collected.leaf.String())
	node.waitForKeyCount(node.countBlocks())

	node.daemon.stop(t)
	server = joinNewServer(t, node.start())
	server.waitForRecords(t, node.id, kept.root, kept.leaf)
	require.Zero(t, server.countRecords(t, node.id, collected.root, collected.leaf))
}

// The keys are outside the strategy, so only the keystore can restore them.
func TestPluginKeepsProvidedKeysAfterSIGKILL(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	node.run("config", "Provide.Strategy", "roots")
	node.start().connectTo(formatAddr(newHost(t))) // `provide once` needs a connection; this peer has no DHT.
	file := node.addFile("--pin=false")
	node.run("provide", "once", "--recursive", file.root.String())
	node.daemon.kill()

	joinNewServer(t, node.start()).waitForRecords(t, node.id, file.root, file.leaf)
}

func TestPluginOfflineCommands(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, pluginBinary)
	file := node.addFile()
	node.run("repo", "gc")
	require.Equal(t, file.content, node.run("cat", file.root.String()))
	node.requireFailure("online mode", "provide", "stat")
	for _, flag := range []string{"--offline", "--routing=none"} {
		node.start(flag).addFile()
		node.daemon.stop(t)
	}
	require.NoDirExists(t, filepath.Join(node.repoPath, "keysweep"))

	joinNewServer(t, node.start()).waitForRecords(t, node.id, file.root, file.leaf)
}

func TestRepositoryMovesBetweenStockKuboAndPlugin(t *testing.T) {
	t.Parallel()
	node := newKuboNode(t, stockBinary).start()
	stockFile, stockConfig := node.addFile(), node.run("config", "show")
	node.daemon.stop(t)

	node.binary = pluginBinary
	joinNewServer(t, node.start()).waitForRecords(t, node.id, stockFile.leaf)
	pluginFile := node.addFile()
	node.daemon.stop(t)
	require.NotContains(t, node.daemon.readLog(t), "ERROR")

	node.binary = stockBinary
	server := joinNewServer(t, node.start())
	require.Equal(t, stockConfig, node.run("config", "show"))
	require.Equal(t, pluginFile.content, node.run("cat", pluginFile.root.String()))
	node.waitForKeyCount(node.countBlocks())
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(c, node.newCommand("provide", "stat", "--lan", "--connectivity"), ""), "online")
	})
	server.waitForRecords(t, node.id, node.addFile().leaf)
}
