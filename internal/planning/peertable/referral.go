package peertable

import (
	"math/bits"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// maxBadReferrals is the value of badReferrals from which a peer is not trusted.
	maxBadReferrals = 10
	// maxOpenReferrals bounds the unvisited peers that one trusted peer keeps in the table.
	maxOpenReferrals = 128
	// maxUntrustedReferrals is that bound for other peers.
	maxUntrustedReferrals = 32
	// maxPeerAddrs bounds the addresses that are kept for one peer.
	maxPeerAddrs = 8
	// maxAdjacentBits bounds the hashes that the caller needs to find a key in an adjacent prefix.
	maxAdjacentBits = 16
)

type referralState struct {
	arrivalState
	// referrer is accountable for the next visit to this candidate, or nil.
	referrer *Peer
	// openReferrals counts the peers whose referrer this peer is.
	openReferrals int
	// badReferrals is the number of this peer's referrals that failed, less twice those that answered.
	badReferrals int
	// hasUntriedAddr is set if an address was added after the last visit started.
	hasUntriedAddr bool
	isPending      bool
	// awaitsReferral is set for a restored peer that is not visited until a reply names it.
	awaitsReferral bool
	// restored is its checkpoint until then.
	restored *Checkpoint
	// waiters holds the peers whose blocker this candidate is.
	waiters []*Peer
	blocker *Peer
}

// isTrusted reports whether the referrals of referrer, which may be nil, usually answer.
func isTrusted(referrer *Peer) bool {
	return referrer == nil || referrer.badReferrals < maxBadReferrals
}

// IsLikelyToAnswer reports whether a candidate was named by a peer whose referrals usually answer.
func (p *Peer) IsLikelyToAnswer() bool { return isTrusted(p.referrer) }

// ownsAddrs reports whether addrs is a non-empty subset of the peer's addresses.
func (p *Peer) ownsAddrs(addrs []multiaddr.Multiaddr) bool {
	return len(addrs) > 0 && !slices.ContainsFunc(addrs, func(addr multiaddr.Multiaddr) bool { return !multiaddr.Contains(p.info.Addrs, addr) })
}

// LastReferral returns when a reply last named the peer.
func (p *Peer) LastReferral() clock.Instant { return p.lastReferral }

func (p *Peer) setReferrer(referrer *Peer) {
	if p.referrer != nil {
		p.referrer.openReferrals--
	}
	if p.referrer = referrer; referrer != nil {
		referrer.openReferrals++
	}
}

// LearnPeers enters the peers that a reply of referrer names.
//
// This is the whole lookup algorithm. A candidate that would hold a saved key is
// queried for such a key, and its reply names closer candidates. The lookup of
// a region has converged when it has no pending candidate.
func (t *Table) LearnPeers(referrer *Peer, named []peer.AddrInfo) {
	var added []*Peer
	allowance, maxOpen := keyspace.ReplicaCount, maxOpenReferrals
	if !isTrusted(referrer) {
		allowance, maxOpen = 1, maxUntrustedReferrals
	}
	for _, info := range named {
		p, isKnown := t.peers[info.ID]
		switch {
		case !isKnown && (allowance == 0 || referrer.openReferrals >= maxOpen || len(t.peers) >= maxTableSize):
			continue
		case !isKnown && !isTrusted(referrer) && referrer.ownsAddrs(info.Addrs):
			// Each dial would reach the referrer, and fail.
			continue
		case !isKnown:
			allowance--
			p = t.newPeer(info)
			added = append(added, p)
			p.setReferrer(referrer)
		case p.awaitsReferral:
			p.awaitsReferral = false
			p.mergeAddrs(info.Addrs)
			t.endBackoff(p)
		case p.status == Candidate && isTrusted(referrer):
			p.mergeAddrs(info.Addrs)
			if !isTrusted(p.referrer) {
				p.setReferrer(referrer)
				t.MarkChanged(p)
			}
		case p.status == Failed && isTrusted(referrer):
			p.mergeAddrs(info.Addrs)
			t.recordReferral(p, referrer)
		case p.status == Failed && !p.isReferred && allowance > 0:
			// The referrer may have lost trust only because the node could reach no other peer.
			allowance--
			t.recordReferral(p, referrer)
		}
		p.lastReferral = t.clock.Now()
	}
	t.sorted.insert(added)
}

