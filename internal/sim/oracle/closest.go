package oracle

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sort"
)

// kademliaID is the SHA-256 digest of a multihash or a binary peer ID.
type kademliaID [sha256.Size]byte

func (id *kademliaID) getBit(depth int) byte { return id[depth/8] >> (7 - depth%8) & 1 }

type member struct {
	id          kademliaID
	peerIndex   int
	neverStores bool
}

// membership is a set of peers in the order of their Kademlia IDs.
type membership []member

func newMembership(peers []Peer) membership {
	members := make(membership, len(peers))
	for index, peer := range peers {
		members[index] = member{sha256.Sum256([]byte(peer.ID)), peer.Index, peer.NeverStores}
	}
	slices.SortFunc(members, func(a, b member) int { return bytes.Compare(a.id[:], b.id[:]) })
	return members
}

// findClosest returns the ReplicaCount peers with the least XOR distance to target, in no particular order.
func (m membership) findClosest(target *kademliaID) []*member {
	closest := make([]*member, 0, ReplicaCount)
	// All remaining members share their first depth bits.
	for depth := 0; len(m) > 0 && len(closest) < ReplicaCount; depth++ {
		split := sort.Search(len(m), func(index int) bool { return m[index].id.getBit(depth) == 1 })
		near, far := m[:split], m[split:]
		if target.getBit(depth) == 1 {
			near, far = far, near
		}
		if len(near) == 0 {
			near, far = far, nil
		}
		if len(closest)+len(near) > ReplicaCount {
			m = near
			continue
		}
		for index := range near {
			closest = append(closest, &near[index])
		}
		m = far
	}
	return closest
}
