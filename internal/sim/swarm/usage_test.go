package swarm_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

func TestUsageAccountsForTheBytesThatPeersSee(t *testing.T) {
	t.Parallel()
	runOnEachBackend(t, swarm.Population{Peers: 25}, func(t *testing.T, f *fixture) {
		const tolerance = 0.25
		var observedTotal, visitCount int64
		leastIncrease := math.Inf(1)
		// visitMembers returns the estimated bytes per visit.
		visitMembers := func() float64 {
			for _, member := range f.ListMembers() {
				require.NoError(t, f.queryPeer(t.Context(), swarmtest.GetAddrInfo(member)))
				visitCount++
				if total := f.observeTraffic().Nodes[f.node].Bytes; total > observedTotal {
					observedTotal, leastIncrease = total, min(leastIncrease, float64(total-observedTotal))
				}
			}
			usage := f.network.Usage()
			return float64(usage.BytesSent+usage.BytesReceived+usage.OverheadBytes) / float64(visitCount)
		}

		estimated := visitMembers()
		if f.population.QUICShare == 0 {
			require.InEpsilon(t, float64(observedTotal)/float64(visitCount), estimated, tolerance)
			return
		}
		// A QUIC connection is counted whole, once the peer has seen it close; further visits dilute that lag. Scheduling
		// delays add retransmissions and path MTU probes, so the lower bound refers to the cheapest connection.
		f.waitUntil(func() bool {
			mean := float64(observedTotal) / float64(visitCount-maxConnections)
			t.Logf("bytes per visit: %.0f estimated, %.0f observed on average, %.0f at least", estimated, mean, leastIncrease)
			if (1-tolerance)*leastIncrease <= estimated && estimated <= 1.1*mean {
				return true
			}
			visitMembers()
			return false
		})
	})
}
