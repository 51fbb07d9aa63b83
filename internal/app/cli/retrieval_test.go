package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	bitswapnetwork "github.com/ipfs/boxo/bitswap/network"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/retrieval/fetch"
	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
)

// announceKeys provides keys and waits until the node's peers have them.
func (n runningNode) announceKeys(t *testing.T, keys ...cid.Cid) {
	for _, key := range keys {
		requireResult(t, runCommand(t, "", "provide", "--api", n.api, key.String()), 0)
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		for _, key := range keys {
			require.Contains(collector, runCommand(t, "", "status", "--api", n.api, key.String()).stdout, "saved, findable")
		}
	}, time.Minute, 20*time.Millisecond)
}

func (n runningNode) getRetrievalStats(t *testing.T) node.RetrievalStats {
	var stats node.Stats
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, "", "stats", "--json", "--api", n.api).stdout), &stats))
	return *stats.Retrieval
}

func (n runningNode) getAddrInfo(t *testing.T) peer.AddrInfo {
	info, err := peer.AddrInfoFromString(n.listenAddr + "/p2p/" + n.peerID)
	require.NoError(t, err)
	return *info
}

func requireSteps(t *testing.T, result commandResult, expectedExitCode int, expectedPatterns ...string) {
	t.Helper()
	require.Equal(t, expectedExitCode, result.exitCode, result.stdout+result.stderr)
	for _, pattern := range expectedPatterns {
		require.Regexp(t, pattern, result.stdout)
	}
}

func TestVerifyFetchesFromGatewayAndOverBitswap(t *testing.T) {
	setServeEnvironment(t)
	source := gatewaytest.Start(t)
	node := startNode(t, "--announce-addr", source.Addr.String())
	valid, corrupt := source.AddBlock([]byte("content")), gatewaytest.ComputeKey([]byte("original"))
	source.SetBody(corrupt, []byte("modified"))
	node.announceKeys(t, valid, corrupt)

	requireSteps(t, runCommand(t, "", "verify", "--api", node.api, valid.String()), 0, "add --fetch")
	require.Zero(t, source.RequestCount.Load())
	requireSteps(t, runCommand(t, "", "verify", "--fetch", "--api", node.api, valid.String()), 0,
		`saved +yes`, `announced +yes`, `found +yes +1 of 1`, `addresses +yes +1 of 1`, `fetched +yes +`+source.Addr.String()+`: 7 B`, `fetched +yes +bitswap: 7 B`)
	requireSteps(t, runCommand(t, "", "verify", "--fetch", "--api", node.api, corrupt.String()), exitCheckFailed,
		`found +yes`, `fetched +no .*does not match the CID's hash`, `fetched +no +bitswap`)
	requireResult(t, runCommand(t, "", "verify", "--fetch", "--api", node.api), exitCheckFailed,
		"2 of 2 keys findable", "1 of 2 blocks fetched", "not fetched: "+corrupt.String(), "1 key not fetched")

	stats := node.getRetrievalStats(t)
	require.Empty(t, stats.Warnings)
	require.Equal(t, "yes", stats.Dialable)
	require.EqualValues(t, 2, stats.Bitswap.HashMismatches)
	requireResult(t, runCommand(t, "", "stats", "--api", node.api), 0, "2 blocks and 14 B sent")
	requireResult(t, runCommand(t, "", "remove", "--api", node.api, valid.String()), 0)
	requireSteps(t, runCommand(t, "", "verify", "--fetch", "--api", node.api, valid.String()), exitCheckFailed, `saved +no`, `fetched +no +bitswap`)
	node.announceKeys(t, valid)
	requireResult(t, runCommand(t, "", "deny", "--api", node.api, valid.String()), 0)
	requireSteps(t, runCommand(t, "", "verify", "--fetch", "--api", node.api, valid.String()), exitCheckFailed, `saved +no +denied`, `fetched +no +bitswap`)
}

