package swarm

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
)

// SavedPeer is a peer as a later run restores it.
type SavedPeer struct {
	Spec       PeerSpec
	IsDeparted bool
}

// SavedRecords is the sampled keys of one node that one peer holds.
// A peer that is given them also claims all of the node's keys outside the sample.
type SavedRecords struct {
	Peer PeerIndex
	Node peer.ID
	Keys [][]byte
}

// SavePeers returns all peers that have existed.
func (s *Swarm) SavePeers() (saved []SavedPeer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.members {
		entry := SavedPeer{m.spec, m.state == Departed}
		if !entry.IsDeparted {
			entry.Spec.ListenAddr = m.addr.String()
		}
		saved = append(saved, entry)
	}
	return saved
}

// Restore is New with the result of SavePeers as the population. config.Seed must be that of the saved run.
func Restore(ctx context.Context, config Config, saved []SavedPeer, records []SavedRecords, shards ...Shard) (*Swarm, error) {
	s := newSwarm(config, shards)
	s.random = rand.New(rand.NewPCG(config.Seed, uint64(len(saved))))
	var specs []PeerSpec
	for _, entry := range saved {
		specs = append(specs, entry.Spec)
	}
	if err := s.createNetwork(ctx, specs); err != nil {
		return nil, err
	}
	for index, m := range s.members {
		m.departed = saved[index].IsDeparted
	}
	s.removable = slices.DeleteFunc(s.removable, (*member).isExempt)
	if err := s.commitChanges(ctx, nil, s.members); err != nil {
		return nil, err
	}
	return s, s.callShards(func(index int, shard Shard) error {
		own := slices.DeleteFunc(slices.Clone(records), func(held SavedRecords) bool { return s.members[held.Peer].shard != index })
		return shard.ApplyUpdate(ctx, Update{Records: own})
	})
}
