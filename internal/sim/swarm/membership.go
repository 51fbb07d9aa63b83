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
	state                                                  State
	departed, offline, lostRecords, lostAddrs, isBootstrap bool
	shard                                                  int
	position                                               uint64
	// toggleAt is when the current online or offline period ends. It is zero without Class.Uptime.
	toggleAt time.Time
	joinedAt time.Time
	// livenessChanges is LivenessHistory.Changes.
	livenessChanges []time.Time
	spec            PeerSpec
	addr            multiaddr.Multiaddr
}

// JoinPeers adds share times the current number of peers, drawn from the population.
func (s *Swarm) JoinPeers(ctx context.Context, share float64) error {
	defer s.FreezeMembership()()
	count := math.Round(share * float64(len(s.ListMembers())) * (1 - s.config.Population.UndialableShare))
	if count > maxPeers {
		return fmt.Errorf("share %v joins %v peers, must join at most %d", share, count, maxPeers)
	}
	return s.commitChanges(ctx, s.drawPopulation(int(count)), nil)
}

// DepartPeers permanently removes a random share of the peers.
func (s *Swarm) DepartPeers(ctx context.Context, share float64) error {
	defer s.FreezeMembership()()
	return s.commitChanges(ctx, nil, s.markDepartures(int(math.Round(share*float64(len(s.ListMembers())))), 1))
}

// DepartBootstrap permanently removes the bootstrap peers.
func (s *Swarm) DepartBootstrap(ctx context.Context) error {
	defer s.FreezeMembership()()
	for _, m := range s.members {
		m.departed = m.departed || m.isBootstrap
	}
	return s.commitChanges(ctx, nil, s.members)
}

// SetNodeBlocked takes a node offline, so that its dials and requests time out, or brings it back.
func (s *Swarm) SetNodeBlocked(ctx context.Context, node peer.ID, blocked bool) error {
	defer s.FreezeMembership()()
	s.blockedNodes = slices.DeleteFunc(slices.Clone(s.blockedNodes), func(id peer.ID) bool { return id == node })
	if blocked {
		s.blockedNodes = append(s.blockedNodes, node)
	}
	return s.commitChanges(ctx, nil, nil)
}

// markDepartures marks up to count random removable members, and returns them. Their ChurnWeight counts up to maxWeight.
func (s *Swarm) markDepartures(count int, maxWeight float64) (departed []*member) {
	for len(departed) < count && len(s.removable) > 0 {
		index, last := s.random.IntN(len(s.removable)), len(s.removable)-1
		if maxWeight > 1 && s.random.Float64()*maxWeight > max(1, s.removable[index].spec.Class.ChurnWeight) {
			continue
		}
		s.removable[index].departed, departed = true, append(departed, s.removable[index])
		s.removable[index], s.removable = s.removable[last], s.removable[:last]
	}
	return departed
}

// markLostMembers marks the members of the shards that were lost since the last call, and returns them.
func (s *Swarm) markLostMembers() (lost []*member) {
	lostCount := len(s.shards) - len(s.listWorkingShards())
	if lostCount == s.markedShardCount {
		return nil
	}
	s.markedShardCount = lostCount
	for _, m := range s.members {
		if !m.departed && s.lost[m.shard].Load() {
			m.departed, lost = true, append(lost, m)
		}
	}
	s.removable = slices.DeleteFunc(s.removable, (*member).isExempt)
	return lost
}

// isExempt reports whether churn no longer applies to the member.
func (m *member) isExempt() bool { return m.departed || m.isBootstrap }

// commitChanges creates the newcomers, and sends all shards the transitions that their flags and those of changed imply.
func (s *Swarm) commitChanges(ctx context.Context, newcomers []PeerSpec, changed []*member) error {
	created, err := s.createMembers(ctx, newcomers)
	if err != nil {
		return err
	}
	var changedAt time.Time
	if len(s.members) > 0 {
		changedAt = time.Now()
	}
	update := Update{BlockedNodes: s.blockedNodes, Slowdown: s.slowdown}
	for _, m := range created {
		update.Created = append(update.Created, Contact{m.spec.ID, m.addr.String(), m.spec.Undialable})
		if s.removable = append(s.removable, m); m.spec.Class.Uptime > 0 {
			m.toggleAt, s.intermittent = time.Now().Add(s.drawPeriod(m.spec.Class.Uptime)), append(s.intermittent, m)
		}
	}
	s.mutex.Lock()
	s.members = append(s.members, created...)
	for _, m := range slices.Concat(changed, created, s.markLostMembers()) {
		if state := s.deriveState(m); state != m.state || m.lostRecords || m.lostAddrs {
			update.Transitions = append(update.Transitions, Transition{m.spec.Index, state, m.lostRecords, m.lostRecords || m.lostAddrs})
			m.setState(state, changedAt)
			m.lostRecords, m.lostAddrs = false, false
		}
	}
	s.mutex.Unlock()
	return s.callShards(func(_ int, shard Shard) error { return shard.ApplyUpdate(ctx, update) })
}

func (s *Swarm) deriveState(m *member) State {
	partition := s.partition
	if m.isBootstrap && partition.ExceptBootstrap {
		partition = Partition{}
	}
	switch {
	case m.departed:
		return Departed
	case partition.Prefix != "" && hasPrefix(m.position, partition.Prefix):
		return Partitioned
	case m.offline:
		return Offline
	case isInShare(m.position, partition.Share):
		return Unreachable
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
	s.mutex.Lock()
	for index, spec := range specs {
		m := &member{spec: spec, position: Locate([]byte(spec.ID)), shard: s.placement.selectShard(working)}
		// Churn copies the spec of a departed peer, which keeps its socket.
		if m.spec.ListenAddr = ""; len(s.members) > 0 {
			m.joinedAt = time.Now()
		}
		created[index], specsByShard[m.shard] = m, append(specsByShard[m.shard], spec)
	}
	s.mutex.Unlock()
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
