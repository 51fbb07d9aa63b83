package scheduler_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// uniformKeys has 65,536 keys.
type uniformKeys struct{}

func (uniformKeys) EstimatePrefixCount(prefix keyspace.Prefix) float64 {
	return 65536 / math.Pow(2, float64(prefix.Length))
}

func selectQuarters(first, last keyspace.Position) keyspace.Set {
	return keyspace.Range{First: first << 30, Last: last<<30 + (1<<30 - 1)}.Set()
}

func repeatDeficit(deficit scheduler.Deficit, peerCount int) []*scheduler.Deficit {
	return slices.Repeat([]*scheduler.Deficit{&deficit}, peerCount)
}

func newValueMap(own scheduler.Deficit, wereFindable bool, others ...[]*scheduler.Deficit) scheduler.ValueMap {
	return scheduler.NewValueMap(own, scheduler.Neighborhood{
		Deficits: slices.Concat(others...), ClosestCount: keyspace.ReplicaCount, Keys: uniformKeys{}, WereFindable: func() bool { return wereFindable },
	})
}

func TestCheapestUnfindableKeysHaveTheHighestValue(t *testing.T) {
	// The quarters have 19, 17, 13 and 6 holders.
	values := newValueMap(scheduler.Deficit{Missing: selectQuarters(0, 3)}, true,
		repeatDeficit(scheduler.Deficit{Missing: selectQuarters(1, 3)}, 2),
		repeatDeficit(scheduler.Deficit{Missing: selectQuarters(2, 3)}, 4),
		repeatDeficit(scheduler.Deficit{Missing: selectQuarters(3, 3)}, 7))

	require.InDelta(t, 1.0/2, float64(values.Highest), 1e-9)
	require.Equal(t, selectQuarters(2, 2), values.SelectHighest(scheduler.CarriedShare*values.Highest, math.Inf(1)))
	require.Equal(t, selectQuarters(2, 3), values.SelectHighest(0, 2*16384))
	require.Equal(t, selectQuarters(1, 3), values.SelectHighest(scheduler.ValueNewKey, math.Inf(1)))
	require.Equal(t, selectQuarters(0, 3), values.SelectHighest(0, math.Inf(1)))
}

func TestClosestPeersGetAKeyFirst(t *testing.T) {
	const peerCount = 9
	// A key with 11 holders needs four records to be findable.
	expected := []scheduler.Value{0.25, 0.25, 0.25, 0.25}
	for holderCount := keyspace.FindableCount; holderCount < keyspace.ReplicaCount; holderCount++ {
		expected = append(expected, scheduler.ComputeValue(holderCount))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		// The peers lie inside and outside the prefix of their deficits, in different cells.
		missing := keyspace.NewPrefix(keyspace.Position(random.Uint32())>>2, 4).Range().Set()
		key := keyspace.Range{First: missing.Bounds().Start + keyspace.Position(random.Uint32())>>4}
		key.Last = key.First
		var deficits []*scheduler.Deficit
		for _, index := range random.Perm(1024)[:peerCount] {
			deficits = append(deficits, &scheduler.Deficit{Missing: missing, IsPrompt: true, Position: keyspace.Position(index) << 20})
		}
		slices.SortFunc(deficits, func(a, b *scheduler.Deficit) int { return cmp.Compare(a.Position^key.First, b.Position^key.First) })
		for rank, own := range deficits {
			values := newValueMap(*own, true, deficits[:rank], deficits[rank+1:])
			require.True(t, values.SelectHighest(expected[rank], math.Inf(1)).Contains(key.First), "rank %d", rank)
			require.False(t, values.SelectHighest(1.01*expected[rank], math.Inf(1)).Contains(key.First), "rank %d", rank)
		}
	}
}

func TestValueOfARecord(t *testing.T) {
	all := selectQuarters(0, 3)
	missing, outdated, discarded := scheduler.Deficit{Missing: all}, scheduler.Deficit{Outdated: all}, scheduler.Deficit{Discarded: all}
	for name, test := range map[string]struct {
		values   scheduler.ValueMap
		expected scheduler.Value
	}{
		"a first announcement is no repair":        {newValueMap(missing, false, repeatDeficit(missing, 19)), 0},
		"keys whose holders have all left":         {newValueMap(missing, true, repeatDeficit(missing, 19)), scheduler.ComputeValue(0)},
		"late new keys are no repair":              {newValueMap(outdated, true, repeatDeficit(outdated, 19)), 0},
		"late new keys hide no missing holder":     {newValueMap(missing, true, repeatDeficit(missing, 3), repeatDeficit(outdated, 16)), scheduler.ComputeValue(16)},
		"a few outdated peers are no holders":      {newValueMap(missing, true, repeatDeficit(outdated, 2)), scheduler.ComputeValue(17)},
		"expired records follow missing ones":      {newValueMap(scheduler.Deficit{Outdated: all, HasExpired: true}, true, repeatDeficit(outdated, 7)), scheduler.ComputeValue(18)},
		"the last holder precedes expired records": {newValueMap(missing, true, repeatDeficit(scheduler.Deficit{Outdated: all, HasExpired: true}, 19)), scheduler.ComputeValue(17)},
		"a discarding peer is no holder":           {newValueMap(missing, true, repeatDeficit(discarded, 3)), scheduler.ComputeValue(16)},
		"many discarding peers lower no value":     {newValueMap(missing, true, repeatDeficit(missing, 5), repeatDeficit(discarded, 9)), scheduler.ComputeValue(14)},
		"an outdated peer among many replacements": {newValueMap(outdated, true, repeatDeficit(missing, 11)), scheduler.ComputeValue(8)},
	} {
		require.Equal(t, test.expected, test.values.Highest, name)
	}
}
