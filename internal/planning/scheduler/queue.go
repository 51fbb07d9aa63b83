package scheduler

import (
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// deficitStep separates the deficits in the repair heap by more than any wait.
	deficitStep = clock.Instant(1 << 60)

	// Priority keys take a token per visit. Other visits add priorityTokensPerVisit, which leaves them a quarter under contention.
	priorityTokensPerVisit = 1.0 / 3
	maxPriorityTokens      = 512
	// visitsPerChunkTime converts the duration of a chunk into visits.
	visitsPerChunkTime = 16
	// sessionsPerSweepSession gives renewals and new keys an eighth of the sessions under contention.
	sessionsPerSweepSession = 8
)

// Limits is what bounds the work that runs at once.
type Limits struct {
	MaxSessions int
	Concurrency capacity.Concurrency
	// AreDialsScarce makes a visit send all that its peer needs, so every visit waits for the Concurrency.
	AreDialsScarce bool
	// HasRetryToken lets a waiting retry take the session of a long transfer.
	HasRetryToken bool
	// AreProbesCostly makes probes wait for the Concurrency, because their queries take much of the link.
	AreProbesCostly bool
	// IsLinkSaturated exempts Background work from that, and priority keys from excessPriorityDelay.
	IsLinkSaturated bool
	// SweepLead is how long before their deadline renewals keep the floor's pace. The records of a
	// first announcement share one deadline, so on a slow link their renewal must begin well before it.
	SweepLead time.Duration
}

// Queue holds the work that waits and counts the sessions that run.
type Queue struct {
	clock                                            *clock.Clock
	chunkTime, maxProbeLateness, excessPriorityDelay time.Duration
	limits                                           Limits
	waiting                                          [kindCount]Heap[clock.Instant]

	sessionCount, retryCount int
	// streams and records count the running transfers and what they have left to send.
	streams [rankCount]int
	records [rankCount]int64

	renewalFloor, newKeyFloor floorPace
	priorityTokens            float64
}

// Session is the resources that one visit holds, from Queue.Open to Queue.Close.
type Session struct {
	kind    Kind
	rank    rank
	records int64
}

// Kind returns the kind of the session's current work.
func (s *Session) Kind() Kind { return s.kind }

// NewQueue returns an empty queue.
func NewQueue(now *clock.Clock, interval, grace, chunkTime time.Duration) *Queue {
	pace := floorPace{interval: interval, grace: grace}
	return &Queue{clock: now, chunkTime: chunkTime, maxProbeLateness: grace / 8, excessPriorityDelay: grace / 5, renewalFloor: pace, newKeyFloor: pace, priorityTokens: maxPriorityTokens}
}

// SetLimits sets the limits for the following calls.
func (q *Queue) SetLimits(limits Limits) {
	if q.limits = limits; limits.AreProbesCostly {
		// More queries at once would delay each other past the timeouts.
		q.limits.MaxSessions = min(limits.MaxSessions, limits.Concurrency.Streams+1+int(limits.Concurrency.Records/4))
	}
}

// Advance adds elapsed time. A sweep has sweepRecords records, and newRecords wait for their first delivery.
func (q *Queue) Advance(elapsed time.Duration, sweepRecords, newRecords float64) {
	isOverdue := func(kind Kind) bool {
		_, deadline, isFound := q.waiting[kind].Peek()
		return isFound && deadline < q.clock.Now().Add(q.limits.SweepLead)
	}
	q.renewalFloor.recordCount = sweepRecords
	q.renewalFloor.advance(elapsed, isOverdue(Renewal) || isOverdue(Background))
	// The pace follows the peak of a backlog, so that its last keys are not delayed without end.
	if q.newKeyFloor.recordCount = max(q.newKeyFloor.recordCount, newRecords); q.waiting[NewKeys].Len() == 0 {
		q.newKeyFloor.recordCount -= (q.newKeyFloor.recordCount - newRecords) * min(1, float64(elapsed)/float64(q.newKeyFloor.grace))
	}
	q.newKeyFloor.advance(elapsed, q.waiting[NewKeys].Len() > 0)
}

// Set replaces the waiting work of peer. Of several with one kind, the most urgent counts.
func (q *Queue) Set(peer Handle, works []Work) {
	for kind := range kindCount {
		key := clock.Never
		for _, work := range works {
			if work.Kind == kind {
				key = min(key, work.Deadline-clock.Instant(work.Deficit)*deficitStep)
			}
		}
		if key == clock.Never {
			q.waiting[kind].Remove(peer)
		} else {
			q.waiting[kind].Set(peer, key)
		}
	}
}

// CountWaiting returns the number of peers that wait with work of kind.
func (q *Queue) CountWaiting(kind Kind) int { return q.waiting[kind].Len() }

// CountStreams returns the number of sessions whose work is a transfer.
func (q *Queue) CountStreams() (count int) {
	for _, streams := range q.streams {
		count += streams
	}
	return count
}

// CountSessions returns the number of open sessions.
func (q *Queue) CountSessions() int { return q.sessionCount }

// HasFreeSession reports whether another visit may be opened.
func (q *Queue) HasFreeSession() bool { return q.sessionCount < q.limits.MaxSessions }

// isBelowConcurrency reports whether a transfer of the given rank may run. Later ranks do not count: they stop after their chunks.
func (q *Queue) isBelowConcurrency(limit rank) bool {
	streams, records := 0, int64(0)
	for index := range limit + 1 {
		streams, records = streams+q.streams[index], records+q.records[index]
	}
	return streams < q.limits.Concurrency.Streams || float64(records) < q.limits.Concurrency.Records
}

