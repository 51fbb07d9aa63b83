package interop

import (
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipfs/kubo/config"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startFetcher starts a stock Kubo whose only peer is server.
func startFetcher(t *testing.T, server *kuboNode) *kuboNode {
	fetcher := newKuboNode(t, stockBinary).start("--routing=dhtclient")
	fetcher.connectTo(server.getAddr())
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(c, fetcher.newCommand("stats", "dht", "lan"), ""), server.id.String())
	})
	return fetcher
}

func TestStockKuboFetchesLeafFromPlugin(t *testing.T) {
	t.Parallel()
	server := newKuboNode(t, stockBinary).start()
	// A DHT client is in no routing table, so only a provider record leads to it.
	publisher := newKuboNode(t, pluginBinary).start("--routing=dhtclient")
	publisher.connectTo(server.getAddr())
	file := publisher.addFile()
	newRecordReader(t, server.getAddr(), lanProtocol).waitForRecords(t, publisher.id, file.leaf)
	require.NotNil(t, publisher.getProviderStats(t).Keysweep)

	fetcher := startFetcher(t, server)
	require.NotContains(t, fetcher.run("swarm", "addrs"), publisher.id.String())
	require.Equal(t, publisher.id.String(), fetcher.run("routing", "findprovs", file.leaf.String()))
	require.NotContains(t, fetcher.run("swarm", "peers"), publisher.id.String())
	require.Equal(t, file.content[:chunkSize], fetcher.run("block", "get", "--timeout=1m", file.leaf.String()))
	require.Equal(t, file.content, fetcher.run("cat", "--timeout=1m", file.root.String()))
}

// startGateway starts an offline Kubo, which has no libp2p host and is only a trustless gateway.
func startGateway(t *testing.T) (gateway *kuboNode, addr string) {
	gateway = newKuboNode(t, stockBinary).start("--offline")
	gatewayText, err := os.ReadFile(filepath.Join(gateway.repoPath, "gateway"))
	require.NoError(t, err)
	gatewayURL, err := url.Parse(string(gatewayText))
	require.NoError(t, err)
	return gateway, "/ip4/127.0.0.1/tcp/" + gatewayURL.Port() + "/http"
}

func TestStockKuboFetchesFromAnnouncedGateway(t *testing.T) {
	t.Parallel()
	gateway, gatewayAddr := startGateway(t)
	file := gateway.addFile()
	server := newKuboNode(t, stockBinary).start()
	daemon := startDaemon(t, server.getAddr(), lanProtocol, "--announce-addr", gatewayAddr)
	daemon.provideKeys(file.leaf)
	newRecordReader(t, server.getAddr(), lanProtocol).waitForRecords(t, daemon.id, file.leaf)

	require.Equal(t, file.content[:chunkSize], startFetcher(t, server).run("block", "get", "--timeout=1m", file.leaf.String()))
}

func TestStockKuboFetchesAWholeFileOfSelectedEntities(t *testing.T) {
	t.Parallel()
	gateway, gatewayAddr := startGateway(t)
	content, root := gateway.addBlocks(500, "--wrap-with-directory", "--stdin-name=a")
	file := cid.MustParse(strings.Fields(gateway.run("refs", root))[0])
	carPath := filepath.Join(t.TempDir(), "a.car")
	export, err := gateway.newCommand("dag", "export", root).Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(carPath, export, 0o600))

	server := newKuboNode(t, stockBinary).start()
	daemon := startDaemon(t, server.getAddr(), lanProtocol, "--announce-addr", gatewayAddr)
	require.Contains(t, runCommand(t, newCommand(t.Context(), daemonBinary, "provide", "--api", daemon.api, "--select", "entities", carPath), ""), "provided 2 keys")
	newRecordReader(t, server.getAddr(), lanProtocol).waitForRecords(t, daemon.id, file)
	require.Equal(t, content, startFetcher(t, server).run("cat", "--timeout=1m", file.String()))
}

func TestStockKuboFetchesThroughDelegatedRouting(t *testing.T) {
	t.Parallel()
	gateway, gatewayAddr := startGateway(t)
	file := gateway.addFile()
	// No other test listens on this IP address, so the port stays free.
	listener, err := net.Listen("tcp", "127.0.0.43:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	daemon := startDaemon(t, newKuboNode(t, stockBinary).start().getAddr(), lanProtocol, "--announce-addr", gatewayAddr, "--routing-listen", listener.Addr().String())
	daemon.provideKeys(file.root, file.leaf)
	runCommand(t, newCommand(t.Context(), daemonBinary, "deny", "--api", daemon.api, file.leaf.String()), "")

	fetcher := newKuboNode(t, stockBinary)
	fetcher.editConfig(func(c *config.Config) {
		c.Routing.Type, c.Provide.Enabled = config.NewOptionalString("delegated"), config.False
		c.Routing.DelegatedRouters = []string{"http://" + listener.Addr().String() + "/routing/v1/providers"}
	})
	require.Empty(t, fetcher.start().run("routing", "findprovs", file.leaf.String()))
	require.Equal(t, file.content, fetcher.run("cat", "--timeout=1m", file.root.String()))
}
