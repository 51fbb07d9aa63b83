package ownership

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"
)

func TestReadIncludesTheHeartbeatPeersThatTheLookupOmits(t *testing.T) {
	for name, test := range map[string]struct {
		heartbeatCount, newcomerCount int
		latency                       time.Duration
	}{
		"closer peers have joined": {heartbeatPeerCount, 30, 300 * time.Millisecond},
		"the only one is slow":     {1, 0, 3 * time.Second},
	} {
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwnerBeforeJoin(test.newcomerCount)
			owner.maxValueHolders.Store(int64(test.heartbeatCount))
			time.Sleep(15 * time.Second)
			old := owner.copyDiskBeforeCrash()
			current := owner.copyMachine(false)
			network.evictPeers(reachNone)
			for _, node := range []*dhtMachine{old, current} {
				node.getLatency = func(rank int) time.Duration {
					if rank >= test.newcomerCount && rank < test.newcomerCount+test.heartbeatCount {
						return test.latency
					}
					return 20 * time.Millisecond
				}
				_ = node.startWithReach(reachAll).Wait(t.Context(), ActionConfirm)
			}
			old.requireCause(CauseBehind)
			require.NoError(t, current.Check(ActionConfirm))
		})
	}
}

func TestHoldersAreSavedAfterAFailedWrite(t *testing.T) {
	runWithDHT(t, "full disk", 100, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		owner.isDiskFull.Store(true)
		owner.setReach(reachFromRank(heartbeatPeerCount))
		time.Sleep(10 * time.Minute)
		owner.isDiskFull.Store(false)
		owner.lookupRequested.notify()
		time.Sleep(5 * time.Second)
		require.NoError(t, owner.restartAfterCrash(reachFromRank(heartbeatPeerCount)).Check(ActionConfirm))
	})
}

func TestSavedHoldersFollowTheChurnOfAShortInterval(t *testing.T) {
	runWithDHT(t, "60 times the default churn", 100, func(t *testing.T, network *fakeDHT) {
		network.interval = 22 * time.Minute
		owner := network.attachMachine(newMachine(t, nil))
		owner.isNewIdentity, owner.interval = true, network.interval
		owner.startWithReach(reachAll)
		// The closest peer departs every minute, and its neighbours evict it at the next departure.
		for departedCount := 1; departedCount <= 30; departedCount++ {
			network.evictPeers(func(rank int) bool { return rank < departedCount-1 })
			owner.setReach(reachFromRank(departedCount))
			time.Sleep(time.Minute)
			heartbeatPeers := peer.AddrInfosToIDs(*owner.holders.Load())[:heartbeatPeerCount]
			require.Contains(t, heartbeatPeers, network.peers[departedCount].ID, "after %d departures", departedCount)
		}
		require.NoError(t, owner.restartAfterCrash(reachFromRank(31)).Check(ActionConfirm))
	})
}
