// Package capacity owns the node's knowledge of what it can deliver: the measured
// rates, the model that turns them into a key capacity, admission, and the policy for its visits.
package capacity

import (
	"cmp"
	"math"
	"time"
)

const (
	initialStreamLimit = 8
	minStreamLimit     = 2
	// minFlightRecords is the least value of Concurrency.Records.
	minFlightRecords = 256
	// A link is congested if minCongestedStreams or more deliver under minRecordsPerStream each in a chunk time.
	minCongestedStreams = 6
	minRecordsPerStream = 8
	// maxIdleLatency is more than a round trip. An idle query that takes longer shows a slow link.
	maxIdleLatency = 500 * time.Millisecond
	// minGain is the ratio of two rates that counts as a difference.
	minGain = 1.2
	// steadySampleCount is the number of samples between two searches for the stream limit.
	steadySampleCount = 8
	// minAcknowledgementsPerStream lengthens a sample on a slow link, where streams are acknowledged together.
	minAcknowledgementsPerStream = 6
	// minBackloggedShare is the share of a sample for which work must have waited for the stream limit.
	minBackloggedShare = 0.8
	// minSaturatedSearches is the number of searches without gain after which the rate counts as that of the link.
	minSaturatedSearches = 2
	// linkLimitedShare is the share of the node's rate from which the link, and not the peer, may have limited a stream.
	linkLimitedShare = 0.5 / (2 * initialStreamLimit)
)

type searchPhase uint8

const (
	phaseIncrease searchPhase = iota
	phaseDecrease
	phaseSteady
)

// Concurrency limits the transfers. One may start while either value is not reached.
type Concurrency struct {
	// Streams is the fewest transfers that reach the node's full rate.
	Streams int
	// Records is what the node delivers in half a chunk time. So few records delay no other work.
	Records float64
}

// LinkRate is what the link or the CPU can carry, in records per second. The zero value is unknown.
type LinkRate struct {
	// Net is the records that are delivered. Gross adds those that would fit in the bytes of the queries.
	Net, Gross float64
}

// Activity describes the time between two events.
type Activity struct {
	Elapsed                           time.Duration
	RecordCount, AcknowledgementCount uint64
	StreamCount                       int
	// SentRecords is the bytes of all sent messages, divided by the size of a record.
	SentRecords float64
	// IsBacklogged is set if work waited for the Concurrency, and none for a dial.
	IsBacklogged bool
	// WasPaused is set if the process did not run or was offline for a part of Elapsed, which then says nothing of the link or the peers.
	WasPaused bool
	// MaxRate is the records per second that the bandwidth limit allows, or 0 without one.
	MaxRate float64
}

// Estimator measures the node's rate, in records per second, and searches for the
// stream limit: it doubles the limit while the rate rises, and halves it while the
// rate stays. Samples that were limited by the work at hand or by dials can only raise the rate.
type Estimator struct {
	chunkTime, interval time.Duration

	// peakRate is the highest rate of a sample. It falls only while the link is saturated.
	peakRate float64
	// peakSendRate is the highest gross rate of a sample. Unlike peakRate, acknowledgements that arrive together do not inflate it.
	peakSendRate float64
	// recentRecords decays within a fraction of a chunk time, and drives slow start.
	recentRecords float64
	streamLimit   int
	phase         searchPhase
	steadyCount   int
	// baselineRate and baselineStreams are those of the sample with which the next one is compared.
	baselineRate, baselineStreams float64
	// saturatedCount is the number of searches that gained nothing, and saturatedAge the time since the last.
	saturatedCount int
	saturatedAge   time.Duration
	sample         rateSample
	// linkRate is the mean rate of those searches.
	linkRate LinkRate
	// saturatedMaxRate is maxRate at the last of them.
	saturatedMaxRate float64
	// wasCongested is set once streams have been many for the node's rate. They then delay each other's queries past the timeouts.
	wasCongested bool
	// uncongestedTime is for how much longer a prompt answer rules congestion out.
	uncongestedTime time.Duration
	// minIdleLatency is the least latency of a query while no transfer ran, or 0.
	minIdleLatency time.Duration
	// recoveredCount is the peers that were far faster than their rate since a peer was last the limit.
	recoveredCount int
	// pauseCount is the number of times that the process did not run.
	pauseCount int
	// scalableStreams is the most streams that delivered more than half as many did.
	scalableStreams float64
	// scalableStreamRate is the rate of one of those streams.
	scalableStreamRate float64
	// uptime is the total of Activity.Elapsed. latestChunkStarts has, for each rate class, its value at the latest start of a finished chunk.
	uptime            time.Duration
	latestChunkStarts [rateClassCount]time.Duration
	// recordCount is the total, and streamCount and maxRate are from the last Activity.
	recordCount, maxRate float64
	streamCount          int
}

