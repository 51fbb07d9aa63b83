package peertable

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// A stock server keeps its latest records, up to 255, in memory for any length of time. A crash loses only those, so an audit
// for a random key hardly notices it. Servers that crash together lose the same keys. Some audits therefore ask for the last record.
// Further records would hide the loss, so it is also checked before the first transfer on each connection.

const (
	// lastRecordSpacing makes every third audit one for the last record. The others notice records that expire early.
	lastRecordSpacing = 3
	// writeBufferSize is the number of distinct records at which a stock server writes its buffer to disk.
	writeBufferSize = 256
	// maxLastRecords is the number of chunks whose last records are kept, in case their keys are removed.
	maxLastRecords = 8
)

// LastRecord is the last record of a chunk that its peer did not hold before. A renewal does not count, because its older copy survives a crash.
type LastRecord struct {
	// Selection begins with the key of the record.
	ledger.Selection
	// Preceding, unless nil, is the positions of a few records before it, which stand in for it if its key is removed.
	Preceding *keyspace.Range
	// SentAfter is 0 if only the ledger can tell whether the peer should have the record.
	SentAfter clock.Wall
}

func (r LastRecord) findPosition() keyspace.Position {
	position, _ := r.Positions.FindNext(0)
	return position
}

type lastRecordState struct {
	// lastRecords holds the records that may be in the peer's write buffer, latest first.
	lastRecords []LastRecord
	// secondRecord is a record that needs a query of its own, or nil. Either it or the last record may have an older copy
	// on disk, which would hide a crash: its key was resent or saved again, or a resend has followed its loss.
	secondRecord *LastRecord
	// isLastRecordOld is set if the peer got no record since the last audit that vouched for all records.
	isLastRecordOld bool
	// connectionID identifies the connection of the last answer. hasReconnected is set if neither a record nor an audit of lastRecords has used it.
	connectionID   string
	hasReconnected bool
	// auditCount counts all audits of the peer.
	auditCount          uint32
	lastRecordAuditedAt clock.Instant
}

// RecordAcknowledgedChunk reports that the peer has acknowledged recordCount distinct records. last is nil if it held all
// of them before, and mayBeOnDisk is set if its key was resent or saved again. acknowledged is the ledger before the chunk.
func (p *Peer) RecordAcknowledgedChunk(recordCount int, last *LastRecord, mayBeOnDisk bool, acknowledged ledger.Ledger) {
	if p.isLastRecordOld, p.hasReconnected = false, false; recordCount >= writeBufferSize {
		if p.lastRecords = nil; p.secondRecord != nil && acknowledged.FindEntry(p.secondRecord.findPosition()).Sequence > 0 {
			p.secondRecord = nil
		}
	}
	if mayBeOnDisk {
		p.secondRecord = last
	} else if last != nil {
		p.lastRecords = slices.Insert(p.lastRecords[:min(len(p.lastRecords), maxLastRecords-1)], 0, *last)
	}
}

// ListLastRecords returns the records that may be in the peer's write buffer, best first. If isSecondQuery is set, it returns only the one that the first query has left out.
func (p *Peer) ListLastRecords(isSecondQuery bool) (records []LastRecord) {
	if !isSecondQuery {
		records = slices.Clone(p.lastRecords)
	}
	if p.secondRecord != nil && (!isSecondQuery || len(p.lastRecords) > 0) {
		records = append(records, *p.secondRecord)
	}
	return records
}

// RecordResend reports that the peer has lost its last records. Chunks go in keyspace order, so if a second crash takes any record of the last chunk, it takes the last.
func (p *Peer) RecordResend() {
	if records := p.ListLastRecords(false); len(records) > 0 {
		p.lastRecords, p.secondRecord = nil, &LastRecord{Selection: records[0].Selection}
	}
}

// DeferLastRecordCheck reports that a visit has ended before it could ask for record, which later records follow. The next transfer asks first.
func (p *Peer) DeferLastRecordCheck(record *LastRecord) {
	p.secondRecord, p.hasReconnected = record, true
}

// RecordConnection reports the connection of an answer. Another component of the host may have opened it, so hasDialed does not suffice.
func (p *Peer) RecordConnection(connectionID string, hasDialed bool) {
	p.connectionID, p.hasReconnected = connectionID, p.hasReconnected || hasDialed || connectionID != p.connectionID
}

// MarkLastRecordOld reports an audit that vouches for all records of the peer.
func (p *Peer) MarkLastRecordOld() { p.isLastRecordOld = true }

// IsLastRecordOld reports whether the last record is missing after any loss of all records since the call of MarkLastRecordOld.
func (p *Peer) IsLastRecordOld() bool { return p.isLastRecordOld }

// NeedsLastRecordCheck reports whether a further record could hide a crash of the peer.
func (p *Peer) NeedsLastRecordCheck() bool { return p.hasReconnected && p.MayCheckLastRecord() }

// MayCheckLastRecord reports whether a missing record would show a crash. It does not if the peer hides its records, or has a known loss.
func (p *Peer) MayCheckLastRecord() bool {
	return !p.isLossUnrepaired && (p.hasShownRecord || p.absentCount == 0)
}

// IsLastRecordAuditDue reports whether the next audit of p should ask for its last record.
// Unless there is a sign of a crash, that audit must be able to replace one for the older records.
func (a *Auditor) IsLastRecordAuditDue(p *Peer) bool {
	lastCrash := a.lastCrash
	mayHaveCrashed := p.mayHaveRestarted || a.table.clock.Since(lastCrash) < a.table.config.Grace && p.lastRecordAuditedAt < lastCrash
	return p.hasShownRecord && (mayHaveCrashed || p.isLastRecordOld && (p.auditCount+uint32(p.position))%lastRecordSpacing == 0)
}

// RecordLastRecordAudit precedes RecordAudit for an audit of the last record.
func (a *Auditor) RecordLastRecordAudit(p *Peer, hasRecord bool) {
	p.lastRecordAuditedAt, p.hasReconnected = a.table.clock.Now(), p.hasReconnected && p.secondRecord != nil
	// One period of suspicion costs each peer one such audit.
	if !hasRecord && p.hasShownRecord && a.table.clock.Since(a.lastCrash) >= a.table.config.Grace {
		a.lastCrash = a.table.clock.Now()
	}
}

// getLastRecordPosition returns the position of the last record for a checkpoint, or nil.
func (p *Peer) getLastRecordPosition() *keyspace.Position {
	for _, record := range p.ListLastRecords(false) {
		if position := record.findPosition(); record.Positions == (keyspace.Range{First: position, Last: position}).Set() {
			return &position
		}
	}
	return nil
}

// restoreLastRecord takes a result of getLastRecordPosition.
func (p *Peer) restoreLastRecord(position *keyspace.Position) {
	if position != nil {
		p.lastRecords = []LastRecord{{Selection: ledger.Selection{Positions: keyspace.Range{First: *position, Last: *position}.Set()}}}
	}
}
