package capacity

import (
	"cmp"
	"time"
)

const (
	initialStreamLimit = 8
	minStreamLimit     = 2
	// minFlightRecords is the least value of Concurrency.Records.
	minFlightRecords = 256
	// steadySampleCount is the number of samples between two searches.
	steadySampleCount = 8
	// A link is congested if minCongestedStreams or more deliver under minRecordsPerStream each in a chunk time.
	minCongestedStreams = 6
	minRecordsPerStream = 8
	// maxIdleLatency is more than a round trip. An idle query that takes longer shows a slow link.
	maxIdleLatency = 500 * time.Millisecond
)

// Concurrency limits the transfers. One may start while either value is not reached.
type Concurrency struct {
	// Streams is the fewest transfers that reach the node's full rate.
	Streams int
	// Records is what the node delivers in half a chunk time and the latency of a visit. So few records delay no other work.
	Records float64
}

type searchPhase uint8

const (
	phaseIncrease searchPhase = iota
	phaseDecrease
	phaseSteady
)

// streamSearch finds the fewest streams that reach the full rate: it doubles their limit while the rate rises, and halves it while the rate stays.
type streamSearch struct {
	limit       int
	phase       searchPhase
	steadyCount int
	// baselineRate and baselineStreams are those of the sample with which the next one is compared.
	baselineRate, baselineStreams float64
	// gainedRate is the last rate that fewer streams did not reach.
	gainedRate float64
	// scalableStreams is the most streams that delivered more than half as many did, and scalableStreamRate the rate of one of them.
	scalableStreams, scalableStreamRate float64

	// wasCongested is set once streams have been many for the rate. They then delay each other's queries past the timeouts.
	wasCongested bool
	// uncongestedUntil is the time until which a prompt answer rules congestion out.
	uncongestedUntil time.Duration
	// minIdleLatency is the least latency of a query while no transfer ran, or 0.
	minIdleLatency time.Duration
}

// searchStep is a sample in which work waited.
type searchStep struct {
	rate, streamCount float64
	// streamLimit is the limit in effect, and maxStreams the number of sessions.
	streamLimit, maxStreams int
	// isAtMaximum is set if a higher limit would add no stream.
	isAtMaximum bool
	// hasRateFallen is set if rate is well below that of the link, and isBelowMaxRate if it is well below the bandwidth limit.
	hasRateFallen, isBelowMaxRate bool
}

// advance sets the next limit. It reports whether step and the baseline had the same rate with different numbers of streams.
func (s *streamSearch) advance(step searchStep) (isSaturated bool) {
	switch s.phase {
	case phaseIncrease:
		if s.baselineRate > 0 && step.rate >= minStep*s.baselineRate && step.isBelowMaxRate {
			s.scalableStreams, s.scalableStreamRate = step.streamCount, step.rate/step.streamCount
		}
		hasMoreStreams := step.streamCount >= minStep*s.baselineStreams
		hasGained := step.rate >= minGain*s.baselineRate
		if hasGained && hasMoreStreams && s.baselineRate > 0 {
			s.gainedRate = step.rate
		}
		if hasGained || !hasMoreStreams && !step.isAtMaximum {
			s.doubleLimit(step)
			return false
		}
		if !hasMoreStreams && step.streamLimit >= step.maxStreams && s.gainedRate > 0 && minGain*step.rate >= s.gainedRate {
			// All sessions were needed for this rate, so a trial with fewer would only cost records.
			s.phase, s.steadyCount = phaseSteady, 0
			return false
		}
		s.phase, s.limit = phaseDecrease, max(step.streamLimit/2, minStreamLimit)
		s.baselineRate, s.baselineStreams = (step.rate+s.baselineRate)/2, step.streamCount
		if isSaturated = hasMoreStreams || step.streamLimit < step.maxStreams; isSaturated {
			// The baseline has shown that half of the streams suffice.
			s.limit, s.scalableStreams = max(s.limit/2, minStreamLimit), 0
		}
	case phaseDecrease:
		if step.rate >= minStep*s.baselineRate {
			// The baseline had less work, or a slower link.
			s.doubleLimit(step)
			return false
		}
		hasRateFallen := minGain*step.rate < s.baselineRate
		isSaturated = !hasRateFallen && minStep*step.streamCount <= s.baselineStreams
		if !hasRateFallen && s.limit > minStreamLimit {
			s.limit /= 2
		} else if s.phase, s.steadyCount = phaseSteady, 0; hasRateFallen {
			s.limit, s.gainedRate = 2*s.limit, s.baselineRate
		}
	case phaseSteady:
		// The rate falls if slow peers have taken the streams.
		if s.steadyCount++; s.steadyCount >= steadySampleCount || step.hasRateFallen {
			s.doubleLimit(step)
		}
	}
	return isSaturated
}