type rateSample struct {
	elapsed, backloggedDuration                                   time.Duration
	recordCount, sentRecords, acknowledgementCount, streamSeconds float64
}

// NewEstimator returns an estimator for chunks of chunkTime. It forgets a saturated link after interval.
func NewEstimator(chunkTime, interval time.Duration) *Estimator {
	return &Estimator{chunkTime: chunkTime, interval: interval, streamLimit: initialStreamLimit, maxRate: math.Inf(1)}
}

func (e *Estimator) getSampleTime() time.Duration { return 2 * e.chunkTime }

// Advance adds the activity since its previous call.
func (e *Estimator) Advance(activity Activity) {
	s := &e.sample
	e.uptime += activity.Elapsed
	e.recordCount, e.streamCount, e.maxRate = e.recordCount+float64(activity.RecordCount), activity.StreamCount, cmp.Or(activity.MaxRate, math.Inf(1))
	e.recentRecords = e.recentRecords*math.Exp(-4*float64(activity.Elapsed)/float64(e.chunkTime)) + float64(activity.RecordCount)
	// A measurement near the bandwidth limit has measured that limit, and is void once it is raised.
	wasLimitRaised := 2*e.linkRate.Gross >= e.saturatedMaxRate && e.maxRate > minGain*e.saturatedMaxRate
	if e.saturatedAge += activity.Elapsed; e.saturatedAge > e.interval || wasLimitRaised {
		e.saturatedCount = 0
	}
	e.uncongestedTime = max(0, e.uncongestedTime-activity.Elapsed)
	if activity.WasPaused {
		e.pauseCount, *s = e.pauseCount+1, rateSample{}
		return
	}
	if activity.StreamCount == 0 && activity.RecordCount == 0 && *s == (rateSample{}) {
		return
	}
	s.elapsed += activity.Elapsed
	s.recordCount += float64(activity.RecordCount)
	s.sentRecords += activity.SentRecords
	s.acknowledgementCount += float64(activity.AcknowledgementCount)
	s.streamSeconds += float64(activity.StreamCount) * activity.Elapsed.Seconds()
	if activity.IsBacklogged {
		s.backloggedDuration += activity.Elapsed
	}
	if s.elapsed < e.getSampleTime() {
		return
	}
	rate, streamCount := s.recordCount/s.elapsed.Seconds(), s.streamSeconds/s.elapsed.Seconds()
	if streamCount >= max(minCongestedStreams, e.computeCongestedStreams()) && e.uncongestedTime == 0 {
		e.wasCongested = true
	}
	if s.acknowledgementCount < minAcknowledgementsPerStream*streamCount && s.elapsed < 16*e.getSampleTime() {
		return
	}
	if rate > minGain*minGain*e.linkRate.Net {
		e.saturatedCount = 0
	}
	e.peakRate, e.peakSendRate = max(e.peakRate, rate), max(e.peakSendRate, s.sentRecords/s.elapsed.Seconds())
	if s.backloggedDuration.Seconds() >= minBackloggedShare*s.elapsed.Seconds() && rate > 0 {
		e.updateStreamLimit(rate, streamCount)
	}
	*s = rateSample{}
}

// computeCongestedStreams returns the streams that are many for the node's rate.
func (e *Estimator) computeCongestedStreams() float64 {
	return e.GetRate() * e.chunkTime.Seconds() / minRecordsPerStream
}

