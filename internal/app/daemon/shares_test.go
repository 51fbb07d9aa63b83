package daemon

import (
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/retrieval/fetch"
	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
)

// countUsedConnections fetches blocks from h in parallel, and returns the number of connections on which source was asked for them.
func countUsedConnections(t *testing.T, h host.Host, source *gatewaytest.Gateway) int64 {
	client, err := fetch.NewClient(*host.InfoFromHost(h), time.Minute, nil)
	require.NoError(t, err)
	defer client.Close()
	var remoteAddrs sync.Map
	var connectionCount atomic.Int64
	var fetches errgroup.Group
	for index := range byte(4) {
		key := gatewaytest.ComputeKey([]byte{index})
		source.SetHandler(key, func(w http.ResponseWriter, request *http.Request) {
			if _, isKnown := remoteAddrs.LoadOrStore(request.RemoteAddr, true); !isKnown {
				connectionCount.Add(1)
			}
			time.Sleep(50 * time.Millisecond) // Lets the requests overlap.
			_, _ = w.Write([]byte{index})
		})
		fetches.Go(func() error {
			_, err := client.FetchBlock(t.Context(), key)
			return err
		})
	}
	require.NoError(t, fetches.Wait())
	return connectionCount.Load()
}

func TestBitswapSharesFollowAChangedCap(t *testing.T) {
	source := gatewaytest.Start(t)
	config := Config{Announcer: node.DefaultConfig(), FS: vfs.NewMem(), Bitswap: BitswapConfig{Enabled: true, MaxBandwidth: DefaultBitswapBandwidth}}
	config.Announcer.DataDir, config.Announcer.Logger = "/node", slog.New(slog.DiscardHandler)
	config.Announcer.BootstrapFunc = func() []peer.AddrInfo { return nil }
	config.Announcer.AnnounceAddrs = []multiaddr.Multiaddr{source.Addr}
	dataDir, err := OpenDataDir(config.FS, config.Announcer.DataDir, IdentityOptions{})
	require.NoError(t, err)
	defer dataDir.Close()
	p := &process{config: config, dataDir: dataDir}
	p.host, err = nodehost.New(nodehost.Config{
		Identity: dataDir.Identity, ListenAddrs: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/0")},
		MaxConnections: config.Announcer.MaxConnections, ResizeShares: p.resizeShares,
	})
	require.NoError(t, err)
	defer p.host.Close()

	opened, err := node.Open(config.Announcer, p.getNodeOptions())
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, p.serveNode(t.Context(), opened, func(announcer nodeWithRetrieval) error {
		for index := range byte(4) {
			require.NoError(t, announcer.Provide(t.Context(), gatewaytest.ComputeKey([]byte{index}).Hash()))
		}
		for _, maxConnections := range []int{2048, 16} {
			require.Equal(t, maxConnections*3/4, p.host.(connpool.DedicatedHost).SetMaxConnections(maxConnections))
		}
		require.EqualValues(t, 1, countUsedConnections(t, p.host, source))
		return nil
	}))
}
