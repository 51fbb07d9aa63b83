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

// countingReader counts the scans of a KeyReader, and the keys of their batches.
type countingReader struct {
	KeyReader
	scanCount, keyCount int
}

func (r *countingReader) ScanUpTo(keyRange keyspace.Range, after, upTo keystore.Sequence, yield func(), visit func(keystore.Batch) bool) error {
	r.scanCount++
	return r.KeyReader.ScanUpTo(keyRange, after, upTo, yield, func(page keystore.Batch) bool {
		r.keyCount += page.Len()
		return visit(page)
	})
}

func readAllKeys(t testing.TB, source *keySource, limit int) (all [][]byte) {
	for after := []byte(nil); ; after = all[len(all)-1] {
		keys, err := source.ReadKeys(after, limit)
		require.NoError(t, err)
		if len(keys) == 0 {
			return all
		}
		all = append(all, keys...)
	}
}

func TestRepairBesideNewKeysReadsOldKeysOnlyInItsRange(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	repaired := keyspace.NewPrefix(1<<31, 4).Range().Set()
	selections := []ledger.Selection{
		{Positions: repaired, UpTo: sequences[3]},
		{Positions: keyspace.FullRange().Set().Subtract(repaired), After: sequences[2], UpTo: sequences[3]},
	}
	reader := &countingReader{KeyReader: store}
	expected := selectKeys(saved, selections...)
	require.Equal(t, expected, readAllKeys(t, (&Engine{config: Config{Keys: reader}}).newKeySource(selections), len(saved)))
	// The last ReadKeys reads the position of the last key again.
	require.Equal(t, len(expected)+1, reader.keyCount)
}

func TestInterleavedSelectionsNeedFewScans(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	var oddPositions keyspace.Set
	require.NoError(t, oddPositions.UnmarshalText([]byte("1f2021"))) // Bit 31, an empty leaf and a full leaf.
	selections := []ledger.Selection{
		{Positions: oddPositions, UpTo: sequences[3]},
		{Positions: keyspace.FullRange().Set().Subtract(oddPositions), After: sequences[2], UpTo: sequences[3]},
	}
	reader := &countingReader{KeyReader: store}
	require.Equal(t, selectKeys(saved, selections...), readAllKeys(t, (&Engine{config: Config{Keys: reader}}).newKeySource(selections), len(saved)))
	require.Equal(t, 2, reader.scanCount)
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

// benchmarkNetwork is a store with 120,000 records for each peer of population.
type benchmarkNetwork struct {
	store      *keystore.Store
	population keyspace.Population
	random     *rand.Rand
}

const benchmarkPeerCount = 1000

func openBenchmarkNetwork(b *testing.B) *benchmarkNetwork {
	store, err := keystore.Open(b.TempDir(), keystore.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	n := &benchmarkNetwork{store: store, random: rand.New(rand.NewPCG(1, 1))}
	for commit := range benchmarkPeerCount {
		n.saveKeys(b, commit, 5800)
		n.population.Insert(keyspace.Position(n.random.Uint32()))
	}
	return n
}

// saveKeys returns the sequence of the new keys.
func (n *benchmarkNetwork) saveKeys(b *testing.B, commit, keyCount int) ledger.Sequence {
	keys := make([][]byte, keyCount)
	for index := range keys {
		keys[index], _ = multihash.Sum(fmt.Append(nil, commit, index), multihash.SHA2_256, -1)
	}
	require.NoError(b, n.store.Put(b.Context(), keys))
	sequence, _, err := n.store.Get(keys[0])
	require.NoError(b, err)
	return ledger.Sequence(sequence)
}

// visitNeighbors calls visit with the assignments of the neighbors of a random peer, before and after its departure.
func (n *benchmarkNetwork) visitNeighbors(visit func(before, after keyspace.Set)) {
	departed := n.random.IntN(benchmarkPeerCount)
	remaining := slices.Delete(slices.Clone(n.population), departed, departed+1)
	for _, neighbor := range remaining[max(0, departed-64):min(len(remaining), departed+64)] {
		visit(n.population.Assign(neighbor, keyspace.ReplicaCount+1), remaining.Assign(neighbor, keyspace.ReplicaCount+1))
	}
}

func (n *benchmarkNetwork) countKeys(selections ...ledger.Selection) (keyCount int) {
	source := (&Engine{config: Config{Keys: n.store}}).newKeySource(selections)
	for keys, _ := source.ReadKeys(nil, 700); len(keys) > 0; keys, _ = source.ReadKeys(keys[len(keys)-1], 700) {
		keyCount += len(keys)
	}
	return keyCount
}

// BenchmarkRepairScan reads the keys that peers gain when one joins or leaves.
func BenchmarkRepairScan(b *testing.B) {
	n, recordCount := openBenchmarkNetwork(b), 0
	for b.Loop() {
		joined := n.population.Assign(n.population[n.random.IntN(benchmarkPeerCount)], keyspace.ReplicaCount+1)
		recordCount += n.countKeys(ledger.Selection{Positions: joined, UpTo: math.MaxInt64})
		n.visitNeighbors(func(before, after keyspace.Set) {
			recordCount += n.countKeys(ledger.Selection{Positions: after.Subtract(before), UpTo: math.MaxInt64})
		})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(recordCount), "ns/record")
}

// BenchmarkBurstScan reads 1.6% new keys, together with the keys that peers gain when one leaves.
func BenchmarkBurstScan(b *testing.B) {
	n, recordCount := openBenchmarkNetwork(b), 0
	sequence := n.saveKeys(b, benchmarkPeerCount, 93_000)
	for b.Loop() {
		n.visitNeighbors(func(before, after keyspace.Set) {
			if gained := after.Subtract(before); !gained.IsEmpty() {
				recordCount += n.countKeys(ledger.Selection{Positions: gained, UpTo: sequence}, ledger.Selection{Positions: before, After: sequence - 1, UpTo: sequence})
			}
		})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(recordCount), "ns/record")
}
