package peertable

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

// Status is what the last visit showed of a peer.
type Status uint8

const (
	// Candidate is a peer that a reply named and that has not been visited since.
	Candidate Status = iota
	// Live is a peer that answered its last visit.
	Live
	// Failed is a peer whose last visit failed or is late.
	Failed
	// Forgotten is a peer that is no longer in the table.
	Forgotten
)

// Peer is one entry of a Table. Only the Table changes it, except for StateIndex.
type Peer struct {
	// StateIndex locates the state that the user of the Table keeps for the peer. It is 0 at first.
	StateIndex int32

	info         peer.AddrInfo
	position     keyspace.Position
	status       Status
	isChanged    bool
	isVisited    bool
	isAwaited    bool
	hasAnswered  bool
	lastAnswer   clock.Instant
	lastReferral clock.Instant
	// upSince is the first answer after the last failure, or 0.
	upSince clock.Wall
	// latency is the duration of the last dial and query.
	latency time.Duration
	// queryTime is how long the last answered query took, with or without a dial.
	queryTime time.Duration

	// assignment caches the positions whose keys the peer should hold if it is live.
	assignment        keyspace.Set
	isAssignmentValid bool

	referralState
	replyState
	retryState
	auditState
	addrState
	suspectState

	// isReliable is set if the peer counts toward the holders of a key.
	isReliable bool
	// stalledCount is the number of consecutive chunks that failed without progress.
	stalledCount int
	// failingSince is the time of the first of consecutive failed chunks, or 0.
	failingSince clock.Instant
}

// Info returns the peer's ID and addresses.
func (p *Peer) Info() peer.AddrInfo { return p.info }

// Position returns the peer's position in the keyspace.
func (p *Peer) Position() keyspace.Position { return p.position }

// Status returns the peer's status.
func (p *Peer) Status() Status { return p.status }

// HasAnswered reports whether the peer was ever live.
func (p *Peer) HasAnswered() bool { return p.hasAnswered }

// IsVisited reports whether a visit to the peer is running.
func (p *Peer) IsVisited() bool { return p.isVisited }

// LastAnswer returns the time of the last answer, or 0.
func (p *Peer) LastAnswer() clock.Instant { return p.lastAnswer }

// Latency returns the duration of the last dial and query.
func (p *Peer) Latency() time.Duration { return p.latency }

// NotBefore returns the end of the backoff: of transfers if the peer is live, and otherwise of visits.
func (p *Peer) NotBefore() clock.Instant { return p.notBefore }

// IsReliable reports whether the peer counts toward the holders of a key. If not, the next closest peer also gets its records.
func (p *Peer) IsReliable() bool { return p.isReliable }

// IsStalled reports whether the last chunk failed without progress.
func (p *Peer) IsStalled() bool { return p.stalledCount > 0 }

// IsFailingChunks reports whether the last chunk failed, with or without progress.
func (p *Peer) IsFailingChunks() bool { return p.failingSince != 0 }

// peerList is a list of peers in keyspace order.
type peerList []*Peer

// search returns the index of the first peer at or after position.
func (l peerList) search(position uint64) int {
	return sort.Search(len(l), func(index int) bool { return uint64(l[index].position) >= position })
}

// slice returns the peers inside prefix.
func (l peerList) slice(prefix keyspace.Prefix) peerList {
	return l[l.search(uint64(prefix.Start)):l.search(uint64(prefix.Range().Last)+1)]
}

// insert adds peers, which it sorts. Each element of l moves only once, because moves are slow during a garbage collection.
func (l *peerList) insert(peers []*Peer) {
	slices.SortFunc(peers, func(a, b *Peer) int { return cmp.Compare(a.position, b.position) })
	end := len(*l)
	*l = append(*l, peers...)
	for index, p := range slices.Backward(peers) {
		start := (*l)[:end].search(uint64(p.position))
		copy((*l)[start+index+1:], (*l)[start:end])
		(*l)[start+index], end = p, start
	}
}

func (l *peerList) remove(p *Peer) {
	index := l.search(uint64(p.position))
	index += slices.Index((*l)[index:], p)
	*l = slices.Delete(*l, index, index+1)
}
