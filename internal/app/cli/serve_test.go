package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

const loopbackMultiaddr = "/ip4/127.0.0.1/tcp/0"

// startStockPeer starts an unmodified DHT server and returns it with its bootstrap address.
func startStockPeer(t *testing.T) (*dht.IpfsDHT, string) {
	host, err := libp2p.New(libp2p.ListenAddrStrings(loopbackMultiaddr))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	server, err := dht.New(host, dht.Mode(dht.ModeServer))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server, fmt.Sprintf("%s/p2p/%s", host.Addrs()[0], host.ID())
}

// setServeEnvironment configures serve for loopback, a stock peer and a temporary data directory.
func setServeEnvironment(t *testing.T) (server *dht.IpfsDHT, dataDirectory string) {
	server, bootstrap := startStockPeer(t)
	dataDirectory = t.TempDir()
	t.Setenv("KEYSWEEP_BOOTSTRAP", bootstrap)
	t.Setenv("KEYSWEEP_DATA_DIR", dataDirectory)
	t.Setenv("KEYSWEEP_API", "127.0.0.1:0")
	t.Setenv("KEYSWEEP_LISTEN", loopbackMultiaddr)
	t.Setenv("KEYSWEEP_GATEWAY_CHECK_PERIOD", "0") // Some tests announce a gateway that they do not run.
	return server, dataDirectory
}

type runningNode struct {
	api, peerID, listenAddr string
	log                     *lockedBuffer
	// stop interrupts serve and waits for it.
	stop func() commandResult
}

func startNode(t *testing.T, args ...string) runningNode {
	ctx, interrupt := context.WithCancel(t.Context())
	output, outputWriter := io.Pipe()
	result, log := make(chan commandResult, 1), &lockedBuffer{}
	go func() {
		defer outputWriter.Close()
		result <- runWithLog(ctx, nil, outputWriter, log, append([]string{"serve"}, args...)...)
	}()
	node := runningNode{log: log, stop: sync.OnceValue(func() commandResult {
		interrupt()
		return <-result
	})}
	t.Cleanup(func() { requireResult(t, node.stop(), 0) })
	_, err := fmt.Fscanf(output, "keysweep ready api=%s peer=%s listen=%s\n", &node.api, &node.peerID, &node.listenAddr)
	require.NoError(t, err)
	return node
}

func TestServeAnnouncesProvidedKeysWithGatewayAddress(t *testing.T) {
	const gatewayAddr = "/dns4/gateway.invalid/tcp/443/tls/http"
	server, _ := setServeEnvironment(t)
	node, keys := startNode(t, "--announce-addr", gatewayAddr, "--log-format=json"), apitest.NewKeys(20)
	requireResult(t, runCommand(t, apitest.FormatLines(keys), "provide", "--api", node.api), 0)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.Contains(collector, runCommand(t, "", "verify", "--api", node.api).stdout, "20 of 20 keys findable")
	}, time.Minute, 50*time.Millisecond)

	providers, err := server.ProviderStore().GetProviders(t.Context(), keys[0])
	require.NoError(t, err)
	require.Len(t, providers, 1)
	require.Equal(t, node.peerID, providers[0].ID.String())
	require.Contains(t, fmt.Sprint(providers[0].Addrs), gatewayAddr)
	requireResult(t, node.stop(), 0, `"msg":"shutting down"`)
}

func TestRestartAndRestoreKeepIdentityAndKeys(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	node, keys, backupDirectory := startNode(t), apitest.NewKeys(200), filepath.Join(t.TempDir(), "backup")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:150]), "provide", "--api", node.api), 0)
	requireResult(t, runCommand(t, "", "backup", "--api", node.api, backupDirectory), 0)
	requireResult(t, runCommand(t, "", "backup", "--api", node.api, backupDirectory), exitUsage, "already exists")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[100:]), "sync", "--api", node.api), 0, "added 50, removed 100, unchanged 50")
	node.stop()

	requireRestored := func(directory string, expectedKeys []multihash.Multihash) {
		restored := startNode(t, "--data-dir", directory)
		defer restored.stop()
		require.Equal(t, node.peerID, restored.peerID)
		listing := runCommand(t, "", "keys", "--api", restored.api).stdout
		require.ElementsMatch(t, strings.Fields(apitest.FormatLines(expectedKeys)), strings.Fields(listing))
	}
	requireRestored(dataDirectory, keys[100:])
	require.NoError(t, os.RemoveAll(dataDirectory))
	requireRestored(backupDirectory, keys[:150])
}

