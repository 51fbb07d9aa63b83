package oracle

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTimeline returns a timeline in which each peer changes its liveness at the hours listed for its rank, or is always live.
func newTimeline(peers []Peer, changeHours map[int][]float64) *Timeline {
	var histories []PeerHistory
	for rank, peer := range peers {
		entry := PeerHistory{Peer: peer}
		for _, hours := range changeHours[rank] {
			entry.LivenessChanges = append(entry.LivenessChanges, toTime(hours))
		}
		if entry.LivenessChanges == nil {
			entry.LivenessChanges = []time.Time{{}}
		}
		histories = append(histories, entry)
	}
	return NewTimeline(histories)
}

func TestFloorCountsPeersThatWereClosestAtTheReceipt(t *testing.T) {
	for name, test := range map[string]struct {
		changeHours                        map[int][]float64
		judgeHours                         float64
		expectedChecks, expectedBelowFloor int
	}{
		"the 15th receiver was the 21st closest": {nil, 25, 1, 1},
		"a closer peer was offline then":         {map[int][]float64{0: {0, 1.9, 2.1}}, 25, 1, 0},
		"a closer peer was offline only later":   {map[int][]float64{0: {0, 2.1, 3}}, 25, 1, 1},
		"the receipts are too old":               {map[int][]float64{0: {3}}, 26.1, 1, 1},
		"the key is too new":                     {nil, 24.9, 0, 0},
	} {
		oracle, peers := newOracle(), newPeers(100, testKey)
		oracle.SetTimeline(newTimeline(peers, test.changeHours))
		for rank := 6; rank < 21; rank++ {
			oracle.AddReceipt(0, rank, toTime(2))
		}
		coverage := judgeRanks(t, oracle, test.judgeHours, peers, 0, 0)
		require.Equal(t, test.expectedChecks, coverage.FloorChecks, name)
		require.Equal(t, test.expectedBelowFloor, coverage.BelowFloor, name)
	}
}

func TestChanceNeedsRecentChurnForEveryMissingPeer(t *testing.T) {
	for name, test := range map[string]struct {
		joinHours     []float64
		expectedCount int
	}{
		"six newcomers":                 {[]float64{29.5, 29.5, 29.5, 29.5, 29.5, 29.5}, 1},
		"one in the allowed deficit":    {[]float64{29.5, 29.5, 29.5, 29.5, 29.5, 23}, 1},
		"two in the deficit":            {[]float64{29.5, 29.5, 29.5, 29.5, 23, 23}, 0},
		"one too old for the deficit":   {[]float64{29.5, 29.5, 29.5, 29.5, 29.5, 21}, 0},
		"seven newcomers leave only 13": {[]float64{29.5, 29.5, 29.5, 29.5, 29.5, 29.5, 29.5}, 0},
	} {
		oracle, peers, changeHours := newOracle(), newPeers(100, testKey), make(map[int][]float64)
		for rank, hours := range test.joinHours {
			changeHours[rank] = []float64{hours}
		}
		oracle.SetTimeline(newTimeline(peers, changeHours))
		coverage := judgeRanks(t, oracle, 30, peers, len(test.joinHours), 20)
		require.Equal(t, test.expectedCount, coverage.NotFindableByChance, name)
		prefix := sha256.Sum256(testKey)[0] >> 3
		require.Equal(t, 1, coverage.DueByPrefix[prefix], name)
		require.Equal(t, 1, coverage.NotFindableByPrefix[prefix], name)
	}
}

func TestSmallNetworkExcusesOnlyNewcomersWithinTheUsualMargin(t *testing.T) {
	for name, test := range map[string]struct {
		peerCount     int
		joinHours     []float64
		expectedCount int
	}{
		"one newcomer":                  {10, []float64{29.5}, 1},
		"a peer that had its time":      {10, []float64{28.9}, 0},
		"a newcomer and an older peer":  {10, []float64{29.5, 23}, 0},
		"the margin covers the older":   {16, []float64{29.5, 23}, 1},
		"six newcomers":                 {10, slices.Repeat([]float64{29.5}, 6), 0},
		"no holder is left":             {2, []float64{29.5, 29.5}, 0},
		"a full network has its margin": {20, slices.Repeat([]float64{29.5}, 6), 0},
	} {
		oracle, peers, changeHours := newOracle(), newPeers(test.peerCount, testKey), make(map[int][]float64)
		for rank, hours := range test.joinHours {
			changeHours[rank] = []float64{hours}
		}
		oracle.SetTimeline(newTimeline(peers, changeHours))
		coverage := judgeRanks(t, oracle, 30, peers, len(test.joinHours), test.peerCount)
		require.Equal(t, 1, coverage.NotFindable, name)
		require.Equal(t, test.expectedCount, coverage.NotFindableInSmallNetwork, name)
	}
}
