package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// model is a cluster whose members carry out their actions in random order.
type model struct {
	random                  *rand.Rand
	members                 []Member
	shards                  []Shard
	restoreCount, handOvers int
}

func newModel(seed uint64, memberCount, shardCount int) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0))}
	for range memberCount {
		m.addMember()
	}
	meanKeys := []int64{0, 1000, 200_000_000}[seed%3]
	for range shardCount {
		m.shards = append(m.shards, Shard{Provider: "main", Keys: meanKeys + m.random.Int64N(meanKeys/100+1), Holders: map[string]State{}})
	}
	return m
}

func (m *model) addMember() {
	m.members = append(m.members, Member{Name: fmt.Sprint("member-", m.random.Uint32()), Capacity: 1, Providers: []string{"main"}})
}

// loseMember removes a member, and lets the claimant of each of its shards take over.
func (m *model) loseMember(index int) {
	name := m.members[index].Name
	m.members = slices.Delete(m.members, index, index+1)
	var orphans []int
	for index, shard := range m.shards {
		if shard.Holders[name] == Owning {
			orphans = append(orphans, index)
		}
		delete(shard.Holders, name)
	}
	assignments := Place(m.members, m.shards)
	for _, index := range orphans {
		m.shards[index].Holders[assignments[index].FindClaimant(m.shards[index])] = Owning
	}
}

func (m *model) converge(t *testing.T) {
	m.restoreCount, m.handOvers = 0, 0
	for range 200 {
		isStable := true
		for index, assignment := range Place(m.members, m.shards) {
			shard := m.shards[index]
			before := Shard{Holders: maps.Clone(shard.Holders)}
			for _, member := range m.members {
				if step := m.findStep(shard, member.Name, assignment.Decide(before, member.Name), assignment); step != nil {
					if isStable = false; m.random.IntN(2) == 0 {
						step()
					}
				}
			}
		}
		if isStable {
			return
		}
	}
	t.Fatal("the placement does not converge")
}

// findStep returns nil if action changes nothing.
func (m *model) findStep(shard Shard, member string, action Action, assignment Assignment) func() {
	holders := shard.Holders
	switch state := holders[member]; {
	case action == Drop && state != Absent:
		return func() { delete(holders, member) }
	case action != Drop && state == Absent:
		return func() { holders[member], m.restoreCount = Restoring, m.restoreCount+1 }
	case action != Drop && state == Restoring:
		return func() { holders[member] = CaughtUp }
	case action == HandOver:
		return func() { holders[member], holders[assignment.Owner], m.handOvers = CaughtUp, Owning, m.handOvers+1 }
	case action == Claim && !slices.Contains(slices.Collect(maps.Values(holders)), Owning):
		return func() { holders[member] = Owning }
	}
	return nil
}

// measureImbalance returns the highest owned weight per capacity over the mean.
func (m *model) measureImbalance() float64 {
	var highest, totalWeight, totalCapacity float64
	for _, member := range m.members {
		var weight float64
		for _, shard := range m.shards {
			if shard.Holders[member.Name] == Owning {
				weight += float64(shard.Keys + emptyShardKeys)
			}
		}
		highest, totalWeight, totalCapacity = max(highest, weight/member.Capacity), totalWeight+weight, totalCapacity+member.Capacity
	}
	return highest / (totalWeight / totalCapacity)
}

func (m *model) requireTwoCopies(t *testing.T) {
	for _, shard := range m.shards {
		require.ElementsMatch(t, []State{Owning, CaughtUp}, slices.Collect(maps.Values(shard.Holders)))
	}
}

func TestLoadIsBalancedBeforeAndAfterALoss(t *testing.T) {
	for seed := range uint64(90) {
		memberCount := 3 + int(seed)%14
		shardCount := 16
		for shardCount < 4*memberCount {
			shardCount *= 2
		}
		// The members join one by one, so the placement has a history.
		m := newModel(seed, 1, shardCount)
		for m.converge(t); len(m.members) < memberCount; m.converge(t) {
			m.addMember()
		}
		m.requireTwoCopies(t)
		require.LessOrEqual(t, m.measureImbalance(), 1.25, "seed %d, before the loss", seed)
		m.loseMember(m.random.IntN(memberCount))
		require.LessOrEqual(t, m.measureImbalance(), 1.25, "seed %d, after the failover", seed)
		m.converge(t)
		m.requireTwoCopies(t)
		require.LessOrEqual(t, m.measureImbalance(), 1.25, "seed %d, after the moves", seed)
	}
}

