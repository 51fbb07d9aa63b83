package swarm

import (
	"context"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
)

// Partition selects the peers that no node can reach, those that join later included.
// They keep their records. The zero value selects none.
type Partition struct {
	// Prefix selects by the leading binary digits of the Kademlia ID. The other peers drop these from their routing tables.
	Prefix string
	// Share selects by isInShare. These peers stay in the routing tables.
	Share float64
	// ExceptBootstrap leaves out the bootstrap peers.
	ExceptBootstrap bool
}

// Slowdown slows the peers that isInShare selects, those that join later included. The zero value selects none.
type Slowdown struct {
	Share float64
	// Latency is added to the RTT.
	Latency time.Duration
	// RecordLatency is added to the time that each record takes.
	RecordLatency time.Duration
}

// Selects reports whether the slowdown applies to the peer with id.
func (s *Slowdown) Selects(id peer.ID) bool { return isInShare(Locate([]byte(id)), s.Share) }

// isInShare selects a share of all positions by their low bits, so that it is spread
// over the keyspace like the peers of a machine. A larger share contains a smaller one.
func isInShare(position uint64, share float64) bool { return float64(uint32(position)) < share*(1<<32) }

// SetPartition replaces the current partition.
func (s *Swarm) SetPartition(ctx context.Context, partition Partition) error {
	defer s.FreezeMembership()()
	s.partition = partition
	return s.commitChanges(ctx, nil, s.members)
}

// SetSlowdown replaces the current slowdown. Only shards in memory apply its Latency.
func (s *Swarm) SetSlowdown(ctx context.Context, slowdown Slowdown) error {
	defer s.FreezeMembership()()
	s.slowdown = slowdown
	return s.commitChanges(ctx, nil, nil)
}
