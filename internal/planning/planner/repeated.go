package planner

import "github.com/keysweep/keysweep/internal/keyspace"

// repeatedKeysPerGeneration bounds each of the two maps of repeatedKeys.
const repeatedKeysPerGeneration = 1 << 16

// repeatedKeys holds the positions of the latest keys that were resent or saved again. The ledger takes them for new, but peers may have them on disk.
type repeatedKeys struct {
	current, previous map[keyspace.Position]bool
}

func (r *repeatedKeys) add(position keyspace.Position) {
	if r.current == nil || len(r.current) == repeatedKeysPerGeneration {
		r.current, r.previous = map[keyspace.Position]bool{}, r.current
	}
	r.current[position] = true
}

func (r *repeatedKeys) contains(position keyspace.Position) bool {
	return r.current[position] || r.previous[position]
}

// ReportResentKeys reports that the saved keys at positions are about to get a new sequence.
func (p *Planner) ReportResentKeys(positions []keyspace.Position) {
	for _, position := range positions {
		p.env.repeated.add(position)
	}
}
