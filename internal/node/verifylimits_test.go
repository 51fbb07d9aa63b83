package node_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/node"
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
	config := node.DefaultConfig()
	config.DataDir, config.Bootstrap = t.TempDir(), []peer.AddrInfo{*host.InfoFromHost(server.Host())}
	announcer := startAnnouncer(t, node.Options{Host: nodeHost}, config)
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

// announceWithoutRoutes announces a key to 20 servers, of which unroutableCount have only the IP family that the node lacks.
// It returns once the node has dialled those, and the others have acknowledged the key.
func announceWithoutRoutes(t *testing.T, unroutableCount int) *node.Node {
	const serverCount = 20
	servers := startMappedServers(t, serverCount, func(index int) []string {
		if index < serverCount-unroutableCount {
			return []string{mappedIPv4}
		}
		return []string{mappedIPv6}
	})
	announcer, key := startMappedAnnouncer(t, mappedDialer{mappedIPv4, syscall.ENETUNREACH}, servers[0]), generateKeys(t, 0, 1)[0]
	require.NoError(t, announcer.Provide(t.Context(), key))
	waitUntil(t, func() bool {
		status, err := announcer.KeyStatus(t.Context(), key)
		stats := announcer.Stats()
		return err == nil && len(status.Holders) == serverCount-unroutableCount && stats.Network.UnroutablePeers == unroutableCount &&
			stats.Network.LivePeers == len(status.Holders) && stats.Backlog.Records == 0
	})
	return announcer
}

func TestCoverageCountsPeersOfAMissingIPFamily(t *testing.T) {
	t.Parallel()
	for unroutableCount, expected := range map[int]float64{5: 1, 6: 0} {
		announcer := announceWithoutRoutes(t, unroutableCount)
		waitUntil(t, func() bool { return announcer.Stats().EstimatedCoverage == expected })
	}
}

func TestKeepingUpCountsPeersOfAMissingIPFamily(t *testing.T) {
	t.Parallel()
	announcer := announceWithoutRoutes(t, 10)
	var violation error
	for deadline := time.Now().Add(time.Minute); violation == nil && time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if announcer.Stats().KeepingUp {
			violation = errors.New("keeping_up is true, but 10 of the 20 closest peers hold the key")
		}
	}
	expectfail.Check(t, "KB15", violation)
}
