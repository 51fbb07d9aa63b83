package keystore

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// design is one way to deduplicate keys and to list the new ones.
type design struct {
	put func(keys [][]byte, sequence Sequence)
	// countKeys counts the keys of a range in one shard with a sequence above after.
	countKeys func(keyRange keyspace.Range, after Sequence) int
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// oldestValue is a merge operator that keeps a key's first sequence.
type oldestValue struct{ value []byte }

func (*oldestValue) MergeNewer([]byte) error { return nil }
func (o *oldestValue) MergeOlder(value []byte) error {
	o.value = append(o.value[:0], value...)
	return nil
}
func (o *oldestValue) Finish(bool) ([]byte, io.Closer, error) { return o.value, nil, nil }

func openPlainPebble(b *testing.B, usesBloom bool) *pebble.DB {
	options := newPebbleOptions(vfs.Default)
	options.Logger = quietLogger{pebble.DefaultLogger}
	options.DisableWAL, options.MemTableSize, options.CacheSize = false, 64<<20, 160<<20
	options.BlockPropertyCollectors, options.Experimental.SpanPolicyFunc = nil, nil
	options.Merger = &pebble.Merger{Name: "oldest", Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		return &oldestValue{append([]byte(nil), value...)}, nil
	}}
	for level := 0; usesBloom && level < len(options.Levels); level++ {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	db, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	return db
}

func writePlainRows(b *testing.B, db *pebble.DB, keys [][]byte, write func(batch *pebble.Batch, row []byte) error) {
	located, err := locateKeys(keys)
	batch := db.NewBatch()
	var row []byte
	for index := 0; index < located.Len() && err == nil; index++ {
		row = append(appendRowPrefix(row[:0], located.Position(index)), located.Key(index)...)
		err = write(batch, row)
	}
	require.NoError(b, err)
	require.NoError(b, batch.Commit(pebble.Sync))
}

func countPlainRows(b *testing.B, db *pebble.DB, prefix []byte, keyRange keyspace.Range, after Sequence) (count int) {
	prefix = prefix[:len(prefix):len(prefix)]
	rows, err := db.NewIter(&pebble.IterOptions{LowerBound: appendRowPrefix(prefix, keyRange.First), UpperBound: append(appendRowPrefix(prefix, keyRange.Last), 0xff)})
	require.NoError(b, err)
	for valid := rows.First(); valid; valid = rows.Next() {
		if Sequence(binary.BigEndian.Uint32(rows.Value())) > after {
			count++
		}
	}
	require.NoError(b, rows.Close())
	return count
}

func encodeSequence(sequence Sequence) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(sequence))
}

// newDeferredMerge writes without a check, and lets reads and compactions keep the first sequence.
func newDeferredMerge(b *testing.B) design {
	db := openPlainPebble(b, false)
	return design{func(keys [][]byte, sequence Sequence) {
		value := encodeSequence(sequence)
		writePlainRows(b, db, keys, func(batch *pebble.Batch, row []byte) error { return batch.Merge(row, value, nil) })
	}, func(keyRange keyspace.Range, after Sequence) int { return countPlainRows(b, db, nil, keyRange, after) }}
}

// newPebbleGet checks each key with Get, behind Pebble's own Bloom filters.
func newPebbleGet(b *testing.B) design {
	db := openPlainPebble(b, true)
	return design{func(keys [][]byte, sequence Sequence) {
		value := encodeSequence(sequence)
		writePlainRows(b, db, keys, func(batch *pebble.Batch, row []byte) error {
			if _, closer, err := db.Get(row); err == nil {
				return closer.Close()
			}
			return batch.Set(row, value, nil)
		})
	}, func(keyRange keyspace.Range, after Sequence) int { return countPlainRows(b, db, nil, keyRange, after) }}
}

func describeStore(b *testing.B, store *Store) design {
	return design{func(keys [][]byte, _ Sequence) { require.NoError(b, store.Put(b.Context(), keys)) },
		func(keyRange keyspace.Range, after Sequence) (count int) {
			store.cache = &pageCache{capacity: store.limits.cacheBytes}
			require.NoError(b, store.Scan(keyRange, after, func(page Page) bool { count += page.Len(); return true }))
			return count
		}}
}

// newSeparateIndex adds to the store an index of (epoch, position, key). It is
// told which keys are new, and never trims old epochs, both in its favour.
func newSeparateIndex(b *testing.B) design {
	const epochCommits = 100
	main, db, latest := describeStore(b, openDiskStore(b)), openPlainPebble(b, false), Sequence(0)
	return design{func(keys [][]byte, sequence Sequence) {
		main.put(keys, sequence)
		latest = sequence
		prefix, value := append(make([]byte, 0, 64), encodeSequence(sequence/epochCommits)...), encodeSequence(sequence)
		writePlainRows(b, db, keys[:benchmarkBatchSize], func(batch *pebble.Batch, row []byte) error { return batch.Set(append(prefix, row...), value, nil) })
	}, func(keyRange keyspace.Range, after Sequence) (count int) {
		for epoch := after / epochCommits; epoch <= latest/epochCommits; epoch++ {
			count += countPlainRows(b, db, encodeSequence(epoch), keyRange, after)
		}
		return count
	}}
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDesigns ingests 12 million keys with 5% Zipf-distributed repeats, and then lists
// the keys of the last 1 s and 60 s at 40,000 keys/s in a 10-bit prefix. Run it with -benchtime 1x.
func BenchmarkDesigns(b *testing.B) {
	const commitCount = 3000
	for _, candidate := range []struct {
		name string
		open func(*testing.B) design
	}{
		{"store", func(b *testing.B) design { return describeStore(b, openDiskStore(b)) }},
		{"deferred_merge", newDeferredMerge},
		{"pebble_get", newPebbleGet},
		{"separate_index", newSeparateIndex},
	} {
		b.Run(candidate.name, func(b *testing.B) {
			subject, start := candidate.open(b), measureCPUTime()
			random := rand.New(rand.NewPCG(1, 1))
			for commit := range commitCount {
				keys := makeKeys(commit*benchmarkBatchSize, benchmarkBatchSize)
				repeats := rand.NewZipf(random, 1.1, 1, uint64(commit*benchmarkBatchSize))
				for range benchmarkBatchSize / 20 {
					keys = append(keys, makeKey(int(repeats.Uint64())))
				}
				subject.put(keys, Sequence(commit+1))
			}
			b.ReportMetric(float64(measureCPUTime()-start)/(commitCount*benchmarkBatchSize), "put-cpu-ns/key")
			for unit, recentCommits := range map[string]int{"list-1s-cpu-us": 10, "list-60s-cpu-us": 600} {
				start, count := measureCPUTime(), 0
				for _, prefix := range random.Perm(1024) {
					count += subject.countKeys(keyspace.NewPrefix(keyspace.Position(prefix)<<22, 10).Range(), Sequence(commitCount-recentCommits))
				}
				require.Equal(b, recentCommits*benchmarkBatchSize, count)
				b.ReportMetric(float64((measureCPUTime()-start).Microseconds())/1024, unit)
			}
		})
	}
}
