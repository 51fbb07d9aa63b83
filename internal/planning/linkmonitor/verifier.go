package linkmonitor

import (
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

const (
	// liveSampleCount is the number of samples among peers that were live, of which few have departed.
	liveSampleCount = 2
	// Many candidates are undialable, so they have one sample for each candidatesPerSample, up to maxCandidateSamples.
	candidatesPerSample = 4
	maxCandidateSamples = 8
	// minAnswersPerFailure is the ratio above which the candidates of a network count as dialable.
	minAnswersPerFailure = 8
	// maxEarlyRetries bounds the retries of one peer behind a link that flaps.
	maxEarlyRetries = 4
	// lastSampleTimeouts is the answer timeouts by which the last sample is delayed, so that a second outage does not fail all of them.
	lastSampleTimeouts = 2
)

// failure is the state of a peer from its first failed visit until its next answer.
type failure struct {
	*peertable.Peer
	// isFresh is set if the peer has failed since the last answer of any peer, for the first time or behind a link that flaps.
	isFresh bool
	// The failure counts against keys from verifiedUntil, when a peer that left lately may be back, until unverifiedUntil.
	verifiedUntil   clock.Instant
	unverifiedUntil clock.Wall
	// passCount is the number of checks that have verified it as a sample. isVerified is set if those suffice.
	passCount  int
	isVerified bool

	// check is set until the peer's retry in that check fails, or the check ends.
	check    *check
	isSample bool
	// isLate is set while the visit that brought the peer into check still runs.
	isLate bool
}

// check retries a few of its members, the samples, at once. If any member answers, all are retried.
// If every sample fails again the failures stand, and they are verified if the reference probes that ran meanwhile were answered promptly.
type check struct {
	members, samples []*failure
	// pendingCount counts the samples and the reference probes that have not ended.
	pendingCount int
	// isWatched is set once a report depends on the check. Only then is it worth reference probes.
	isWatched bool
	// referenceDeadline is the time after which a reference probe says nothing about the last failure of a sample.
	referenceDeadline               clock.Instant
	hasAnswer, hasPassed, hasFailed bool
}

// Verifier holds the failures, and runs the checks that decide whether they count against keys.
type Verifier struct {
	table *peertable.Table
	clock *clock.Clock
	grace time.Duration
	// doubtTime is how long a failure counts without evidence of an outage: the first regular retry is due within it.
	// flapTime is the time until the earliest such retry.
	doubtTime, flapTime time.Duration

	failures map[*peertable.Peer]*failure
	// recent has the failures that began within doubtTime, oldest first.
	recent []*failure
	// lastOutage is the time of the last evidence that the link has failed, or 0.
	lastOutage clock.Instant
	// answeredCandidateCount and failedCandidateCount count first answers and first failures.
	answeredCandidateCount, failedCandidateCount int

	// unreferenced has the checks whose next reference probe is due, and references those of each running one.
	// Under the key nil are the checks for which any message stands in, because every live peer has a visit.
	unreferenced []*check
	references   map[*peertable.Peer][]*check
	// inconclusiveCount is the number of consecutive checks that a reference probe has failed. The next starts at notBefore.
	inconclusiveCount int
	notBefore         clock.Instant
	undialable        undialableEntries
}

// undialableEntries is the evidence that peers which never answered are undialable, as many routing entries are. They are
// too many to retry, so one check stands for all. Such peers look the same as a partition
// that may end, so the result holds for later keys only for a share of the time that it has held so far.
type undialableEntries struct {
	// check is the last check of such peers, or nil.
	check        *check
	since, until clock.Instant
	// sequence is the last commit before until.
	sequence ledger.Sequence
}

func newVerifier(table *peertable.Table, now *clock.Clock, grace time.Duration) *Verifier {
	return &Verifier{
		table: table, clock: now, grace: grace, doubtTime: clock.Scale(table.GetFirstBackoff(), 1.5), flapTime: table.GetFirstBackoff() / 4,
		failures: map[*peertable.Peer]*failure{}, references: map[*peertable.Peer][]*check{},
	}
}

func (v *Verifier) advance(sequence ledger.Sequence) {
	if v.clock.Now() <= v.undialable.until {
		v.undialable.sequence = sequence
	}
	for len(v.recent) > 0 && v.clock.Since(v.recent[0].FailedSince()) >= v.doubtTime {
		v.recent = v.recent[1:]
	}
}

// IsLinkUnstable reports whether there is recent evidence that the link has failed.
func (v *Verifier) IsLinkUnstable() bool { return v.clock.Since(v.lastOutage) < v.doubtTime }

// mayRetryEarly reports whether f may be due to a link that still flaps.
func (v *Verifier) mayRetryEarly(f *failure) bool {
	return f.HasAnswered() && f.CountFailures() <= maxEarlyRetries && v.clock.Since(min(v.lastOutage, f.FailedSince())) < v.flapTime
}

func (v *Verifier) isUnverified(f *failure) bool {
	return v.clock.Wall() < f.unverifiedUntil && v.clock.Now() >= f.verifiedUntil
}

// isLikelyUndialable reports whether the peer has never answered, and nothing suggests that the link has failed since its first visit.
func (v *Verifier) isLikelyUndialable(f *failure) bool {
	return !f.HasAnswered() && f.FailedSince() > v.lastOutage.Add(v.doubtTime)
}

// markUnverified makes f count against keys for at least duration, unless it is verified.
func (v *Verifier) markUnverified(f *failure, duration time.Duration) {
	if !f.isVerified {
		f.unverifiedUntil = max(f.unverifiedUntil, v.clock.Wall().Add(duration))
	}
}

// recordFailure precedes the table's MarkFailed.
func (v *Verifier) recordFailure(p *peertable.Peer) *failure {
	f, isFirst := v.failures[p], !p.HasFailed()
	if f == nil {
		f = &failure{Peer: p}
		v.failures[p] = f
	}
	if f.isFresh = isFirst || v.mayRetryEarly(f); isFirst {
		v.recent = append(v.recent, f)
		v.markUnverified(f, v.doubtTime)
	}
	if v.IsLinkUnstable() && v.isUnverified(f) {
		v.markUnverified(f, v.grace)
	}
	return f
}

// recordOutage handles evidence that the link has failed. The recent failures, and the next ones, then count until they are verified.
func (v *Verifier) recordOutage() {
	v.lastOutage, v.undialable.since, v.undialable.until = v.clock.Now(), 0, 0
	for _, f := range v.recent {
		v.markUnverified(f, v.grace)
		f.verifiedUntil = 0
	}
}

// checkRun starts a check of the failures between two answers, if they are enough to make a key unfindable.
func (v *Verifier) checkRun(run failureRun) {
	var live, candidates []*failure
	for _, f := range slices.Concat(run.live, run.others) {
		switch {
		case !f.isFresh || f.Status() != peertable.Failed || f.check != nil:
		case f.HasAnswered():
			live = append(live, f)
		default:
			candidates = append(candidates, f)
		}
		f.isFresh = false
	}
	// Where many routing entries are undialable, a shorter run of candidates is chance.
	minCandidateCount := outageFailureCount
	if v.failedCandidateCount*minAnswersPerFailure < v.answeredCandidateCount {
		minCandidateCount = keyspace.ReplicaCount - keyspace.FindableCount + 1
	}
	switch v.failedCandidateCount += len(candidates); {
	case len(live) > max(1, countTolerableFailures(v.table, len(live))) || len(live) > 0 && v.clock.Since(v.lastOutage) < v.flapTime:
		v.startCheck(slices.Concat(live, candidates), selectEvenly(live, liveSampleCount))
	case len(candidates) >= minCandidateCount:
		v.startCheck(slices.Concat(live, candidates), selectEvenly(candidates, min(max(len(candidates)/candidatesPerSample, liveSampleCount), maxCandidateSamples)))
	}
}

// selectEvenly returns up to count of failures at equal distances.
func selectEvenly(failures []*failure, count int) (selected []*failure) {
	count = min(count, len(failures))
	for index := range count {
		selected = append(selected, failures[(2*index+1)*len(failures)/(2*count)])
	}
	return selected
}

func (v *Verifier) startCheck(members, samples []*failure) *check {
	c := &check{members: members, samples: samples, pendingCount: len(samples)}
	for _, f := range members {
		f.check, f.isSample, f.isLate = c, slices.Contains(samples, f), !f.HasFailed() && f.IsVisited()
	}
	for _, f := range samples {
		v.table.RetryNow(f.Peer)
	}
	if last := samples[len(samples)-1]; last.HasAnswered() {
		v.table.Postpone(last.Peer, lastSampleTimeouts*v.table.GetMinAnswerTimeout())
	}
	return c
}

// recordAnswer ends the failure of p. Within a check, that shows that the other failures may be the node's own.
func (v *Verifier) recordAnswer(p *peertable.Peer) {
	if !p.HasAnswered() {
		v.answeredCandidateCount++
	}
	f := v.failures[p]
	if f == nil {
		return
	}
	c := f.check
	if v.Forget(p); c == nil {
		return
	}
	if v.table.Forecast.UndoDeparture(p); c.hasAnswer {
		return
	}
	c.hasAnswer = true
	v.recordOutage()
	for _, other := range v.recent {
		if v.failures[other.Peer] == other && other.check == nil && other.HasFailed() && !other.IsVisited() && v.mayRetryEarly(other) {
			c.members, other.check = append(c.members, other), c
		}
	}
	for _, member := range c.members {
		if member.check == c {
			v.table.RetryNow(member.Peer)
		}
	}
}

// finishRetry follows the table's RecordFailure.
func (v *Verifier) finishRetry(p *peertable.Peer) {
	f := v.failures[p]
	if f == nil || f.check == nil {
		return
	}
	c := f.check
	if f.isLate {
		if f.isLate = false; c.hasAnswer || f.isSample {
			v.table.RetryNow(p)
		}
		return
	}
	if f.check = nil; f.isSample {
		if f.isSample, c.pendingCount = false, c.pendingCount-1; c.isWatched && p.HasAnswered() {
			// An early retry must not delay the regular one.
			v.table.Postpone(p, min(p.NotBefore().Sub(v.clock.Now()), v.table.GetFirstBackoff()))
		}
	}
	c.referenceDeadline = min(c.referenceDeadline, v.clock.Now().Add(v.table.GetMinAnswerTimeout()))
	v.concludeCheck(c)
}

// requestReference handles the start of a visit to p.
func (v *Verifier) requestReference(p *peertable.Peer) {
	if v.IsBeingVerified(p) {
		c := v.failures[p].check
		if c.referenceDeadline = clock.Never; !slices.Contains(v.unreferenced, c) {
			v.unreferenced, c.pendingCount = append(v.unreferenced, c), c.pendingCount+1
		}
	}
}

// startReference makes the visit to reference serve the checks that wait. If it is nil, those whose sample has failed take the next message.
func (v *Verifier) startReference(reference *peertable.Peer) {
	v.unreferenced = slices.DeleteFunc(v.unreferenced, func(c *check) bool {
		if reference == nil && c.referenceDeadline == clock.Never {
			return false
		}
		v.references[reference], c.hasFailed = append(v.references[reference], c), c.hasFailed || v.clock.Now() > c.referenceDeadline
		return true
	})
}

// finishReference enters the result of the visit to p, and reports whether any check was waiting for it.
func (v *Verifier) finishReference(p *peertable.Peer, hasPassed bool) bool {
	checks := v.references[p]
	delete(v.references, p)
	for _, c := range checks {
		c.pendingCount, c.hasPassed, c.hasFailed = c.pendingCount-1, c.hasPassed || hasPassed, c.hasFailed || !hasPassed
		v.concludeCheck(c)
	}
	return len(checks) > 0
}

// concludeCheck releases the members of c once all of its samples have failed and all of its reference probes have ended.
func (v *Verifier) concludeCheck(c *check) {
	if c.hasAnswer || c.pendingCount > 0 {
		return
	}
	now, isVerified, first := v.clock.Now(), c.hasPassed && !c.hasFailed, c.samples[0]
	if isVerified {
		v.inconclusiveCount = 0
	} else if c.hasFailed && now >= v.notBefore {
		v.inconclusiveCount++
		v.notBefore = now.Add(clock.ComputeBackoff(v.table.GetMinAnswerTimeout(), v.inconclusiveCount, maxCanaryPeriod))
	}
	if u := &v.undialable; isVerified && !first.HasAnswered() && !v.IsLinkUnstable() {
		if u.since == 0 {
			u.since = first.FailedSince()
		}
		u.until = now.Add(min(v.clock.Since(u.since)/4, v.grace))
	}
	for _, f := range c.members {
		if f.check == c {
			f.check = nil
		}
		if isVerified && f.HasAnswered() == first.HasAnswered() && !v.isLikelyUndialable(f) {
			v.verify(f, slices.Contains(c.samples, f))
		}
	}
}

// verify applies a passed check to f. An unstable link can fail between a sample and its reference probe, so it takes two.
func (v *Verifier) verify(f *failure, wasSample bool) {
	if wasSample {
		f.passCount++
	}
	if f.passCount < 2 && v.IsLinkUnstable() {
		return
	}
	// A member that was no sample may have failed for another cause, so later evidence of an outage makes it count again.
	f.isVerified, f.unverifiedUntil = wasSample, 0
	if downtime := v.clock.Since(f.FailedSince()); f.HasAnswered() && downtime < v.doubtTime {
		// The peer may only be restarting. The verification lasts for as long as it has been down.
		f.verifiedUntil = v.clock.Now().Add(max(downtime, peertable.LateFactor*v.table.GetMinAnswerTimeout()))
		f.unverifiedUntil = v.clock.Wall().Add(v.doubtTime - downtime)
	}
}

func (v *Verifier) selectPeers(peers []*peertable.Peer, isSelected func(*failure) bool) []*peertable.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *peertable.Peer) bool { return v.failures[p] == nil || !isSelected(v.failures[p]) })
}

