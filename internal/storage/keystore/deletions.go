package keystore

import "github.com/keysweep/keysweep/internal/keyspace"

const deletionsPerGeneration = 1 << 16

// Deletion describes a deleted key.
type Deletion struct {
	Position keyspace.Position
	// SavedBy and DeletedBy are the commits that saved and deleted the key.
	SavedBy, DeletedBy Sequence
}

// recentDeletions holds at least the latest deletionsPerGeneration deletions since Open, newer generation first.
type recentDeletions [2]map[keyspace.Position]Deletion

func (d *recentDeletions) add(deletion Deletion) {
	if d[0] == nil || len(d[0]) == deletionsPerGeneration {
		*d = recentDeletions{{}, d[0]}
	}
	d[0][deletion.Position] = deletion
}

// remove removes and returns the deletion at position.
func (d *recentDeletions) remove(position keyspace.Position) (Deletion, bool) {
	for _, generation := range d {
		if deletion, found := generation[position]; found {
			delete(generation, position)
			return deletion, true
		}
	}
	return Deletion{}, false
}
