package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// Header is the part of a checkpoint that belongs to no peer.
type Header struct {
	Interval time.Duration `json:"interval"`
	Cursor   uint64        `json:"cursor"`
	// SavedAt is a time of the system clock. Cursor and the ledgers are ahead of that by ClockOffset.
	SavedAt     time.Time     `json:"saved_at"`
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
	backlog.Checkpoint
	// HeldSince is when the oldest key that is not released was saved, or 0.
	HeldSince clock.Wall              `json:"held_since,omitempty"`
	Link      capacity.LinkCheckpoint `json:"link"`
	// RecordRate is all that checkpoints without Link have of it. It is not written.
	RecordRate float64                `json:"record_rate,omitempty"`
	Turnover   peertable.ChurnHistory `json:"turnover"`
	// LastRemove is no earlier than the last remove up to the commit LastCommit, or 0.
	LastCommit ledger.Sequence `json:"last_commit,omitempty"`
	LastRemove clock.Wall      `json:"last_remove,omitempty"`
	// UnresolvedCommits is the number of commits up to LastCommit whose keys may have been sent without a lookup.
	UnresolvedCommits ledger.Sequence `json:"unresolved_commits,omitempty"`
	Presumption       Presumption     `json:"presumption,omitzero"`
	// Bootstrap is the bootstrap peers of the network that the saved peers belong to.
	Bootstrap []peer.ID `json:"bootstrap,omitempty"`
}

// PeerRecord is the part of a checkpoint that belongs to one peer.
type PeerRecord struct {
	peertable.Checkpoint
	// UnverifiedUntil is the time until which the peer's failure counts against keys.
	UnverifiedUntil clock.Wall         `json:"unverified_until,omitempty"`
	AddrsDigest     uint64             `json:"addrs_digest"`
	Rate            capacity.PeerRate  `json:"rate,omitempty"`
	Limit           capacity.PeerLimit `json:"limit,omitzero"`
	// NewRecords estimates the released keys that the peer has yet to get.
	NewRecords float64 `json:"new_records,omitempty"`
	// AbsentSince is when the peer began to lack released keys, or 0.
	AbsentSince   clock.Wall    `json:"absent_since,omitempty"`
	Ledger        ledger.Ledger `json:"ledger"`
	CanPrune      bool          `json:"can_prune,omitempty"`
	Unpruned      keyspace.Set  `json:"unpruned,omitzero"`
	AuditBaseline AuditBaseline `json:"audit_baseline,omitzero"`
	// RejectedHashes is the sorted multihash codes whose keys the peer rejects.
	RejectedHashes []uint64 `json:"rejected_hashes,omitempty"`
}

// convertToWall returns the record time of a past instant, or 0 if since is 0 or clock.Never.
func (env *environment) convertToWall(since clock.Instant) clock.Wall {
	if since == 0 || since == clock.Never {
		return 0
	}
	return env.clock.Wall().Add(-env.clock.Since(since))
}

// convertToInstant is the inverse of convertToWall.
func (env *environment) convertToInstant(since clock.Wall) clock.Instant {
	if since == 0 {
		return 0
	}
	return min(env.clock.ConvertToInstant(max(since, env.getExpiry())), env.clock.Now())
}

// TakeCheckpoint returns the records that changed since the previous call, with
// nil for a forgotten peer. The caller stores them atomically with the header,
// because the cursor implies that the entries behind it are marked as due.
// It calls yield after every peersPerStep records, and includes the changes of the events that yield applies.
func (p *Planner) TakeCheckpoint(yield func()) (Header, map[peer.ID]*PeerRecord) {
	records := map[peer.ID]*PeerRecord{}
	for index := 0; index < len(p.env.peers.unsaved); index++ { //nolint:intrange // yield may append to the list.
		if index%peersPerStep == peersPerStep-1 {
			yield()
		}
		state := p.env.peers.unsaved[index]
		state.isUnsaved, state.isSavedAsLive = false, state.Status() == peertable.Live
		if records[state.Info().ID] = nil; state.Status() != peertable.Forgotten {
			records[state.Info().ID] = &PeerRecord{
				Checkpoint: state.TakeCheckpoint(), AddrsDigest: state.addrsDigest, Rate: state.rate, Limit: state.limit, NewRecords: state.newRecords,
				AbsentSince: p.env.convertToWall(state.absentSince), UnverifiedUntil: p.env.monitor.Verifier().GetUnverifiedUntil(state.Peer),
				Ledger: slices.Clone(state.ledger), RejectedHashes: state.rejectedHashes, CanPrune: state.canPrune, Unpruned: state.unpruned, AuditBaseline: state.auditBaseline,
			}
		}
	}
	p.env.peers.unsaved = nil
	return Header{
		Interval: p.env.config.Interval, Cursor: p.env.sweep.GetValue(), SavedAt: p.env.clock.ConvertToTime(p.env.clock.Wall()), ClockOffset: p.env.clock.Offset(),
		Checkpoint: p.env.backlog.TakeCheckpoint(), HeldSince: p.env.convertToWall(p.env.backlog.FindOldest(keyspace.Prefix{})),
		Link: p.env.estimator.TakeCheckpoint(), Turnover: p.env.probes.TakeCheckpoint(),
		LastCommit: p.env.backlog.Sequence(), LastRemove: p.env.lastRemove, UnresolvedCommits: p.env.backlog.Sequence() - p.lookups.findLookedUpSequence(),
		Presumption: p.env.presumption, Bootstrap: p.env.table.Bootstrap.ListFirstIDs(),
	}, records
}

