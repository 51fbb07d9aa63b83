package swarm_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

func TestPeerRefusesConnectionsBeyondTheBurstPerIP(t *testing.T) {
	config := swarmtest.NewConfig(swarm.Population{Peers: 4})
	// At this compression the limiter gains no token during the test.
	config.LimitsPerIP, config.Compression = true, 0.001
	runConfigOnEachBackend(t, config, func(t *testing.T, f *fixture) {
		var traffic swarm.NodeTraffic
		for traffic.FailedDials == 0 && traffic.Dials <= model.ConnectionBurstPerIP {
			_ = f.queryPeer(t.Context(), swarmtest.GetAddrInfo(f.target)) // The peers' counters show the result.
			// The end of an outage resets the connection.
			require.NoError(t, f.SetNodeBlocked(t.Context(), f.node, true))
			require.NoError(t, f.SetNodeBlocked(t.Context(), f.node, false))
			time.Sleep(10 * time.Millisecond)
			traffic = f.observeTraffic().Nodes[f.node]
		}
		require.EqualValues(t, model.ConnectionBurstPerIP, traffic.Dials-traffic.FailedDials)
	})
}