// ListUnverified returns those of the failed peers that count against a key of the commit sequence, if they lack it.
// For an established key, undialable entries need no check.
func (v *Verifier) ListUnverified(peers []*peertable.Peer, sequence ledger.Sequence, isEstablished bool) []*peertable.Peer {
	skipsUndialable := isEstablished || sequence <= v.undialable.sequence
	return v.selectPeers(peers, func(f *failure) bool { return v.isUnverified(f) && (!skipsUndialable || !v.isLikelyUndialable(f)) })
}

// Watch makes the running checks of peers, which ListUnverified has returned, verify their failures.
func (v *Verifier) Watch(peers []*peertable.Peer) {
	for _, p := range peers {
		if c := v.failures[p].check; c != nil {
			c.isWatched = true
		}
	}
}

// Verify starts a check of peers, which ListUnverified has returned, unless one is running. It reports whether it has.
func (v *Verifier) Verify(peers []*peertable.Peer) bool {
	isChecked := func(p *peertable.Peer) bool { return v.failures[p].check != nil }
	// A check whose samples have failed may still wait for its reference probe.
	if v.clock.Now() < v.notBefore || len(v.references[nil])+len(v.unreferenced) > 0 || slices.ContainsFunc(peers, isChecked) {
		return false
	}
	hadAnswered := slices.ContainsFunc(peers, func(p *peertable.Peer) bool { return p.HasAnswered() && !p.IsVisited() })
	var members []*failure
	for _, p := range peers {
		if !p.IsVisited() && p.HasAnswered() == hadAnswered {
			members = append(members, v.failures[p])
		}
	}
	// These failures were not consecutive, so each may have its own cause, and is a sample.
	switch last := v.undialable.check; {
	case len(members) == 0:
		return false
	case hadAnswered || v.IsLinkUnstable():
		v.startCheck(members, members).isWatched = true
	case last != nil && !last.hasAnswer && last.pendingCount > 0:
		return false
	default:
		v.undialable.check = v.startCheck(members, selectEvenly(members, maxCandidateSamples))
		v.undialable.check.isWatched = true
	}
	return true
}

