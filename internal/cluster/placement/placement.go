// Package placement decides which member owns and which follows each shard. It does no I/O.
//
// Every member evaluates it on its own view of the cluster. Views that differ cost moves and never
// correctness, which rests on the fenced log of each shard.
package placement

import (
	"math"
	"slices"
)

const (
	// emptyShardKeys is the fixed cost of a shard, in keys. It also balances an empty cluster.
	emptyShardKeys = 100_000
	// A shard moves only to gain more than minShardGain of its own load, and minMeanGain of a member's mean load.
	minShardGain = 0.5
	minMeanGain  = 0.05
	// A caught-up follower stays while its load after the loss of the owner would exceed the
	// mean by at most toleratedMeanExcess of that, and by at most toleratedShardExcess shards.
	toleratedMeanExcess  = 0.24
	toleratedShardExcess = 1.5
	// followedWeight is how much the keys that a member follows count against those that it would own after a loss.
	followedWeight = 0.05
)

// Member is a live member.
type Member struct {
	Name string
	// Zone is a failure domain. It may be empty.
	Zone string
	// Capacity is positive, and relative to that of the other members.
	Capacity float64
	// IsDraining members get only the shards that no other member can take.
	IsDraining bool
	// Providers names the providers whose shards the member can hold.
	Providers []string
}

// State is how far a member's copy of a shard is.
type State int

// The values of State, in ascending order.
const (
	Absent State = iota
	Restoring
	CaughtUp
	Owning
)

// moveCosts is the share of the cost of a move that remains for a member in each State.
var moveCosts = [...]float64{Absent: 1, Restoring: 0.6, CaughtUp: 0.4, Owning: 0}

// Shard is a shard and the live members that hold it.
type Shard struct {
	Provider string
	Keys     int64
	Holders  map[string]State
	// Failing lists the members whose copies do not catch up. They get the shard only if no other member can take it.
	Failing []string
}

// Assignment names the members that should hold a shard. A name is empty if too few members can.
type Assignment struct {
	Owner, Follower string
}

// Place returns an Assignment for each shard. It balances the owned keys over the members' capacities, and
// the keys that they would own after the loss of any one. A follower is in another zone than its owner if possible.
// The result depends on the order of members and shards, and stays the same while the members carry it out.
func Place(members []Member, shards []Shard) []Assignment {
	p := &problem{members: members, weights: make([]float64, len(shards)), states: make([][]State, len(shards))}
	candidates := make([][]int, len(shards))
	var totalWeight, totalCapacity float64
	for index, shard := range shards {
		p.weights[index] = float64(shard.Keys + emptyShardKeys)
		totalWeight += p.weights[index]
		for member := range members {
			p.states[index] = append(p.states[index], shard.Holders[members[member].Name])
			if slices.Contains(members[member].Providers, shard.Provider) {
				candidates[index] = append(candidates[index], member)
			}
		}
		candidates[index] = prefer(candidates[index], func(member int) bool { return !members[member].IsDraining })
	}
	for _, member := range members {
		totalCapacity += member.Capacity
	}
	p.meanLoad = totalWeight / totalCapacity

	owned, ownerFactors := make([]float64, len(members)), computeOwnerFactors(members)
	preferWorking := func(shard int, among []int) []int {
		return prefer(among, func(member int) bool { return !slices.Contains(shards[shard].Failing, members[member].Name) })
	}
	ownerCandidates := make([][]int, len(shards))
	for shard := range shards {
		ownerCandidates[shard] = preferWorking(shard, slices.Clone(candidates[shard]))
	}
	owners := p.assign(ownerCandidates,
		func(int, int) bool { return false },
		func(_, member int, change float64) float64 { return (owned[member] + change) * ownerFactors[member] },
		func(_, member int, weight float64) { owned[member] += weight })

	for shard, owner := range owners {
		others := preferWorking(shard, slices.DeleteFunc(candidates[shard], func(member int) bool { return member == owner }))
		candidates[shard] = prefer(others, func(member int) bool { return members[member].Zone != members[owner].Zone })
		for member, state := range p.states[shard] {
			p.states[shard][member] = min(state, CaughtUp)
		}
	}
	// inherited[owner][member] is what member takes over when owner is lost.
	followed, inherited := make([]float64, len(members)), make([][]float64, len(members))
	for owner := range inherited {
		inherited[owner] = make([]float64, len(members))
	}
	followers := p.assign(candidates,
		func(shard, member int) bool {
			capacity, meanAfterLoss := members[member].Capacity, totalWeight/(totalCapacity-members[owners[shard]].Capacity)
			excess := (owned[member]+inherited[owners[shard]][member])/capacity - meanAfterLoss
			return p.states[shard][member] == CaughtUp && excess <= min(toleratedMeanExcess*meanAfterLoss, toleratedShardExcess*p.weights[shard]/capacity)
		},
		func(shard, member int, change float64) float64 {
			return owned[member] + inherited[owners[shard]][member] + change + followedWeight*(followed[member]+change)
		},
		func(shard, member int, weight float64) {
			inherited[owners[shard]][member] += weight
			followed[member] += weight
		})

	assignments := make([]Assignment, len(shards))
	for shard := range shards {
		assignments[shard] = Assignment{Owner: p.getName(owners[shard]), Follower: p.getName(followers[shard])}
	}
	return assignments
}