func TestServeNamesResourceInUse(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	node := startNode(t)
	requireResult(t, runCommand(t, "", "serve"), exitFailure, dataDirectory+" is locked")
	requireResult(t, runCommand(t, "", "serve", "--data-dir", t.TempDir(), "--api", node.api), exitFailure, "--api: ", "address already in use")
	requireResult(t, runCommand(t, "", "serve", "--data-dir", t.TempDir(), "--listen", node.listenAddr), exitFailure, "--listen: ", "address already in use")
}

func TestMissingIdentityIsReplacedOnlyOnRequest(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	node := startNode(t)
	node.stop()
	require.NoError(t, os.Remove(filepath.Join(dataDirectory, "identity")))
	requireResult(t, runCommand(t, "", "serve"), exitFailure, "no identity file", "--allow-new-identity")
	require.NotEqual(t, node.peerID, startNode(t, "--allow-new-identity").peerID)
}

func TestServeErrorsNameTheSettingAsGiven(t *testing.T) {
	setServeEnvironment(t)
	for flag, expected := range map[string]string{
		"--bootstrap=":                       "--bootstrap is required",
		"--bootstrap=" + loopbackMultiaddr:   "must have an address and a peer ID",
		"--listen=4001":                      "--listen: failed to parse multiaddr",
		"--announce-addr=/ip4/0.0.0.0/tcp/1": "--announce-addr entry",
		"--api=:0":                           "--api-token is required",
		"--interval=47h":                     "--record-ttl is 48h0m0s, must be at least --interval plus the grace",
		"--max-connections=0":                "--max-connections is 0",
		"--log-level=verbose":                "--log-level: ",
	} {
		requireResult(t, runCommand(t, "", "serve", flag), exitUsage, expected)
	}
	for content, expected := range map[string]string{
		"\nmax_connections: 5": "unknown setting max_connections (PATH:2)",
		"max-dial-rate: -1":    "max-dial-rate (PATH:1) is -1, must be positive",
		"interval: 22":         `invalid value "22" for interval (PATH:1)`,
		"interval: [1h, 2h]":   "interval (PATH:1)",
	} {
		path := writeFile(t, "config.yaml", content)
		requireResult(t, runCommand(t, "", "serve", "--config", path), exitUsage, strings.Replace(expected, "PATH", path, 1))
	}
	t.Setenv("KEYSWEEP_RPC_TIMEOUT", "0s")
	t.Setenv("KEYSWEEP_INTERVALL", "1h")
	requireResult(t, runCommand(t, "", "serve"), exitUsage, "KEYSWEEP_RPC_TIMEOUT is 0s", "KEYSWEEP_INTERVALL is not a setting")
}

func TestExampleConfigLacksOnlyBootstrap(t *testing.T) {
	requireResult(t, runCommand(t, "", "serve", "--config", "../../../deploy/config.yaml"), exitUsage, "--bootstrap is required")
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("KEYSWEEP_CONFIG", writeFile(t, "config.yaml", "\ufeffinterval: 1h\r\nrecord-ttl: 1h\r\nlisten: [first, second]\r\napi-token: 0123\r\n"))
	t.Setenv("KEYSWEEP_INTERVAL", "2h")
	t.Setenv("KEYSWEEP_RECORD_TTL", "2h")
	var options serveOptions
	command := &cobra.Command{}
	options.addFlags(command.Flags())
	require.NoError(t, command.ParseFlags([]string{"--interval=3h"}))
	require.NoError(t, applySettings(command))
	require.Equal(t, 3*time.Hour, options.config.Announcer.Interval)
	require.Equal(t, 2*time.Hour, options.config.Announcer.RecordTTL)
	require.Equal(t, []string{"first", "second"}, options.listenAddrs)
	require.Equal(t, "0123", options.config.APIToken)
}