// Restore loads a checkpoint into a new planner, after the first UpdateKeys.
// If the checkpoint is dated in the future or has another interval, its ledgers are dropped.
// If the bootstrap peers may be of another network, a saved peer is used only once a reply names it.
func (p *Planner) Restore(header Header, records []PeerRecord) {
	downtime := p.env.clock.ConvertToTime(p.env.clock.Wall()).Sub(header.SavedAt)
	isValid := header.Interval == p.env.config.Interval && downtime >= -p.env.periods.fresh && p.env.sweep.Restore(header.Cursor, p.env.clock.Wall().Add(header.ClockOffset))
	if isValid {
		p.env.clock.SetOffset(header.ClockOffset)
		p.env.backlog.Restore(header.Checkpoint, cmp.Or(p.env.convertToInstant(header.HeldSince), p.env.clock.Now()))
		p.env.probes.Restore(header.Turnover, downtime.Abs())
		p.env.presumption, p.env.presumeUntil = header.Presumption, 0
		lookedUp := min(cmp.Or(header.LastCommit, p.env.backlog.Sequence())-header.UnresolvedCommits, p.env.backlog.Sequence())
		p.lookups.restoredSequence, p.lookups.finishedSequence = lookedUp, lookedUp
	}
	// Any later commit may be a remove.
	if p.env.lastRemove = min(header.LastRemove, p.env.clock.Wall()); p.env.backlog.Sequence() > header.LastCommit {
		p.env.lastRemove = p.env.clock.Wall()
	}
	header.Link.LinkRate = cmp.Or(header.Link.LinkRate, capacity.LinkRate{Net: header.RecordRate, Gross: header.RecordRate})
	p.env.estimator.Restore(header.Link)
	// Each key is a position and an index. In that order the table appends each peer.
	checkpoints, sortKeys := make([]peertable.Checkpoint, len(records)), make([]uint64, len(records))
	for index, record := range records {
		checkpoints[index], sortKeys[index] = record.Checkpoint, uint64(keyspace.Locate([]byte(record.Peer.ID)))<<32|uint64(index)
	}
	slices.Sort(sortKeys)
	mayHaveMoved := p.env.table.Bootstrap.Restore(header.Bootstrap, checkpoints)
	for _, sortKey := range sortKeys {
		record := records[uint32(sortKey)]
		record.AwaitsReferral = record.AwaitsReferral || mayHaveMoved
		state := p.env.peers.get(p.env.table.Restore(record.Checkpoint, downtime.Abs()))
		p.env.monitor.Verifier().Restore(state.Peer, record.UnverifiedUntil)
		state.addrsDigest, state.rate, state.limit, state.rejectedHashes = record.AddrsDigest, record.Rate, record.Limit, record.RejectedHashes
		state.canPrune, state.unpruned = record.CanPrune, record.Unpruned
		state.ledger = slices.DeleteFunc(record.Ledger, func(e ledger.Entry) bool {
			isDropped := !isValid || e.Sequence > p.env.backlog.Sequence() || e.SentAfter > p.env.clock.Wall().Add(p.env.periods.fresh)
			if isDropped {
				state.markDroppedEntry(e)
			}
			return isDropped
		})
		if isValid {
			state.newRecords, state.auditBaseline, state.absentSince = record.NewRecords, record.AuditBaseline, p.env.convertToInstant(record.AbsentSince)
		}
		state.nextProbe = p.env.probes.Now().Add(p.env.drawFactor(0, 1-min(1, float64(downtime.Abs())/float64(p.env.probes.Period()))))
		state.compactLedger()
	}
	for p.startPeerReview(); len(p.env.peers.passes) > 0; p.env.cost = 0 {
		p.env.peers.continuePasses()
	}
	// Admission may read the load before the first Poll.
	for state := range p.env.peers.all() {
		state.updateQueuedRecords()
	}
}
