package extsort

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

func newMemorySorter(memoryBytes int) *Sorter {
	return New(Options{Directory: durable.Directory{FS: vfs.NewMem(), Path: "/scratch"}, MemoryBytes: memoryBytes})
}

// The record counts give every number of runs up to about 20. The positions include both ends of the keyspace.
func TestIteratorReturnsTheDistinctValuesOfEachPosition(t *testing.T) {
	for recordCount := 0; recordCount < 1400; recordCount += 35 {
		random, sorter := rand.New(rand.NewPCG(1, uint64(recordCount))), newMemorySorter(1<<10)
		expected, actual := map[keyspace.Position][][]byte{}, map[keyspace.Position][][]byte{}
		for range recordCount {
			position, value := keyspace.Position(random.Uint32N(256)*(math.MaxUint32/255)), []byte{byte(random.IntN(4)), 1, 2}[:1+random.IntN(3)]
			require.NoError(t, sorter.Add(position, value))
			values := append(expected[position], value)
			slices.SortFunc(values, bytes.Compare)
			expected[position] = slices.CompactFunc(values, bytes.Equal)
		}
		records, previous := sorter.Iterate(), int64(-1)
		for ; records.IsValid(); records.Next() {
			require.Greater(t, int64(records.Position), previous)
			for _, value := range records.Values {
				actual[records.Position] = append(actual[records.Position], bytes.Clone(value))
			}
			previous = int64(records.Position)
		}
		records.Close()
		require.NoError(t, records.Err())
		require.Equal(t, expected, actual, "%d records", recordCount)
	}
}

// BenchmarkIterate merges the runs of one partition in a sync of 100 million keys.
func BenchmarkIterate(b *testing.B) {
	const recordCount = 780_000
	sorter, value := newMemorySorter(256<<10), make([]byte, 35)
	for range recordCount {
		require.NoError(b, sorter.Add(keyspace.Position(rand.Uint32()), value))
	}
	for b.Loop() {
		records := sorter.Iterate()
		for records.IsValid() {
			records.Next()
		}
		records.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}