// IsSample reports whether the next visit to p is part of a check. It is then due even if p would hold no key.
func (v *Verifier) IsSample(p *peertable.Peer) bool {
	f := v.failures[p]
	return f != nil && f.isSample
}

// IsBeingVerified reports whether a report depends on the next or current visit to the failed peer p.
func (v *Verifier) IsBeingVerified(p *peertable.Peer) bool {
	return v.IsSample(p) && v.failures[p].check.isWatched
}

// GetUnverifiedUntil returns the state of p for Restore.
func (v *Verifier) GetUnverifiedUntil(p *peertable.Peer) clock.Wall {
	if f := v.failures[p]; f != nil {
		return f.unverifiedUntil
	}
	return 0
}

// Restore continues the failure of a restored peer. The restart may have ended what kept one from ever answering.
func (v *Verifier) Restore(p *peertable.Peer, unverifiedUntil clock.Wall) {
	if p.HasFailed() {
		if v.failures[p] = (&failure{Peer: p, unverifiedUntil: unverifiedUntil}); !p.HasAnswered() {
			v.markUnverified(v.failures[p], v.doubtTime)
		}
	}
}

// Forget drops the failure of p.
func (v *Verifier) Forget(p *peertable.Peer) {
	if f := v.failures[p]; f != nil {
		f.check, f.isSample = nil, false
		delete(v.failures, p)
	}
}
