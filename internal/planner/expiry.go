package planner

import "github.com/keysweep/keysweep/internal/keyspace"

// findExpiringSlot returns the first slot with held keys whose earlier records may expire within the grace.
// Those were renewed by a sweep, so they expire in its order. A slot that was just released waits, so that it cannot starve the others.
func (p *Planner) findExpiringSlot() (slot keyspace.Range, found bool) {
	if p.express.expiringUpTo == 0 {
		return slot, false
	}
	renewedAt := p.now - p.config.RecordTTL
	// Records are sent some time after their slot begins.
	cursor, last := p.sweep.convertToCursor(renewedAt-p.config.Grace/2), p.sweep.convertToCursor(renewedAt+p.config.Grace)
	for ; !found && cursor <= last; cursor += uint64(slot.Last-keyspace.Position(cursor)) + 1 {
		if slot = p.findSlotPrefix(keyspace.Position(cursor)).Range(); slot.First != keyspace.Position(cursor) {
			continue // Its records have expired.
		}
		p.backlog.visitSegments(newBucketSpan(slot), func(s segment, shared bucketSpan) {
			found = found || s.Sequence < p.express.expiringUpTo && p.now-s.raisedAt > p.periods.delivery && p.backlog.hasHeldKeys(shared)
		})
	}
	return slot, found
}

// mayExpireOutOfOrder reports whether key may have been announced after its last slot before
// remove, and findExpiringSlot is past that slot, or nearly. Its records may then expire at any time.
func (p *Planner) mayExpireOutOfOrder(key RestoredKey, remove removeGroup) bool {
	cursor := p.sweep.convertToCursor(remove.first)
	lastSlot := p.sweep.convertToInstant(cursor - uint64(keyspace.Position(cursor)-p.findSlotPrefix(key.Position).Start))
	return key.SavedBy > remove.renewed[locateSweepPart(key.Position)] && lastSlot+p.config.RecordTTL < p.now
}
