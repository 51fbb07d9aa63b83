// Package peertable owns what the node knows of the network: which peers exist,
// which of them are live and reliable, what each should hold, and when a failed one is retried.
package peertable

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// maxTableSize bounds the peers that replies can add to the table.
	maxTableSize = 1 << 19
	// initialMaxRank is the least value of Table.maxRank.
	initialMaxRank = 32
)

// Config configures a Table.
type Config struct {
	Self            peer.ID
	Interval, Grace time.Duration
	// HolderCount is the initial number of reliable peers that receive each key.
	HolderCount int
	Clock       *clock.Clock
	Random      *rand.Rand
	// Probes is told of departures, and its period paces the retries.
	Probes *ProbeSchedule
	// Scope bounds every assignment.
	Scope keyspace.Prefix
}

// Table is the known peers. A visit calls StartVisit, then RecordAnswer or RecordFailure, then EndVisit.
type Table struct {
	Audits      *Auditor
	Forecast    *Forecast
	Exploration *Exploration
	Bootstrap   *Bootstrap

	config Config
	clock  *clock.Clock
	peers  map[peer.ID]*Peer
	sorted peerList
	// reliable is a subset of live.
	live, reliable keyspace.Population
	unsuspected    suspectIndex
	// pending holds the positions of the candidates whose first answer is expected soon.
	pending keyspace.Population
	changed []*Peer
	// maxRank bounds the peers that receive a key when some of the closest are unreliable.
	maxRank int
	// meanLatency is the recent duration of a dial and a query.
	meanLatency time.Duration
	// outageEndedAt is the end of the node's last confirmed outage, or 0.
	outageEndedAt clock.Instant
	survey        survey
}

// New returns an empty table.
func New(config Config) *Table {
	t := &Table{config: config, clock: config.Clock, peers: map[peer.ID]*Peer{}, maxRank: initialMaxRank, Bootstrap: &Bootstrap{self: config.Self}}
	t.Audits, t.Forecast, t.Exploration = &Auditor{table: t}, newForecast(&t.config), &Exploration{table: t}
	return t
}

// FindPeer returns the known peer with the given ID, or nil.
func (t *Table) FindPeer(id peer.ID) *Peer { return t.peers[id] }

// TakeChanged returns a peer whose status, assignment or backoff has changed since it was last returned, or nil.
func (t *Table) TakeChanged() *Peer {
	last := len(t.changed) - 1
	if last < 0 {
		return nil
	}
	p := t.changed[last]
	t.changed, p.isChanged = slices.Delete(t.changed, last, last+1), false
	return p
}

// MarkChanged makes TakeChanged return peers.
func (t *Table) MarkChanged(peers ...*Peer) {
	for _, p := range peers {
		if !p.isChanged && p.status != Forgotten {
			p.isChanged = true
			t.changed = append(t.changed, p)
		}
	}
}

// ListPeers returns the peers inside prefix, in keyspace order. The result is valid until a peer is added or forgotten.
func (t *Table) ListPeers(prefix keyspace.Prefix) []*Peer { return t.sorted.slice(prefix) }

// Live returns the positions of the live peers. The result is valid until a status changes.
func (t *Table) Live() keyspace.Population { return t.live }

// EncloseHolders returns a prefix that contains every peer whose assignment overlaps target.
func (t *Table) EncloseHolders(target keyspace.Prefix) keyspace.Prefix {
	return t.unsuspected.clusters.extendHolders(t.unsuspected.reliable.Enclose(target, t.config.HolderCount), target)
}

// EncloseNeighbors returns a prefix that contains every peer whose assignment depends on whether p is live.
func (t *Table) EncloseNeighbors(p *Peer) keyspace.Prefix {
	return t.EncloseHolders(keyspace.NewPrefix(p.position, keyspace.PositionBits))
}

// FindClosest returns up to count live peers, closest to position first.
func (t *Table) FindClosest(position keyspace.Position, count int) []*Peer {
	closest := make([]*Peer, 0, count)
	for _, found := range slices.Compact(t.live.FindClosest(position, count)) {
		for _, p := range t.sorted[t.sorted.search(uint64(found)):] {
			if p.position != found {
				break
			}
			if p.status == Live && len(closest) < count {
				closest = append(closest, p)
			}
		}
	}
	return closest
}