// RecordAnswer enters the latency of a query. On a congested link a query waits for a
// record of each stream, so an answer that is hardly later than on an idle link shows that the peers set the streams' pace.
func (e *Estimator) RecordAnswer(latency time.Duration) {
	if e.streamCount == 0 {
		e.minIdleLatency = min(latency, cmp.Or(e.minIdleLatency, maxIdleLatency))
	}
	hasManyStreams := e.streamCount >= max(minStreamLimit, int(e.computeCongestedStreams()))
	if hasManyStreams && e.GetRate() > 0 && latency-e.minIdleLatency < e.chunkTime/minRecordsPerStream/2 {
		e.wasCongested, e.uncongestedTime = false, steadySampleCount*e.getSampleTime()
	}
}

// updateStreamLimit takes the next step of the search after a backlogged sample.
func (e *Estimator) updateStreamLimit(rate, streamCount float64) {
	switch e.phase {
	case phaseIncrease:
		if e.baselineRate > 0 && rate >= minGain*minGain*e.baselineRate && rate < e.maxRate/2 {
			e.scalableStreams, e.scalableStreamRate = streamCount, rate/streamCount
		}
		isCapped := e.GetConcurrency().Streams < e.streamLimit
		if rate >= minGain*e.baselineRate || streamCount < minGain*minGain*e.baselineStreams && !isCapped {
			e.doubleStreamLimit(rate, streamCount)
			return
		}
		e.baselineRate = (rate + e.baselineRate) / 2
		e.peakRate = max(e.peakRate/minGain, e.baselineRate)
		e.updateLinkRate()
		e.saturatedCount, e.saturatedAge, e.scalableStreams = e.saturatedCount+1, 0, 0
		e.phase, e.streamLimit = phaseDecrease, max(e.streamLimit/4, minStreamLimit)
	case phaseDecrease:
		hasRateFallen := minGain*rate < e.baselineRate
		if !hasRateFallen && e.streamLimit > minStreamLimit {
			e.streamLimit /= 2
			return
		}
		if e.phase, e.steadyCount = phaseSteady, 0; hasRateFallen {
			e.streamLimit *= 2
		}
	case phaseSteady:
		// The rate falls if slow peers have taken the streams.
		if e.steadyCount++; e.steadyCount >= steadySampleCount || minGain*minGain*rate < e.peakRate {
			e.doubleStreamLimit(rate, streamCount)
		}
	}
}

// updateLinkRate averages the rates of a search without gain into linkRate.
func (e *Estimator) updateLinkRate() {
	e.saturatedMaxRate = e.maxRate
	sampleCount := float64(min(e.saturatedCount+1, 4))
	grossRate := max(e.baselineRate, e.sample.sentRecords/e.sample.elapsed.Seconds())
	e.linkRate.Net += (e.baselineRate - e.linkRate.Net) / sampleCount
	e.linkRate.Gross += (grossRate - e.linkRate.Gross) / sampleCount
}

func (e *Estimator) doubleStreamLimit(rate, streamCount float64) {
	e.phase, e.streamLimit, e.baselineRate, e.baselineStreams = phaseIncrease, 2*e.GetConcurrency().Streams, rate, streamCount
}

// GetConcurrency returns the current limits for transfers.
func (e *Estimator) GetConcurrency() Concurrency {
	concurrency := Concurrency{e.streamLimit, max(minFlightRecords, 2*e.recentRecords, e.peakRate*e.chunkTime.Seconds()/2)}
	rateLimit := e.maxRate
	if e.wasCongested {
		rateLimit = min(rateLimit, e.GetRate())
	}
	if chunkRecords := rateLimit * e.chunkTime.Seconds(); chunkRecords < minFlightRecords*minRecordsPerStream {
		concurrency.Streams = min(concurrency.Streams, max(minStreamLimit, int(chunkRecords/minRecordsPerStream)))
		concurrency.Records = min(concurrency.Records, chunkRecords/2)
	}
	return concurrency
}

// GetRate returns a rate that the node has sustained. It may be able to deliver more.
func (e *Estimator) GetRate() float64 {
	return max(e.peakRate, e.sample.recordCount/max(e.sample.elapsed, e.getSampleTime()).Seconds())
}

// IsLinkSaturated reports whether more streams have recently delivered no more records.
func (e *Estimator) IsLinkSaturated() bool { return e.saturatedCount > 0 }

