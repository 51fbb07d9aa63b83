package ownership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDepartureTimeoutIsWithinTheGraceOfAShortInterval(t *testing.T) {
	runWithDHT(t, "two thirds have departed", 100, func(t *testing.T, network *fakeDHT) {
		const interval, grace = 22 * time.Minute, 2 * time.Minute
		network.interval = interval
		node := network.startOwner(reachAll).restartAfterCrash(func(rank int) bool { return rank%3 == 0 })
		node.requireSilence(grace/2 - 5*time.Second)
		time.Sleep(grace / 2)
		require.NoError(t, node.Check(ActionConfirm))
	})
}

// isFormerPeer selects a quarter of the peers. Their 20 closest have the ranks up to 76, and the 20 closest of the others those up to 26.
func isFormerPeer(rank int) bool { return rank%4 == 0 }

// startOwnerOnFormerPeers starts a node with a new identity while only the peers of isFormerPeer are in the routing tables.
func (n *fakeDHT) startOwnerOnFormerPeers() *dhtMachine {
	n.evictPeers(func(rank int) bool { return !isFormerPeer(rank) })
	return n.startOwner(reachAll)
}

// copyDiskBeforeFullRound returns a copy of the disk of m that lacks a publication to all holders, with which m then stops.
func (m *dhtMachine) copyDiskBeforeFullRound() *dhtMachine {
	old := m.copyMachine(false)
	m.Close()
	return old
}

// selectPeersAfterChurn selects all peers but those of isFormerPeer whose rank is below firstRemainingRank.
func selectPeersAfterChurn(firstRemainingRank int) (isRemaining, hasDeparted func(rank int) bool) {
	hasDeparted = func(rank int) bool { return isFormerPeer(rank) && rank < firstRemainingRank }
	return func(rank int) bool { return !hasDeparted(rank) }, hasDeparted
}

func TestRestartAfterAPauseDoesNotWaitForDistantEvictedHolders(t *testing.T) {
	for name, firstRemainingRank := range map[string]int{"no holder remains": 100, "a distant holder remains": 60} {
		isRemaining, hasDeparted := selectPeersAfterChurn(firstRemainingRank)
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwnerOnFormerPeers()
			network.evictPeers(hasDeparted)
			owner.setReach(isRemaining)
			owner.update(func() { owner.tickedAt = time.Now().Add(-49 * time.Hour) })
			time.Sleep(55 * time.Second)
			owner.crash()
			node := owner.copyMachine(false)
			node.livePeers = network.peers[:40]
			require.NoError(t, node.startWithReach(isRemaining).Check(ActionConfirm))
		})
	}
}

func TestOldDiskWaitsForDistantHoldersThatMayNotHaveDeparted(t *testing.T) {
	const remainingRank = 60
	isRemaining, hasDeparted := selectPeersAfterChurn(remainingRank)
	for name, test := range map[string]struct {
		isUnreachable func(rank int) bool
		isEvicted     func(responder, rank int) bool
	}{
		"the closest remaining holder is unreachable": {
			func(rank int) bool { return rank == remainingRank },
			func(_, rank int) bool { return hasDeparted(rank) },
		},
		"its neighbours are unreachable too, and no other peer knows a distant holder": {
			func(rank int) bool { return rank >= 32 && rank < 99 },
			func(responder, rank int) bool {
				return hasDeparted(rank) || isFormerPeer(rank) && (responder < 32 || responder == 99)
			},
		},
	} {
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwnerOnFormerPeers()
			network.update(func() { network.values[1] = network.values[0] }) // A close peer has the witness of the old disk.
			old := owner.copyDiskBeforeFullRound()
			network.update(func() { network.isEvicted = test.isEvicted })
			old.startWithReach(func(rank int) bool { return isRemaining(rank) && !test.isUnreachable(rank) }).requireSilence(15 * time.Second)
			old.setReach(isRemaining)
			_ = old.Wait(t.Context(), ActionConfirm)
			old.requireCause(CauseBehind)
		})
	}
}

