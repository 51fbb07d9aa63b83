package oracle

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/keysweep/keysweep/internal/sim/history"
)

var testKey = []byte("key")

func toTime(hours float64) time.Time { return time.Unix(int64(hours*3600), 0) }

// newPeers returns peers whose indexes are their ranks by distance to key.
func newPeers(count int, key []byte) []Peer {
	target := sha256.Sum256(key)
	computeDistance := func(p Peer) []byte {
		distance := sha256.Sum256([]byte(p.ID))
		subtle.XORBytes(distance[:], distance[:], target[:])
		return distance[:]
	}
	peers := make([]Peer, count)
	for index := range peers {
		peers[index].ID = peer.ID(fmt.Sprint(count, index))
	}
	slices.SortFunc(peers, func(a, b Peer) int { return bytes.Compare(computeDistance(a), computeDistance(b)) })
	for index := range peers {
		peers[index].Index = index
	}
	return peers
}

// newOracle returns an oracle with one key that was saved at hour 1.
func newOracle() *Oracle {
	oracle := New(22*time.Hour, 2*time.Hour, func(history.KeyID) multihash.Multihash { return testKey })
	addCall(oracle, history.Provide, 1)
	return oracle
}

func addCall(oracle *Oracle, operation history.Operation, hours float64) {
	oracle.AddCall(&history.Call{Operation: operation, SampledKeys: []history.KeyID{0}, InvokedAt: toTime(hours), ReturnedAt: toTime(hours)})
}

// judgeRanks judges a network in which the peers from firstRank up to endRank hold the key.
func judgeRanks(t *testing.T, oracle *Oracle, hours float64, peers []Peer, firstRank, endRank int) *Coverage {
	coverage, err := oracle.Judge(toTime(hours), NewNetwork(peers), func(queries []Query) (held []bool, _ error) {
		for _, query := range queries {
			held = append(held, query.PeerIndex >= firstRank && query.PeerIndex < endRank)
		}
		return held, nil
	})
	require.NoError(t, err)
	return &coverage
}

func TestFindClosestMatchesSortingByDistance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOf(rapid.Byte()).Draw(t, "key")
		peers := newPeers(rapid.IntRange(0, 300).Draw(t, "peers"), key)
		var expected, actual []int
		for rank := range min(ReplicaCount, len(peers)) {
			expected = append(expected, rank)
		}
		for _, closest := range newMembership(peers).findClosest(new(kademliaID(sha256.Sum256(key)))) {
			actual = append(actual, closest.peerIndex)
		}
		require.ElementsMatch(t, expected, actual)
	})
}

func TestFindability(t *testing.T) {
	for name, test := range map[string]struct{ peerCount, firstRank, endRank, expectedHolders, expectedNotFindable int }{
		"all":                      {100, 0, 21, 20, 0},
		"quorum":                   {100, 0, 15, 15, 0},
		"omitted":                  {100, 0, 14, 14, 1},
		"misplaced":                {100, 6, 100, 14, 1},
		"all of a small network":   {3, 0, 3, 3, 0},
		"part of a small network":  {3, 0, 2, 2, 1},
		"network without any peer": {0, 0, 0, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			coverage := judgeRanks(t, newOracle(), 25, newPeers(test.peerCount, testKey), test.firstRank, test.endRank)
			require.Equal(t, 1, coverage.DueHolders[test.expectedHolders])
			require.Equal(t, test.expectedNotFindable, coverage.NotFindable)
		})
	}
}

func TestKeyIsDueAfterIntervalAndGrace(t *testing.T) {
	oracle, peers := newOracle(), newPeers(50, testKey)
	require.Equal(t, 1, judgeRanks(t, oracle, 24.9, peers, 0, 0).Pending)
	require.Equal(t, 1, judgeRanks(t, oracle, 25, peers, 0, 0).NotFindable)
}

func TestKeyIsDueOneGraceAfterItBecameFindable(t *testing.T) {
	oracle, peers := newOracle(), newPeers(50, testKey)
	for rank := range ReplicaCount {
		oracle.AddReceipt(0, rank, toTime(1.25+float64(rank)/8)) // the 15th at hour 3
	}
	require.Zero(t, judgeRanks(t, oracle, 4.9, peers, 0, 20).DueHolders.CountKeys())
	require.Equal(t, 1, judgeRanks(t, oracle, 5, peers, 0, 14).NotFindable)
	require.Equal(t, toTime(6).Sub(toTime(1.875)), judgeRanks(t, oracle, 6, peers, 0, 20).MaxQuorumAge)
	var latencies []time.Duration
	oracle.VisitLatencies(toTime(10), func(_ int, _ time.Time, latency time.Duration) { latencies = append(latencies, latency) })
	require.Equal(t, []time.Duration{2 * time.Hour}, latencies)

	addCall(oracle, history.Remove, 7)
	require.Zero(t, *judgeRanks(t, oracle, 8, peers, 0, 0))
	addCall(oracle, history.Provide, 9)
	require.Equal(t, 1, judgeRanks(t, oracle, 30, peers, 0, 0).Pending)
}

func TestPeersThatNeverStoreAreLeftOut(t *testing.T) {
	peers := newPeers(50, testKey)
	for rank := range 5 {
		peers[rank].NeverStores = true
	}
	coverage := judgeRanks(t, newOracle(), 25, peers, 10, 25)
	require.Equal(t, 1, coverage.DueHolders[Quorum])
	require.Equal(t, 1, coverage.UnadjustedPossible)
	require.Zero(t, coverage.UnadjustedFindable)
}

func TestKeyRemovedDuringSnapshotIsNotJudged(t *testing.T) {
	for operation, expectedNotFindable := range map[history.Operation]int{history.Remove: 0, history.Provide: 1} {
		oracle := newOracle()
		coverage, err := oracle.Judge(toTime(25), NewNetwork(newPeers(50, testKey)), func(queries []Query) ([]bool, error) {
			addCall(oracle, operation, 25)
			return make([]bool, len(queries)), nil
		})
		require.NoError(t, err)
		require.Equal(t, expectedNotFindable, coverage.NotFindable)
	}
}

func TestPeersThatLackAKeyAreIncomplete(t *testing.T) {
	coverage := judgeRanks(t, newOracle(), 2, newPeers(50, testKey), 3, 30)
	require.Equal(t, 20, coverage.Peers)
	require.Equal(t, 3, coverage.IncompletePeers)
}
