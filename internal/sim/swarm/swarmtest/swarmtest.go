// Package swarmtest has the fixtures that the tests of the swarm's packages share.
package swarmtest

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// NewConfig returns an uncompressed configuration that samples every key.
func NewConfig(population swarm.Population) swarm.Config {
	return swarm.Config{Population: population, Seed: 1, Compression: 1, RecordTTL: 48 * time.Hour, SampleRate: 1}
}

// MakeKeys returns count sha2-256 keys in keyspace order.
func MakeKeys(count int) []multihash.Multihash {
	keys, positions := make([]multihash.Multihash, count), make(map[string]uint64, count)
	for index := range keys {
		keys[index], _ = multihash.Sum(fmt.Append(nil, index), multihash.SHA2_256, -1) // Fails only for an unknown hash function.
		positions[string(keys[index])] = swarm.Locate(keys[index])
	}
	slices.SortFunc(keys, func(a, b multihash.Multihash) int { return cmp.Compare(positions[string(a)], positions[string(b)]) })
	return keys
}

// GetAddrInfo returns what a node needs to dial member.
func GetAddrInfo(member swarm.Member) peer.AddrInfo {
	return peer.AddrInfo{ID: member.ID, Addrs: []multiaddr.Multiaddr{member.Addr}}
}

// ListClosest returns the 20 live members that are closest to key, closest first.
func ListClosest(members []swarm.Member, key []byte) []swarm.Member {
	live := slices.DeleteFunc(slices.Clone(members), func(member swarm.Member) bool { return !member.Live })
	target, distances := swarm.Locate(key), make(map[swarm.PeerIndex]uint64, len(live))
	for _, member := range live {
		distances[member.Index] = swarm.Locate([]byte(member.ID)) ^ target
	}
	slices.SortFunc(live, func(a, b swarm.Member) int { return cmp.Compare(distances[a.Index], distances[b.Index]) })
	return live[:min(len(live), 20)]
}

// CountHolders returns for each key how many of its 20 closest live peers hold node's record.
func CountHolders(t testing.TB, network *swarm.Swarm, node peer.ID, keys []multihash.Multihash) []int {
	defer network.FreezeMembership()()
	members, counts := network.ListMembers(), make([]int, len(keys))
	for index, key := range keys {
		var queries []swarm.RecordQuery
		for _, member := range ListClosest(members, key) {
			queries = append(queries, swarm.RecordQuery{Peer: member.Index, Node: node, Keys: [][]byte{key}})
		}
		results, err := network.ReadRecords(t.Context(), queries)
		require.NoError(t, err)
		for _, held := range results {
			if held[0] {
				counts[index]++
			}
		}
	}
	return counts
}

// CloseOnCleanup requires that closer was created without openErr, and closes it when the test ends.
func CloseOnCleanup(t testing.TB, closer io.Closer, openErr error) {
	require.NoError(t, openErr)
	t.Cleanup(func() { require.NoError(t, closer.Close()) })
}