func TestOldDiskWaitsForTheHoldersThatFollowedItsOwn(t *testing.T) {
	isLaterHolder := func(rank int) bool { return rank%4 == 1 }
	for name, firstRemainingRank := range map[string]int{"no holder remains": 100, "a distant holder remains": 76} {
		isRemaining, hasDeparted := selectPeersAfterChurn(firstRemainingRank)
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwnerOnFormerPeers()
			old := owner.copyMachine(false)
			old.livePeers = network.peers[:40]
			network.evictPeers(func(rank int) bool { return !isLaterHolder(rank) })
			owner.setReach(func(rank int) bool { return isLaterHolder(rank) || rank == 99 })
			time.Sleep(2 * time.Minute)
			owner.crash()
			network.evictPeers(hasDeparted)
			old.startWithReach(func(rank int) bool { return isRemaining(rank) && !isLaterHolder(rank) }).requireSilence(time.Minute)
			old.setReach(isRemaining)
			_ = old.Wait(t.Context(), ActionConfirm)
			old.requireCause(CauseBehind)
		})
	}
}

func TestDrillWithoutTheHeartbeatPeersNeverTakesTheIdentity(t *testing.T) {
	for _, interval := range []time.Duration{22 * time.Minute, 22 * time.Hour} {
		for _, hasSavedHolders := range []bool{false, true} {
			runWithDHT(t, fmt.Sprint(interval, " ", hasSavedHolders), 30, func(t *testing.T, network *fakeDHT) {
				network.interval = interval
				owner := network.attachMachine(newMachine(t, nil))
				owner.isNewIdentity, owner.interval = true, interval
				drill := owner.startWithReach(reachAll).copyMachine(true)
				if !hasSavedHolders {
					drill = network.attachMachine(newMachine(t, nil))
				}
				drill.interval = interval
				drill.startWithReach(reachFromRank(heartbeatPeerCount))
				for range 7 {
					time.Sleep(time.Minute)
					_, err := drill.Resume(t.Context(), false)
					require.ErrorIs(t, err, ErrOwnerActive)
				}
				require.NoError(t, owner.Check(ActionConfirm))
			})
		}
	}
}

func TestShortIntervalKeepsTheWaitForTheHeartbeatPeers(t *testing.T) {
	runWithDHT(t, "old disk", 30, func(_ *testing.T, network *fakeDHT) {
		network.interval = 22 * time.Minute
		network.startOwner(reachAll).copyDiskBeforeCrash().startWithReach(reachFromRank(heartbeatPeerCount)).requireSilence(4 * time.Minute)
	})
}

func TestRestartAfterAPauseIsWithinTheGraceIfAHolderHasJustLeft(t *testing.T) {
	runWithDHT(t, "short interval", 100, func(t *testing.T, network *fakeDHT) {
		network.interval = 22 * time.Minute
		isRemaining, hasDeparted := selectPeersAfterChurn(100)
		owner := network.startOwnerOnFormerPeers()
		network.evictPeers(func(rank int) bool { return hasDeparted(rank) && rank != 8 })
		owner.setReach(isRemaining)
		time.Sleep(55 * time.Second)
		node := owner.restartAfterCrash(isRemaining)
		node.requireSilence(30 * time.Second)
		time.Sleep(45 * time.Second)
		require.NoError(t, node.Check(ActionConfirm))
	})
}

func TestReadIncludesDistantHoldersIfTheHeartbeatPeersFail(t *testing.T) {
	isRemaining, hasDeparted := selectPeersAfterChurn(60)
	for name, isEvicted := range map[string]func(rank int) bool{"evicted": hasDeparted, "still named": reachNone} {
		runWithDHT(t, name, 100, func(_ *testing.T, network *fakeDHT) {
			old := network.startOwnerOnFormerPeers().copyDiskBeforeFullRound()
			network.evictPeers(isEvicted)
			old.livePeers = network.peers[:40]
			old.startWithReach(isRemaining).requireCause(CauseBehind)
		})
	}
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