// ChooseAdjacentPrefix returns a prefix for a second query, if failed peers or suspects have displaced others from a
// reply for target. The prefix is that of target, moved into a subtree at or beyond the edge of the reply.
func (t *Table) ChooseAdjacentPrefix(responder, target keyspace.Position, named []peer.AddrInfo) (prefix, subtree keyspace.Prefix, isNeeded bool) {
	if prefix, isClustered := t.chooseSpreadPrefix(responder, target); isClustered {
		return prefix, prefix, true
	}
	failedCount, edgeDepth := 0, keyspace.PositionBits
	for _, info := range named {
		if p, isKnown := t.peers[info.ID]; isKnown {
			edgeDepth = min(edgeDepth, bits.LeadingZeros32(uint32(p.position^target)))
			isLate := p.status == Candidate && p.isVisited && !p.isPending
			if p.status == Failed || isLate || p.isCrowded {
				failedCount++
			}
		}
	}
	if failedCount < 2 || len(named) < keyspace.FindableCount || edgeDepth >= maxAdjacentBits {
		return prefix, subtree, false
	}
	depth := max(0, edgeDepth-t.config.Random.IntN(3))
	position := target ^ 1<<(keyspace.PositionBits-1-depth)
	return keyspace.NewPrefix(position, uint8(min(edgeDepth+3, maxAdjacentBits))), keyspace.NewPrefix(position, uint8(depth+1)), true
}

// mergeAddrs puts the unknown ones of addrs before the addresses of p.
func (p *Peer) mergeAddrs(addrs []multiaddr.Multiaddr) {
	var merged []multiaddr.Multiaddr
	for _, addr := range addrs {
		if len(merged) < maxPeerAddrs/2 && !multiaddr.Contains(p.info.Addrs, addr) {
			merged = append(merged, addr)
		}
	}
	if len(merged) > 0 {
		merged = append(merged, p.info.Addrs...)
		p.info.Addrs, p.hasUntriedAddr = merged[:min(len(merged), maxPeerAddrs)], true
	}
}

// resolveCandidate credits or debits the referrer of p for the result of a visit.
func (t *Table) resolveCandidate(p *Peer, hasAnswered bool) {
	t.SetPending(p, false)
	switch referrer := p.referrer; {
	case referrer == nil:
	case hasAnswered:
		referrer.badReferrals = max(-maxBadReferrals, referrer.badReferrals-2)
	default:
		referrer.badReferrals = min(maxBadReferrals+2, referrer.badReferrals+1)
	}
	p.setReferrer(nil)
}

// SetPending sets whether transfers near the candidate p wait for its answer.
func (t *Table) SetPending(p *Peer, isPending bool) {
	if p.isPending == isPending {
		return
	}
	if p.isPending = isPending; isPending {
		t.pending.Insert(p.position)
		return
	}
	t.pending.Remove(p.position)
	for _, waiter := range p.waiters {
		waiter.blocker = nil
	}
	t.MarkChanged(p.waiters...)
	p.waiters = nil
}

// IsPending returns the value of SetPending.
func (p *Peer) IsPending() bool { return p.isPending }

// HasPendingHolder reports whether a pending candidate may become a holder of target.
func (t *Table) HasPendingHolder(target keyspace.Prefix) bool {
	return len(t.pending) > 0 && len(slicePeers(t.pending, t.EncloseHolders(target))) > 0
}

// WaitForCandidates reports whether a pending candidate may take over a part of
// the assignment of p. If so, p is marked as changed when that candidate answers,
// fails or is late. Without this wait, the first peers that a node meets would be sent every key.
func (t *Table) WaitForCandidates(p *Peer) bool {
	if len(t.pending) == 0 {
		return false
	}
	assignment := t.GetAssignment(p)
	if p.blocker != nil && !t.GetAssignment(p.blocker).Intersect(assignment).IsEmpty() {
		return true
	}
	neighborhood := t.EncloseNeighbors(p)
	for candidates := slicePeers(t.pending, assignment.Bounds()); len(candidates) > 0; {
		known := t.sorted[t.sorted.search(uint64(candidates[0])):]
		candidate, testedCount := known[slices.IndexFunc(known, (*Peer).IsPending)], 1
		if !t.GetAssignment(candidate).Intersect(assignment).IsEmpty() {
			p.blocker, candidate.waiters = candidate, append(candidate.waiters, p)
			return true
		}
		// Outside the neighborhood, a candidate is a holder of a position of p only if it is closer to that than p.
		// The first bit in which the two differ decides that, so one candidate stands for all that differ there.
		if !neighborhood.Range().Contains(candidate.position) {
			subtree := keyspace.NewPrefix(candidate.position, uint8(bits.LeadingZeros32(uint32(candidate.position^p.position))+1))
			testedCount = len(slicePeers(candidates, subtree))
		}
		candidates = candidates[testedCount:]
	}
	return false
}
