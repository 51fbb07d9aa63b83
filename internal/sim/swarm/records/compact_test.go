package records

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactFilterKeepsEveryHashAndMostAbsences(t *testing.T) {
	const count = 20_000
	random, set := rand.New(rand.NewPCG(1, 1)), compactFilter{capacity: count}
	hashes := make([]uint64, count)
	for index := range hashes {
		hashes[index] = random.Uint64()
	}
	set.addHashes(hashes, 0)
	var falsePositiveCount float64
	for _, hash := range hashes {
		require.Zero(t, set.findAge(hash))
		if set.findAge(random.Uint64()) == 0 {
			falsePositiveCount++
		}
	}
	require.InDelta(t, 0.16, falsePositiveCount/count, 0.02)
	set.clearHashes()
	require.GreaterOrEqual(t, set.findAge(hashes[0]), int64(epochsPerTTL))
}
