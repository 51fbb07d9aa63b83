package runner

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// loadShortScenario returns a static network for 12 s, with a grace of 4 s.
func loadShortScenario(t *testing.T, peerCount int, overrides ...string) *scenario.Scenario {
	return loadScenario(t, "static", append([]string{"compression=1800", "duration=6h", "traffic.0.keys=300", fmt.Sprint("network.peers=", peerCount)}, overrides...)...)
}

func TestEveryKeyIsOnAllOfItsClosestPeers(t *testing.T) {
	t.Parallel()
	var subtests sync.WaitGroup
	for _, peerCount := range []int{1, 3, 19, 21, 50} {
		// The subtests mostly sleep, and t.Parallel would run only one for each core.
		subtests.Go(func() {
			t.Run(fmt.Sprint(peerCount), func(t *testing.T) {
				s := loadShortScenario(t, peerCount)
				result := runScenario(t, s, Options{Inspect: func(deployment Deployment) { requireClientFindsProvider(t, s, deployment) }})
				requirePassed(t, result)
				require.Equal(t, 300, result.FinalHolders[min(20, peerCount)])
			})
		})
	}
	subtests.Wait()
}

// requireClientFindsProvider looks keys up with an unmodified DHT client.
func requireClientFindsProvider(t *testing.T, s *scenario.Scenario, deployment Deployment) {
	host, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	defer host.Close()
	client, err := dht.New(host, dht.Mode(dht.ModeClient), dht.DisableAutoRefresh())
	require.NoError(t, err)
	defer client.Close()
	bootstrap, err := peer.AddrInfoFromString(deployment.Bootstrap[0])
	require.NoError(t, err)
	require.NoError(t, host.Connect(t.Context(), *bootstrap))
	require.Eventually(t, func() bool { return client.RoutingTable().Size() > 0 }, time.Minute, 10*time.Millisecond)

	keys := load.NewKeySet(s, 0)
	for id := range history.KeyID(9) {
		providers, err := client.FindProviders(t.Context(), cid.NewCidV1(cid.Raw, keys.MakeKey(id)))
		require.NoError(t, err)
		require.Len(t, providers, 1)
		require.Equal(t, deployment.Nodes[0].PeerID, providers[0].ID)
		require.Equal(t, fmt.Sprintf("[/ip4/127.0.0.1/tcp/%d]", deployment.Nodes[0].ListenPort), fmt.Sprint(providers[0].Addrs))
	}
}

func TestKillDuringWritesLosesNothing(t *testing.T) {
	t.Parallel()
	// The second node has no fault, so that P2 applies to some keys.
	s := loadShortScenario(t, 3, "nodes.count=2", "expect={}", `traffic=[{name: archive, keys: 300},
  {name: uploads, nodes: [0], keys: 3000, duration: 5h, batch_sizes: [1, 2]},
  {name: deletions, nodes: [0], operation: remove, from: uploads, keys: 1500, duration: 5h, batch_sizes: [1]}]`,
		"events=[{at: 1h, action: kill, nodes: [0], repeat: 2, every: 90m}]")
	result := runScenario(t, s, Options{})
	requirePassed(t, result)
	require.Positive(t, result.Streams[1].FailedKeys)
	require.Positive(t, result.Streams[1].AcknowledgedKeys)
	require.Positive(t, result.Streams[2].AcknowledgedKeys)
}
