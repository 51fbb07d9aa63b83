package swarm

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// member is the Swarm's view of a peer. A change sets the flags, and commitChanges derives state from them.
type member struct {
	state                                       State
	departed, offline, lostRecords, isBootstrap bool
	shard                                       int
	position                                    uint64
	// toggleAt is when the current online or offline period ends. It is zero without Class.Uptime.
	toggleAt time.Time
	spec     PeerSpec
	addr     multiaddr.Multiaddr
}

// JoinPeers adds share times the current number of peers, drawn from the population.
func (s *Swarm) JoinPeers(ctx context.Context, share float64) error {
	defer s.FreezeMembership()()
	count := math.Round(share * float64(len(s.ListMembers())) * (1 - s.config.Population.UndialableShare))
	if count > maxPeers {
		return fmt.Errorf("share %v joins %v peers, must join at most %d", share, count, maxPeers)
	}
	return s.commitChanges(ctx, s.drawPopulation(int(count)))
}

// DepartPeers permanently removes a random share of the peers.
func (s *Swarm) DepartPeers(ctx context.Context, share float64) error {
	defer s.FreezeMembership()()
	s.markDepartures(s.listRemovable(), int(math.Round(share*float64(len(s.ListMembers())))))
	return s.commitChanges(ctx, nil)
}

// SetPartition cuts off the peers whose Kademlia IDs start with the binary digits
// of prefix from all other peers and all nodes. They keep their records. An empty prefix heals the partition.
func (s *Swarm) SetPartition(ctx context.Context, prefix string) error {
	defer s.FreezeMembership()()
	s.partition = prefix
	return s.commitChanges(ctx, nil)
}

// SetNodeBlocked takes a node offline, so that its dials and requests time out, or brings it back.
func (s *Swarm) SetNodeBlocked(ctx context.Context, node peer.ID, blocked bool) error {
	defer s.FreezeMembership()()
	s.blockedNodes = slices.DeleteFunc(slices.Clone(s.blockedNodes), func(id peer.ID) bool { return id == node })
	if blocked {
		s.blockedNodes = append(s.blockedNodes, node)
	}
	return s.commitChanges(ctx, nil)
}

func (s *Swarm) listRemovable() []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.departed || m.isBootstrap })
}

// markDepartures marks up to count random candidates, and returns them.
func (s *Swarm) markDepartures(candidates []*member, count int) []*member {
	count = min(count, len(candidates))
	for index := range count {
		other := index + s.random.IntN(len(candidates)-index)
		candidates[index], candidates[other] = candidates[other], candidates[index]
		candidates[index].departed = true
	}
	return candidates[:count]
}

// commitChanges creates the newcomers, and sends all shards the transitions that the members' flags imply.
func (s *Swarm) commitChanges(ctx context.Context, newcomers []PeerSpec) error {
	created, err := s.createMembers(ctx, newcomers)
	if err != nil {
		return err
	}
	update := Update{BlockedNodes: s.blockedNodes}
	for _, m := range created {
		update.Created = append(update.Created, Contact{m.spec.ID, m.addr.String(), m.spec.Undialable})
	}
	s.mutex.Lock()
	s.members = append(s.members, created...)
	for _, m := range s.members {
		if m.state == Departed {
			continue
		}
		if state := s.deriveState(m); state != m.state || m.lostRecords {
			update.Transitions = append(update.Transitions, Transition{m.spec.Index, state, m.lostRecords})
			m.state, m.lostRecords, m.departed = state, false, state == Departed
		}
	}
	s.mutex.Unlock()
	return s.callShards(func(_ int, shard Shard) error { return shard.ApplyUpdate(ctx, update) })
}

func (s *Swarm) deriveState(m *member) State {
	switch {
	case m.departed || s.lost[m.shard].Load():
		return Departed
	case s.partition != "" && hasPrefix(m.position, s.partition):
		return Partitioned
	case m.offline:
		return Offline
	}
	return Online
}

// createMembers gives each spec an index and an identity, and creates the peers on the shards in turn.
func (s *Swarm) createMembers(ctx context.Context, specs []PeerSpec) ([]*member, error) {
	working := s.listWorkingShards()
	if len(working) == 0 {
		return nil, errNoShard
	}
	if err := assignIdentities(s.config.Seed, PeerIndex(len(s.members)), specs); err != nil {
		return nil, err
	}
	created := make([]*member, len(specs))
	specsByShard := make([][]PeerSpec, len(s.shards))
	for index, spec := range specs {
		m := &member{spec: spec, position: Locate([]byte(spec.ID)), shard: working[s.nextShard%len(working)]}
		if spec.Class.Uptime > 0 {
			m.toggleAt = time.Now().Add(s.drawPeriod(spec.Class.Uptime))
		}
		s.nextShard++
		created[index], specsByShard[m.shard] = m, append(specsByShard[m.shard], spec)
	}
	return created, s.callShards(func(index int, shard Shard) error {
		if len(specsByShard[index]) == 0 {
			return nil
		}
		addrs, err := shard.CreatePeers(ctx, specsByShard[index])
		for specIndex := 0; err == nil && specIndex < len(addrs); specIndex++ {
			m := created[specsByShard[index][specIndex].Index-specs[0].Index]
			m.addr, err = multiaddr.NewMultiaddr(addrs[specIndex])
		}
		return err
	})
}
