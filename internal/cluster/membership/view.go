package membership

import (
	"slices"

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

// Plan is the placement of one shard.
type Plan struct {
	placement.Shard
	placement.Assignment
}

// Place returns the plan of each shard that a member holds or configures. A leaving member counts as lost.
func (v View) Place(ids []registry.ShardID) map[registry.ShardID]Plan {
	var members []placement.Member
	ids = slices.Clone(ids)
	for _, member := range v {
		if member.Phase != Leaving {
			members = append(members, placement.Member{
				Name: member.Address, Zone: member.Zone, Capacity: member.Weight, IsDraining: member.Phase == Draining, Providers: member.Providers,
			})
		}
		for id := range member.Shards {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	shards := make([]placement.Shard, len(ids))
	for index, id := range ids {
		shards[index] = placement.Shard{Provider: id.GetProvider(), Holders: map[string]placement.State{}}
		for _, member := range v {
			holding, holds := member.Shards[id]
			if shards[index].Keys = max(shards[index].Keys, holding.Keys); holds && member.Phase != Leaving {
				shards[index].Holders[member.Address] = holding.State
			}
		}
	}
	plans := make(map[registry.ShardID]Plan, len(ids))
	for index, assignment := range placement.Place(members, shards) {
		plans[ids[index]] = Plan{shards[index], assignment}
	}
	return plans
}