// GetAssignment returns the positions whose keys p should hold if it is live.
func (t *Table) GetAssignment(p *Peer) keyspace.Set {
	if !p.isAssignmentValid {
		p.assignment, p.isAssignmentValid = t.computeAssignment(p), true
		if scope := t.config.Scope; scope.Length > 0 {
			p.assignment = p.assignment.Intersect(scope.Range().Set())
		}
	}
	return p.assignment
}

// SetHolderCount sets the number of reliable peers that receive each key.
func (t *Table) SetHolderCount(count int) {
	if count != t.config.HolderCount {
		t.config.HolderCount = count
		t.invalidateAssignments(t.sorted)
	}
}

// invalidateAssignments marks no pending candidate as changed. The caller reads its assignment again before the visit.
func (t *Table) invalidateAssignments(peers []*Peer) {
	for _, p := range peers {
		if p.isAssignmentValid = false; p.status != Failed && !p.isPending {
			t.MarkChanged(p)
		}
	}
}

// addPeer adds a candidate.
func (t *Table) addPeer(info peer.AddrInfo) *Peer {
	p := t.newPeer(info)
	t.sorted.insert([]*Peer{p})
	return p
}

// newPeer is addPeer, except that the caller inserts the result into t.sorted.
func (t *Table) newPeer(info peer.AddrInfo) *Peer {
	p := &Peer{info: info, position: keyspace.Locate([]byte(info.ID)), lastReferral: t.clock.Now()}
	t.peers[info.ID] = p
	t.MarkChanged(p)
	return p
}

// ForgetDeparted removes and returns the peers of prefix that have neither answered nor been named for an interval.
func (t *Table) ForgetDeparted(prefix keyspace.Prefix) (forgotten []*Peer) {
	for _, p := range t.sorted.slice(prefix) {
		isDeparted := p.status != Live && t.clock.Since(max(p.lastReferral, p.lastAnswer)) > t.config.Interval
		if isDeparted && !p.isVisited {
			forgotten = append(forgotten, p)
		}
	}
	for _, p := range forgotten {
		p.status = Forgotten
		p.setReferrer(nil)
		t.SetPending(p, false)
		delete(t.peers, p.info.ID)
		t.sorted.remove(p)
	}
	return forgotten
}

// setStatus sets the status of p, updates its reliability, and invalidates the assignments that this changes.
func (t *Table) setStatus(p *Peer, status Status) {
	wasLive, isLive := p.status == Live, status == Live
	isReliable := isLive && t.judgeReliability(p)
	if status != p.status {
		p.status = status
		t.MarkChanged(p)
	}
	if wasLive == isLive && p.isReliable == isReliable {
		return
	}
	if wasLive {
		t.unlistLive(p)
	}
	t.invalidateAssignments(t.ListPeers(t.EncloseNeighbors(p)))
	if p.isReliable = isReliable; isLive {
		t.listLive(p)
	}
}

func (t *Table) unlistLive(p *Peer) {
	t.live.Remove(p.position)
	t.unsuspected.unlistLive(p)
	if p.hasShownRecord {
		t.Audits.showingCount--
	}
	if p.isReliable {
		t.reliable.Remove(p.position)
	}
}

func (t *Table) listLive(p *Peer) {
	t.live.Insert(p.position)
	t.unsuspected.listLive(p)
	if p.hasShownRecord {
		t.Audits.showingCount++
	}
	if p.isReliable {
		t.reliable.Insert(p.position)
	}
}

// judgeReliability reports whether a live peer counts toward the holders. A peer
// that does not still receives its records, and so does the next closest.
//
// Some servers never show a provider its own record, so failed audits count
// only while more peers pass theirs than are unreliable. Failed chunks count
// only for a minority, because otherwise the cause is the node itself.
func (t *Table) judgeReliability(p *Peer) bool {
	unreliableCount := len(t.live) - len(t.reliable)
	failsAudits := p.absentCount > 1 || p.absentCount == 1 && !p.hasShownRecord || p.keepsLittle()
	failsChunks := p.stalledCount > 1 || p.failingSince != 0 && t.clock.Since(max(p.failingSince, t.outageEndedAt)) >= t.config.Grace/4
	return (!failsAudits || unreliableCount >= t.Audits.showingCount) && (!failsChunks || unreliableCount > len(t.live)/3)
}

