package interop

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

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

func TestStockKuboFetchesFromAnnouncedGateway(t *testing.T) {
	t.Parallel()
	// An offline Kubo has no libp2p host: it is only a trustless gateway.
	gateway := newKuboNode(t, stockBinary).start("--offline")
	file := gateway.addFile()
	gatewayText, err := os.ReadFile(filepath.Join(gateway.repoPath, "gateway"))
	require.NoError(t, err)
	gatewayURL, err := url.Parse(string(gatewayText))
	require.NoError(t, err)

	server := newKuboNode(t, stockBinary).start()
	daemon := startDaemon(t, server.getAddr(), lanProtocol, "--announce-addr", "/ip4/127.0.0.1/tcp/"+gatewayURL.Port()+"/http")
	daemon.provideKeys(file.leaf)
	newRecordReader(t, server.getAddr(), lanProtocol).waitForRecords(t, daemon.id, file.leaf)

	require.Equal(t, file.content[:chunkSize], startFetcher(t, server).run("block", "get", "--timeout=1m", file.leaf.String()))
}