// lowerUnreachedLimit enters a sample in which most peers had a stream, and no work waited. A limit near the number of peers
// never makes work wait, so the search would end there, and the link would not be measured again.
func (s *streamSearch) lowerUnreachedLimit(rate, streamCount float64) {
	streams := min(s.limit, int(streamCount))
	if streams <= initialStreamLimit {
		return
	}
	if s.steadyCount++; s.phase != phaseSteady || s.steadyCount >= steadySampleCount {
		s.phase, s.limit, s.baselineRate, s.baselineStreams = phaseDecrease, streams/2, rate, streamCount
	}
}

func (s *streamSearch) doubleLimit(step searchStep) {
	s.phase, s.limit = phaseIncrease, max(min(2*step.streamLimit, step.maxStreams), minStreamLimit)
	s.baselineRate, s.baselineStreams = step.rate, step.streamCount
}

// countCongestedStreams returns the streams that are many for the rate of l.
func (l *Link) countCongestedStreams() float64 {
	return l.getMeasurement().Net * l.chunkTime.Seconds() / minRecordsPerStream
}

func (l *Link) detectCongestion(streamCount float64) {
	if streamCount >= max(minCongestedStreams, l.countCongestedStreams()) && l.now >= l.search.uncongestedUntil {
		l.search.wasCongested = true
	}
}

// recordAnswer enters the latency of a query. On a congested link a query waits for a
// record of each stream, so an answer that is hardly later than on an idle link shows that the peers set the streams' pace.
func (l *Link) recordAnswer(latency time.Duration) {
	s := &l.search
	l.meanLatency += (latency - l.meanLatency) / 16
	if l.demand.streams == 0 {
		s.minIdleLatency = min(latency, cmp.Or(s.minIdleLatency, maxIdleLatency))
	}
	congestedStreams := l.countCongestedStreams()
	hasManyStreams := congestedStreams > 0 && l.demand.streams >= max(minStreamLimit, int(congestedStreams))
	if hasManyStreams && latency-s.minIdleLatency < l.chunkTime/minRecordsPerStream/2 {
		s.wasCongested, s.uncongestedUntil = false, l.now+steadySampleCount*l.getSampleTime()
	}
}

// getConcurrency returns the limits for the transfers of all planners.
func (l *Link) getConcurrency() Concurrency {
	// A transfer counts from its dial to its last acknowledgement, and leaves the link idle for about two latencies of that.
	flightTime := l.chunkTime/2 + min(2*l.meanLatency, l.chunkTime)
	concurrency := Concurrency{l.search.limit, max(minFlightRecords, 2*l.recentRecords, l.rate.Net*flightTime.Seconds())}
	rateLimit := l.limits.getMaxRate()
	if l.search.wasCongested {
		rateLimit = min(rateLimit, l.getMeasurement().Net)
	}
	if chunkRecords := rateLimit * l.chunkTime.Seconds(); chunkRecords < minFlightRecords*minRecordsPerStream {
		concurrency.Streams = min(concurrency.Streams, max(minStreamLimit, int(chunkRecords/minRecordsPerStream)))
		concurrency.Records = min(concurrency.Records, chunkRecords/2)
	}
	return concurrency
}
