package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func startHost(t testing.TB) host.Host {
	h, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	require.NoError(t, err)
	t.Cleanup(func() { h.Close() })
	return h
}

// startServer starts an unmodified DHT server and returns a config that bootstraps from it.
func startServer(t testing.TB) (*dht.IpfsDHT, node.Config) {
	h := startHost(t)
	server, err := dht.New(h, dht.Mode(dht.ModeServer))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	config := node.DefaultConfig()
	config.DataDir, config.Bootstrap = t.TempDir(), []peer.AddrInfo{*host.InfoFromHost(h)}
	return server, config
}

func startAnnouncer(t testing.TB, options node.Options, config node.Config) *node.Node {
	announcer, err := node.Open(config, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, announcer.Close()) })
	return announcer
}

// startOnlineAnnouncer also waits for the first answer. A small call before it is sent twice: with priority, and at its release.
func startOnlineAnnouncer(t testing.TB, options node.Options, config node.Config) *node.Node {
	announcer := startAnnouncer(t, options, config)
	waitUntil(t, func() bool { return announcer.Stats().Network.Online })
	return announcer
}

// generateKeys returns the keys numbered first to first+count-1.
func generateKeys(t testing.TB, first, count int) []multihash.Multihash {
	keys := make([]multihash.Multihash, count)
	for index := range keys {
		var err error
		keys[index], err = multihash.Sum(fmt.Append(nil, first+index), multihash.SHA2_256, -1)
		require.NoError(t, err)
	}
	return keys
}

func listKeys(t testing.TB, announcer *node.Node) (keys []multihash.Multihash) {
	for key, err := range announcer.Keys(t.Context()) {
		require.NoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func buildKeySet(keys []multihash.Multihash) map[string]bool {
	set := map[string]bool{}
	for _, key := range keys {
		set[string(key)] = true
	}
	return set
}

func hasRecord(server *dht.IpfsDHT, key multihash.Multihash) bool {
	providers, err := server.ProviderStore().GetProviders(context.Background(), key)
	return err == nil && len(providers) > 0
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 5*time.Millisecond)
}

// waitUntilFindable waits until the ledger shows key as findable.
func waitUntilFindable(t testing.TB, announcer *node.Node, key multihash.Multihash) {
	t.Helper()
	waitUntil(t, func() bool {
		status, err := announcer.KeyStatus(t.Context(), key)
		return err == nil && status.Findable
	})
}
