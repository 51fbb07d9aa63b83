package ownership

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestOldDiskIsSilentUntilConclusiveRead(t *testing.T) {
	for name, test := range map[string]struct {
		peerCount      int
		isReachable    func(rank int) bool
		hasEmptyTables bool
		duration       time.Duration
	}{
		"no peer":                         {100, reachNone, false, time.Hour},
		"only the bootstrap peer":         {100, func(rank int) bool { return rank == 99 }, false, time.Hour},
		"no holder":                       {100, func(rank int) bool { return rank >= 20 }, false, time.Hour},
		"only a restarted bootstrap peer": {100, func(rank int) bool { return rank == 99 }, true, 4 * time.Minute},
		"no heartbeat peer":               {100, func(rank int) bool { return rank >= heartbeatPeerCount }, false, 4 * time.Minute},
		"one of five peers":               {5, func(rank int) bool { return rank == 4 }, false, 4 * time.Minute},
	} {
		runWithDHT(t, name, test.peerCount, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwner(reachAll)
			old := owner.copyMachine(false)
			time.Sleep(15 * time.Second)
			owner.crash()
			network.hasEmptyTable = func(int) bool { return test.hasEmptyTables }
			old.startWithReach(test.isReachable).requireSilence(test.duration)
			require.ErrorIs(t, old.Check(ActionConfirm), ErrUnverified)
			_, err := old.Resume(t.Context(), false)
			require.ErrorIs(t, err, ErrOwnerActive)

			old.setReach(reachAll)
			_ = old.Wait(t.Context(), ActionConfirm)
			old.requireCause(CauseBehind)
		})
	}
}

func TestOldDiskWaitsForThePeersWithTheLatestWitness(t *testing.T) {
	runWithDHT(t, "closer peers have joined", 100, func(_ *testing.T, network *fakeDHT) {
		// Until the 30 closest peers join, the replies name the next ones.
		network.invented, network.isLying = network.peers[30:50], func(int) bool { return true }
		reachOlder := func(rank int) bool { return rank >= 30 }
		owner := network.startOwner(reachOlder)
		old := owner.copyMachine(false)
		network.update(func() { network.isLying = nil })
		owner.crash()
		old.startWithReach(reachOlder).requireSilence(4 * time.Minute)
	})
	runWithDHT(t, "the owner has one heartbeat peer", 100, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		owner.maxValueHolders.Store(1)
		time.Sleep(15 * time.Second)
		old := owner.copyMachine(false)
		time.Sleep(15 * time.Second)
		owner.crash()
		old.startWithReach(func(rank int) bool { return rank > 0 }).requireSilence(4 * time.Minute)
		old.setReach(reachAll)
		_ = old.Wait(t.Context(), ActionConfirm)
		old.requireCause(CauseBehind)
	})
}

func TestFormerHoldersDoNotOutweighOmittedReplies(t *testing.T) {
	runWithDHT(t, "few replies name all of the newcomers", 100, func(t *testing.T, network *fakeDHT) {
		codec, err := newRecordCodec(network.identity, keyspace.Prefix{})
		require.NoError(t, err)
		newcomers, holders := peer.AddrInfosToIDs(network.peers[:20]), network.peers[20:40]
		read := responses{
			position: keyspace.Locate(codec.name.RoutingKey()), witnesses: map[peer.ID]Witness{},
			answered: map[peer.ID]peer.AddrInfo{}, named: map[peer.ID]bool{}, replies: map[peer.ID][]peer.ID{},
		}
		for index, holder := range holders {
			read.answered[holder.ID], read.witnesses[holder.ID], read.replies[holder.ID] = holder, Witness{Version: 1}, newcomers
			if index >= 5 {
				read.replies[holder.ID] = slices.Concat(newcomers[:15], peer.AddrInfosToIDs(holders[:5]))
			}
			read.named[holder.ID], read.named[newcomers[index]] = true, true
		}
		require.Equal(t, quorumMinority, read.computeQuorum(holders, holders, heartbeatPeerCount))
	})
}

func TestOnlyInformedReplyIsNotTakenForAnInvention(t *testing.T) {
	for name, seedCount := range map[string]int{"three seeds": 3, "thirty seeds": 30} {
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			network.startOwner(reachAll)
			network.update(func() { network.hasEmptyTable = func(rank int) bool { return rank > 100-seedCount } })
			empty := network.attachMachine(newMachine(t, nil))
			empty.livePeers = network.peers[100-seedCount:]
			empty.startWithReach(func(rank int) bool { return rank >= 100-seedCount }).requireSilence(time.Minute)
		})
	}
}

