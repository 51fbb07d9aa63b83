package ownership

import (
	"testing"
	"time"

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
