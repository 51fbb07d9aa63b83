package keystore

import "github.com/keysweep/keysweep/internal/keyspace"

const deletionsPerGeneration = 1 << 18

// recentDeletions holds the positions of at least the latest deletionsPerGeneration deleted keys, newer generation first.
type recentDeletions [2]map[keyspace.Position]bool

func (d *recentDeletions) add(position keyspace.Position) {
	if d[0] == nil || len(d[0]) == deletionsPerGeneration {
		*d = recentDeletions{{}, d[0]}
	}
	d[0][position] = true
}

// remove reports whether d held position.
func (d *recentDeletions) remove(position keyspace.Position) bool {
	for _, generation := range d {
		if generation[position] {
			delete(generation, position)
			return true
		}
	}
	return false
}
