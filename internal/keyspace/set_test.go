package keyspace

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateSet returns a random set over the first 8 bits, and its membership by those bits.
func generateSet(random *rand.Rand) (set Set, members [256]bool) {
	for range random.IntN(6) {
		first := random.IntN(256)
		last := first + random.IntN(min(64, 256-first))
		set = set.Union(Range{Position(first) << 24, Position(last)<<24 | 0xffffff}.Set())
		for index := first; index <= last; index++ {
			members[index] = true
		}
	}
	return set, members
}

func TestSetOperationsMatchModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		a, membersA := generateSet(random)
		b, membersB := generateSet(random)
		union, intersection, difference := a.Union(b), a.Intersect(b), a.Subtract(b)
		memberCount, next, hasNext := 0, Position(0), false
		for index := 255; index >= 0; index-- {
			position := Position(index) << 24
			require.Equal(t, membersA[index] || membersB[index], union.Contains(position))
			require.Equal(t, membersA[index] && membersB[index], intersection.Contains(position))
			require.Equal(t, membersA[index] && !membersB[index], difference.Contains(position))
			if membersA[index] {
				memberCount, next, hasNext = memberCount+1, position, true
				require.True(t, a.Bounds().Contains(position))
			}
			actual, found := a.FindNext(position)
			require.Equal(t, hasNext, found)
			require.Equal(t, next, actual)
			member, last := a.FindRun(position)
			require.NotContains(t, membersA[index:last>>24+1], !member)
		}
		require.Equal(t, float64(memberCount)/256, a.Fraction())
		require.Equal(t, a, difference.Union(intersection), "equal sets must compare equal")

		text, err := a.MarshalText()
		require.NoError(t, err)
		var decoded Set
		require.NoError(t, decoded.UnmarshalText(text))
		require.Equal(t, a, decoded)
	}
}

func joinPrefixes(prefixes []Prefix) (set Set) {
	for _, prefix := range prefixes {
		set = set.Union(prefix.Range().Set())
	}
	return set
}

func TestCoverIsExactOrBoundedSuperset(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 200 {
		set, _ := generateSet(random)
		require.Equal(t, set, joinPrefixes(set.Cover(256)))
		require.LessOrEqual(t, len(set.Cover(3)), 3)
		require.True(t, set.Subtract(joinPrefixes(set.Cover(3))).IsEmpty())
	}
	evenPositions := Population{0, 1}.Assign(0, 1)
	require.Equal(t, 0.5, evenPositions.Fraction())
	require.Equal(t, []Prefix{{}}, evenPositions.Cover(256))
}

func TestUnmarshalTextRejectsMalformedTrees(t *testing.T) {
	for _, text := range []string{"zz", "00", "0020", "002121", "0100202120", "2121", "ff"} {
		require.Error(t, new(Set).UnmarshalText([]byte(text)), text)
	}
}

func TestSelectPartsEqualsTheUnionOfTheirRanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		prefix, isSelected := NewPrefix(Position(random.Uint32()), uint8(random.IntN(30))), make([]bool, 8)
		var expected Set
		for index := range isSelected {
			if isSelected[index] = random.IntN(2) == 0; isSelected[index] {
				part := NewPrefix(prefix.Start|Position(index)<<(29-prefix.Length), prefix.Length+3)
				expected = expected.Union(part.Range().Set())
			}
		}
		require.Equal(t, expected, prefix.SelectParts(isSelected))
	}
}

func TestSelectSharedMatchesCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 200 {
		sets, minCount := make([]Set, random.IntN(20)), random.IntN(6)
		var counts [256]int
		for index := range sets {
			sets[index], _ = generateSet(random)
			for cell := range counts {
				if sets[index].Contains(Position(cell) << 24) {
					counts[cell]++
				}
			}
		}
		var isShared [256]bool
		for cell, count := range counts {
			isShared[cell] = count >= minCount
		}
		require.Equal(t, Prefix{}.SelectParts(isShared[:]), SelectShared(sets, minCount))
	}
}