// computeOwnerFactors returns how much the owned keys of each member count, which is 1 if all zones are equal. The members outside
// a zone take over all shards of a member in it, so those of a small zone inherit more, and must own less to stay balanced after a loss.
func computeOwnerFactors(members []Member) []float64 {
	zoneCapacities, largestMembers := map[string]float64{}, map[string]float64{}
	var totalCapacity float64
	for _, member := range members {
		if !member.IsDraining {
			zoneCapacities[member.Zone] += member.Capacity
			largestMembers[member.Zone], totalCapacity = max(largestMembers[member.Zone], member.Capacity), totalCapacity+member.Capacity
		}
	}
	factors, lowest := make([]float64, len(members)), math.Inf(1)
	for index, member := range members {
		var inheritedShare float64
		for zone, capacity := range zoneCapacities {
			if zone != member.Zone && capacity < totalCapacity {
				inheritedShare = max(inheritedShare, largestMembers[zone]/(totalCapacity-capacity))
			}
		}
		factors[index] = 1 + min(inheritedShare, 1)
		lowest = min(lowest, factors[index])
	}
	for index := range factors {
		factors[index] /= lowest
	}
	return factors
}

// prefer returns those of members that satisfy isPreferred, or all if none does.
func prefer(members []int, isPreferred func(member int) bool) []int {
	if !slices.ContainsFunc(members, isPreferred) {
		return members
	}
	return slices.DeleteFunc(members, func(member int) bool { return !isPreferred(member) })
}

// unassigned stands for a member's index if a shard has no candidate.
const unassigned = -1

// problem refers to members and shards by their indices.
type problem struct {
	members []Member
	weights []float64
	// states is indexed by shard and member.
	states [][]State
	// meanLoad is the weight of all shards over the capacity of all members.
	meanLoad float64
}

func (p *problem) getName(member int) string {
	if member == unassigned {
		return ""
	}
	return p.members[member].Name
}

// loadFunc returns the load of member that counts for shard, as it would be after addLoad with the weight change.
type loadFunc func(shard, member int, change float64) float64

// assign returns one of its candidates for each shard. It starts from the present holders, and makes the move with
// the largest gain until none gains. Each move lowers the sum of the squared loads and the move costs, so it terminates.
func (p *problem) assign(candidates [][]int, mayStay func(shard, member int) bool, getLoad loadFunc, addLoad func(shard, member int, weight float64)) []int {
	chosen := slices.Repeat([]int{unassigned}, len(candidates))
	getCost := func(shard, member int) float64 {
		weight, capacity := p.weights[shard], p.members[member].Capacity
		change := weight / 2
		if member == chosen[shard] {
			change = -change
		}
		return getLoad(shard, member, change)/capacity + moveCosts[p.states[shard][member]]*max(minShardGain*weight/capacity, minMeanGain*p.meanLoad)
	}
	findCheapest := func(shard int, members []int) (cheapest int, lowestCost float64) {
		cheapest = unassigned
		for _, member := range members {
			if cost := getCost(shard, member); cheapest == unassigned || cost < lowestCost {
				cheapest, lowestCost = member, cost
			}
		}
		return cheapest, lowestCost
	}
	move := func(shard, member int) {
		if chosen[shard] != unassigned {
			addLoad(shard, chosen[shard], -p.weights[shard])
		}
		chosen[shard] = member
		addLoad(shard, member, p.weights[shard])
	}

	for state := Owning; state >= Absent; state-- {
		for shard := range chosen {
			if chosen[shard] != unassigned {
				continue
			}
			holders := slices.DeleteFunc(slices.Clone(candidates[shard]), func(member int) bool { return p.states[shard][member] != state })
			if member, _ := findCheapest(shard, holders); member != unassigned {
				move(shard, member)
			}
		}
	}
	for {
		// The threshold exceeds the rounding errors of the loads.
		bestShard, bestMember, bestGain := unassigned, unassigned, 1e-9*p.meanLoad
		for shard, current := range chosen {
			if current == unassigned || mayStay(shard, current) {
				continue
			}
			if member, cost := findCheapest(shard, candidates[shard]); member != current && getCost(shard, current)-cost > bestGain {
				bestShard, bestMember, bestGain = shard, member, getCost(shard, current)-cost
			}
		}
		if bestShard == unassigned {
			return chosen
		}
		move(bestShard, bestMember)
	}
}