func TestCurrentDiskReachesConclusiveRead(t *testing.T) {
	reachThird := func(rank int) bool { return rank%3 == 0 }
	for name, test := range map[string]struct {
		peerCount     int
		before, after func(rank int) bool
		maxDelay      time.Duration
	}{
		"one peer":                   {1, reachAll, reachAll, 0},
		"one of two peers":           {2, reachAll, func(rank int) bool { return rank == 1 }, 0},
		"dead bootstrap peer":        {100, reachAll, func(rank int) bool { return rank != 99 }, 0},
		"two thirds are undialable":  {100, reachThird, reachThird, 0},
		"a third has departed":       {100, reachAll, func(rank int) bool { return !reachThird(rank) }, 0},
		"two thirds have departed":   {100, reachAll, reachThird, 320 * time.Second},
		"four of five have departed": {5, reachAll, func(rank int) bool { return rank == 4 }, 320 * time.Second},
	} {
		runWithDHT(t, name, test.peerCount, func(t *testing.T, network *fakeDHT) {
			node := network.startOwner(test.before).restartAfterCrash(test.after)
			time.Sleep(test.maxDelay)
			require.NoError(t, node.Check(ActionConfirm))
			require.NoError(t, node.restartAfterCrash(test.after).Check(ActionConfirm), "the second restart waits again")
		})
	}
	runWithDHT(t, "retired bootstrap peers and no saved holders", 2, func(t *testing.T, network *fakeDHT) {
		node := network.attachMachine(newMachine(t, nil))
		node.livePeers, node.retiredPeers = network.peers, []peer.AddrInfo{{ID: "a"}, {ID: "b"}, {ID: "c"}}
		require.NoError(t, node.startWithReach(func(rank int) bool { return rank >= 0 }).Check(ActionConfirm))
	})
	runWithDHT(t, "restart after an unpublished take-over", 2, func(t *testing.T, network *fakeDHT) {
		network.startOwner(reachAll).Close()
		node := network.attachMachine(newMachine(t, nil)).startWithReach(reachNone)
		node.takeOver()
		require.NoError(t, node.restartAfterCrash(reachAll).Check(ActionConfirm))
	})
	runWithDHT(t, "lookup that waits for dials", 2, func(t *testing.T, network *fakeDHT) {
		node := network.attachMachine(newMachine(t, nil))
		node.getLatency = func(int) time.Duration { return 20 * time.Second }
		_ = node.startWithReach(reachAll).Wait(t.Context(), ActionConfirm)
		require.NoError(t, node.Check(ActionConfirm))
	})
	runWithDHT(t, "a quarter of the holders invent peers, and none is saved", 100, func(t *testing.T, network *fakeDHT) {
		node := network.attachMachine(newMachine(t, nil))
		network.isLying = func(rank int) bool { return rank < 20 && rank%4 == 1 }
		require.NoError(t, node.startWithReach(reachAll).Check(ActionConfirm))
	})
	runWithDHT(t, "half of the saved holders invent peers", 100, func(t *testing.T, network *fakeDHT) {
		node := network.startOwner(reachAll)
		network.update(func() { network.isLying = func(rank int) bool { return rank%2 == 0 } })
		node = node.restartAfterCrash(reachAll)
		time.Sleep(320 * time.Second)
		require.NoError(t, node.Check(ActionConfirm))
	})
	runWithDHT(t, "take-over without peers", 30, func(t *testing.T, network *fakeDHT) {
		node := network.startOwner(reachAll).restartAfterCrash(reachNone)
		node.takeOver()
		node.setReach(reachAll)
		time.Sleep(time.Minute)
		require.NoError(t, node.Check(ActionConfirm))
	})
}

