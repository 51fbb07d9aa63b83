package engine

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// randomCache is a store whose cached ranges change at random.
type randomCache struct {
	KeyReader
	random *rand.Rand
}

func (c randomCache) FindCachedRange(keyRange keyspace.Range, _, _ keystore.Sequence) (keyspace.Range, bool) {
	drawPosition := func(first keyspace.Position) keyspace.Position {
		return first + keyspace.Position(c.random.Uint64N(uint64(keyRange.Last-first)+1))
	}
	first := keyRange.First
	if c.random.IntN(2) == 0 {
		first = drawPosition(first)
	}
	return keyspace.Range{First: first, Last: min(drawPosition(first), drawPosition(first))}, c.random.IntN(2) == 0
}

// reorderingSession is a stock peer. It reads ahead, rewinds and acknowledges at random, and fails after maxKeyCount keys.
type reorderingSession struct {
	transport.Session
	t           *testing.T
	random      *rand.Rand
	maxKeyCount int
	keys        [][]byte
}

func (s *reorderingSession) Announce(_ context.Context, source transport.KeySource) error {
	source.(transport.ReorderableSource).AllowAnyOrder()
	for after := []byte(nil); len(s.keys) < s.maxKeyCount; {
		ahead, err := source.ReadKeys(after, 1+s.random.IntN(300))
		require.NoError(s.t, err)
		ahead = slices.Clone(ahead)
		keys, err := source.ReadKeys(after, 1+s.random.IntN(100))
		require.NoError(s.t, err)
		if len(keys) == 0 {
			return nil
		}
		commonCount := min(len(keys), len(ahead))
		require.Equal(s.t, ahead[:commonCount], keys[:commonCount])
		after, s.keys = keys[len(keys)-1], append(s.keys, keys...)
		source.Acknowledge(after, len(keys))
	}
	return errStreamReset
}

func sortKeys(keys [][]byte) [][]byte {
	return slices.SortedFunc(slices.Values(keys), slices.Compare)
}

func TestReorderedChunkSendsEachKeyOnceAndProgressIsExact(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	random, reorderedCount := rand.New(rand.NewPCG(1, 1)), 0
	engine := &Engine{config: Config{Keys: randomCache{store, random}, Network: addresslessNetwork{}}}
	for round := range 60 {
		selection := ledger.Selection{Positions: generateAssignment(random, round%4), After: sequences[random.IntN(2)], UpTo: sequences[2]}
		allKeys := selectKeys(saved, selection)
		chunk, session := newChunk(selection), &reorderingSession{t: t, random: random, maxKeyCount: math.MaxInt}
		if round%3 > 0 {
			session.maxKeyCount = 1 + len(allKeys)/2
		}
		progress, err := engine.sendChunk(t.Context(), session, chunk, minReorderedRecords)
		if !slices.EqualFunc(allKeys[:len(session.keys)], session.keys, slices.Equal) {
			reorderedCount++
		}
		selection.Positions = progress.Positions
		logged := sortKeys(selectKeys(saved, selection))
		if err == nil {
			require.Equal(t, chunk.Positions, progress.Positions)
			require.Equal(t, sortKeys(session.keys), logged)
		} else {
			// Further keys may share the position of the last one.
			require.Equal(t, sortKeys(session.keys[:len(session.keys)-1]), logged)
		}
	}
	require.Greater(t, reorderedCount, 10)
}

func TestTransferStartsAtTheKeysThatAnotherHasRead(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	engine, random := &Engine{config: Config{Keys: store, Network: addresslessNetwork{}}}, rand.New(rand.NewPCG(1, 1))
	all := ledger.Selection{Positions: keyspace.FullRange().Set(), UpTo: sequences[3]}
	shared := ledger.Selection{Positions: keyspace.NewPrefix(3<<29, 4).Range().Set(), UpTo: sequences[3]}
	send := func(chunk scheduler.Chunk, maxKeyCount, visitRecordCount int) [][]byte {
		session := &reorderingSession{t: t, random: random, maxKeyCount: maxKeyCount}
		_, _ = engine.sendChunk(t.Context(), session, chunk, visitRecordCount)
		return session.keys
	}
	sharedKeys := send(newChunk(shared), math.MaxInt, 0)
	require.Equal(t, selectKeys(saved, shared), sharedKeys)
	require.Equal(t, sharedKeys, send(newChunk(all), len(sharedKeys), minReorderedRecords)[:len(sharedKeys)])
}
