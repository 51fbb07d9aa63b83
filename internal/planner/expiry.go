package planner

import "github.com/keysweep/keysweep/internal/keyspace"

// expiryCursor follows the expiry of the earlier records of restored keys. A sweep sent them, so they expire in its order.
type expiryCursor struct {
	// upTo is the latest commit of restored keys whose records may expire while they are held, or 0.
	upTo Sequence
	// next is the value of that sweep's cursor up to which those keys are released.
	next uint64
	// urgent is set while a slot is released ahead of its expiry, and after foundAt for as long as its delivery may take.
	urgent  bool
	foundAt instant
}

// trackExpiry makes the expiry cursor cover the keys of the latest commits, the first of which was removed at removedAt.
func (p *Planner) trackExpiry(removedAt instant) {
	c := &p.express.expiry
	// Records are sent some time after their slot begins.
	next := p.sweep.convertToCursor(max(removedAt-p.config.Interval, p.now-p.config.RecordTTL) - p.config.Grace/2)
	if next += uint64(p.findSlotPrefix(keyspace.Position(next)).Range().Last-keyspace.Position(next)) + 1; c.upTo == 0 || next < c.next {
		c.next = next
	}
	c.upTo = p.keys.sequence
	p.findExpiringSlot()
}

// findExpiringSlot updates the expiry cursor, and returns the first slot with held keys whose earlier records
// may expire within the grace. A slot that was just released waits, so that it cannot starve the others.
func (p *Planner) findExpiringSlot() (slot keyspace.Range, found bool) {
	c := &p.express.expiry
	last := p.sweep.convertToCursor(p.now + p.config.Grace - p.config.RecordTTL)
	for cursor, allReleased := c.next, true; c.upTo != 0 && !found && cursor <= last; {
		slot = p.findSlotPrefix(keyspace.Position(cursor)).Range()
		p.backlog.visitSegments(newBucketSpan(slot), func(s segment, shared bucketSpan) {
			if s.Sequence < c.upTo && p.backlog.hasHeldKeys(shared) && p.express.restored.countEntries(shared.getPositions()) > 0 {
				allReleased, found = false, found || p.now-s.raisedAt > p.periods.delivery
			}
		})
		if cursor += uint64(slot.Last-keyspace.Position(cursor)) + 1; allReleased {
			c.next = cursor
		}
	}
	if found {
		c.urgent, c.foundAt = true, p.now
	} else if c.urgent && p.now-c.foundAt > 2*p.periods.delivery {
		c.urgent = false
		p.markRestoredHolders(p.express.restored)
	}
	return slot, found
}

// mayExpireWhileHeld allows for records that were an interval old at the remove, and a backlog of interval + grace.
func (p *Planner) mayExpireWhileHeld(removedAt instant) bool {
	return p.now-removedAt > p.config.RecordTTL-2*p.config.Interval-p.config.Grace
}

// mayExpireOutOfOrder reports whether the earlier records of r may expire at a time that findExpiringSlot does not expect:
// after a clock step, or if it is past their slot and they were sent later, as in a first announcement or after an outage.
func (p *Planner) mayExpireOutOfOrder(r restoredEntry) bool {
	lastSlot := p.findLastSlot(p.findSlotPrefix(r.position).Start, r.removedAt)
	return p.mayExpireWhileHeld(r.removedAt) && (p.hasClockStepped() || p.now-lastSlot > p.config.RecordTTL)
}

// hasClockStepped reports whether records from before a clock step may still exist.
func (p *Planner) hasClockStepped() bool { return p.now-p.steppedAt < p.config.RecordTTL }

// findLastSlot returns when the sweep's cursor last passed position before the time limit.
func (p *Planner) findLastSlot(position keyspace.Position, limit instant) instant {
	cursor := p.sweep.convertToCursor(limit)
	return p.sweep.convertToInstant(cursor - uint64(keyspace.Position(cursor)-position))
}
