// Package memory connects nodes to simulated peers without sockets, for runs in
// virtual time. Everything in it blocks only on channels and timers, so that it
// works inside a testing/synctest bubble.
package memory

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// Shard hosts all peers of a network. It implements swarm.Shard.
type Shard struct{ *model.Shard }

// NewShard returns a shard without peers. Close it after its networks.
func NewShard(config swarm.Config) (*Shard, error) {
	shard, err := model.NewShard(config, "")
	return &Shard{shard}, err
}

// CreatePeers implements swarm.Shard. A peer's address is its index within 127.0.0.0/8.
func (s *Shard) CreatePeers(_ context.Context, specs []swarm.PeerSpec) (addrs []string, err error) {
	for _, spec := range specs {
		s.AddPeer(spec)
		addrs = append(addrs, fmt.Sprintf("/ip4/127.%d.%d.%d/tcp/4001", byte(spec.Index>>16), byte(spec.Index>>8), byte(spec.Index)))
	}
	return addrs, nil
}

// resolveAddrs returns the peer at the first of addrs, or nil.
func (s *Shard) resolveAddrs(addrs []multiaddr.Multiaddr) *model.Peer {
	if len(addrs) == 0 || len(addrs[0]) == 0 || addrs[0][0].Code() != multiaddr.P_IP4 {
		return nil
	}
	return s.GetPeer(swarm.PeerIndex(binary.BigEndian.Uint32(addrs[0][0].RawValue()) & (1<<24 - 1)))
}
