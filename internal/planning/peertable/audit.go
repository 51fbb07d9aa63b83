package peertable

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// auditSpacing is in probe periods. It makes about every third probe an audit, which costs a server more than a plain query.
	auditSpacing = 2.5
	// maxResendCount bounds the resends per interval to a peer that does not seem to have restarted.
	maxResendCount = 4
	// maxUrgentResendCount is that bound while fewer than minSafeHolders of the peers around it keep their records.
	maxUrgentResendCount = 24
	minSafeHolders       = keyspace.FindableCount + 3
	// maxUnprovenResendCount bounds the resends after the first to a peer that has never shown a record.
	maxUnprovenResendCount = 2
	// minRestartPassCount is the number of consecutive passed audits after which a loss counts as a restart.
	minRestartPassCount = 6
	// A peer keeps little from a lossScore of minLossScore, until that is 0 again. It rises if over two thirds of the audits fail.
	minLossScore, maxLossScore, passWeight = 4, 8, 2
	// priorAuditCount is the number of passed audits that the loss rate assumes, so that a few failures do not dominate it.
	priorAuditCount = 8
)

type auditState struct {
	nextAudit ProbeTime
	// lastAudit is the time of the last audit, or else of the first answer.
	lastAudit clock.Instant
	// hasShownRecord is set once an audit has found a record.
	hasShownRecord bool
	// presentCount and absentCount are the consecutive audits that found a record, and that found none.
	presentCount, absentCount int
	// mayHaveRestarted is set if a visit has failed since the last audit.
	mayHaveRestarted bool
	// isLossUnrepaired is set if the last audit found no record and caused no resend.
	isLossUnrepaired bool
	// lossScore adds 1 for each failed audit that neither a restart nor a withheld resend explains, less passWeight for each that passed.
	lossScore int
	// failsMostAudits is set from minLossScore on.
	failsMostAudits bool
	// lastResend is a token bucket: each resend moves it forward by a share of the interval.
	lastResend clock.Wall
	// unprovenResendCount counts the resends that mayRepeatUnprovenResend has allowed.
	unprovenResendCount int
	lastRecordState
}

// Auditor decides when the peers of a Table are audited, and what a missing record means.
type Auditor struct {
	table *Table
	// showingCount is the number of live peers with hasShownRecord.
	showingCount int
	// lastLoss is when an audit last showed that a live peer had lost its records.
	lastLoss clock.Instant
	// lastCrash is when a missing last record began the latest grace in which all peers are asked for theirs.
	lastCrash clock.Instant
	// auditCount and failureCount decay, and cover the peers with hasShownRecord.
	auditCount, failureCount float64
	updatedAt                clock.Instant
}

// IsAuditDue reports whether the next query to p should check for a record.
// In a network with few peers every query does, because a key needs each of its holders.
func (a *Auditor) IsAuditDue(p *Peer) bool {
	return p.hasAnswered && (p.nextAudit <= a.table.config.Probes.Now() || a.ArePeersLosingRecords() || len(a.table.live) < minSafeHolders)
}

// RecordRejectedAudit reports an audit for a key that its peer refuses. That record is missing, but no resend would restore it.
func (a *Auditor) RecordRejectedAudit() { a.countAudit(false) }

// ArePeersLosingRecords reports whether a peer has lost its records within the grace. Every query is then an audit.
func (a *Auditor) ArePeersLosingRecords() bool {
	return a.table.clock.Since(a.lastLoss) < a.table.config.Grace
}

// GetAuditFailureRate returns the recent share of acknowledged records that their peers no longer had.
func (a *Auditor) GetAuditFailureRate() float64 {
	return a.failureCount / (a.auditCount + priorAuditCount)
}

// KeepsRecords reports whether audits give no reason to doubt the peer's acknowledgements.
func (p *Peer) KeepsRecords() bool {
	return !p.keepsLittle() && (!p.isLossUnrepaired || !p.hasShownRecord && p.isReliable)
}

// keepsLittle reports whether the peer shows its records but lacks most, as one with a small store does. A resend would not change that.
func (p *Peer) keepsLittle() bool { return p.hasShownRecord && p.failsMostAudits }

func (p *Peer) updateLossScore(hasRecord bool) {
	isResendWithheld := p.isLossUnrepaired && p.hasShownRecord && !p.failsMostAudits
	if hasRecord {
		p.lossScore = max(0, p.lossScore-passWeight)
	} else if !p.mayHaveRestarted && !isResendWithheld {
		p.lossScore = min(p.lossScore+1, maxLossScore)
	}
	p.failsMostAudits = p.lossScore >= minLossScore || p.failsMostAudits && p.lossScore > 0
}

// RecordAudit handles the result of an audit, and reports whether all records of p must be sent again.
//
// Absence is no proof of loss, because some servers hide a provider's own
// record. A peer that has never shown one gets a single resend, unless keys depend
// on it. One that keeps little gets none. Any other gets one after each restart, and a bounded number otherwise.
func (a *Auditor) RecordAudit(p *Peer, hasRecord bool) (needsResend bool) {
	return a.recordAudit(p, hasRecord, true)
}

