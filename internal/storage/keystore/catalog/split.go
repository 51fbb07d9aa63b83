package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// HasKeyPosition reports whether row is a key, or a catalog row that has the position of its key.
func HasKeyPosition(row []byte) bool { return !base.IsCatalogRow(row) || isHolderRow(row) }

// ScopeFilter converts the rows of a keystore to those of a keystore with a part of its scope. It is for one goroutine.
//
// The result has every record and every chunk, also if none of their keys is in the scope, so IDs and chunk indexes stay valid.
// A row that has no key's position stays in the partition of the same index.
type ScopeFilter struct {
	scope  keyspace.Prefix
	layout base.Layout
	// keyCounts has the keys that the converted chunks of each manifest list, unless that is 0.
	keyCounts map[ID]uint64
}

// NewScopeFilter returns a filter that has seen no row.
func NewScopeFilter(scope keyspace.Prefix) *ScopeFilter {
	return &ScopeFilter{scope: scope, layout: base.NewLayout(scope), keyCounts: map[ID]uint64{}}
}

// AppendRows appends the converted rows to result, in their order. rows is a part of the stored rows, of which
// the records come last, or the changes of the next commit, whose number is commit. commit is 0 for stored rows.
func (f *ScopeFilter) AppendRows(result *memtable.SortedRun, rows memtable.SortedRun, commit base.Sequence) error {
	// A commit that extends a manifest also replaces its record, and the row that it deletes has the earlier count.
	earlierCounts := map[ID]uint64{}
	for index, e := range rows.Entries {
		if e.IsCatalogRow() && !e.IsDeletion() && rows.Key(index)[1] == manifestRow {
			_, manifest, keyCount := f.convertChunk(rows.GetRow(index))
			if _, isSaved := earlierCounts[manifest]; !isSaved {
				earlierCounts[manifest] = f.keyCounts[manifest]
			}
			if keyCount > 0 {
				f.keyCounts[manifest] += keyCount
			}
		}
	}
	for index, e := range rows.Entries {
		row, isKept := rows.GetRow(index), true
		if HasKeyPosition(row.Key) {
			if f.scope.Contains(row.Position) {
				result.AppendRow(row, e.IsDeletion())
			}
			continue
		}
		switch kind := row.Key[1]; kind {
		case manifestRow:
			row, _, _ = f.convertChunk(row)
		case datasetRow, stagedRow:
			converted := decodeRecord(row)
			earlierCount, isExtended := earlierCounts[converted.manifest]
			if converted.keyCount = f.keyCounts[converted.manifest]; isExtended && row.Sequence < commit {
				converted.keyCount = earlierCount
			}
			row = converted.encodeRow()
		case denialRow, listedDenialRow:
			isKept = f.scope.Contains(decodeDenial(row).locateKey())
		case homeRow:
			isKept = f.scope.Contains(LocateHome(decodeHomeRecord(row).Name))
		case garbageRow, decisionRow, logIndexRow, receiptRow:
			// The key count of garbage is only an upper bound.
		default:
			return fmt.Errorf("cannot split a catalog row of kind %d", kind)
		}
		if isKept {
			result.AppendRow(row, e.IsDeletion())
		}
	}
	return nil
}

// convertChunk returns a manifestRow without the keys outside the scope, and how many keys remain.
func (f *ScopeFilter) convertChunk(row base.Row) (converted base.Row, manifest ID, keyCount uint64) {
	fields := fieldReader(row.Key[2:])
	manifest = ID(fields.cutInteger())
	converted.Sequence = row.Sequence
	converted.Position, converted.Key = locateChunk(f.layout, manifest, fields.cutInteger())
	// See appendChunkKeys for the two formats.
	entrySize, kindSize := 4, len(fields)%2
	if kindSize > 0 {
		entrySize = keyIDSize
	}
	converted.Key = append(converted.Key, fields[:kindSize]...)
	for entry := range slices.Chunk(fields[kindSize:], entrySize) {
		if f.scope.Contains(keyspace.Position(binary.BigEndian.Uint32(entry))) {
			converted.Key, keyCount = append(converted.Key, entry...), keyCount+1
		}
	}
	return converted, manifest, keyCount
}
