package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestDepartureTimeoutIsWithinTheGraceOfAShortInterval(t *testing.T) {
	runWithDHT(t, "two thirds have departed", 100, func(t *testing.T, network *fakeDHT) {
		const interval, grace = 22 * time.Minute, 2 * time.Minute
		network.interval = interval
		node := network.startOwner(reachAll).restartAfterCrash(func(rank int) bool { return rank%3 == 0 })
		time.Sleep(grace)
		expectfail.Check(t, "OWNER-23", node.Check(ActionConfirm))
		time.Sleep(interval / 4)
		require.NoError(t, node.Check(ActionConfirm))
	})
}

func TestCurrentDiskDoesNotWaitForEvictedHolders(t *testing.T) {
	for name, test := range map[string]struct{ heartbeatCount, departedCount int }{
		"the heartbeat peers":     {heartbeatPeerCount, heartbeatPeerCount},
		"the only heartbeat peer": {1, 1},
		"most holders":            {heartbeatPeerCount, 15},
		"all holders":             {heartbeatPeerCount, 30},
	} {
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwner(reachAll)
			owner.maxValueHolders.Store(int64(test.heartbeatCount))
			time.Sleep(15 * time.Second)
			network.evictPeers(func(rank int) bool { return rank < test.departedCount })
			require.NoError(t, owner.restartAfterCrash(reachFromRank(test.departedCount)).Check(ActionConfirm))
		})
	}
	runWithDHT(t, "eviction after the start", 100, func(t *testing.T, network *fakeDHT) {
		node := network.startOwner(reachAll).restartAfterCrash(reachFromRank(heartbeatPeerCount))
		node.requireSilence(time.Minute)
		require.ErrorContains(t, node.Check(ActionConfirm), "16 of 20 named peers, 16 of 20 known holders, 0 of 4 heartbeat peers")
		network.evictPeers(func(rank int) bool { return rank < heartbeatPeerCount })
		_ = node.Wait(t.Context(), ActionConfirm)
		require.NoError(t, node.Check(ActionConfirm))
	})
}

func TestOldDiskWaitsForHoldersThatMayNotHaveDeparted(t *testing.T) {
	for name, test := range map[string]struct {
		// The owner does not reach the peers below ownerRank for its last heartbeat, and the old disk those below oldRank.
		ownerRank, oldRank int
		isEvicted          func(responder, rank int) bool
	}{
		"one peer names a heartbeat peer":  {0, 4, func(responder, rank int) bool { return rank < 3 || rank == 3 && responder != 10 }},
		"the next holder is unreachable":   {1, 5, func(_, rank int) bool { return rank < 4 }},
		"the replies are not full":         {0, 4, func(_, rank int) bool { return rank < 4 || rank > 20 }},
		"most of the replies are not full": {0, 4, func(responder, rank int) bool { return rank < 4 || rank > 20 && responder > 10 }},
	} {
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwner(reachAll)
			owner.setReach(reachFromRank(test.ownerRank))
			old := owner.copyDiskBeforeCrash()
			network.update(func() { network.isEvicted = test.isEvicted })
			old.startWithReach(reachFromRank(test.oldRank)).requireSilence(4 * time.Minute)
			old.setReach(reachAll)
			_ = old.Wait(t.Context(), ActionConfirm)
			old.requireCause(CauseBehind)
		})
	}
	runWithDHT(t, "a heartbeat peer is a bootstrap peer", 100, func(_ *testing.T, network *fakeDHT) {
		old := network.startOwner(reachAll).copyDiskBeforeCrash()
		old.retiredPeers = network.peers[:1]
		network.evictPeers(func(rank int) bool { return rank < heartbeatPeerCount })
		old.startWithReach(reachFromRank(heartbeatPeerCount)).requireSilence(4 * time.Minute)
	})
	runWithDHT(t, "closer peers fill the replies", 100, func(_ *testing.T, network *fakeDHT) {
		old := network.startOwnerBeforeJoin(30).copyDiskBeforeCrash()
		network.evictPeers(reachNone)
		old.startWithReach(func(rank int) bool { return rank < 30 || rank >= 30+heartbeatPeerCount }).requireSilence(4 * time.Minute)
	})
	runWithDHT(t, "the closest newcomers are unreachable", 100, func(_ *testing.T, network *fakeDHT) {
		old := network.startOwnerBeforeJoin(heartbeatPeerCount).copyDiskBeforeCrash()
		network.evictPeers(func(rank int) bool { return rank/heartbeatPeerCount == 1 })
		old.startWithReach(reachFromRank(2 * heartbeatPeerCount)).requireSilence(4 * time.Minute)
	})
}
