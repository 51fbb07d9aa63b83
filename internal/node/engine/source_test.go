package engine

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

type savedKey struct {
	key      []byte
	position keyspace.Position
	sequence ledger.Sequence
}

// openFilledStore returns a store with three commits, its keys in keyspace order, and 0 followed by the commits' sequences.
func openFilledStore(t *testing.T) (store *keystore.Store, saved []savedKey, sequences []ledger.Sequence) {
	store, err := keystore.Open("store", keystore.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	sequences = []ledger.Sequence{0}
	for commit := range 3 {
		keys := make([][]byte, 5000)
		for index := range keys {
			keys[index], err = multihash.Sum(fmt.Append(nil, commit, index), multihash.SHA2_256, -1)
			require.NoError(t, err)
		}
		require.NoError(t, store.Put(t.Context(), keys))
		sequence, _, err := store.Get(keys[0])
		require.NoError(t, err)
		sequences = append(sequences, ledger.Sequence(sequence))
		for _, key := range keys {
			saved = append(saved, savedKey{key, keyspace.Locate(key), ledger.Sequence(sequence)})
		}
	}
	slices.SortFunc(saved, func(a, b savedKey) int {
		return cmp.Or(cmp.Compare(a.position, b.position), slices.Compare(a.key, b.key))
	})
	return store, saved, sequences
}

func selectKeys(saved []savedKey, selections ...ledger.Selection) (keys [][]byte) {
	for _, k := range saved {
		if slices.ContainsFunc(selections, func(s ledger.Selection) bool {
			return s.Positions.Contains(k.position) && s.After < k.sequence && k.sequence <= s.UpTo
		}) {
			keys = append(keys, k.key)
		}
	}
	return keys
}

// generateAssignment returns the assignment of one of 100 peers whose first sharedBits bits are zero.
func generateAssignment(random *rand.Rand, sharedBits int) keyspace.Set {
	var population keyspace.Population
	for range 100 {
		population.Insert(keyspace.Position(random.Uint32() >> sharedBits))
	}
	return population.Assign(population[random.IntN(100)], keyspace.ReplicaCount)
}

func TestKeySourceReturnsExactlyTheSelectedKeys(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	engine, random := &Engine{config: Config{Keys: store}}, rand.New(rand.NewPCG(1, 1))
	for sharedBits := range 20 {
		first := ledger.Selection{Positions: generateAssignment(random, sharedBits), After: sequences[random.IntN(2)], UpTo: sequences[2]}
		second := ledger.Selection{Positions: generateAssignment(random, 0).Subtract(first.Positions), After: sequences[2], UpTo: sequences[3]}
		source := engine.newKeySource([]ledger.Selection{first, second})
		var actual [][]byte
		for after := []byte(nil); ; after = actual[len(actual)-1] {
			limit := 1 + random.IntN(500)
			keys, err := source.ReadKeys(after, limit)
			require.NoError(t, err)
			require.LessOrEqual(t, len(keys), limit)
			if len(keys) == 0 {
				break
			}
			actual = append(actual, keys...)
		}
		require.Equal(t, selectKeys(saved, first, second), actual)

		expected := selectKeys(saved, first)
		key, err := findFirstKey(store, first, keyspace.Range{First: keyspace.Locate(expected[50]) + 1, Last: keyspace.FullRange().Last})
		require.NoError(t, err)
		require.Equal(t, expected[51], key)
	}
}

func TestPositionSourceReturnsOnlySavedKeysAtItsPositions(t *testing.T) {
	store, saved, _ := openFilledStore(t)
	source := positionSource{store, []keyspace.Position{saved[3].position, saved[3].position + 1, saved[9].position, saved[20].position, saved[99].position}}
	require.NoError(t, store.Delete(t.Context(), [][]byte{saved[20].key}))
	keys, err := source.ReadKeys(nil, 2)
	require.NoError(t, err)
	require.Equal(t, [][]byte{saved[3].key, saved[9].key}, keys)
	keys, err = source.ReadKeys(saved[9].key, 2)
	require.NoError(t, err)
	require.Equal(t, [][]byte{saved[99].key}, keys)
}

// BenchmarkRepairScan reads the keys that peers gain when one joins or leaves, at 120,000 records per peer.
func BenchmarkRepairScan(b *testing.B) {
	const peerCount, keysPerPeer, holderCount = 1000, 5800, keyspace.ReplicaCount + 1
	store, err := keystore.Open(b.TempDir(), keystore.Options{})
	require.NoError(b, err)
	defer store.Close()
	random := rand.New(rand.NewPCG(1, 1))
	var population keyspace.Population
	for commit := range peerCount {
		keys := make([][]byte, keysPerPeer)
		for index := range keys {
			keys[index], _ = multihash.Sum(fmt.Append(nil, commit, index), multihash.SHA2_256, -1)
		}
		require.NoError(b, store.Put(b.Context(), keys))
		population.Insert(keyspace.Position(random.Uint32()))
	}
	engine, recordCount := &Engine{config: Config{Keys: store}}, 0
	readAll := func(positions keyspace.Set) {
		source := engine.newKeySource([]ledger.Selection{{Positions: positions, UpTo: math.MaxInt64}})
		for keys, _ := source.ReadKeys(nil, 700); len(keys) > 0; keys, _ = source.ReadKeys(keys[len(keys)-1], 700) {
			recordCount += len(keys)
		}
	}
	for b.Loop() {
		readAll(population.Assign(population[random.IntN(peerCount)], holderCount))
		departed := random.IntN(peerCount)
		remaining := slices.Delete(slices.Clone(population), departed, departed+1)
		for _, neighbor := range remaining[max(0, departed-64):min(len(remaining), departed+64)] {
			readAll(remaining.Assign(neighbor, holderCount).Subtract(population.Assign(neighbor, holderCount)))
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(recordCount), "ns/record")
}
