package backlog_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// listUpdates returns the updates that give every stride-th 16-bit prefix of scope keyCount keys.
func listUpdates(scope keyspace.Prefix, stride int, keyCount int64, sequence ledger.Sequence) (updates []backlog.Prefix16Update) {
	for prefix16 := int(scope.Start.Prefix16()); prefix16 <= int(scope.Range().Last.Prefix16()); prefix16 += stride {
		updates = append(updates, backlog.Prefix16Update{Prefix16: keyspace.Prefix16(prefix16), Count: keyCount, Latest: sequence})
	}
	return updates
}

func TestIndexOfAScopeAnswersLikeThatOfTheWholeKeyspace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 24 {
		scope := keyspace.NewPrefix(keyspace.Position(random.Uint32()), uint8(1+random.IntN(12)))
		scoped, whole := backlog.New(scope), backlog.New(keyspace.Prefix{})
		for sequence := range ledger.Sequence(2) {
			updates := listUpdates(scope, 1+random.IntN(40), random.Int64N(100)+1, sequence+1)
			scoped.Update(sequence+1, updates, 1)
			whole.Update(sequence+1, updates, 1)
		}
		for range 200 {
			near := scope.Start ^ keyspace.Position(random.Uint32()>>random.IntN(16))
			prefix := keyspace.NewPrefix(near, uint8(random.IntN(20)))
			set := keyspace.Range{First: prefix.Start, Last: max(near, scope.Start^keyspace.Position(random.Uint32()>>random.IntN(16)))}.Set()
			describe := func(b *backlog.Backlog) []any {
				position, isFound := b.Saved().FindPosition(set, 1, near)
				return []any{
					position, isFound, b.Saved().EstimateCount(set), b.Saved().EstimatePrefixCount(prefix), b.Saved().FindQuantile(prefix, 0.3),
					b.Saved().GetCount(near.Prefix16()), b.Saved().GetLatest(near.Prefix16()), b.FindNextHeld(near),
				}
			}
			require.Equal(t, describe(whole), describe(scoped), "scope %v, prefix %v", scope, prefix)
		}
	}
}

func TestKeysThatArriveDuringAReleaseStayHeldInAScope(t *testing.T) {
	// The scope has 1,024 16-bit prefixes.
	scope := keyspace.NewPrefix(5<<26, 6)
	b := backlog.New(scope)
	b.Update(1, listUpdates(scope, 1, 10, 1), 1)
	b.Release(scope, 10, 1)
	b.Update(2, listUpdates(scope, 1, 40, 2), 2)
	b.Release(scope, 1e6, 2)
	require.EqualValues(t, 30*1024, b.Held().GetTotal())
}
