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
	// SentAfter is 0 for a record from a checkpoint, which has only Positions.
	SentAfter clock.Wall
	// MayBeOnDisk is set if the key was resent or saved again. An audit asks for it only if no other record is left.
	MayBeOnDisk bool
}

type lastRecordState struct {
	// lastRecords holds the records that may be in the peer's write buffer, latest first, and those with MayBeOnDisk last.
	lastRecords []LastRecord
	// isLastRecordOld is set if the peer got no record since the last audit that vouched for all records.
	isLastRecordOld bool
	// connectionID identifies the connection of the last answer. hasReconnected is set if neither a record nor an audit of lastRecords has used it.
	connectionID   string
	hasReconnected bool
	// auditCount counts all audits of the peer.
	auditCount          uint32
	lastRecordAuditedAt clock.Instant
}

// RecordAcknowledgedChunk reports that the peer has acknowledged recordCount distinct records. last is nil if it held all of them before.
func (p *Peer) RecordAcknowledgedChunk(recordCount int, last *LastRecord) {
	if p.isLastRecordOld, p.hasReconnected = false, false; recordCount >= writeBufferSize {
		p.ClearLastRecords()
	}
	if last == nil {
		return
	}
	index := 0
	for last.MayBeOnDisk && index < len(p.lastRecords) && !p.lastRecords[index].MayBeOnDisk {
		index++
	}
	p.lastRecords = slices.Insert(p.lastRecords, index, *last)
	p.lastRecords = p.lastRecords[:min(len(p.lastRecords), maxLastRecords)]
}

// ListLastRecords returns the records that may be in the peer's write buffer, best first. The caller does not modify them.
func (p *Peer) ListLastRecords() []LastRecord { return p.lastRecords }

// ClearLastRecords reports that no further audit needs the last records.
func (p *Peer) ClearLastRecords() { p.lastRecords = nil }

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
	p.lastRecordAuditedAt, p.hasReconnected = a.table.clock.Now(), false
	// One period of suspicion costs each peer one such audit.
	if !hasRecord && p.hasShownRecord && a.table.clock.Since(a.lastCrash) >= a.table.config.Grace {
		a.lastCrash = a.table.clock.Now()
	}
}

// getLastRecordPosition returns the position of the last record for a checkpoint, or nil.
func (p *Peer) getLastRecordPosition() *keyspace.Position {
	for _, record := range p.lastRecords {
		if position, _ := record.Positions.FindNext(0); record.Positions == (keyspace.Range{First: position, Last: position}).Set() {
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
