package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireClaimOnlyAfterCrash requires that drill takes the identity only after owner has crashed, and then within maxDelay.
func requireClaimOnlyAfterCrash(t *testing.T, owner, drill *dhtMachine, maxDelay time.Duration) {
	t.Helper()
	for range 3 {
		_, err := drill.Resume(t.Context(), false)
		require.ErrorIs(t, err, ErrOwnerActive)
	}
	require.NoError(t, owner.Check(ActionConfirm))
	owner.crash()
	crashedAt := time.Now()
	_, err := drill.Resume(t.Context(), false)
	require.NoError(t, err)
	require.NoError(t, drill.Check(ActionConfirm))
	require.LessOrEqual(t, time.Since(crashedAt), maxDelay)
}

func TestDrillWithShorterIntervalHearsOwner(t *testing.T) {
	runWithDHT(t, "a minute against 22 hours", 5, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		drill := owner.copyMachine(true)
		drill.interval = time.Minute
		requireClaimOnlyAfterCrash(t, owner, drill.startWithReach(reachAll), 45*time.Second)
	})
}

func TestDrillHearsOwnerWithSingleConnection(t *testing.T) {
	runWithDHT(t, "each request waits for a transfer", 5, func(t *testing.T, network *fakeDHT) {
		owner := network.attachMachine(newMachine(t, nil))
		owner.isNewIdentity = true
		owner.hasSingleConnection.Store(true)
		drill := owner.startWithReach(reachAll).copyMachine(true).startWithReach(reachAll)
		network.update(func() { owner.getLatency = func(int) time.Duration { return 30 * time.Second } })
		requireClaimOnlyAfterCrash(t, owner, drill, 250*time.Second)
	})
}

func TestDrillHearsOwnerWhoseCapIsLowered(t *testing.T) {
	runWithDHT(t, "to a single connection", 5, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		drill := owner.copyMachine(true).startWithReach(reachAll)
		owner.LowerConnectionCap(t.Context(), func() {
			owner.hasSingleConnection.Store(true)
			network.update(func() { owner.getLatency = func(int) time.Duration { return 30 * time.Second } })
		})
		requireClaimOnlyAfterCrash(t, owner, drill, 250*time.Second)
	})
}

func TestSilentPeersDelayALowerCapOnlyBriefly(t *testing.T) {
	runWithDHT(t, "each request takes a minute", 5, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		network.update(func() { owner.getLatency = func(int) time.Duration { return time.Minute } })
		startedAt, elapsed := time.Now(), time.Hour
		owner.LowerConnectionCap(t.Context(), func() { elapsed = time.Since(startedAt) })
		require.LessOrEqual(t, elapsed, 2*time.Second)
	})
}
