package planner

import (
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// NarrowCheckpoint converts, for Restore, the checkpoint of a shard whose scope is addedBits bits shorter than the planner's.
// It changes header and records, and returns the records of the peers that matter to the scope.
func (p *Planner) NarrowCheckpoint(header *Header, records []PeerRecord, addedBits int) []PeerRecord {
	scope := p.env.config.Scope
	positions := scope.Range().Set()
	header.Cursor, header.ReleasedKeys = p.env.sweep.GetValue(), header.ReleasedKeys>>addedBits
	for index := range header.KeyCounts {
		header.KeyCounts[index].Count >>= addedBits
	}
	for index := range records {
		record := &records[index]
		record.Ledger.Forget(keyspace.FullRange().Set().Subtract(positions))
		record.Ledger = slices.DeleteFunc(record.Ledger, func(e ledger.Entry) bool { return e.Positions.IsEmpty() })
		// The slots of the scope have other times, and may come almost an interval later.
		record.Ledger.RenewByAge(positions)
		record.Unpruned, record.AuditBaseline.Positions = record.Unpruned.Intersect(positions), record.AuditBaseline.Positions.Intersect(positions)
		if !scope.Contains(keyspace.Locate([]byte(record.Peer.ID))) {
			record.NewRecords = math.Ldexp(record.NewRecords, -addedBits)
		}
	}
	return slices.DeleteFunc(records, func(record PeerRecord) bool {
		return len(record.Ledger) == 0 && !scope.Contains(keyspace.Locate([]byte(record.Peer.ID)))
	})
}