// Choice is the result of Peek.
type Choice struct {
	Peer    Handle
	Work    Work
	IsFound bool
	// IsBacklogged is set if some work waits for the Concurrency.
	IsBacklogged bool
}

// Peek returns the first work that may start once a session is free. Retries count only if mayRetry is set.
func (q *Queue) Peek(mayRetry bool) (choice Choice) {
	mayRetry = mayRetry && q.retryCount < max(1, q.limits.MaxSessions/4)
	for kind := range kindCount {
		peer, key, isFound := q.waiting[kind].Peek()
		if !isFound || kind == Retry && !mayRetry {
			continue
		}
		work := Work{Kind: kind, Deadline: key}
		for ; kind == Repair && work.Deadline < 0; work.Deficit++ {
			work.Deadline += deficitStep
		}
		sendsRecords := kind.IsTransfer() || (kind == Discovery || kind == Probe && q.limits.AreDialsScarce) && q.needsTransfer(peer)
		transferRank := q.getRank(work)
		if kind == Discovery {
			transferRank = rankSweep
		}
		if usesLink := sendsRecords || kind == Probe && q.limits.AreProbesCostly; usesLink && !q.isBelowConcurrency(transferRank) {
			choice.IsBacklogged = true
		} else if !choice.IsFound || q.IsBefore(work, choice.Work) {
			choice.Peer, choice.Work, choice.IsFound = peer, work, true
		}
	}
	return choice
}

func (q *Queue) needsTransfer(peer Handle) bool {
	return q.waiting[NewKeys].Contains(peer) || q.waiting[Renewal].Contains(peer)
}

// Open starts a session for work, with about recordCount records to send.
func (q *Queue) Open(work Work, recordCount float64) *Session {
	q.sessionCount++
	q.chargePriority(work.Kind, 1)
	session := &Session{kind: Probe}
	q.Assign(session, work, recordCount)
	return session
}

// Assign changes the work of session.
func (q *Queue) Assign(session *Session, work Work, recordCount float64) {
	q.countSession(session, -1)
	*session = Session{work.Kind, q.getRank(work), int64(recordCount)}
	q.countSession(session, 1)
}

// Close ends session.
func (q *Queue) Close(session *Session) {
	q.countSession(session, -1)
	q.sessionCount--
}

func (q *Queue) countSession(session *Session, delta int) {
	if session.kind == Retry {
		q.retryCount += delta
	}
	if session.kind.IsTransfer() {
		q.streams[session.rank] += delta
		q.records[session.rank] += int64(delta) * session.records
	}
}

// Continue reports whether session, which has been sending for elapsed, may send a chunk of work next, and if so assigns it.
// A transfer ends when the Concurrency is taken by work of its rank or an earlier one, or when such work waits for its session.
func (q *Queue) Continue(session *Session, work Work, recordCount float64, elapsed time.Duration) bool {
	// A visit gets one chunk time for the rank that it was opened for, so that its dial is not wasted.
	isInFirstChunkTime := elapsed < q.chunkTime
	isAdmitted := isInFirstChunkTime && session.kind.IsTransfer() && (session.kind == work.Kind || q.getRank(work) <= session.rank)
	savesDial := q.limits.AreDialsScarce && (work.Kind != Background || !q.limits.IsLinkSaturated)
	q.Assign(session, Work{Kind: Probe}, 0)
	if !isAdmitted && !savesDial && !q.isBelowConcurrency(q.getRank(work)) {
		return false
	}
	if mayYield := !savesDial || work.Kind == Background; mayYield && !isInFirstChunkTime && !q.HasFreeSession() {
		if next := q.Peek(q.limits.HasRetryToken); next.IsFound && q.IsBefore(next.Work, work) {
			return false
		}
	}
	q.Assign(session, work, recordCount)
	if savesDial {
		// The transfer will not stop for a probe, so probes must count it.
		q.countSession(session, -1)
		session.rank = min(session.rank, rankOverdueProbe)
		q.countSession(session, 1)
	}
	return true
}

// RecordChunk accounts for a chunk of session that took elapsed.
func (q *Queue) RecordChunk(session *Session, elapsed time.Duration) {
	q.chargePriority(session.kind, visitsPerChunkTime*float64(elapsed)/float64(q.chunkTime))
}

// CreditRenewal counts recordCount renewed records toward the floor's pace.
func (q *Queue) CreditRenewal(recordCount int) { q.renewalFloor.credit(recordCount, 0) }

// CreditNewKeys counts recordCount records of new keys toward the floor's pace.
// completedShare is the share of all peers that they have left with nothing more to get: 0, or that of one peer.
func (q *Queue) CreditNewKeys(recordCount int, completedShare float64) {
	q.newKeyFloor.credit(recordCount, completedShare)
}

func (q *Queue) chargePriority(kind Kind, visitCount float64) {
	if kind == Priority {
		q.priorityTokens = max(0, q.priorityTokens-visitCount)
	} else {
		q.priorityTokens = min(maxPriorityTokens, q.priorityTokens+priorityTokensPerVisit*visitCount)
	}
}

// AreRetriesBlocking reports whether retries and late visits have half of the sessions while other work waits for one.
func (q *Queue) AreRetriesBlocking(isCanaryWaiting bool) bool {
	return !q.HasFreeSession() && q.retryCount >= q.limits.MaxSessions/2 && (isCanaryWaiting || q.Peek(false).IsFound)
}
