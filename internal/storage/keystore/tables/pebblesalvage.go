package tables

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// minProbeStep is well below the positions that one block spans in a store of billions of keys.
	minProbeStep = 64
	// endOfKeyspace follows all positions.
	endOfKeyspace = 1 << keyspace.PositionBits
)

// failureCache is a file that does not repeat a failed read. A gap takes about 100 probes, and a failing read can take seconds.
type failureCache struct {
	vfs.File
	failures map[int64]error
}

func (f *failureCache) ReadAt(block []byte, offset int64) (size int, err error) {
	if f.failures[offset] == nil {
		if size, err = f.File.ReadAt(block, offset); err != nil {
			f.failures[offset] = err
		}
	}
	return size, f.failures[offset]
}

// appendPebbleRows is appendBlock for a Pebble table. offset is the next position to read.
func (w *blockWalker) appendPebbleRows(rows *memtable.SortedRun) (hasMore bool, err error) {
	readFrom := func(first int64, limit int, rows *memtable.SortedRun) (keyspace.Position, error) {
		return w.table.appendPebbleRows(rowFilter{keyRange: keyspace.Range{First: keyspace.Position(first), Last: math.MaxUint32}, includesCatalog: true}, limit, rows)
	}
	last, err := readFrom(w.offset, pebbleBatchRows, rows)
	rows.SortEntries()
	if w.recordRows(rows); err == nil {
		w.offset = int64(last) + 1
	} else if w.salvage.isSkippable(err) {
		w.isInGap, err = true, nil
		w.offset = findReadable(max(w.offset, int64(w.position)), func(position int64) bool {
			if position >= endOfKeyspace || err != nil {
				return true
			}
			var probed memtable.SortedRun
			_, probeErr := readFrom(position, 0, &probed)
			if probeErr != nil && !w.salvage.isSkippable(probeErr) {
				err = probeErr
			}
			return probeErr == nil
		})
	}
	if w.offset >= endOfKeyspace && w.isInGap {
		w.addGap(math.MaxUint32)
	}
	return w.offset < endOfKeyspace, err
}

// findReadable returns the first position after start for which canSeek is true. A seek fails exactly if it ends in an
// unreadable block, so it probes at growing distances and then bisects. The growth is slow so that it rarely passes a readable block.
func findReadable(start int64, canSeek func(position int64) bool) int64 {
	failed, readable := start, start+1
	for !canSeek(readable) {
		failed, readable = readable, readable+minProbeStep+(readable-start)/2
	}
	for readable-failed > 1 {
		if middle := (failed + readable) / 2; canSeek(middle) {
			readable = middle
		} else {
			failed = middle
		}
	}
	return readable
}
