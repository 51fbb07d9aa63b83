package peertable_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/linkmonitor"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

const (
	interval, grace = 22 * time.Hour, 2 * time.Hour
	holderCount     = 21
)

type fixture struct {
	*peertable.Table
	monitor    *linkmonitor.Monitor
	clock      *clock.Clock
	probes     *peertable.ProbeSchedule
	systemTime time.Time
	peers      []*peertable.Peer
	serial     int
}

// newFixture returns the table of a node that is online, with peerCount live peers.
func newFixture(peerCount int) *fixture {
	f := &fixture{probes: peertable.NewProbeSchedule(interval), systemTime: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	f.clock = clock.New(f.systemTime)
	f.Table = peertable.New(peertable.Config{
		Self: "node", Interval: interval, Grace: grace, HolderCount: holderCount, Clock: f.clock, Random: rand.New(rand.NewPCG(1, 1)), Probes: f.probes,
	})
	f.monitor = linkmonitor.New(f.Table, f.clock, grace)
	for _, info := range f.generateInfos(peerCount) {
		f.peers = append(f.peers, f.Restore(peertable.Checkpoint{Peer: info, Live: true}, 0))
		f.answerVisit(f.peers[len(f.peers)-1])
	}
	return f
}

func newAddrs(port int) []multiaddr.Multiaddr {
	return []multiaddr.Multiaddr{multiaddr.StringCast(fmt.Sprint("/ip4/127.0.0.1/tcp/", port))}
}

func (f *fixture) generateInfos(count int) (infos []peer.AddrInfo) {
	for range count {
		f.serial++
		infos = append(infos, peer.AddrInfo{ID: peer.ID(fmt.Sprint("peer ", f.serial)), Addrs: newAddrs(1000 + f.serial%60_000)})
	}
	return infos
}

// findPeer returns the entry of info, or nil.
func (f *fixture) findPeer(info peer.AddrInfo) *peertable.Peer {
	for _, p := range f.ListPeers(keyspace.NewPrefix(keyspace.Locate([]byte(info.ID)), keyspace.PositionBits)) {
		return p
	}
	return nil
}

func (f *fixture) addCandidate(referrer *peertable.Peer) *peertable.Peer {
	infos := f.generateInfos(1)
	f.LearnPeers(referrer, infos)
	return f.findPeer(infos[0])
}

func (f *fixture) advance(elapsed time.Duration) {
	f.systemTime = f.systemTime.Add(elapsed)
	f.clock.Advance(f.systemTime, elapsed)
	f.probes.Advance(elapsed, len(f.Live()))
}

func (f *fixture) answerVisit(p *peertable.Peer, named ...peer.AddrInfo) {
	f.monitor.StartVisit(p)
	f.monitor.RecordAnswer(p, 0)
	f.LearnPeers(p, named)
	f.RecordAnswer(p)
	f.monitor.EndVisit(p, false)
}

func (f *fixture) failVisit(p *peertable.Peer) {
	f.monitor.StartVisit(p)
	f.monitor.EndVisit(p, true)
}

// runSurvey runs all steps of a survey of up to 64,000 peers.
func (f *fixture) runSurvey() {
	f.StartSurvey()
	for range 64 {
		f.ContinueSurvey()
	}
}

func (f *fixture) takeChanged() map[*peertable.Peer]bool {
	changed := map[*peertable.Peer]bool{}
	for p := f.TakeChanged(); p != nil; p = f.TakeChanged() {
		changed[p] = true
	}
	return changed
}

// sortLivePeers returns the live peers, closest to position first.
func (f *fixture) sortLivePeers(position keyspace.Position) []*peertable.Peer {
	live := slices.DeleteFunc(slices.Clone(f.ListPeers(keyspace.Prefix{})), func(p *peertable.Peer) bool { return p.Status() != peertable.Live })
	slices.SortFunc(live, func(a, b *peertable.Peer) int { return cmp.Compare(a.Position()^position, b.Position()^position) })
	return live
}

func (f *fixture) countHolders(position keyspace.Position) int {
	return len(slices.DeleteFunc(f.sortLivePeers(position), func(p *peertable.Peer) bool { return !f.GetAssignment(p).Contains(position) }))
}

func TestAssignmentsFollowMembershipAndChangesAreReported(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 1)), newFixture(150)
	assignments := map[*peertable.Peer]keyspace.Set{}
	for step := range 400 {
		switch p := f.peers[1+random.IntN(len(f.peers)-1)]; random.IntN(3) {
		case 0:
			f.failVisit(p)
		case 1:
			f.answerVisit(p)
		default:
			f.peers = append(f.peers, f.addCandidate(f.peers[0]))
			f.answerVisit(f.peers[len(f.peers)-1])
		}
		changed, position := f.takeChanged(), keyspace.Position(random.Uint32())
		live, holders := f.sortLivePeers(position), f.ListPeers(f.EncloseHolders(keyspace.NewPrefix(position, keyspace.PositionBits)))
		require.Len(t, f.Live(), len(live))
		require.True(t, slices.Equal(live[:holderCount], f.FindClosest(position, holderCount)))
		for rank, p := range live {
			assignment := f.GetAssignment(p)
			require.True(t, assignment.Contains(position) == (rank < holderCount), "step %d, rank %d", step, rank)
			require.True(t, rank >= holderCount || slices.Contains(holders, p), "step %d: EncloseHolders omits rank %d", step, rank)
			require.True(t, changed[p] || assignment == assignments[p], "step %d: a changed assignment was not reported", step)
			assignments[p] = assignment
		}
	}
}

