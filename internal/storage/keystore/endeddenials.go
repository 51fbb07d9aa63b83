package keystore

import (
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// endedDenials has, for each key, the sequence of its newest denial whose deletion is readable in either copy or in the log.
// That deletion proves the end of the denial and of all earlier ones, also where damage has lost their other deletions.
type endedDenials map[string]Sequence

func isDenialRow(row base.Row) bool { return base.IsCatalogRow(row.Key) && row.Key[1] == denialRow }

// addDeletion records the deletion of row, if that is a denialRow.
func (e endedDenials) addDeletion(row base.Row) {
	if isDenialRow(row) {
		key := decodeDenial(row).key
		e[key] = max(e[key], row.Sequence)
	}
}

// addChanges calls addDeletion for each deletion in changes.
func (e endedDenials) addChanges(changes memtable.SortedRun) {
	for index, change := range changes.Entries {
		if change.IsDeletion() {
			e.addDeletion(changes.GetRow(index))
		}
	}
}

// containsRow reports whether row is the denialRow of an ended denial.
func (e endedDenials) containsRow(row base.Row) bool {
	return isDenialRow(row) && row.Sequence <= e[decodeDenial(row).key]
}
