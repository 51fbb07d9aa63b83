package scheduler_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// uniformKeys has a key at each of its positions.
type uniformKeys struct{ keyspace.Set }

func (k uniformKeys) EstimatePrefixCount(prefix keyspace.Prefix) float64 {
	return k.Intersect(prefix.Range().Set()).Fraction() * (1 << keyspace.PositionBits)
}

// selectPrefix returns the positions that start with length zero bits.
func selectPrefix(length uint8) keyspace.Set { return keyspace.NewPrefix(0, length).Range().Set() }

func TestHighestDeficitsAreSelectedFirst(t *testing.T) {
	var index scheduler.DeficitIndex
	for length := range uint8(3) {
		index.Set(newHandle(int(length)), selectPrefix(4+length))
	}
	keys := uniformKeys{selectPrefix(0)}
	deficits := index.Count(selectPrefix(4), keyspace.Prefix{}, keys)
	require.Equal(t, 3, deficits.Highest)
	require.Equal(t, selectPrefix(6), deficits.SelectHighest(3, math.Inf(1)))
	require.Equal(t, selectPrefix(4), deficits.SelectHighest(1, math.Inf(1)))
	require.Equal(t, selectPrefix(5), deficits.SelectHighest(1, 1<<27))
	require.False(t, deficits.SelectHighest(1, 1).IsEmpty())

	require.Equal(t, 1, index.Count(selectPrefix(4), keyspace.Prefix{}, uniformKeys{keys.Subtract(selectPrefix(5))}).Highest, "positions without keys")
	require.Equal(t, selectPrefix(6), index.Set(newHandle(2), keyspace.Set{}))
	require.True(t, index.Set(newHandle(1), selectPrefix(5)).IsEmpty())
	require.Equal(t, 2, index.Count(selectPrefix(4), keyspace.Prefix{}, keys).Highest)
}

func TestKeysThatMostHoldersLackAreNoRepair(t *testing.T) {
	var index scheduler.DeficitIndex
	for count := 1; count <= 300; count++ {
		index.Set(newHandle(count), selectPrefix(30))
		highest := index.Count(selectPrefix(30), keyspace.Prefix{}, uniformKeys{selectPrefix(0)}).Highest
		if count <= keyspace.ReplicaCount/2 {
			require.Equal(t, min(count, scheduler.MaxDeficit), highest)
		} else if count >= keyspace.ReplicaCount {
			require.Zero(t, highest)
		}
	}
}