func TestSetHolderCountWidensAssignments(t *testing.T) {
	f := newFixture(60)
	require.Equal(t, holderCount, f.countHolders(0))
	f.takeChanged()
	f.SetHolderCount(holderCount + 2)
	require.Equal(t, holderCount+2, f.countHolders(0))
	require.Len(t, f.takeChanged(), 60)
}

func TestStalledPeerIsSupplementedUntilItProgresses(t *testing.T) {
	f := newFixture(60)
	stalled := f.FindClosest(0, 1)[0]
	for range 5 {
		f.RecordChunk(stalled, true, false)
	}
	require.True(t, stalled.IsStalled())
	require.Greater(t, stalled.NotBefore(), f.clock.Now())
	require.LessOrEqual(t, stalled.NotBefore(), f.clock.Now().Add(grace))
	require.Equal(t, holderCount+1, f.countHolders(0))

	f.RecordChunk(stalled, false, true)
	require.Equal(t, holderCount, f.countHolders(0))
}

func TestHoldersStayBoundedWhenEveryChunkFails(t *testing.T) {
	f := newFixture(200)
	for _, p := range f.sortLivePeers(0) {
		for range 5 {
			f.RecordChunk(p, true, false)
		}
	}
	require.Less(t, f.countHolders(0), 2*holderCount)
	f.runSurvey()
	require.Less(t, f.countHolders(0), 2*holderCount)
}

func TestDepartedPeerIsForgottenOnlyOnceNoReplyNamesIt(t *testing.T) {
	f := newFixture(30)
	unnamed, named := f.peers[1], f.peers[2]
	f.failVisit(unnamed)
	f.failVisit(named)
	f.advance(interval / 2)
	f.answerVisit(f.peers[0], named.Info())
	require.Empty(t, f.ForgetDeparted(keyspace.Prefix{}))

	f.advance(interval/2 + time.Second)
	require.Equal(t, []*peertable.Peer{unnamed}, f.ForgetDeparted(keyspace.Prefix{}))
	require.Equal(t, peertable.Forgotten, unnamed.Status())
	require.Nil(t, f.findPeer(unnamed.Info()))
}

func TestCheckpointKeepsStatus(t *testing.T) {
	before, after := newFixture(30), newFixture(0)
	before.failVisit(before.peers[0])
	for _, p := range before.peers {
		restored := after.Restore(p.TakeCheckpoint(), time.Hour)
		require.Equal(t, p.Status(), restored.Status())
		require.Equal(t, p.TakeCheckpoint(), restored.TakeCheckpoint())
	}
	require.Equal(t, before.Live(), after.Live())
	require.False(t, after.monitor.IsOnline(), "only an answer shows that the node is online")
}
