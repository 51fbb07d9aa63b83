package peertable_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// During a discovery the live peers are dense below an edge, and those at it hold slices of the rest of the keyspace.
func TestWaitAgreesWithEveryCandidateDuringADiscovery(t *testing.T) {
	waitCounts := map[bool]int{}
	for edge := keyspace.Position(1 << 27); edge < 15<<28; edge += 9 << 25 {
		f := newFixture(0)
		var pending []*peertable.Peer
		for index, info := range f.generateInfos(2000) {
			position := keyspace.Locate([]byte(info.ID))
			isPending := index%50 == 0 && (position < edge || edge>>25%2 == 0)
			if p := f.Restore(peertable.Checkpoint{Peer: info}, 0); isPending {
				f.SetPending(p, true)
				pending = append(pending, p)
			} else if position < edge || index%100 == 1 {
				f.answerVisit(p)
				f.peers = append(f.peers, p)
			}
		}
		for _, p := range f.peers {
			assignment := f.GetAssignment(p)
			expected := slices.ContainsFunc(pending, func(candidate *peertable.Peer) bool {
				return assignment.Bounds().Range().Contains(candidate.Position()) && !f.GetAssignment(candidate).Intersect(assignment).IsEmpty()
			})
			require.Equal(t, expected, f.WaitForCandidates(p), "edge %x, peer at %x", edge, p.Position())
			waitCounts[expected]++
		}
	}
	require.Len(t, waitCounts, 2)
}
