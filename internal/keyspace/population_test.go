package keyspace

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generatePopulation returns peerCount peers whose first sharedBits bits are zero.
func generatePopulation(random *rand.Rand, peerCount, sharedBits int) (population Population) {
	for range peerCount {
		population.Insert(Position(random.Uint32() >> sharedBits))
	}
	return population
}

func sortByDistance(population Population, target Position) []Position {
	return slices.SortedFunc(slices.Values(population), func(a, b Position) int { return cmp.Compare(a^target, b^target) })
}

func countInside(population Population, prefix Prefix) int {
	return len(slices.DeleteFunc(slices.Clone(population), func(position Position) bool { return !prefix.Contains(position) }))
}

func TestAssignMatchesSortByDistance(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for _, peerCount := range []int{1, 3, 19, 20, 21, 50, 400} {
		for _, sharedBits := range []int{0, 12} {
			population := generatePopulation(random, peerCount, sharedBits)
			assignments := map[Position]Set{}
			for _, position := range population {
				assignments[position] = population.Assign(position, ReplicaCount)
			}
			for range 100 {
				key := Position(random.Uint32())
				require.Equal(t, sortByDistance(population, key)[:min(peerCount, ReplicaCount)], population.FindClosest(key, ReplicaCount))
				enclosing := population.Enclose(NewPrefix(key, PositionBits), ReplicaCount)
				for rank, position := range sortByDistance(population, key) {
					require.Equal(t, rank < ReplicaCount, assignments[position].Contains(key))
					require.True(t, rank >= ReplicaCount || enclosing.Contains(position))
				}
			}
		}
	}
}

func TestAssignIsBoundedForAdversarialPositions(t *testing.T) {
	var population Population
	for depth := range uint8(PositionBits) {
		population.Insert(maskBit(depth))
		population.Insert(maskBit(depth))
	}
	require.Less(t, len(population.Assign(0, ReplicaCount).tree), 1<<(maxPartialLevels+1))
}

func TestRegionsPartitionKeyspace(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for _, peerCount := range []int{0, 39, 40, 2000} {
		for _, sharedBits := range []int{0, 6} {
			population := generatePopulation(random, peerCount, sharedBits)
			next := uint64(0)
			for region := range population.Regions() {
				require.EqualValues(t, next, region.Start)
				next = uint64(region.Range().Last) + 1
				require.Less(t, countInside(population, region), splitCount)
				if region.Length > 0 {
					require.GreaterOrEqual(t, countInside(population, NewPrefix(region.Start, region.Length-1)), splitCount)
				}
			}
			require.EqualValues(t, uint64(1)<<PositionBits, next)
		}
	}
}

func TestSizeEstimateErrorFallsWithLookups(t *testing.T) {
	const peerCount, trialCount = 1000, 30
	random := rand.New(rand.NewPCG(5, 5))
	for _, lookupCount := range []int{1, 3, 15, 63} {
		squaredError := 0.0
		for range trialCount {
			population := generatePopulation(random, peerCount, 0)
			var estimator SizeEstimator
			for range lookupCount {
				target := Position(random.Uint32())
				estimator.Observe(target, sortByDistance(population, target)[:ReplicaCount])
			}
			relativeError := float64(estimator.Estimate())/peerCount - 1
			squaredError += relativeError * relativeError
		}
		rmsError := math.Sqrt(squaredError / trialCount)
		t.Logf("%d lookups: RMS relative error %.3f", lookupCount, rmsError)
		require.Less(t, rmsError, 2/math.Sqrt(ReplicaCount*float64(lookupCount)))
	}
}
