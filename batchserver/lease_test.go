package batchserver

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// The positions are the first and the last few of the keyspace, where the arithmetic could overflow.
func TestLeaseListMatchesExpiryPerPosition(t *testing.T) {
	positions := []keyspace.Position{0, 1, 2, 3, math.MaxUint32 - 2, math.MaxUint32 - 1, math.MaxUint32}
	rapid.Check(t, func(t *rapid.T) {
		var leases leaseList
		expected := map[keyspace.Position]int64{}
		for expiry := int64(1); expiry <= 10; expiry++ {
			a, b := rapid.SampledFrom(positions).Draw(t, "bound"), rapid.SampledFrom(positions).Draw(t, "bound")
			added := lease{Range: keyspace.Range{First: min(a, b), Last: max(a, b)}, Expiry: expiry, Generation: 1}
			leases = leases.addLease(added)
			for _, position := range positions {
				if added.Range.Contains(position) {
					expected[position] = expiry
				}
				require.Equal(t, expected[position], leases.getExpiry(position, record{}))
			}
		}
	})
}
