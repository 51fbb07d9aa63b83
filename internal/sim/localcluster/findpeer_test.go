package localcluster_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/retrieval/fetch"
	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

// startStockPeer returns an unmodified DHT peer, and a function that stops it.
func startStockPeer(t require.TestingT, options ...dht.Option) (*dht.IpfsDHT, func()) {
	host, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	require.NoError(t, err)
	started, err := dht.New(host, options...)
	require.NoError(t, err)
	return started, func() { _, _ = started.Close(), host.Close() }
}

// The server knows one set of addresses for the provider, which are those of the last member that has told it any. That member is killed.
func TestFindPeerLeadsToALiveMember(t *testing.T) {
	t.Parallel()
	server, stopServer := startStockPeer(t, dht.Mode(dht.ModeServer))
	defer stopServer()
	bootstrap, source := peer.AddrInfo{ID: server.PeerID(), Addrs: server.Host().Addrs()}, gatewaytest.Start(t)
	c := startCluster(t, startBucket(t), 3, fmt.Sprintf("--bootstrap=%s/p2p/%s", bootstrap.Addrs[0], bootstrap.ID), "--lease=5s",
		"--providers="+localcluster.FormatProviders(t.TempDir(), 4, []string{source.Addr.String()}, "main"))
	key := source.AddBlock([]byte("block"))
	c.runCommand(0, "", "provide", "--wait", "1m", key.String())
	var providerID peer.ID
	var listenAddrs []string
	for _, member := range c.Members {
		var api, id, addr string
		_, err := fmt.Sscanf(member.ReadyLine, "keysweep ready api=%s peer=%s listen=%s", &api, &id, &addr)
		require.NoError(t, err)
		providerID, err = peer.Decode(id)
		require.NoError(t, err)
		listenAddrs = append(listenAddrs, addr)
	}
	for range 2 {
		var reached *localcluster.Member
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			client, stopClient := startStockPeer(collect, dht.Mode(dht.ModeClient), dht.DisableAutoRefresh())
			defer stopClient()
			require.NoError(collect, client.Host().Connect(ctx, bootstrap))
			_, _ = client.RoutingTable().TryAddPeer(bootstrap.ID, true, false)
			info, err := client.FindPeer(ctx, providerID)
			require.NoError(collect, err)
			require.NoError(collect, client.Host().Connect(ctx, info))
			reached = c.Members[slices.Index(listenAddrs, client.Host().Network().ConnsToPeer(providerID)[0].RemoteMultiaddr().String())]
			fetcher, err := fetch.NewClient(info, waitTimeout, nil)
			require.NoError(collect, err)
			defer fetcher.Close()
			_, err = fetcher.FetchBlock(ctx, key)
			require.NoError(collect, err)
		}, waitTimeout, 200*time.Millisecond)
		reached.Terminate(os.Kill)
	}
}
