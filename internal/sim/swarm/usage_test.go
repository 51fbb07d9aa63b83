package swarm_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

func TestUsageAccountsForTheBytesThatPeersSee(t *testing.T) {
	t.Parallel()
	// Without a round-trip time, QUIC takes each delay of the CPU for a loss, and retransmits.
	runOnEachBackend(t, swarm.Population{Peers: 25, RTT: swarm.RTT{Median: 50 * time.Millisecond}}, func(t *testing.T, f *fixture) {
		for _, member := range f.ListMembers() {
			require.NoError(t, f.queryPeer(t.Context(), swarmtest.GetAddrInfo(member)))
		}

		usage, observed := f.network.Usage(), f.observeTraffic().Nodes[f.node].Bytes
		t.Logf("per visit: %d bytes observed, %d sent, %d received, %d of overhead", observed/25, usage.BytesSent/25, usage.BytesReceived/25, usage.OverheadBytes/25)
		require.InEpsilon(t, observed, usage.BytesSent+usage.BytesReceived+usage.OverheadBytes, 0.25)
	})
}
