package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

var errStreamReset = errors.New("stream reset")

// recordingSession acknowledges up to maxKeyCount keys, one at a time, and then fails. If rewinds is set, it reads ahead and rewinds before each.
type recordingSession struct {
	transport.Session
	maxKeyCount int
	rewinds     bool
	keys        [][]byte
}

func (s *recordingSession) Announce(_ context.Context, source transport.KeySource) error {
	for after := []byte(nil); len(s.keys) < s.maxKeyCount; {
		if s.rewinds {
			if _, err := source.ReadKeys(after, 5); err != nil {
				return err
			}
		}
		keys, err := source.ReadKeys(after, 1)
		if len(keys) == 0 {
			return err
		}
		after = keys[0]
		s.keys = append(s.keys, after)
		source.Acknowledge(after, 1)
	}
	return errStreamReset
}

type addresslessNetwork struct{ transport.Network }

func (addresslessNetwork) Addrs() []multiaddr.Multiaddr { return nil }

func newChunk(selection ledger.Selection) scheduler.Chunk {
	return scheduler.Chunk{Positions: selection.Positions, Selections: []ledger.Selection{selection}, TimeLimit: time.Hour}
}

func TestChunkEndsAtItsLimitAndProgressNeverOverstates(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	selection := ledger.Selection{Positions: keyspace.NewPrefix(1<<28, 6).Range().Set(), After: sequences[1], UpTo: sequences[2]}
	allKeys := selectKeys(saved, selection)
	for name, test := range map[string]struct {
		keyLimit                     scheduler.KeyLimit
		timeLimit                    time.Duration
		maxKeyCount                  int
		expectedSent, expectedLogged int
	}{
		"complete":              {0, time.Hour, math.MaxInt, len(allKeys), len(allKeys)},
		"key limit":             {30, time.Hour, math.MaxInt, 30, 30},
		"key limit at the end":  {scheduler.KeyLimit(len(allKeys)), time.Hour, math.MaxInt, len(allKeys), len(allKeys)},
		"time limit has passed": {0, 0, math.MaxInt, 1, 1},
		"reset at once":         {0, time.Hour, 0, 0, 0},
		// Further keys may share the position of the last one.
		"reset": {0, time.Hour, 30, 30, 29},
	} {
		for _, rewinds := range []bool{false, true} {
			chunk, session := newChunk(selection), &recordingSession{maxKeyCount: test.maxKeyCount, rewinds: rewinds}
			chunk.KeyLimit, chunk.TimeLimit = test.keyLimit, test.timeLimit
			progress, err := (&Engine{config: Config{Keys: store, Network: addresslessNetwork{}}}).sendChunk(t.Context(), session, chunk, 0)
			require.Equal(t, test.maxKeyCount < len(allKeys), errors.Is(err, errStreamReset), name)
			require.ElementsMatch(t, allKeys[:test.expectedSent], session.keys, name)
			require.Equal(t, test.expectedSent, progress.RecordCount, name)
			logged := selectKeys(saved, ledger.Selection{Positions: progress.Positions, After: selection.After, UpTo: selection.UpTo})
			require.ElementsMatch(t, allKeys[:test.expectedLogged], logged, name)
			require.Equal(t, test.expectedLogged == len(allKeys), progress.Positions == chunk.Positions, name)
		}
	}
}

// findCollidingKeys returns two keys with one position.
func findCollidingKeys(t *testing.T) [][]byte {
	keys := map[keyspace.Position][]byte{}
	for index := 0; ; index++ {
		key, err := multihash.Sum(fmt.Append(nil, index), multihash.SHA2_256, -1)
		require.NoError(t, err)
		if other, isFound := keys[keyspace.Locate(key)]; isFound {
			return [][]byte{other, key}
		}
		keys[keyspace.Locate(key)] = key
	}
}

func TestChunkNeverEndsInsideAPosition(t *testing.T) {
	store, _, sequences := openFilledStore(t)
	keys := findCollidingKeys(t)
	require.NoError(t, store.Put(t.Context(), keys))
	position, engine := keyspace.Locate(keys[0]), &Engine{config: Config{Keys: store, Network: addresslessNetwork{}}}
	rangeChunk := newChunk(ledger.Selection{Positions: keyspace.Range{First: position, Last: math.MaxUint32}.Set(), UpTo: sequences[3] + 1})
	laneChunk := scheduler.Chunk{Positions: rangeChunk.Positions, KeyPositions: []keyspace.Position{position}}
	for _, chunk := range []scheduler.Chunk{rangeChunk, laneChunk} {
		chunk.KeyLimit = 1
		session := &recordingSession{maxKeyCount: math.MaxInt}
		progress, err := engine.sendChunk(t.Context(), session, chunk, 0)
		require.NoError(t, err)
		require.ElementsMatch(t, keys, session.keys)
		require.True(t, progress.Positions.Contains(position))

		progress, err = engine.sendChunk(t.Context(), &recordingSession{maxKeyCount: 1}, chunk, 0)
		require.ErrorIs(t, err, errStreamReset)
		require.False(t, progress.Positions.Contains(position))
	}
}
