package catalog

import (
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// EndedDenials has, for each key, the sequence of its newest denial whose deletion is readable in either copy or in the log.
// That deletion proves the end of the denial and of all earlier ones, also where damage has lost their other deletions.
type EndedDenials map[string]base.Sequence

// AddDeletion records the deletion of row, if that is that of a denial.
func (e EndedDenials) AddDeletion(row base.Row) {
	if IsDenialRow(row) {
		key := decodeDenial(row).key
		e[key] = max(e[key], row.Sequence)
	}
}

// AddChanges calls AddDeletion for each deletion in changes.
func (e EndedDenials) AddChanges(changes memtable.SortedRun) {
	for index, change := range changes.Entries {
		if change.IsDeletion() {
			e.AddDeletion(changes.GetRow(index))
		}
	}
}

// ContainsRow reports whether row is a row of an ended denial.
func (e EndedDenials) ContainsRow(row base.Row) bool {
	return IsDenialRow(row) && row.Sequence <= e[decodeDenial(row).key]
}