func TestUnequalZonesAreBalancedAfterAnyLoss(t *testing.T) {
	for memberCount, shardCount := range map[int]int{3: 16, 5: 32, 7: 32, 11: 64} {
		for lost := range memberCount {
			// The shards are equal, so the imbalance can be exactly the bound.
			m := newModel(0, 1, shardCount)
			for m.converge(t); len(m.members) < memberCount; m.converge(t) {
				m.addMember()
				m.members[len(m.members)-1].Zone = []string{"b", ""}[len(m.members)%2]
			}
			require.LessOrEqual(t, m.measureImbalance(), 1.25, "%d members", memberCount)
			m.loseMember(lost)
			require.LessOrEqual(t, m.measureImbalance(), 1.25, "%d members, after the loss of member %d", memberCount, lost)
		}
	}
}

// A join can also move followers between the old members, if a loss would otherwise overload one of those.
func TestAJoinMovesOnlyTheShareOfTheNewMember(t *testing.T) {
	var restoreCount, newCopyCount int
	for seed := range uint64(42) {
		m := newModel(seed, 2+int(seed)%14, 64)
		m.converge(t)
		m.addMember()
		m.converge(t)
		share := len(m.shards)/len(m.members) + 1
		require.LessOrEqual(t, m.handOvers, share, "seed %d", seed)
		restoreCount, newCopyCount = restoreCount+m.restoreCount, newCopyCount+2*share
	}
	t.Logf("%d restores for %d copies on the new members", restoreCount, newCopyCount)
	require.LessOrEqual(t, restoreCount, newCopyCount*3/2)
}

func TestGrowthMovesNoShard(t *testing.T) {
	for seed := range uint64(30) {
		m := newModel(seed, 3+int(seed)%12, 64)
		m.converge(t)
		for range 20 {
			for index := range m.shards {
				m.shards[index].Keys += 1_000_000 + m.random.Int64N(10_000)
			}
			m.converge(t)
			require.Zero(t, m.handOvers+m.restoreCount, "seed %d", seed)
		}
	}
}

func TestLoadFollowsCapacityWithUnequalShards(t *testing.T) {
	for seed := range uint64(30) {
		m := newModel(seed, 3+int(seed)%5, 128)
		for index := range m.members {
			m.members[index].Capacity = float64(1 + m.random.IntN(3))
		}
		for index := range m.shards {
			m.shards[index].Keys = 100_000_000 >> m.random.IntN(8)
		}
		m.converge(t)
		require.LessOrEqual(t, m.measureImbalance(), 1.25, "seed %d", seed)
	}
}

func TestFollowersAreInAnotherZone(t *testing.T) {
	for seed := range uint64(20) {
		m, zones := newModel(seed, 3+int(seed)%9, 32), map[string]string{}
		m.converge(t)
		for index, member := range m.members {
			zones[member.Name] = fmt.Sprint(index % (2 + int(seed)%2))
			m.members[index].Zone = zones[member.Name]
		}
		m.converge(t)
		m.requireTwoCopies(t)
		for _, assignment := range Place(m.members, m.shards) {
			require.NotEqual(t, zones[assignment.Owner], zones[assignment.Follower], "seed %d", seed)
		}
	}
}

func TestADrainingMemberKeepsOnlyWhatNoOtherCanHold(t *testing.T) {
	m := newModel(2, 4, 32)
	draining := &m.members[0]
	draining.Providers, m.shards[0].Provider = []string{"main", "new"}, "new"
	m.converge(t)
	draining.IsDraining = true
	m.converge(t)
	require.Equal(t, map[string]State{draining.Name: Owning}, m.shards[0].Holders)
	for _, shard := range m.shards[1:] {
		require.Len(t, shard.Holders, 2)
		require.NotContains(t, shard.Holders, draining.Name)
	}
}

func TestACaughtUpCopyClaimsBeforeARestoringOwner(t *testing.T) {
	shard, assignment := Shard{Holders: map[string]State{"a": Restoring, "c": CaughtUp}}, Assignment{Owner: "a", Follower: "b"}
	require.Equal(t, []Action{Follow, Follow, Claim}, []Action{assignment.Decide(shard, "a"), assignment.Decide(shard, "b"), assignment.Decide(shard, "c")})
}

func BenchmarkPlace(b *testing.B) {
	m := newModel(2, 64, 1024)
	for b.Loop() {
		Place(m.members, m.shards)
	}
}
