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

// firstPort is the port of the first 65,536 peers.
const firstPort = 4001

// CreatePeers implements swarm.Shard. A peer's address is a label that encodes its index in the last two bytes and the port.
func (s *Shard) CreatePeers(_ context.Context, specs []swarm.PeerSpec) (addrs []string, err error) {
	for _, spec := range specs {
		s.AddPeer(spec)
		subnet := "127.0"
		if spec.Class.SharesIPGroup {
			subnet = "11.0"
		}
		addrs = append(addrs, fmt.Sprintf("/ip4/%s.%d.%d/tcp/%d", subnet, byte(spec.Index>>8), byte(spec.Index), firstPort+spec.Index>>16))
	}
	return addrs, nil
}

// ResolveAddrs returns the peer at the first of addrs, or nil.
func (s *Shard) ResolveAddrs(addrs []multiaddr.Multiaddr) *model.Peer {
	if len(addrs) == 0 || len(addrs[0]) != 2 || addrs[0][0].Code() != multiaddr.P_IP4 || addrs[0][1].Code() != multiaddr.P_TCP {
		return nil
	}
	low, high := binary.BigEndian.Uint16(addrs[0][0].RawValue()[2:]), binary.BigEndian.Uint16(addrs[0][1].RawValue())-firstPort
	return s.GetPeer(swarm.PeerIndex(high)<<16 | swarm.PeerIndex(low))
}
