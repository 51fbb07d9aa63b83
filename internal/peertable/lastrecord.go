package peertable

import (
	"github.com/keysweep/keysweep/internal/clock"
	"github.com/keysweep/keysweep/internal/keyspace"
)

// A stock server keeps its latest records, up to 255, in memory for any length of time. A crash loses only those, so an audit
// for a random key hardly notices it. Servers that crash together lose the same keys. Some audits therefore ask for the last record.

// lastRecordSpacing makes every third audit one for the last record. The others notice records that expire early.
const lastRecordSpacing = 3

type lastRecordState struct {
	// lastRecord is the position of the last record that the peer has acknowledged, or nil.
	lastRecord *keyspace.Position
	// isLastRecordOld is set if that was before the last audit that vouched for all records.
	isLastRecordOld bool
	// auditCount counts all audits of the peer.
	auditCount          uint32
	lastRecordAuditedAt clock.Instant
}

// SetLastRecord reports that the last record that the peer has acknowledged is at position.
func (p *Peer) SetLastRecord(position keyspace.Position) {
	p.lastRecord, p.isLastRecordOld = &position, false
}

// MarkLastRecordOld reports an audit that vouches for all records of the peer.
func (p *Peer) MarkLastRecordOld() { p.isLastRecordOld = true }

// IsLastRecordOld reports whether the last record is missing after any loss of all records since the call of MarkLastRecordOld.
func (p *Peer) IsLastRecordOld() bool { return p.isLastRecordOld }

// FindLastRecord returns the position of the last record of p, if the next audit should ask for it.
// Unless there is a sign of a crash, that audit must be able to replace one for the older records.
func (t *Table) FindLastRecord(p *Peer) (position keyspace.Position, isDue bool) {
	if p.lastRecord == nil || !p.hasShownRecord {
		return 0, false
	}
	lastCrash := t.audits.lastCrash
	mayHaveCrashed := p.mayHaveRestarted || t.clock.Since(lastCrash) < t.config.Grace && p.lastRecordAuditedAt < lastCrash
	return *p.lastRecord, mayHaveCrashed || p.isLastRecordOld && (p.auditCount+uint32(p.position))%lastRecordSpacing == 0
}

// RecordLastRecordAudit precedes RecordAudit for an audit of the last record.
func (t *Table) RecordLastRecordAudit(p *Peer, hasRecord bool) {
	// One period of suspicion costs each peer one such audit.
	if p.lastRecordAuditedAt = t.clock.Now(); !hasRecord && t.clock.Since(t.audits.lastCrash) >= t.config.Grace {
		t.audits.lastCrash = t.clock.Now()
	}
}