// RecordFailedCheck is RecordAudit for a last record that is missing before a transfer. Such checks are frequent enough to
// find every loss of a peer that drops some records, which is no churn. Only a restart therefore counts as a departure.
func (a *Auditor) RecordFailedCheck(p *Peer) (needsResend bool) {
	return a.recordAudit(p, false, false)
}

func (a *Auditor) recordAudit(p *Peer, hasRecord, isLossChurn bool) (needsResend bool) {
	// In a calm network more of the probes are audits, so that each peer is still audited about once a grace.
	probes := a.table.config.Probes
	p.nextAudit = probes.Now().Add(min(auditSpacing, float64(a.table.config.Grace)/float64(probes.Period())-MaxProbeJitter))
	hasRestarted := p.hasShownRecord && p.mayHaveRestarted || p.presentCount >= minRestartPassCount
	// A peer that keeps little is no holder, so its losses say nothing of the holders.
	isInformative := !p.mayHaveRestarted && !p.keepsLittle()
	if p.updateLossScore(hasRecord); p.hasShownRecord && isInformative {
		a.countAudit(hasRecord)
	}
	// Where most peers hide their records, the absence of one is no evidence of a loss.
	// A peer that never stores one counts once, and only at an audit, because the checks that pass do not count.
	isFirstAudit := isLossChurn && p.absentCount == 0
	if isEvidence := p.hasShownRecord || isFirstAudit && a.showingCount > len(a.table.live)-len(a.table.reliable); isInformative {
		a.table.Forecast.recordObservation(&a.table.Forecast.recordLoss, p.lastAudit, !hasRecord && isEvidence && !p.isLossUnrepaired)
	}
	p.mayHaveRestarted, p.lastAudit, p.auditCount = false, a.table.clock.Now(), p.auditCount+1
	if hasRecord {
		if !p.hasShownRecord && p.status == Live {
			a.showingCount++
		}
		p.hasShownRecord, p.presentCount, p.absentCount, p.isLossUnrepaired = true, p.presentCount+1, 0, false
		return false
	}
	if p.presentCount, p.absentCount = 0, p.absentCount+1; p.absentCount == 1 {
		p.nextAudit = 0
	}
	now := a.table.clock.Wall()
	nextResend := max(p.lastResend, now.Add(-a.table.config.Interval)).Add(a.table.config.Interval / time.Duration(a.getResendLimit(p)))
	needsResend = !p.keepsLittle() && (hasRestarted || p.lastResend == 0 || p.hasShownRecord && nextResend <= now)
	if !needsResend && a.mayRepeatUnprovenResend(p) {
		needsResend, p.unprovenResendCount = true, p.unprovenResendCount+1
	}
	if p.isLossUnrepaired = !needsResend; needsResend && !hasRestarted {
		p.lastResend = nextResend
	}
	if needsResend && p.hasShownRecord && p.status == Live {
		if a.lastLoss = a.table.clock.Now(); isLossChurn || hasRestarted {
			a.table.Forecast.recordDeparture(p)
		} else {
			// The audits that follow the resend may find the same loss.
			p.lastDeparture = a.table.clock.Now()
		}
	}
	return needsResend
}

// mayRepeatUnprovenResend reports whether p, which may have lost its records again before it could show one,
// gets another resend. That needs keys that are not findable without p, and a network in which peers show their records.
func (a *Auditor) mayRepeatUnprovenResend(p *Peer) bool {
	return !p.hasShownRecord && p.unprovenResendCount < maxUnprovenResendCount &&
		a.showingCount > 0 && a.countPassingNeighbors(p) < keyspace.FindableCount
}

// IsAuditUrgent reports whether p is to be audited as soon as its first resend ends.
// Until some peer has shown a record, a second loss looks the same as a network that hides them.
func (a *Auditor) IsAuditUrgent(p *Peer) bool { return p.absentCount == 1 && a.showingCount == 0 }

// countPassingNeighbors returns how many of the other peers closest to p have not failed their last audit.
func (a *Auditor) countPassingNeighbors(p *Peer) (holderCount int) {
	for _, neighbor := range a.table.FindClosest(p.position, keyspace.ReplicaCount) {
		if neighbor != p && neighbor.absentCount == 0 {
			holderCount++
		}
	}
	return holderCount
}

// getResendLimit returns the resends per interval that p may get without a sign of a restart.
func (a *Auditor) getResendLimit(p *Peer) int {
	if a.countPassingNeighbors(p) < minSafeHolders {
		return maxUrgentResendCount
	}
	return maxResendCount
}

func (a *Auditor) countAudit(hasRecord bool) {
	decay := math.Exp(-2 * float64(a.table.clock.Since(a.updatedAt)) / float64(a.table.config.Grace))
	a.auditCount, a.failureCount, a.updatedAt = decay*a.auditCount+1, decay*a.failureCount, a.table.clock.Now()
	if !hasRecord {
		a.failureCount++
	}
}
