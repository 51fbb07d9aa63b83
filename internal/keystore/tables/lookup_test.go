package tables

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/durable"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/keystore/base"
)

func makeRow(index int, sequence base.Sequence) base.Row {
	return base.Row{Position: keyspace.Position(index), Sequence: sequence, Key: binary.BigEndian.AppendUint64([]byte{0x12, 8}, uint64(index))}
}

func TestLookUpReadsNewerTablesOnlyWhereNeeded(t *testing.T) {
	const rowCount = 30_000
	var readCount atomic.Int64
	root := durable.Directory{Path: "/", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))}
	store := New(root.Child("tables"), root.Child("scratch"), slog.New(slog.DiscardHandler), func() {})
	require.NoError(t, cmp.Or(store.Create(), store.Reopen()))
	defer store.Close()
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
		readCount.Store(0)
		require.NoError(t, store.LookUp([]base.Row{makeRow(index, 0)}))
		require.Equal(t, expectedReads, readCount.Load(), "row %d", index)
	}
}
