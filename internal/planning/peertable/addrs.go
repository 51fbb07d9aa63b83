package peertable

import (
	"time"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

// addrState is what the node knows of a peer's copy of its gateway addresses. Servers keep
// those by provider and in memory, apart from the records, and any one record restores them.
type addrState struct {
	// addrsSentAt is a lower bound of the time of the last record.
	addrsSentAt clock.Wall
	// hasShownAddrs is set once an audit has returned the addresses.
	hasShownAddrs bool
	// missingAddrsCount is the consecutive audits that found a record without them.
	missingAddrsCount int
}

// RecordAddrsSent notes that the peer got a record at sentAt or later.
func (p *Peer) RecordAddrsSent(sentAt clock.Wall) { p.addrsSentAt = max(p.addrsSentAt, sentAt) }

// RecordAddrAudit handles an audit that found a record, and reports whether one record should restore the addresses.
func (p *Peer) RecordAddrAudit(hasAddrs bool) (needsRecord bool) {
	if hasAddrs {
		p.hasShownAddrs, p.missingAddrsCount = true, 0
		return false
	}
	p.missingAddrsCount++
	return p.mayKeepAddrs()
}

// mayKeepAddrs allows one attempt for a peer that has never shown the addresses, such as
// an old Kubo. Any other gets three in a row, because it may restart between two audits.
func (p *Peer) mayKeepAddrs() bool {
	return p.missingAddrsCount <= 1 || p.hasShownAddrs && p.missingAddrsCount <= 3
}

// AreAddrsOlderThan reports whether the peer may keep the addresses, and last got them over maxAge before now.
func (p *Peer) AreAddrsOlderThan(maxAge time.Duration, now clock.Wall) bool {
	return p.mayKeepAddrs() && now.Sub(p.addrsSentAt) > maxAge
}
