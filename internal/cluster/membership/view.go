package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
)

// Phase is whether a member takes shards.
type Phase string

// The values of Phase.
const (
	Active Phase = "active"
	// Draining moves the member's shards away, and keeps two copies of each meanwhile.
	Draining Phase = "draining"
	// Leaving hands the member's shards to their followers at once.
	Leaving Phase = "leaving"
)

// Holding is a member's copy of a shard.
type Holding struct {
	State placement.State `json:"state"`
	Keys  int64           `json:"keys"`
}

// Heartbeat is what a member publishes about itself. It is immutable.
type Heartbeat struct {
	// Address names the member, and is where the others reach it.
	Address string `json:"address"`
	// PublicKey authenticates the member's process.
	PublicKey []byte                       `json:"public_key"`
	Version   string                       `json:"version"`
	Zone      string                       `json:"zone"`
	Weight    float64                      `json:"weight"`
	Phase     Phase                        `json:"phase"`
	Providers []string                     `json:"providers"`
	Shards    map[registry.ShardID]Holding `json:"shards"`
	// FailingShards lists the shards whose copies at the member do not catch up, or lately did not.
	FailingShards []registry.ShardID `json:"failing_shards,omitempty"`
	// Unreachable lists the addresses of the live members that do not answer the member's calls.
	Unreachable []string `json:"unreachable,omitempty"`
	// RegistryVersion is the latest version of the registry that the member has read.
	RegistryVersion int `json:"registry_version"`
	// Uptime is the age of the member's process.
	Uptime time.Duration `json:"uptime"`
}

// View is the last heartbeats of the live members, ordered by address. It is immutable.
type View []Heartbeat

// Find returns the member at address.
func (v View) Find(address string) (_ Heartbeat, isLive bool) {
	index := slices.IndexFunc(v, func(member Heartbeat) bool { return member.Address == address })
	if index < 0 {
		return Heartbeat{}, false
	}
	return v[index], true
}

// ListHolders returns the members that own the shard, and then those that may have taken it since their heartbeat.
func (v View) ListHolders(id registry.ShardID) (holders []Heartbeat) {
	for state := placement.Owning; state > placement.Absent; state-- {
		for _, member := range v {
			if member.Shards[id].State == state {
				holders = append(holders, member)
			}
		}
	}
	return holders
}

// ListIsolated returns a few members without which all others reach each other. It takes the member with the
// most failed links first, so a partition leaves its larger side. Of two, it takes the one that the other cannot call.
func (v View) ListIsolated() (isolated []string) {
	for {
		isPresent := func(address string) bool {
			member, isLive := v.Find(address)
			return isLive && member.Phase != Leaving && !slices.Contains(isolated, address)
		}
		failures, worst := map[string]int{}, ""
		for _, member := range v {
			for _, target := range member.Unreachable {
				if isPresent(member.Address) && isPresent(target) {
					failures[member.Address] += len(v)
					failures[target] += len(v) + 1
				}
			}
		}
		if len(failures) == 0 {
			return isolated
		}
		for _, member := range v {
			if failures[member.Address] >= failures[worst] {
				worst = member.Address
			}
		}
		isolated = append(isolated, worst)
	}
}

// Plan is the placement of one shard.
type Plan struct {
	placement.Shard
	placement.Assignment
}

// Place returns the plan of each shard of ids, which is sorted, and of the other providers that a member holds. A leaving or isolated member counts as lost.
func (v View) Place(ids []registry.ShardID) map[registry.ShardID]Plan {
	isolated, isListed := v.ListIsolated(), map[string]bool{}
	for _, id := range ids {
		isListed[id.GetProvider()] = true
	}
	present := slices.DeleteFunc(slices.Clone(v), func(member Heartbeat) bool {
		return member.Phase == Leaving || slices.Contains(isolated, member.Address)
	})
	var members []placement.Member
	ids = slices.Clone(ids)
	for _, member := range present {
		members = append(members, placement.Member{
			Name: member.Address, Zone: member.Zone, Capacity: member.Weight, IsDraining: member.Phase == Draining, Providers: member.Providers,
		})
		for id := range member.Shards {
			if !isListed[id.GetProvider()] {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	shards, keyCounts := make([]placement.Shard, len(ids)), v.estimateKeys(ids)
	for index, id := range ids {
		shard := placement.Shard{Provider: id.GetProvider(), Keys: keyCounts[index], Holders: map[string]placement.State{}}
		for _, member := range present {
			if holding, holds := member.Shards[id]; holds {
				shard.Holders[member.Address] = holding.State
			}
			if slices.Contains(member.FailingShards, id) {
				shard.Failing = append(shard.Failing, member.Address)
			}
		}
		shards[index] = shard
	}
	plans := make(map[registry.ShardID]Plan, len(ids))
	for index, assignment := range placement.Place(members, shards) {
		plans[ids[index]] = Plan{shards[index], assignment}
	}
	return plans
}

// minSkewKeys exceeds what a shard saves between two heartbeats.
const minSkewKeys = 1_000_000

// estimateKeys returns the key count of each of ids. Keys spread evenly by their hash, so that is the shard's share of its provider's
// keys, unless it is far from that. The reported counts have different ages, which during a load would move shards back and forth.
func (v View) estimateKeys(ids []registry.ShardID) []int64 {
	keyCounts, shares, isKnown := make([]int64, len(ids)), make([]float64, len(ids)), make([]bool, len(ids))
	knownKeys, knownShares := map[string]float64{}, map[string]float64{}
	for index, id := range ids {
		for _, member := range v {
			if holding := member.Shards[id]; holding.State >= placement.CaughtUp {
				keyCounts[index], isKnown[index] = max(keyCounts[index], holding.Keys), true
			}
		}
		if shares[index] = math.Ldexp(1, -int(id.GetPrefix().Length)); isKnown[index] {
			knownKeys[id.GetProvider()] += float64(keyCounts[index])
			knownShares[id.GetProvider()] += shares[index]
		}
	}
	for index, id := range ids {
		expected := shares[index] * knownKeys[id.GetProvider()] / cmp.Or(knownShares[id.GetProvider()], 1)
		if !isKnown[index] || math.Abs(float64(keyCounts[index])-expected) <= max(expected/4, minSkewKeys) {
			keyCounts[index] = int64(expected)
		}
	}
	return keyCounts
}
