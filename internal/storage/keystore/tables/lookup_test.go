package tables

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

func makeRow(index int, sequence base.Sequence) base.Row {
	return base.Row{Position: keyspace.Position(100 * index), Sequence: sequence, Key: binary.BigEndian.AppendUint64([]byte{0x12, 8}, uint64(index))}
}

// openCountingStore returns an empty store, and the number of its file reads.
func openCountingStore(t *testing.T, configure func(*pebble.Options)) (*Store, *atomic.Int64) {
	readCount := new(atomic.Int64)
	root := durable.Directory{Path: "/", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))}
	store := New(base.Layout{}, root.Child("tables"), root.Child("scratch"), slog.New(slog.DiscardHandler), func() {})
	require.NoError(t, cmp.Or(store.Create(), store.open(configure)))
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store, readCount
}

func TestLookUpReadsNewerTablesOnlyWhereNeeded(t *testing.T) {
	const rowCount = 300_000
	// As in a large store, Pebble's cache does not hold the index blocks.
	store, readCount := openCountingStore(t, func(options *pebble.Options) { options.CacheSize, options.DisableAutomaticCompactions = 1, true })
	// The first table has the even rows. The second has the odd ones, deletes row 0 and saves row 2 again.
	for sequence := base.Sequence(1); sequence <= 2; sequence++ {
		require.NoError(t, store.Ingest(func(writer *Writer) (err error) {
			first := 0
			if sequence == 2 {
				first, err = 3, cmp.Or(writer.WriteKey(makeRow(0, 0), 1), writer.WriteKey(makeRow(2, 2), 1))
			}
			for index := first; index < rowCount; index += 2 {
				err = cmp.Or(err, writer.WriteKey(makeRow(index, sequence), 0))
			}
			return err
		}))
	}
	// Row 1 was never written.
	rows := []base.Row{makeRow(0, 9), makeRow(1, 9), makeRow(2, 9), makeRow(3, 9), makeRow(4, 9)}
	require.NoError(t, store.LookUp(rows))
	require.Equal(t, []base.Row{makeRow(0, 0), makeRow(1, 0), makeRow(2, 2), makeRow(3, 2), makeRow(4, 1)}, rows)

	for index, expectedReads := range map[int]int64{rowCount / 3: 1, rowCount*2/3 + 1: 2} {
		require.NoError(t, store.LookUp([]base.Row{makeRow(index, 0)}))
		readCount.Store(0)
		require.NoError(t, store.LookUp([]base.Row{makeRow(index, 0)}))
		require.Equal(t, expectedReads, readCount.Load(), "row %d", index)
	}
}

// The tables have two index levels, keys that share a position across blocks, and rows that snapshots preserve. Compactions run meanwhile.
func TestLookUpAndScanMatchModel(t *testing.T) {
	const rowCount, keysPerPosition = 80_000, 3
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 0))
		store, _ := openCountingStore(t, func(options *pebble.Options) { options.DisableAutomaticCompactions = seed == 0 })
		model := make([]base.Row, rowCount)
		for index := range model {
			model[index] = makeRow(index, 0)
			model[index].Position = keyspace.Position(index / keysPerPosition * 7)
		}
		for round := range 10 {
			// Sequences of different lengths do not sort as their rows do.
			sequence, stride := base.Sequence(1+round*round*50), 1+round%4*round*40
			require.NoError(t, store.Ingest(func(writer *Writer) error {
				err := writer.WriteHeader(0, new(Header))
				for index := 0; index < rowCount; index += 1 + random.IntN(stride) {
					replaced := model[index].Sequence
					model[index].Sequence = sequence * base.Sequence(min(random.IntN(4), 1))
					err = cmp.Or(err, writer.WriteKey(model[index], replaced))
				}
				return err
			}))
			if round == 3 {
				_, err := store.NewSnapshot()
				require.NoError(t, err)
			}
			if round == 6 {
				require.NoError(t, store.Compact(0))
			}
			var expected, actual []base.Row
			for index := 0; index < rowCount; index += 1 + random.IntN(20) {
				expected, actual = append(expected, model[index]), append(actual, base.Row{Position: model[index].Position, Key: model[index].Key})
			}
			require.NoError(t, store.LookUp(actual))
			for index, row := range expected {
				require.Equal(t, row.Sequence, actual[index].Sequence, "seed %d, round %d, key %x", seed, round, row.Key)
			}
			first := keyspace.Position(random.IntN(rowCount * 2))
			requireScanMatches(t, store, model, Query{Range: store.layout.GetRange(0), Limit: 1000})
			requireScanMatches(t, store, model, Query{Range: keyspace.Range{First: first, Last: first + 9000}, Limit: 1 + random.IntN(9)})
			requireScanMatches(t, store, model, Query{Range: store.layout.GetRange(0), After: sequence - base.Sequence(random.IntN(int(sequence))) - 1, Limit: 20})
		}
	}
}

// requireScanMatches checks the direct decoder and the iterator each by itself, because ReadRows would hide an error of the first.
func requireScanMatches(t *testing.T, store *Store, model []base.Row, query Query) {
	expected := slices.DeleteFunc(slices.Clone(model), func(row base.Row) bool { return !query.Range.Contains(row.Position) || row.Sequence <= query.After })
	for _, isDirect := range []bool{true, false} {
		actual := []base.Row{}
		for rest := query; rest.Range.First <= rest.Range.Last; {
			var rows memtable.SortedRun
			tables, err := store.partitions[0].listTables(store.db, store.directory, 0)
			require.NoError(t, err)
			var last keyspace.Position
			if !isDirect {
				last, err = store.iterateRows(store.db, rest, &rows)
			} else if last, err = decodeTables(tables, rest, &rows); errors.Is(err, ErrClosed) || errors.Is(err, os.ErrNotExist) {
				continue // A compaction has replaced a table.
			}
			require.NoError(t, err)
			for index := range rows.Len() {
				actual = append(actual, rows.GetRow(index))
			}
			rest.Range.First = last + 1
		}
		require.True(t, reflect.DeepEqual(expected, actual), "direct %t, query %+v: expected %d rows, read %d", isDirect, query, len(expected), len(actual))
	}
}

func TestCompactionClosesTheTablesOfLookups(t *testing.T) {
	store, _ := openCountingStore(t, func(*pebble.Options) {})
	for sequence := base.Sequence(1); sequence <= 2; sequence++ {
		require.NoError(t, store.Ingest(func(writer *Writer) error { return writer.WriteKey(makeRow(1, sequence), sequence-1) }))
	}
	require.NoError(t, store.LookUp([]base.Row{makeRow(1, 0)}))
	tables := store.partitions[0].getCached()
	require.NotNil(t, tables[0].file)
	require.NoError(t, store.Compact(0))
	require.True(t, tables[0].isClosed.Load())
}
