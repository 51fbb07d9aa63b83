package peertable_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// addLivePeers adds count peers inside prefix, at an address that is never dialled.
func (f *fixture) addLivePeers(count int, prefix keyspace.Prefix, ip string) (added []*peertable.Peer) {
	for len(added) < count {
		if info := f.generateInfos(1)[0]; prefix.Contains(keyspace.Locate([]byte(info.ID))) {
			info.Addrs = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/" + ip + "/tcp/4001")}
			f.LearnPeers(f.peers[0], []peer.AddrInfo{info})
			added = append(added, f.findPeer(info))
			f.answerVisit(added[len(added)-1])
		}
	}
	return added
}

// reviewSuspects gives the size estimator true replies for the positions of random peers, and then reviews.
func (f *fixture) reviewSuspects(random *rand.Rand) {
	for range 64 {
		target := f.Live()[random.IntN(len(f.Live()))]
		closest := f.FindClosest(target, keyspace.ReplicaCount)
		var named []peer.AddrInfo
		for _, p := range closest[1:] {
			named = append(named, p.Info())
		}
		f.Exploration.ObserveDensity(closest[0], target, named)
	}
	f.runSurvey()
}

func (f *fixture) listHolders(t *testing.T, position keyspace.Position, excluded ...*peertable.Peer) []*peertable.Peer {
	holders := slices.DeleteFunc(f.sortLivePeers(position), func(p *peertable.Peer) bool {
		return !f.GetAssignment(p).Contains(position) || slices.Contains(excluded, p)
	})
	enclosing := f.EncloseHolders(keyspace.NewPrefix(position, keyspace.PositionBits))
	for _, p := range holders {
		require.True(t, enclosing.Contains(p.Position()))
	}
	return holders
}

func TestUniformNetworksHaveNoExtraHolders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, peerCount := range []int{25, 60, 300, 3000} {
		f := newFixture(peerCount)
		f.reviewSuspects(random)
		for range 50 {
			require.Equal(t, holderCount, f.countHolders(keyspace.Position(random.Uint32())))
		}
	}
}

func TestKeysOfAClusterSpreadOverAnEighthOfTheNetwork(t *testing.T) {
	const target keyspace.Position = 0x69600000
	f, random := newFixture(800), rand.New(rand.NewPCG(1, 2))
	clustered := f.addLivePeers(45, keyspace.NewPrefix(target, 11), "127.0.0.1")
	require.Less(t, len(f.listHolders(t, target, clustered...)), 3)

	f.reviewSuspects(random)
	spread := f.ListPeers(keyspace.NewPrefix(target, 3))
	require.InDelta(t, len(spread)-len(clustered), len(f.listHolders(t, target, clustered...)), 8, "all but those inside the cluster")
	require.Subset(t, f.listHolders(t, target), f.sortLivePeers(target)[:holderCount])
	require.Len(t, f.listHolders(t, target^1<<29), holderCount, "a key outside the cluster")
	prefix, _, isNeeded := f.ChooseAdjacentPrefix(target, target, nil)
	require.True(t, isNeeded && keyspace.NewPrefix(target, 3).Contains(prefix.Start))

	for _, p := range clustered {
		f.failVisit(p)
		f.answerVisit(f.peers[0])
	}
	f.reviewSuspects(random)
	require.Len(t, f.listHolders(t, target), holderCount)
}

func TestPeersCrowdedInAPublicIPGroupDoNotCount(t *testing.T) {
	const target keyspace.Position = 0x69600000
	for _, test := range []struct {
		ip                       string
		peerCount, expectedExtra int
	}{{"11.0.0.1", 4, 4}, {"11.0.0.1", 3, 0}, {"10.0.0.1", 4, 0}, {"127.0.0.1", 4, 0}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := newFixture(200)
			crowded := f.addLivePeers(test.peerCount, keyspace.NewPrefix(target, 8), test.ip)
			require.Len(t, f.listHolders(t, target), holderCount)
			f.runSurvey()
			require.Len(t, f.listHolders(t, target), holderCount+test.expectedExtra)
			require.Subset(t, f.listHolders(t, target), crowded)
		})
	}
}

func TestNetworkInOneIPGroupHasNoExtraHolders(t *testing.T) {
	f := newFixture(10)
	f.addLivePeers(100, keyspace.Prefix{}, "11.0.0.1")
	f.runSurvey()
	require.Equal(t, holderCount, f.countHolders(0))
}

func TestAddressesAreRestoredOnlyWherePeersKeepThem(t *testing.T) {
	f := newFixture(2)
	auditAll := func(p *peertable.Peer, results ...bool) (needsRecord []bool) {
		for _, hasAddrs := range results {
			needsRecord = append(needsRecord, p.RecordAddrAudit(hasAddrs))
		}
		return needsRecord
	}
	old, restarting := f.peers[0], f.peers[1]
	require.Equal(t, []bool{true, false, false}, auditAll(old, false, false, false))
	require.Equal(t, []bool{false, true, false, true, true, true, false}, auditAll(restarting, true, false, true, false, false, false, false))

	auditAll(restarting, true)
	old.RecordAddrsSent(f.clock.Wall())
	restarting.RecordAddrsSent(f.clock.Wall())
	require.False(t, restarting.AreAddrsOlderThan(time.Hour, f.clock.Wall()))
	f.advance(2 * time.Hour)
	require.True(t, restarting.AreAddrsOlderThan(time.Hour, f.clock.Wall()))
	require.False(t, old.AreAddrsOlderThan(time.Hour, f.clock.Wall()))
}