// RecordChunk updates the reliability and the backoff of a live peer after a chunk.
func (t *Table) RecordChunk(p *Peer, hasFailed, hasProgressed bool) {
	if p.stalledCount++; hasProgressed || !hasFailed {
		p.stalledCount = 0
	}
	if !hasFailed {
		p.failingSince = 0
	} else {
		// The peer may have restarted, and the rest of the transfer would hide that from most audits.
		if p.nextAudit = 0; p.failingSince == 0 {
			p.failingSince = t.clock.Now()
		}
		p.notBefore = t.clock.Now().Add(clock.ComputeBackoff(min(t.GetFirstBackoff(), time.Second), p.stalledCount+1, t.config.Grace/2))
	}
	t.setStatus(p, Live)
}

// Checkpoint is the part of a peer that outlasts a restart.
type Checkpoint struct {
	Peer         peer.AddrInfo `json:"peer"`
	Live         bool          `json:"live"`
	ShowedRecord bool          `json:"showed_record"`
	LastResend   clock.Wall    `json:"last_resend"`
	UpSince      clock.Wall    `json:"up_since,omitempty"`
	// FailsMostAudits is set for a peer that keeps few records, or hides them.
	FailsMostAudits bool `json:"fails_most_audits,omitempty"`
	// NeverAnswered is set for a routing entry that failed each visit.
	NeverAnswered bool `json:"never_answered,omitempty"`
	// AwaitsReferral is set for a peer that may belong to another network than the bootstrap peers. It overrides Live.
	AwaitsReferral bool `json:"awaits_referral,omitempty"`
	// FormerBootstrap is then one of the bootstrap peers with which it was last in use.
	FormerBootstrap peer.ID `json:"former_bootstrap,omitempty"`
	// LastRecord is the position of the last record that may be in the peer's write buffer, or nil.
	LastRecord *keyspace.Position `json:"last_record,omitempty"`
}

// TakeCheckpoint returns the state for Table.Restore.
func (p *Peer) TakeCheckpoint() Checkpoint {
	if p.awaitsReferral {
		return *p.restored
	}
	return Checkpoint{
		Peer: p.info, Live: p.status == Live, ShowedRecord: p.hasShownRecord, LastResend: p.lastResend, UpSince: p.upSince,
		FailsMostAudits: p.failsMostAudits, NeverAnswered: !p.hasAnswered, LastRecord: p.getLastRecordPosition(),
	}
}

// Restore adds a checkpointed peer, before any assignment is read. That takes constant time if the calls are in keyspace order.
func (t *Table) Restore(checkpoint Checkpoint, downtime time.Duration) *Peer {
	p, now := t.addPeer(checkpoint.Peer), t.clock.Now()
	p.hasAnswered, p.hasShownRecord, p.lastResend = !checkpoint.NeverAnswered, checkpoint.ShowedRecord, min(checkpoint.LastResend, t.clock.Wall())
	p.restoreLastRecord(checkpoint.LastRecord)
	if p.failsMostAudits = checkpoint.FailsMostAudits; p.failsMostAudits {
		p.lossScore = minLossScore
	}
	switch {
	case checkpoint.AwaitsReferral && (t.Bootstrap.isMoveUnconfirmed || !t.Bootstrap.isOfSavedNetwork(checkpoint)):
		if checkpoint.FormerBootstrap == "" {
			checkpoint.FormerBootstrap = t.Bootstrap.savedIDs[0]
		}
		p.status, p.awaitsReferral, p.restored = Failed, true, new(checkpoint)
	case checkpoint.Live:
		p.status, p.isReliable, p.lastAnswer = Live, true, now.Add(-min(downtime, t.config.Interval))
		p.upSince, p.lastAudit = min(checkpoint.UpSince, t.clock.Wall()), p.lastAnswer
		t.listLive(p)
	case checkpoint.NeverAnswered:
		// The restart may have ended the cause, so the peer is retried once a reply names it.
		p.status, p.failureCount, p.failedSince, p.lastFailure = Failed, 2, now, now
	default:
		// Replies that name the peer shorten this backoff.
		p.status, p.failureCount, p.failedSince, p.lastFailure = Failed, 2, now, now.Add(-t.config.Grace/2)
		p.notBefore = now.Add(clock.Scale(t.config.Interval, t.config.Random.Float64()))
	}
	return p
}