// GetLinkRate returns the most that the node can deliver, or the zero value if no limit was measured.
func (e *Estimator) GetLinkRate() LinkRate {
	if e.saturatedCount < minSaturatedSearches {
		return LinkRate{}
	}
	return e.linkRate
}

// WasCongested reports whether the streams have ever been so many for the node's rate that they delayed each other's queries.
func (e *Estimator) WasCongested() bool { return e.wasCongested }

// PeerRate is the records per second that one peer took in its recent long chunks, or 0 if it had none.
type PeerRate float64

// ChunkStart is the state of an Estimator when a chunk began.
type ChunkStart struct {
	recordCount             float64
	streamCount, pauseCount int
	uptime                  time.Duration
}

// StartChunk returns the argument for the UpdatePeerRate of a chunk that begins now.
func (e *Estimator) StartChunk() ChunkStart {
	return ChunkStart{e.recordCount, e.streamCount, e.pauseCount, e.uptime}
}

// doStreamsScale reports whether every further stream has added its own rate.
func (e *Estimator) doStreamsScale() bool {
	return e.scalableStreams >= 3*initialStreamLimit && !e.IsLinkSaturated()
}

// isLongChunk reports whether a chunk took so much of timeLimit that latency does not explain elapsed.
func isLongChunk(elapsed, timeLimit time.Duration) bool { return 4*elapsed >= 3*timeLimit }

// isPeerLimited reports whether the peer, and not the node's link, set the pace of a chunk.
func (e *Estimator) isPeerLimited(start ChunkStart, recordCount int, elapsed time.Duration) bool {
	linkRate := min(e.peakRate, e.peakSendRate, e.maxRate)
	if linkRate*e.chunkTime.Seconds() < minFlightRecords {
		// On so slow a link the queries of other visits delay a chunk as much as its peer could.
		return false
	}
	if e.doStreamsScale() {
		return true
	}
	linkRecords := linkRate * elapsed.Seconds()
	isBelowFairShare := 4*float64(recordCount*max(start.streamCount, e.streamCount)) < linkRecords
	// A few records can wait for long behind those of other streams.
	return isBelowFairShare && (recordCount >= minFlightRecords/2 || 2*(e.recordCount-start.recordCount) < linkRecords)
}

// UpdatePeerRate enters a chunk of recordCount records that took elapsed. One that was mostly
// latency, or that shared a full link, can only raise the rate. Any other lowers it gradually.
func (e *Estimator) UpdatePeerRate(rate PeerRate, start ChunkStart, recordCount int, elapsed, timeLimit time.Duration) PeerRate {
	switch {
	case recordCount == 0 || start.pauseCount != e.pauseCount:
		return rate
	case isLongChunk(elapsed, timeLimit) && e.isPeerLimited(start, recordCount, elapsed):
		e.recoveredCount = 0
		return max(PeerRate(float64(recordCount)/elapsed.Seconds()), rate/2)
	case rate == 0:
		return 0
	case float64(recordCount)/float64(rate) > max(4*elapsed, timeLimit/4).Seconds():
		e.recoveredCount++
		return 0
	default:
		// A rate limiter allows a burst, which the longer divisor discounts.
		return max(PeerRate(float64(recordCount)/(elapsed+timeLimit/8).Seconds()), rate)
	}
}

// TakeRecovery reports whether so many slow peers in a row have become fast that the rates of all others are outdated too.
func (e *Estimator) TakeRecovery() bool {
	const minRecoveredCount = 8
	hasRecovered := e.recoveredCount >= minRecoveredCount
	if hasRecovered {
		e.recoveredCount = 0
	}
	return hasRecovered
}

// GetRecordSeconds returns the time that a peer needs for one record, or 0 unless the peer itself was the limit.
func (e *Estimator) GetRecordSeconds(rate PeerRate) float64 {
	if rate == 0 || float64(rate) >= linkLimitedShare*min(e.peakRate, e.peakSendRate) {
		return 0
	}
	return 1 / float64(rate)
}

// Restore sets the rate that GetRate returned before a restart.
func (e *Estimator) Restore(rate float64) { e.peakRate, e.peakSendRate = rate, rate }
