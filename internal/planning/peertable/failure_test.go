package peertable_test

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// failCanaries fails the canaries of roundCount rounds, and returns them.
func (f *fixture) failCanaries(roundCount int) map[peer.ID]bool {
	visited := map[peer.ID]bool{}
	for range roundCount {
		canaries, nextRound := f.monitor.TakeCanaries()
		for _, p := range canaries {
			visited[p.Info().ID] = true
			f.failVisit(p)
		}
		f.advance(nextRound.Sub(f.clock.Now()))
	}
	return visited
}

func TestOutageBlamesNoPeer(t *testing.T) {
	f := newFixture(200)
	for index := 0; !f.monitor.IsInOutage(); index++ {
		require.Less(t, index, 50)
		f.failVisit(f.peers[index])
	}
	require.True(t, f.monitor.IsOnline(), "a mass departure looks the same until the canaries fail")
	f.failCanaries(500)
	require.False(t, f.monitor.IsOnline())
	require.Greater(t, len(f.Live()), 150)
	f.advance(2 * interval)

	late := f.peers[198]
	f.monitor.StartVisit(late)
	f.answerVisit(f.peers[199])
	require.True(t, f.monitor.IsVisitOutdated(late))
	f.monitor.EndVisit(late, true)
	require.True(t, f.monitor.IsOnline())
	require.Len(t, f.Live(), 200)
}

func TestMassDepartureIsNotUndone(t *testing.T) {
	f, failedCount := newFixture(200), 0
	for ; !f.monitor.IsInOutage(); failedCount++ {
		f.failVisit(f.peers[failedCount])
	}
	f.monitor.TakeCanaries()
	f.answerVisit(f.peers[199])
	require.False(t, f.monitor.IsInOutage())
	require.Len(t, f.Live(), 200-failedCount)
}

func TestCanariesCoverBootstrapAndFormerPeers(t *testing.T) {
	f := newFixture(0)
	bootstrap, former := f.generateInfos(9), f.generateInfos(3)
	f.Bootstrap.SetPeers(append(bootstrap, peer.AddrInfo{ID: "node"}))
	for _, info := range former {
		f.Restore(peertable.Checkpoint{Peer: info}, time.Hour)
	}
	visited := f.failCanaries(100)
	require.Len(t, visited, len(bootstrap)+len(former))
	require.NotContains(t, visited, peer.ID("node"))

	_, nextRound := f.monitor.TakeCanaries()
	require.Less(t, nextRound.Sub(f.clock.Now()), time.Minute)
	canaries, _ := f.monitor.TakeCanaries()
	require.Empty(t, canaries, "the next round is not due")
}

func TestRetriesEndUnlessRepliesNameThePeer(t *testing.T) {
	f := newFixture(30)
	p, referrer := f.peers[0], f.peers[1]
	for retryCount, isRetried := 0, true; isRetried; retryCount++ {
		require.Less(t, retryCount, 10)
		f.failVisit(p)
		require.Greater(t, p.NotBefore(), f.clock.Now())
		f.advance(p.NotBefore().Sub(f.clock.Now()))
		_, isRetried = f.PlanRetry(p)
	}
	for range 20 {
		f.failVisit(p)
		f.answerVisit(referrer, p.Info())
		_, isRetried := f.PlanRetry(p)
		require.True(t, isRetried)
		require.Less(t, p.NotBefore().Sub(f.clock.Now()), grace, "a peer that returns must be found within the grace")
		f.advance(p.NotBefore().Sub(f.clock.Now()))
	}
}

func TestReturningPeerRecallsThoseThatFailedWithIt(t *testing.T) {
	f := newFixture(30)
	f.failVisit(f.peers[0])
	f.failVisit(f.peers[1])
	f.answerVisit(f.peers[0], f.peers[1].Info())
	require.Equal(t, peertable.Candidate, f.peers[1].Status())
	require.LessOrEqual(t, f.peers[1].NotBefore(), f.clock.Now())
}

