package routing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

var startTime = time.Unix(1e9, 0)

type fixture struct {
	*Directory
	random *rand.Rand
}

func newFixture(peerCount int) fixture {
	f := fixture{NewDirectory(&swarm.Config{Compression: 1}), rand.New(rand.NewPCG(1, 2))}
	f.StartNetwork(f.addPeers(peerCount))
	return f
}

func (f fixture) addPeers(count int) (indexes []swarm.PeerIndex) {
	for range count {
		indexes = append(indexes, swarm.PeerIndex(len(f.entries)))
		f.AddPeer(f.random.Uint64(), false, true)
	}
	return indexes
}

func (f fixture) selectClosest(peers []swarm.PeerIndex, target uint64) []swarm.PeerIndex {
	sorted := slices.Compact(slices.SortedFunc(slices.Values(peers), func(a, b swarm.PeerIndex) int {
		return cmp.Compare(f.entries[a].position^target, f.entries[b].position^target)
	}))
	return sorted[:min(len(sorted), BucketSize)]
}

func (f fixture) listOwners(entry swarm.PeerIndex, now time.Time) (owners []swarm.PeerIndex) {
	for _, owner := range f.online {
		if slices.Contains(f.FindClosest(owner, f.entries[entry].position, now), entry) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (f fixture) runLookup(target uint64, now time.Time) []swarm.PeerIndex {
	var previous []swarm.PeerIndex
	for closest := []swarm.PeerIndex{0}; !slices.Equal(closest, previous); {
		previous = slices.Clone(closest)
		for _, index := range previous {
			closest = append(closest, f.FindClosest(index, target, now)...)
		}
		closest = f.selectClosest(slices.DeleteFunc(closest, func(index swarm.PeerIndex) bool { return !f.IsOnline(index) }), target)
	}
	return previous
}

func TestFindClosestEqualsSortingTheTable(t *testing.T) {
	for _, peerCount := range []int{2, 19, 21, 1000} {
		f := newFixture(peerCount)
		for _, owner := range f.online {
			target := f.entries[owner].position ^ f.random.Uint64()>>f.random.IntN(16)
			require.Equal(t, f.selectClosest(slices.Concat(f.tables[owner].buckets...), target), f.FindClosest(owner, target, startTime))
		}
	}
}

func TestNewcomerIsKnownOnlyToItsClosestPeers(t *testing.T) {
	f := newFixture(500)
	newcomer := f.addPeers(1)[0]
	reached := f.selectClosest(f.online, f.entries[newcomer].position)
	f.JoinPeers([]swarm.PeerIndex{newcomer}, startTime)
	owners := f.listOwners(newcomer, startTime.Add(newcomerPeriod-time.Second))
	require.NotEmpty(t, owners)
	require.Subset(t, reached, owners)
}

func TestDepartedPeerLingersFor20To50Minutes(t *testing.T) {
	f := newFixture(500)
	ownerCount := len(f.listOwners(7, startTime))
	f.RemovePeer(7, startTime)
	require.Len(t, f.listOwners(7, startTime.Add(20*time.Minute-time.Second)), ownerCount)
	require.InEpsilon(t, ownerCount/2, len(f.listOwners(7, startTime.Add(35*time.Minute))), 0.3)
	require.Empty(t, f.listOwners(7, startTime.Add(50*time.Minute)))
}

func TestLookupsConvergeAfterNearlyAllPeersWereReplaced(t *testing.T) {
	f, now := newFixture(1000), startTime
	for range 3300 {
		now = now.Add(72 * time.Second)
		if departing := f.online[f.random.IntN(len(f.online))]; departing != 0 {
			f.RemovePeer(departing, now)
			f.JoinPeers(f.addPeers(1), now)
		}
	}
	for range 200 {
		target := f.random.Uint64()
		require.Equal(t, f.selectClosest(f.online, target)[:15], f.runLookup(target, now)[:15])
	}
}

func BenchmarkFindClosest(b *testing.B) {
	f := newFixture(60_000)
	for b.Loop() {
		owner := f.online[f.random.IntN(len(f.online))]
		f.FindClosest(owner, f.entries[owner].position^f.random.Uint64()>>11, startTime)
	}
}
