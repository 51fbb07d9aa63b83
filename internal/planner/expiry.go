package planner

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxTrackedBucketSize bounds the buckets whose send times a remove records. A node
// that sustains larger ones sends maxRestoredKeys within the grace, in any order.
const maxTrackedBucketSize = 16

// bucketRelease says that the keys above the sequence after were released at the time at.
type bucketRelease struct {
	after Sequence
	at    instant
}

// sendTimes bounds when the records that keep a key findable were sent.
type sendTimes struct{ earliest, latest instant }

// removedBucket is what was known of the records of a bucket at its latest remove.
type removedBucket struct {
	removedAt instant
	release   bucketRelease
	renewal   sendTimes
}

type removedBuckets map[keyspace.Bucket]removedBucket

func (m removedBuckets) shiftTimes(delta time.Duration) {
	for bucket, b := range m {
		shiftInstants(delta, &b.removedAt, &b.release.at, &b.renewal.earliest, &b.renewal.latest)
		m[bucket] = b
	}
}

// recordSendTimes keeps the send times of bucket, from which a key was removed, because the next renewal replaces them.
func (p *Planner) recordSendTimes(bucket keyspace.Bucket) {
	if p.keys.getCount(bucket) > maxTrackedBucketSize {
		return
	}
	// An interrupted transfer can divide a bucket.
	first, last := p.readSendTimes(bucket.Prefix().Start), p.readSendTimes(bucket.Prefix().Range().Last)
	renewal := sendTimes{min(first.earliest, last.earliest), max(first.latest, last.latest)}
	if renewal.earliest != 0 {
		p.removedBuckets[bucket] = removedBucket{p.now, p.backlog.lastReleases[bucket], renewal}
	}
}

// readSendTimes returns the send times of position by the ledger, or zero times if it has too few holders.
func (p *Planner) readSendTimes(position keyspace.Position) sendTimes {
	lastSlot := p.findLastSlot(position, p.now)
	var earliest, latest []instant
	for _, state := range p.table.findClosest(position) {
		e, found := state.ledger.findEntry(position)
		if !e.Due {
			// A merged entry has the time of its oldest part.
			e.SentAfter = max(e.SentAfter, lastSlot-p.periods.fresh)
		}
		if found {
			earliest = append(earliest, e.SentAfter)
		}
		if e.Due || e.Sequence < p.backlog.released.getLatest(position.Bucket()) || len(state.expressLedger) > 0 {
			// The peer may have records that its ledger does not show.
			e.SentAfter = p.now
		}
		latest = append(latest, e.SentAfter)
	}
	if len(earliest) < keyspace.FindableCount {
		return sendTimes{}
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	return sendTimes{earliest[urgentRisk], latest[len(latest)-keyspace.FindableCount]}
}

// estimateSendTimes returns the send times of the records that key had at remove.
func (p *Planner) estimateSendTimes(key RestoredKey, remove removeGroup) sendTimes {
	b := p.removedBuckets[key.Position.Bucket()]
	if b.removedAt < remove.first || b.removedAt > remove.last {
		return sendTimes{p.findLastSlot(key.Position, remove.first-p.config.Grace), remove.last}
	}
	times := sendTimes{b.renewal.earliest, max(b.renewal.latest, b.release.at) + p.config.Grace}
	if key.SavedBy > b.release.after {
		times.earliest = max(times.earliest, b.release.at)
	}
	return times
}

// findLastSlot returns the time of the last slot of position up to limit, or 0 if a clock step has moved the slots.
func (p *Planner) findLastSlot(position keyspace.Position, limit instant) instant {
	if p.hasClockStepped() {
		return 0
	}
	cursor := p.sweep.convertToCursor(limit)
	return p.sweep.convertToInstant(cursor - uint64(keyspace.Position(cursor)-p.findSlotPrefix(position).Start))
}

// hasClockStepped reports whether records from before a clock step may still exist.
func (p *Planner) hasClockStepped() bool { return p.now-p.steppedAt < p.config.RecordTTL }

// advanceExpiryHorizon queues the holders of the restored keys whose earlier
// records expire within the grace. It takes wide steps, because each costs dials.
func (p *Planner) advanceExpiryHorizon() {
	e := &p.express
	if len(e.restored) == 0 || e.horizon >= p.now+p.config.Grace {
		return
	}
	previous := e.horizon
	e.horizon = p.now + p.config.Grace*5/4
	for _, r := range e.restored {
		if previous < r.expiresAt && r.expiresAt <= e.horizon {
			p.markHoldersChanged(r.position.Bucket().Prefix())
		}
	}
}
