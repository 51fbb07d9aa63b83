package keysweep_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestVerifyCountsPeerThatHidesRecordFromItsProvider(t *testing.T) {
	t.Parallel()
	nodeHost, keys := startHost(t), generateKeys(t, 0, 2)
	key, absentKey := keys[0], keys[1]
	hideOwnRecord := func(_ context.Context, stream network.Stream, request *pb.Message) {
		if request.Type == pb.Message_GET_PROVIDERS && stream.Conn().RemotePeer() == nodeHost.ID() {
			request.Key = absentKey
		}
	}
	server, err := dht.New(startHost(t), dht.Mode(dht.ModeServer), dht.OnRequestHook(hideOwnRecord))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	config := keysweep.DefaultConfig()
	config.DataDir, config.Bootstrap = t.TempDir(), []peer.AddrInfo{*host.InfoFromHost(server.Host())}
	announcer := startAnnouncer(t, nodeHost, config)
	require.NoError(t, announcer.Provide(t.Context(), key))
	waitUntil(t, func() bool { return hasRecord(server, key) })

	verification, err := announcer.Verify(t.Context(), key)

	require.NoError(t, err)
	var violation error
	if !verification.Findable {
		violation = fmt.Errorf("the only peer returns the record to other clients, but the result is %+v", verification)
	}
	expectfail.Check(t, "KB15", violation)
}

func TestCoverageCountsPeersOfAMissingIPFamily(t *testing.T) {
	t.Parallel()
	const serverCount = 20
	servers := startMappedServers(t, serverCount, func(index int) []string { return []string{[]string{mappedIPv4, mappedIPv6}[index%2]} })
	announcer, key := startMappedAnnouncer(t, mappedDialer{mappedIPv4, syscall.ENETUNREACH}, servers[0]), generateKeys(t, 0, 1)[0]
	require.NoError(t, announcer.Provide(t.Context(), key))

	waitUntil(t, func() bool {
		stats := announcer.Stats()
		return stats.Network.UnroutablePeers == serverCount/2 && stats.EstimatedCoverage == 1
	})

	holderCount := 0
	for _, server := range servers {
		if hasRecord(server, key) {
			holderCount++
		}
	}
	var violation error
	if holderCount < 15 {
		violation = fmt.Errorf("the coverage is 1, but %d of the %d closest peers hold the key", holderCount, serverCount)
	}
	expectfail.Check(t, "KB15", violation)
}
