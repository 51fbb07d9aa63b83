package scheduler

import (
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// firstStalledKeyLimit is the key limit after the first chunk that fails without progress.
const firstStalledKeyLimit = 32

// Chunk is a bounded part of a transfer. The sender sends its keys in keyspace
// order, and ends it early at TimeLimit or KeyLimit, after the keys of a whole position.
type Chunk struct {
	// Positions contains every key of the chunk.
	Positions keyspace.Set
	// The keys are those of Selections, which are disjoint, or those at the sorted KeyPositions.
	Selections   []ledger.Selection
	KeyPositions []keyspace.Position
	// If MayRenew is set, a batch peer may instead be sent Changes and renew Positions by digest.
	MayRenew bool
	Changes  []ledger.Selection
	// NeedsPrune has a batch peer that does not renew by digest delete the removed keys of the positions that it has acknowledged.
	NeedsPrune bool

	TimeLimit time.Duration
	KeyLimit  KeyLimit
}

// Progress is the part of a chunk that the peer has acknowledged.
type Progress struct {
	// Positions is those whose keys were all acknowledged.
	Positions   keyspace.Set
	RecordCount int
	// LastRecord is the position of the last acknowledged record, or nil.
	LastRecord *keyspace.Position
	// HasRedialed is set if the chunk was resumed on a new connection. RedialedAfter is LastRecord at the last such time.
	HasRedialed   bool
	RedialedAfter *keyspace.Position
	// IsReconciled is set if they were renewed by digest, at which the peer deletes removed keys.
	IsReconciled bool
	// CanPrune is set for a batch peer, and IsPruned if it was asked to delete removed keys after a plain transfer.
	CanPrune, IsPruned bool
	// HashRejections is the result of transport.HashRejectionLister after the chunk, or nil.
	HashRejections map[uint64]bool
}

// KeyLimit is the most keys of a peer's next chunk, or 0 without a limit.
// A sender reads far ahead of a slow peer, so the time limit alone cannot bound its chunks.
type KeyLimit int

// Update returns the limit after a chunk that delivered recordCount records in elapsed.
func (l KeyLimit) Update(recordCount int, elapsed, timeLimit time.Duration, hasFailed bool) KeyLimit {
	const maxGrowth = 16
	fittingCount := KeyLimit(float64(recordCount) * float64(timeLimit) / float64(max(elapsed, timeLimit/maxGrowth)))
	switch {
	case hasFailed && recordCount == 0 && l == 0:
		return firstStalledKeyLimit
	case hasFailed && recordCount == 0:
		return min(max(l/4, 1), firstStalledKeyLimit)
	case elapsed >= timeLimit && recordCount > 0:
		return fittingCount + 1
	case l == 0:
		return 0
	default:
		return max(l, fittingCount)
	}
}