func TestVerifyFailsIfHoldersDropTheGatewayAddress(t *testing.T) {
	setServeEnvironment(t)
	serverHost, err := libp2p.New(libp2p.ListenAddrStrings(loopbackMultiaddr))
	require.NoError(t, err)
	defer serverHost.Close()
	// A public server filters private addresses in the same way.
	server, err := dht.New(serverHost, dht.Mode(dht.ModeServer), dht.AddressFilter(func([]multiaddr.Multiaddr) []multiaddr.Multiaddr { return nil }))
	require.NoError(t, err)
	defer server.Close()
	t.Setenv("KEYSWEEP_BOOTSTRAP", fmt.Sprintf("%s/p2p/%s", serverHost.Addrs()[0], serverHost.ID()))
	source := gatewaytest.Start(t)
	node, key := startNode(t, "--announce-addr", source.Addr.String()), source.AddBlock([]byte("content"))
	node.announceKeys(t, key)
	requireSteps(t, runCommand(t, "", "verify", "--api", node.api, key.String()), exitCheckFailed, `found +yes`, `addresses +no +0 of 1 .*expected at least 1`)
	requireResult(t, runCommand(t, "", "verify", "--api", node.api), exitCheckFailed, "1 of 1 key findable", "1 key with too few addresses")
}

func TestVerifyNamesTheNodeThatSavedTheKey(t *testing.T) {
	setServeEnvironment(t)
	source := gatewaytest.Start(t)
	other, stopped := startNode(t), startNode(t, "--data-dir", t.TempDir())
	owner, key := startNode(t, "--data-dir", t.TempDir(), "--announce-addr", source.Addr.String()), source.AddBlock([]byte("content"))
	owner.announceKeys(t, key)
	stopped.stop()
	nodes := other.api + "," + stopped.api + "," + owner.api
	requireSteps(t, runCommand(t, "", "verify", "--api", nodes, key.String()), 0,
		other.api+`\n +saved +no`, stopped.api+`\n +error: `, owner.api+`\n +saved +yes`)
	unsavedKey := gatewaytest.ComputeKey(nil).String()
	requireResult(t, runCommand(t, "", "verify", "--api", nodes, unsavedKey), exitUnavailable)
	requireResult(t, runCommand(t, "", "verify", "--api", other.api+","+owner.api, unsavedKey), exitCheckFailed)
	requireResult(t, runCommand(t, "", "verify", "--api", nodes), exitUsage, "has 3 addresses")
}

func TestServeWarnsOfContentThatNobodyCanFetch(t *testing.T) {
	setServeEnvironment(t)
	for expected, args := range map[string][]string{
		"nobody can fetch":    nil,
		"Kubo does not fetch": {"--announce-addr", "/dns4/gateway.invalid/tcp/80/http"},
	} {
		node := startNode(t, args...)
		requireResult(t, runCommand(t, "", "stats", "--api", node.api), 0, expected)
		requireResult(t, node.stop(), 0, expected)
	}
	requireResult(t, runCommand(t, "", "serve", "--bitswap-max-bandwidth=0"), exitUsage, "--bitswap-max-bandwidth: is 0")
}

func TestBitswapOffSwitch(t *testing.T) {
	setServeEnvironment(t)
	source := gatewaytest.Start(t)
	node, key := startNode(t, "--announce-addr", source.Addr.String(), "--bitswap=false"), source.AddBlock([]byte("content"))
	node.announceKeys(t, key)
	require.Nil(t, node.getRetrievalStats(t).Bitswap)
	client, err := fetch.NewClient(node.getAddrInfo(t), time.Minute, nil)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.FetchBlock(t.Context(), key)
	require.ErrorContains(t, err, "protocols not supported")
}

func TestBitswapClientsShareTheCapWithAnnouncing(t *testing.T) {
	const maxConnections, clientCount = 64, 14
	setServeEnvironment(t)
	source := gatewaytest.Start(t)
	announcer, key := startNode(t, "--announce-addr", source.Addr.String(), fmt.Sprint("--max-connections=", maxConnections)), source.AddBlock([]byte("content"))
	announcer.announceKeys(t, key)
	var group errgroup.Group
	for range clientCount {
		client, err := fetch.NewClient(announcer.getAddrInfo(t), time.Minute, nil)
		require.NoError(t, err)
		defer client.Close()
		group.Go(func() error {
			_, err := client.FetchBlock(t.Context(), key)
			return err
		})
	}
	require.NoError(t, group.Wait())
	announcer.announceKeys(t, source.AddBlock([]byte("later")))
	var stats node.Stats
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, "", "stats", "--json", "--api", announcer.api).stdout), &stats))
	require.Equal(t, clientCount+1, stats.Network.Connections, "no client was evicted")
}

