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

// RowScanner visits the rows of one copy of the denials. It may visit other rows too.
type RowScanner func(visit func(base.Row) error) error

// AddRevived records the denials of the copy damaged that the copy intact lacks. A compaction may have dropped the deletions that ended them.
func (e EndedDenials) AddRevived(damaged, intact RowScanner) error {
	current := map[denial]bool{}
	if err := intact(func(row base.Row) error {
		if IsDenialRow(row) {
			current[decodeDenial(row)] = true
		}
		return nil
	}); err != nil {
		return err
	}
	return damaged(func(row base.Row) error {
		if IsDenialRow(row) && !current[decodeDenial(row)] {
			e.AddDeletion(row)
		}
		return nil
	})
}

// ContainsRow reports whether row is a row of an ended denial.
func (e EndedDenials) ContainsRow(row base.Row) bool {
	return IsDenialRow(row) && row.Sequence <= e[decodeDenial(row).key]
}
