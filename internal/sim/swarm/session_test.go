package swarm_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

func TestSecondAnnounceOfASessionOpensNoStream(t *testing.T) {
	runOnEachBackend(t, swarm.Population{Peers: 4}, func(t *testing.T, f *fixture) {
		session := f.openSession(f.target)
		f.waitUntil(func() bool { return session.CanRenew() == (f.population.BatchShare > 0) })
		require.NoError(t, session.Announce(t.Context(), &keySource{keys: f.keys[:1]}))
		streamCount := f.network.Usage().Streams

		require.NoError(t, session.Announce(t.Context(), &keySource{keys: f.keys[1:]}))

		require.Equal(t, keyCount, f.countRecords())
		require.Equal(t, streamCount, f.network.Usage().Streams)
	})
}