func TestNewAddressesAreTriedABoundedNumberOfTimes(t *testing.T) {
	f := newFixture(30)
	p, immediateCount := f.addCandidate(f.peers[0]), 0
	for port := 2; port < 50; port++ {
		f.failVisit(p)
		f.answerVisit(f.peers[1], peer.AddrInfo{ID: p.Info().ID, Addrs: newAddrs(port)})
		require.Contains(t, p.Info().Addrs, newAddrs(port)[0])
		if p.NotBefore() <= f.clock.Now() {
			immediateCount++
		}
	}
	require.Positive(t, immediateCount)
	require.Less(t, immediateCount, 10)
	require.LessOrEqual(t, len(p.Info().Addrs), 8)
}

func TestFalseReferralsAreBounded(t *testing.T) {
	f := newFixture(30)
	liar, honest := f.peers[0], f.peers[1]
	for range 1000 {
		f.answerVisit(liar, f.generateInfos(20)...)
	}
	require.Less(t, len(f.ListPeers(keyspace.Prefix{})), 500)
	for _, p := range f.ListPeers(keyspace.Prefix{}) {
		if p.Status() == peertable.Candidate {
			f.failVisit(p)
		}
	}
	require.True(t, f.monitor.IsOnline())
	candidate := f.addCandidate(liar)
	require.False(t, candidate.IsLikelyToAnswer())
	f.answerVisit(honest, candidate.Info())
	require.True(t, candidate.IsLikelyToAnswer())
}

func TestUntrustedPeerAddsNoPeerAtItsOwnAddress(t *testing.T) {
	f := newFixture(30)
	liar := f.peers[0]
	referAtOwnAddress := func() *peertable.Peer {
		invented := peer.AddrInfo{ID: f.generateInfos(1)[0].ID, Addrs: liar.Info().Addrs}
		f.answerVisit(liar, invented)
		return f.findPeer(invented)
	}
	for range 10 {
		f.failVisit(referAtOwnAddress())
	}
	require.Nil(t, referAtOwnAddress())
	require.NotNil(t, f.addCandidate(liar))
}

func TestTransfersWaitForPendingCandidates(t *testing.T) {
	for name, resolve := range map[string]func(*fixture, *peertable.Peer){
		"answer":  func(f *fixture, p *peertable.Peer) { f.answerVisit(p) },
		"failure": (*fixture).failVisit,
		"timeout": func(f *fixture, p *peertable.Peer) { f.SetPending(p, false) },
	} {
		f := newFixture(200)
		candidate := f.addCandidate(f.peers[0])
		f.SetPending(candidate, true)
		neighbor := f.FindClosest(candidate.Position(), 1)[0]
		require.True(t, f.WaitForCandidates(neighbor), name)
		require.False(t, f.WaitForCandidates(f.FindClosest(^candidate.Position(), 1)[0]), name)
		f.takeChanged()
		resolve(f, candidate)
		require.True(t, f.takeChanged()[neighbor], name)
		require.False(t, f.WaitForCandidates(neighbor), name)
	}
}

func TestAdjacentPrefixIsQueriedOnlyBehindFailedPeers(t *testing.T) {
	f := newFixture(500)
	closest := f.FindClosest(0, keyspace.ReplicaCount)
	var named []peer.AddrInfo
	for _, p := range closest {
		named = append(named, p.Info())
	}
	_, _, isNeeded := f.ChooseAdjacentPrefix(0, 0, named)
	require.False(t, isNeeded)
	for _, p := range closest[:6] {
		f.failVisit(p)
	}
	prefix, subtree, isNeeded := f.ChooseAdjacentPrefix(0, 0, named)
	require.True(t, isNeeded)
	require.True(t, subtree.Contains(prefix.Start) && !subtree.Contains(0))
}

func TestOnePauseDoesNotDominateMeanLatency(t *testing.T) {
	f := newFixture(1)
	for range 100 {
		f.RecordLatency(f.peers[0], 300*time.Millisecond)
	}
	f.RecordLatency(f.peers[0], 10*time.Hour)
	require.Less(t, f.GetMeanLatency(), 2*time.Second)
}

func TestFirstCanaryIsThePeerThatAnsweredLast(t *testing.T) {
	f := newFixture(200)
	f.advance(time.Second)
	f.answerVisit(f.peers[100])
	for index := 0; !f.monitor.IsInOutage(); index++ {
		f.failVisit(f.peers[index])
	}
	canaries, _ := f.monitor.TakeCanaries()
	require.Same(t, f.peers[100], canaries[0])
}