func TestAddressesInRecordsAndIdentifyDiffer(t *testing.T) {
	server, _ := setServeEnvironment(t)
	const gatewayAddr, alias = "/dns4/gateway.invalid/tcp/443/tls/http", "/dns4/gateway.invalid/tcp/443/https"
	node := startNode(t, "--announce-addr", gatewayAddr)
	provider := node.getAddrInfo(t)
	client, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Connect(t.Context(), provider))
	require.ElementsMatch(t, append(provider.Addrs, multiaddr.StringCast(alias)), client.Peerstore().Addrs(provider.ID))

	// The record's address must not take the short TTL of identify's.
	node.announceKeys(t, gatewaytest.ComputeKey(nil))
	addrs := server.Host().Peerstore()
	for _, ttl := range []time.Duration{peerstore.ConnectedAddrTTL, peerstore.RecentlyConnectedAddrTTL} {
		addrs.UpdateAddrs(provider.ID, ttl, 0)
	}
	require.Contains(t, addrs.Addrs(provider.ID), multiaddr.StringCast(gatewayAddr))

	// A client that resolves the peer ID through this server gives up unless it gets a libp2p address.
	_, remaining := bitswapnetwork.SplitHTTPAddrs(addrs.PeerInfo(provider.ID))
	resolver, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer resolver.Close()
	require.NoError(t, resolver.Connect(t.Context(), remaining))
}

func TestStatsShowAGatewayThatLacksTheBlocks(t *testing.T) {
	setServeEnvironment(t)
	source := gatewaytest.Start(t)
	node := startNode(t, "--announce-addr", source.Addr.String(), "--gateway-check-period=20ms", "--bitswap=false")
	node.announceKeys(t, gatewaytest.ComputeKey([]byte("content")))
	waitForWarningCount := func(expected int) {
		require.Eventually(t, func() bool { return len(node.getRetrievalStats(t).Warnings) == expected }, time.Minute, 20*time.Millisecond)
	}
	waitForWarningCount(1)
	requireSteps(t, runCommand(t, "", "stats", "--api", node.api), 0, `gateway +\S+ 0 of \d+ sampled blocks? fetched; .*404`, "warning +the gateway")
	_, metrics := node.sendRequest(t, "GET /metrics", "")
	require.Regexp(t, `keysweep_gateway_failed_samples_total [1-9]`, metrics)
	require.Contains(t, metrics, `keysweep_retrieval_warnings{code="gateway-failing"} 1`)

	source.AddBlock([]byte("content"))
	waitForWarningCount(0)
}

func TestVerifyFailsIfBrowsersCannotFetch(t *testing.T) {
	setServeEnvironment(t)
	source, key := gatewaytest.Start(t), gatewaytest.ComputeKey([]byte("content"))
	node := startNode(t, "--announce-addr", source.Addr.String())
	node.announceKeys(t, key)
	for _, test := range []struct {
		allowedOrigins   []string
		expectedExitCode int
	}{{nil, exitCheckFailed}, {[]string{"https://other.example"}, exitCheckFailed}, {[]string{"*", "*"}, exitCheckFailed}, {[]string{"ORIGIN"}, 0}} {
		source.SetHandler(key, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Del("Access-Control-Allow-Origin")
			for _, origin := range test.allowedOrigins {
				w.Header().Add("Access-Control-Allow-Origin", strings.Replace(origin, "ORIGIN", r.Header.Get("Origin"), 1))
			}
			_, _ = io.WriteString(w, "content")
		})
		result := runCommand(t, "", "verify", "--fetch", "--api", node.api, key.String())
		requireResult(t, result, test.expectedExitCode)
		require.Equal(t, test.expectedExitCode != 0, strings.Contains(result.stdout, "Access-Control-Allow-Origin"))
		requireResult(t, runCommand(t, "", "verify", "--fetch", "--skip-cors", "--api", node.api), 0)
	}
}