func TestFirstReadWaitsOnlyForPeersThatMayHaveTheLatestWitness(t *testing.T) {
	for name, test := range map[string]struct {
		isSlow             func(rank int) bool
		minDelay, maxDelay time.Duration
	}{
		"a third of the holders": {func(rank int) bool { return rank%3 == 1 }, 0, 2 * time.Second},
		"the heartbeat peers":    {func(rank int) bool { return rank < heartbeatPeerCount }, 10 * time.Second, time.Minute},
	} {
		runWithDHT(t, name, 21, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwner(reachAll)
			old := owner.copyMachine(false)
			time.Sleep(15 * time.Second)
			owner.crash()
			old.getLatency = func(rank int) time.Duration {
				if test.isSlow(rank) {
					return 10 * time.Second
				}
				return 20 * time.Millisecond
			}
			startedAt := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.NoError(t, old.startWithReach(reachAll).waitUntilDecided(ctx, ActionConfirm))
			require.WithinRange(t, time.Now(), startedAt.Add(test.minDelay), startedAt.Add(test.maxDelay))
			old.requireCause(CauseBehind)
		})
	}
}

func TestPartitionOfTheHoldersCausesFewRedials(t *testing.T) {
	runWithDHT(t, "an hour", 100, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		owner.setReach(func(rank int) bool { return rank >= keyspace.ReplicaCount })
		time.Sleep(time.Hour)
		owner.crash()
		const heartbeatCount, lookupCount = 360, 16
		require.Less(t, owner.failureCount, heartbeatCount+lookupCount*keyspace.ReplicaCount)
	})
}

func TestOnlyAPublishingNodeSkipsFailedPeers(t *testing.T) {
	runWithDHT(t, "owner", 100, func(t *testing.T, network *fakeDHT) {
		owner := network.attachMachine(newMachine(t, nil))
		owner.isNewIdentity, owner.failedPeers = true, network.peers[5:10]
		owner.startWithReach(func(rank int) bool { return rank < 5 || rank >= 10 })
		time.Sleep(5 * time.Hour)
		var failureCount int
		network.update(func() { failureCount = owner.failureCount })
		require.Equal(t, len(owner.failedPeers), failureCount)
	})
	runWithDHT(t, "drill", 100, func(t *testing.T, network *fakeDHT) {
		drill := network.startOwner(reachAll).copyMachine(true)
		drill.failedPeers = network.peers[:15]
		drill.startWithReach(reachAll)
		_, err := drill.Resume(t.Context(), false)
		require.ErrorContains(t, err, "it still publishes")
	})
}

func TestRunningNodeNoticesTakeOver(t *testing.T) {
	for name, isHealedFirst := range map[string]bool{"after a partition": true, "during a partition": false} {
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwner(reachAll)
			owner.setReach(func(rank int) bool { return rank == 99 })
			time.Sleep(2 * time.Minute)
			require.NoError(t, owner.Check(ActionConfirm))
			if isHealedFirst {
				owner.setReach(reachAll)
				time.Sleep(30 * time.Second)
			}
			owner.copyMachine(true).startWithReach(reachAll).takeOver()
			owner.commit.Add(1)
			owner.setReach(reachAll)
			time.Sleep(11 * time.Second)
			owner.requireCause(CauseSuperseded)
			require.ErrorContains(t, owner.restartAfterCrash(reachNone).Check(ActionConfirm), "may lack the calls that this node confirmed since 2000-01-01T00:0")
		})
	}
	runWithDHT(t, "during a pause", 30, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		simulatePause := func() { owner.update(func() { owner.tickedAt = time.Now().Add(-time.Minute) }) }
		simulatePause()
		_ = owner.Wait(t.Context(), ActionConfirm)
		require.NoError(t, owner.Check(ActionConfirm))
		owner.copyMachine(true).startWithReach(reachAll).takeOver()
		simulatePause()
		owner.requireSilence(time.Minute)
		owner.requireCause(CauseSuperseded)
	})
}

func TestUnreachablePeersCauseFewLookups(t *testing.T) {
	for name, refusingCount := range map[string]int{"with value stores": 0, "without value stores": 100} {
		runWithDHT(t, name, 100, func(t *testing.T, network *fakeDHT) {
			network.refusingCount = refusingCount
			owner := network.startOwner(func(rank int) bool { return rank%3 == 0 })
			time.Sleep(30 * time.Minute)
			owner.Close()
			const heartbeatRequestCount, requestsPerFullRound = 180 * 2 * heartbeatPeerCount, 30
			require.Less(t, owner.requestCount, heartbeatRequestCount+8*requestsPerFullRound)
		})
	}
}
