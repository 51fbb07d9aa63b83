package scheduler

import (
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

// These are the shares of the connections that one kind of work keeps while other work waits.
const (
	maxRetrySessionShare    = 1.0 / 4
	maxSlowSessionShare     = 1.0 / 2
	maxTransferSessionShare = 3.0 / 4
	maxQuerySessionShare    = 3.0 / 4
)

// Most retries fail, many of them by the dial timeout. They go before other work only on
// reservedRetrySessionShare of the connections, or on minReservedRetrySessions if that is more.
const (
	reservedRetrySessionShare = 1.0 / 32
	minReservedRetrySessions  = 4
)

// busySessionShare is the share of the connections from which they limit the visits.
const busySessionShare = 7.0 / 8

// visitsPerChunkTime converts the duration of a chunk into visits.
const visitsPerChunkTime = 16

// visitShare is a token bucket that bounds one kind's share of the visits, and so of the dials.
type visitShare struct{ tokens, maxTokens, tokensPerOtherVisit float64 }

func newVisitShare(share, burst float64) visitShare {
	return visitShare{tokens: burst, maxTokens: burst, tokensPerOtherVisit: share / (1 - share)}
}

func (s *visitShare) hasToken() bool { return s.tokens >= 1 }

// charge accounts for visitCount visits of the bounded kind if isOwn is set, and otherwise of a competing one.
func (s *visitShare) charge(isOwn bool, visitCount float64) {
	if isOwn {
		s.tokens = max(0, s.tokens-visitCount)
	} else {
		s.tokens = min(s.maxTokens, s.tokens+s.tokensPerOtherVisit*visitCount)
	}
}

// Limits is what bounds the work that runs at once.
type Limits struct {
	MaxSessions int
	// VisitTime is the mean duration of a dial and a query.
	VisitTime time.Duration
	// IsDialQueueFull is set while visits wait for the dial rate.
	IsDialQueueFull bool
	// Concurrency is the budget of the link.
	Concurrency capacity.Concurrency
	// AreVisitsScarce is set if the dials or the connections allow fewer visits than the churn calls for. A first visit then carries the peer's records.
	AreVisitsScarce bool
	// AreDialsScarce makes a visit send all that its peer needs, so every visit waits for the Concurrency.
	AreDialsScarce bool
	// HasRetryToken lets a waiting retry take the session of a long transfer.
	HasRetryToken bool
	// AreProbesCostly makes probes wait for the Concurrency, because their queries take much of the link.
	AreProbesCostly bool
	// IsLinkSaturated is set if a limit of the link was measured, and IsLinkBusy while it runs near that or a declared one.
	IsLinkSaturated, IsLinkBusy bool
}

// Queue holds the work that waits, and the sessions that run.
type Queue struct {
	clock                      *clock.Clock
	interval, grace, chunkTime time.Duration
	limits                     Limits
	waiting                    [kindCount]Heap[clock.Instant]

	sessionCount int
	kindCounts   [kindCount]int
	// transfers is the sessions whose kind is a transfer.
	transfers []*Session
	// retryCount is the number of sessions with isRetry.
	retryCount int
	// linkFullUntil is a chunk time after a transfer last had to wait for the link.
	linkFullUntil clock.Instant

	// hasHeldKeys is set while keys wait for the transfers of earlier ones.
	hasHeldKeys bool

	// FloorPace and NewKeyPace are credited by the caller.
	FloorPace, NewKeyPace                     Pace
	priorityShare, discoveryShare, probeShare visitShare
}

// Session is the resources that one visit holds, from Queue.Open to Queue.Close.
type Session struct {
	kind  Kind
	value Value
	// isRetry is set for a Retry, unless the visit began as other work and is late.
	isRetry bool
	// recordCount is what a transfer has left to send, and transferIndex its index in Queue.transfers.
	recordCount   float64
	transferIndex int
}

// Kind returns the kind of the session's current work.
func (s *Session) Kind() Kind { return s.kind }

// ScaleRecordCount reports that the session's chunk leaves out all but share of its records.
func (s *Session) ScaleRecordCount(share float64) { s.recordCount *= share }

// NewQueue returns an empty queue.
func NewQueue(now *clock.Clock, interval, grace, chunkTime time.Duration) *Queue {
	return &Queue{
		clock: now, interval: interval, grace: grace, chunkTime: chunkTime, FloorPace: Pace{grace: grace}, NewKeyPace: Pace{grace: grace},
		priorityShare: newVisitShare(1.0/4, 512), discoveryShare: newVisitShare(1.0/2, 64), probeShare: newVisitShare(3.0/5, 64),
	}
}

// SetLimits sets the limits for the following calls.
func (q *Queue) SetLimits(limits Limits) {
	if q.limits = limits; limits.AreProbesCostly {
		// More queries at once would delay each other past the timeouts.
		q.limits.MaxSessions = min(limits.MaxSessions, limits.Concurrency.Streams+1+int(limits.Concurrency.Records/4))
	}
}

// Backlog is the records that the paces cover.
type Backlog struct {
	// FloorRecords is those of all Floor work, and NewRecords those that wait for their first delivery.
	FloorRecords, NewRecords float64
	// HeldTime is for how long the oldest held key has waited.
	HeldTime time.Duration
}

// Advance adds elapsed time to the paces.
func (q *Queue) Advance(elapsed time.Duration, backlog Backlog) {
	// Work of a higher value has the whole link for the first half of an interval, as after a downtime.
	_, deadline, isWaiting := q.waiting[Floor].Peek()
	timeLeft := deadline.Sub(q.clock.Now())
	// Where visits limit the node, records are due early only so that other visits carry them.
	isRunning := isWaiting && timeLeft < q.interval/2 && (!q.limits.AreVisitsScarce || q.limits.IsLinkSaturated)
	q.FloorPace.advance(elapsed, backlog.FloorRecords, timeLeft, isRunning)
	q.hasHeldKeys = backlog.HeldTime > 0
	q.NewKeyPace.advance(elapsed, backlog.NewRecords, max(q.interval-backlog.HeldTime, q.interval/4), q.waiting[NewKeys].Len() > 0)
}

// Set replaces the waiting work of peer. Of several with one kind, the first in order counts.
func (q *Queue) Set(peer Handle, works []Work) {
	for kind := range kindCount {
		first := Work{Value: -1}
		for _, work := range works {
			if work.Kind == kind && (work.Value > first.Value || work.Value == first.Value && work.Deadline < first.Deadline) {
				first = work
			}
		}
		if first.Value < 0 {
			q.waiting[kind].Remove(peer)
		} else {
			q.waiting[kind].setWithValue(peer, first.Value, first.Deadline)
		}
	}
}

// CountWaiting returns the number of peers that wait with work of kind.
func (q *Queue) CountWaiting(kind Kind) int { return q.waiting[kind].Len() }

// CountStreams returns the number of sessions whose work is a transfer.
func (q *Queue) CountStreams() int { return len(q.transfers) }

// CountSlowStreams returns the number of those whose work is a SlowTransfer.
func (q *Queue) CountSlowStreams() int { return q.kindCounts[SlowTransfer] }

// CountSessions returns the number of open sessions.
func (q *Queue) CountSessions() int { return q.sessionCount }

// HasFreeSession reports whether another visit may be opened.
func (q *Queue) HasFreeSession() bool { return q.sessionCount < q.limits.MaxSessions }

// hasLinkBudget reports whether a transfer of the given value may run. Those of a much lower value do not count: they stop after their chunks.
func (q *Queue) hasLinkBudget(value Value) bool {
	if len(q.transfers) < q.limits.Concurrency.Streams {
		return true
	}
	streamCount, recordCount := 0, 0.0
	for _, session := range q.transfers {
		if session.value >= CarriedShare*value {
			streamCount, recordCount = streamCount+1, recordCount+session.recordCount
		}
	}
	return streamCount < q.limits.Concurrency.Streams || recordCount < q.limits.Concurrency.Records
}

func (q *Queue) hasSessionShare(sessionCount int, share float64) bool {
	return sessionCount < max(1, int(share*float64(q.limits.MaxSessions)))
}

// Choice is the result of Peek.
type Choice struct {
	Peer    Handle
	Work    Work
	IsFound bool
	// IsBacklogged is set if some work waits for the Concurrency.
	IsBacklogged bool
}

// getFirst returns the first waiting work of kind, unless that has no value.
func (q *Queue) getFirst(kind Kind) Choice {
	if q.waiting[kind].Len() == 0 {
		return Choice{}
	}
	first := q.waiting[kind].items.list[0]
	work := Work{kind, first.value, first.key}
	return Choice{Peer: first.peer, Work: work, IsFound: q.GetValue(work) > 0}
}

// chooseFirst returns the one of two choices that goes first.
func (q *Queue) chooseFirst(a, b Choice) Choice {
	if b.IsFound && (!a.IsFound || q.IsBefore(b.Work, a.Work)) {
		return b
	}
	return a
}

// Peek returns the work of the highest value that its budgets let start once a session is free. Retries count only if mayRetry is set.
func (q *Queue) Peek(mayRetry bool) Choice {
	var query, transfer, slow, excessRetry Choice
	isBacklogged := false
	for kind := range kindCount {
		switch next := q.getFirst(kind); {
		case !next.IsFound:
		case kind == Retry && (!mayRetry || !q.hasSessionShare(q.kindCounts[Retry], maxRetrySessionShare)):
		case kind == Retry && q.retryCount >= minReservedRetrySessions && !q.hasSessionShare(q.retryCount, reservedRetrySessionShare):
			excessRetry = next
		case q.mustWaitForLink(next):
			isBacklogged = true
		case kind == SlowTransfer:
			slow = next
		case kind.IsTransfer():
			transfer = q.chooseFirst(transfer, next)
		case kind == Discovery && q.hasHeldKeys && query.IsFound && q.GetValue(query.Work) > ValueNewKey:
			// The lookups for held keys would take all queries for hours, and the announced keys depend on the probes.
		default:
			query = q.chooseFirst(query, next)
		}
	}
	if q.limits.IsLinkBusy && (isBacklogged || q.limits.IsLinkSaturated && !q.HasFreeSession()) {
		q.linkFullUntil = q.clock.Now().Add(q.chunkTime)
	}
	if q.hasSessionShare(q.kindCounts[SlowTransfer], maxSlowSessionShare) || !transfer.IsFound && !query.IsFound {
		transfer = q.chooseFirst(transfer, slow)
	}
	choice := transfer
	switch {
	case query.IsFound && q.GetValue(query.Work) > ValueBackground && q.haveTransfersExceededShare():
		choice = query
	case !transfer.IsFound || q.hasQueryShare(query.Work.Kind):
		choice = q.chooseFirst(transfer, query)
	}
	if !choice.IsFound && q.hasSessionShare(q.sessionCount, busySessionShare) {
		choice = excessRetry
	}
	choice.IsBacklogged = isBacklogged
	return choice
}

// haveTransfersExceededShare reports whether a query that is due goes before any transfer. The values of records rest on its answer.
func (q *Queue) haveTransfersExceededShare() bool {
	return !q.limits.AreDialsScarce && len(q.transfers) >= int(math.Ceil(maxTransferSessionShare*float64(q.limits.MaxSessions)))
}

// hasQueryShare reports whether a visit of kind, which is no transfer, may go before a waiting transfer.
func (q *Queue) hasQueryShare(kind Kind) bool {
	return q.hasSessionShare(q.sessionCount-len(q.transfers), maxQuerySessionShare) && (kind != Discovery || !q.isDiscoveryBounded() || q.discoveryShare.hasToken())
}

// isDiscoveryBounded reports whether first visits could take all dials from the new keys, which have a lower value.
func (q *Queue) isDiscoveryBounded() bool { return !q.limits.AreVisitsScarce || q.hasHeldKeys }

// mustWaitForLink reports whether the visit of choice would use the link, and that has no budget for it.
func (q *Queue) mustWaitForLink(choice Choice) bool {
	needsTransfer := q.waiting[NewKeys].Contains(choice.Peer) || q.waiting[Floor].Contains(choice.Peer)
	switch kind := choice.Work.Kind; {
	case kind == Discovery:
		return needsTransfer && !q.hasLinkBudget(ValueNewKey)
	case kind.IsTransfer() || kind == Probe && (q.limits.AreProbesCostly || q.limits.AreDialsScarce && needsTransfer):
		return !q.hasLinkBudget(q.GetValue(choice.Work))
	default:
		return false
	}
}

// Open starts a session for work, with about recordCount records to send.
func (q *Queue) Open(work Work, recordCount float64) *Session {
	session := &Session{kind: work.Kind, value: q.GetValue(work), recordCount: recordCount, isRetry: work.Kind == Retry}
	q.sessionCount++
	q.addSession(session)
	q.priorityShare.charge(work.Kind == Priority, 1)
	if work.Kind == Discovery && q.isDiscoveryBounded() || work.Kind.IsTransfer() {
		q.discoveryShare.charge(work.Kind == Discovery, 1)
	}
	if work.Kind == Probe && session.value > ValueNewKey && q.hasHeldKeys || work.Kind == NewKeys || work.Kind == Discovery {
		q.probeShare.charge(work.Kind == Probe, 1)
	}
	return session
}

// Assign changes the work of session.
func (q *Queue) Assign(session *Session, work Work, recordCount float64) {
	q.removeSession(session)
	*session = Session{kind: work.Kind, value: q.GetValue(work), recordCount: recordCount, isRetry: session.isRetry && work.Kind == Retry}
	q.addSession(session)
}

// Close ends session.
func (q *Queue) Close(session *Session) {
	q.removeSession(session)
	q.sessionCount--
}

func (q *Queue) addSession(session *Session) {
	if session.isRetry {
		q.retryCount++
	}
	if q.kindCounts[session.kind]++; session.kind.IsTransfer() {
		session.transferIndex, q.transfers = len(q.transfers), append(q.transfers, session)
	}
}

func (q *Queue) removeSession(session *Session) {
	if session.isRetry {
		q.retryCount--
	}
	if q.kindCounts[session.kind]--; session.kind.IsTransfer() {
		last := q.transfers[len(q.transfers)-1]
		q.transfers[session.transferIndex], last.transferIndex = last, session.transferIndex
		q.transfers = q.transfers[:len(q.transfers)-1]
	}
}

// getLinkPrice returns the value of the best transfer that waits for a full link, or 0 if the link has room.
func (q *Queue) getLinkPrice() (price Value) {
	for kind := Kind(0); kind < SlowTransfer && q.clock.Now() < q.linkFullUntil; kind++ {
		if first := q.getFirst(kind); first.IsFound {
			price = max(price, q.GetValue(first.Work))
		}
	}
	return price
}

// IsRecovering reports whether records wait for a full link although their keys have at most one holder to spare.
func (q *Queue) IsRecovering() bool {
	return q.clock.Now() < q.linkFullUntil && q.getFirst(Transfer).Work.Value >= valueLateProbe
}

// Continue reports whether session, which has been sending for elapsed, may send a chunk of work next, and if so assigns it.
// The chunk should leave out the records below minValue. A transfer ends when work of a higher value needs its link or its session.
func (q *Queue) Continue(session *Session, work Work, recordCount float64, elapsed time.Duration) (minValue Value, maySend bool) {
	value, price := q.GetValue(work), q.getLinkPrice()
	// A visit gets one chunk time for the work that it was opened for, so that its dial is not wasted.
	isInFirstChunkTime := elapsed < q.chunkTime
	isSameWork := session.kind == work.Kind && work.Value == 0 || value >= CarriedShare*min(session.value, max(price, ValueExtraReplica))
	isAdmitted := isInFirstChunkTime && session.kind.IsTransfer() && isSameWork
	q.Assign(session, Work{Kind: Probe}, 0)
	savesDial := q.limits.AreDialsScarce && (value > ValueBackground || !q.limits.IsLinkSaturated)
	if !isAdmitted && !savesDial && (value < CarriedShare*price || !q.hasLinkBudget(value)) {
		return 0, false
	}
	if mayYield := !savesDial || value <= ValueBackground; mayYield && !isInFirstChunkTime && !q.HasFreeSession() && q.mustYieldSession(work) {
		return 0, false
	}
	q.Assign(session, work, recordCount)
	if savesDial {
		// The transfer will not stop for a probe, so probes must count it.
		session.value = max(value, valueOverdueProbe)
		return 0, true
	}
	return CarriedShare * min(value, price), true
}

// mustYieldSession reports whether waiting work takes the session of a transfer that would go on with work.
func (q *Queue) mustYieldSession(work Work) bool {
	// The session is counted as a query here, and is free once it has yielded.
	q.sessionCount--
	next := q.Peek(q.limits.HasRetryToken)
	q.sessionCount++
	exceedsShare := work.Kind == SlowTransfer && next.Work.Kind != SlowTransfer && !q.hasSessionShare(q.kindCounts[SlowTransfer], maxSlowSessionShare)
	if !next.IsFound || exceedsShare {
		return next.IsFound
	}
	if next.Work.Kind.IsTransfer() {
		return CarriedShare*q.GetValue(next.Work) > q.GetValue(work)
	}
	return q.IsBefore(next.Work, work) || q.GetValue(next.Work) > ValueBackground && q.haveTransfersExceededShare()
}

// RecordChunk accounts for a chunk of session that took elapsed.
func (q *Queue) RecordChunk(session *Session, elapsed time.Duration) {
	q.priorityShare.charge(session.kind == Priority, visitsPerChunkTime*float64(elapsed)/float64(q.chunkTime))
	if !q.limits.IsDialQueueFull {
		// Long transfers are few, so probes also get half as much session time as those take.
		q.probeShare.charge(false, float64(elapsed)/float64(max(3*q.limits.VisitTime, 1)))
	}
}

// AreRetriesBlocking reports whether retries and late visits have half of the sessions while other work waits for one.
func (q *Queue) AreRetriesBlocking(isCanaryWaiting bool) bool {
	return !q.HasFreeSession() && q.kindCounts[Retry] >= q.limits.MaxSessions/2 && (isCanaryWaiting || q.Peek(false).IsFound)
}
