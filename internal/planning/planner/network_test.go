package planner_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// The behaviors of a peer other than the normal one, which is "".
const (
	// unreachable peers stay in routing tables, and departed ones do not.
	unreachable = "unreachable"
	departed    = "departed"
	discarding  = "discarding"
	stalling    = "stalling"
	lying       = "lying"
)

type modelPeer struct {
	info     peer.AddrInfo
	position keyspace.Position
	behavior string
	expiries map[keyspace.Position]time.Time
}

// network is peers with perfect routing tables. A key is identified by its position.
type network struct {
	// peers is in the order of joining, and the first is the bootstrap peer.
	peers  []*modelPeer
	byID   map[peer.ID]*modelPeer
	serial int
}

var peerAddrs = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/1")}

func (n *network) generatePeer(t testing.TB) *modelPeer {
	n.serial++
	id, err := multihash.Sum(fmt.Append(nil, n.serial), multihash.SHA2_256, -1)
	require.NoError(t, err)
	return &modelPeer{info: peer.AddrInfo{ID: peer.ID(id), Addrs: peerAddrs}, position: keyspace.Locate(id), expiries: map[keyspace.Position]time.Time{}}
}

func (n *network) addPeers(t testing.TB, count int) {
	for range count {
		added := n.generatePeer(t)
		n.peers, n.byID[added.info.ID] = append(n.peers, added), added
	}
}

// findClosest returns the 20 peers closest to position among those that include accepts.
func (n *network) findClosest(position keyspace.Position, include func(*modelPeer) bool) []*modelPeer {
	closest := make([]*modelPeer, 0, keyspace.ReplicaCount+1)
	for _, candidate := range n.peers {
		isFull := len(closest) == keyspace.ReplicaCount
		if isFull && candidate.position^position > closest[len(closest)-1].position^position || !include(candidate) {
			continue
		}
		index, _ := slices.BinarySearchFunc(closest, candidate, func(a, b *modelPeer) int { return cmp.Compare(a.position^position, b.position^position) })
		closest = slices.Insert(closest, index, candidate)
		closest = closest[:min(len(closest), keyspace.ReplicaCount)]
	}
	return closest
}

func (n *network) answerQuery(t testing.TB, target *modelPeer, position keyspace.Position) (closer []peer.AddrInfo) {
	for _, named := range n.findClosest(position, func(other *modelPeer) bool { return other != target && other.behavior != departed }) {
		if target.behavior == lying {
			named = n.generatePeer(t)
		}
		closer = append(closer, named.info)
	}
	return closer
}

// countMinHolders returns the fewest holders that any of keys has among its 20 closest peers that can store it.
func (n *network) countMinHolders(keys []modelKey, now time.Time) int {
	count := keyspace.ReplicaCount
	for _, key := range keys {
		closest := n.findClosest(key.position, func(other *modelPeer) bool { return other.behavior == "" || other.behavior == lying })
		count = min(count, len(slices.DeleteFunc(closest, func(other *modelPeer) bool { return !now.Before(other.expiries[key.position]) })))
	}
	return count
}
