package node_test

import (
	"context"
	"testing"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestPeerThatRejectsAKeyIsNoHolder(t *testing.T) {
	t.Parallel()
	rejected, err := multihash.Sum([]byte("block"), multihash.BLAKE2B_MIN+31, -1)
	require.NoError(t, err)
	serverHost := startHost(t)
	server, err := dht.New(serverHost, dht.Mode(dht.ModeServer), dht.OnRequestHook(func(_ context.Context, s network.Stream, request *pb.Message) {
		if string(request.Key) == string(rejected) {
			_ = s.Reset() // The node may have ended the stream already.
		}
	}))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	h, config := startHost(t), node.DefaultConfig()
	config.DataDir, config.Bootstrap = t.TempDir(), []peer.AddrInfo{*host.InfoFromHost(serverHost)}
	announcer, accepted := startOnlineAnnouncer(t, node.Options{Host: h}, config), generateKeys(t, 0, 200)
	hasHolder := func() bool {
		status, err := announcer.KeyStatus(t.Context(), rejected)
		return err != nil || status.Findable || len(status.Holders) > 0
	}

	require.NoError(t, announcer.Provide(t.Context(), append(accepted, rejected)...))
	for _, key := range accepted {
		waitUntilFindable(t, announcer, key)
	}
	waitUntil(t, func() bool { return announcer.Stats().Backlog.Records == 0 && !hasHolder() })

	require.NoError(t, announcer.Close())
	announcer = startOnlineAnnouncer(t, node.Options{Host: h}, config)
	require.False(t, hasHolder(), "after a restart, the peer that rejected the key is its holder")
	waitUntilFindable(t, announcer, accepted[0])
}
