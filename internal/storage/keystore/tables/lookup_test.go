package tables

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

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

func openStore(t *testing.T, fs vfs.FS) *Store {
	root := durable.Directory{Path: "/", FS: fs}
	store := New(Config{Directory: root.Child("tables"), Scratch: root.Child("scratch"), Logger: slog.New(slog.DiscardHandler), Notify: func() {}})
	if _, err := fs.Stat("/tables"); err != nil {
		require.NoError(t, store.Create(nil))
	}
	require.NoError(t, cmp.Or(store.Open(), store.RemoveOrphans()))
	t.Cleanup(store.Close)
	return store
}

// runDueMerges returns the first error of a merge.
func runDueMerges(t *testing.T, store *Store) error {
	for {
		merge, _ := store.StartMerge(math.MaxInt64)
		if merge == nil {
			return nil
		} else if err := merge.Run(t.Context()); err != nil {
			return err
		}
	}
}

func TestLookUpReadsNewerTablesOnlyWhereNeeded(t *testing.T) {
	const rowCount = 300_000
	var readCount atomic.Int64
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})))
	// The first table has the even rows. The second has the odd ones, deletes row 0 and saves row 2 again.
	for sequence := base.Sequence(1); sequence <= 2; sequence++ {
		require.NoError(t, store.Ingest(0, new(Header), func(writer *Writer) (err error) {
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

// The tables have keys that share a position, some across many blocks. The second seed merges them, and a snapshot must outlast that.
func TestLookUpAndScanMatchModel(t *testing.T) {
	const rowCount, keysPerPosition = 80_000, 3
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := openStore(t, vfs.NewMem())
		var snapshot *Snapshot
		var snapshotModel []base.Row
		model := make([]base.Row, rowCount)
		for index := range model {
			model[index] = makeRow(index, 0)
			model[index].Position = keyspace.Position(max(index-3000*min(index/20_000, 1), min(index, 20_000)) / keysPerPosition * 7)
		}
		for round := range 10 {
			sequence, stride := base.Sequence(1+round*round*50), 1+round%4*round*40
			require.NoError(t, store.Ingest(0, new(Header), func(writer *Writer) (err error) {
				for index := 0; index < rowCount; index += 1 + random.IntN(stride) {
					replaced := model[index].Sequence
					model[index].Sequence = sequence * base.Sequence(min(random.IntN(4), 1))
					err = cmp.Or(err, writer.WriteKey(model[index], replaced))
				}
				return err
			}))
			if round == 3 {
				var err error
				snapshot, err = store.NewSnapshot()
				require.NoError(t, err)
				snapshotModel = slices.Clone(model)
			}
			if seed == 1 {
				require.NoError(t, runDueMerges(t, store))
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
			requireScanMatches(t, store, model, Query{Range: store.config.Layout.GetRange(0), Limit: 1000})
			requireScanMatches(t, store, model, Query{Range: keyspace.Range{First: first, Last: first + 9000}, Limit: 1 + random.IntN(9)})
			requireScanMatches(t, store, model, Query{Range: store.config.Layout.GetRange(0), After: sequence - base.Sequence(random.IntN(int(sequence))) - 1, Limit: 20})
		}
		requireScanMatches(t, store, snapshotModel, Query{Range: store.config.Layout.GetRange(0), Limit: 1000, Snapshot: snapshot})
		snapshot.Close()
		names, err := store.directory.FS.List(store.directory.Path)
		require.NoError(t, err)
		require.Len(t, names, len(store.ListFiles())+1, "only the manifest and its tables remain")
		require.Equal(t, seed == 1, len(store.ListFiles()) < 10)
	}
}

// requireScanMatches checks the scan, and the cursors that the catalog uses.
func requireScanMatches(t *testing.T, store *Store, model []base.Row, query Query) {
	expected := slices.DeleteFunc(slices.Clone(model), func(row base.Row) bool { return !query.Range.Contains(row.Position) || row.Sequence <= query.After })
	scanned, visited := []base.Row{}, []base.Row{}
	appendRow := func(rows []base.Row, row base.Row) []base.Row {
		row.Key = slices.Clone(row.Key)
		return append(rows, row)
	}
	require.NoError(t, store.Scan(query, func(rows memtable.SortedRun) error {
		for index := range rows.Len() {
			scanned = appendRow(scanned, rows.GetRow(index))
		}
		return nil
	}))
	current, err := store.acquireVersion(0, query.Snapshot)
	require.NoError(t, err)
	defer current.release()
	require.NoError(t, visitLiveRows(current.tables, base.Row{Position: query.Range.First}, base.Row{Position: query.Range.Last}, func(row base.Row) bool {
		if row.Sequence > query.After {
			visited = appendRow(visited, row)
		}
		return true
	}))
	require.True(t, reflect.DeepEqual(expected, scanned) && reflect.DeepEqual(expected, visited), "query %+v: expected %d rows, scanned %d, visited %d", query, len(expected), len(scanned), len(visited))
}
