package capacity

import "time"

const (
	// linkLimitedShare is the share of the node's rate from which the link, and not the peer, may have limited a stream.
	linkLimitedShare = 0.5 / (2 * initialStreamLimit)
	// longChunkLatencies is how many times longer than a dial and a query a chunk must be for more keys to add no rate.
	longChunkLatencies = 4
)

// PeerRate is the records per second that one peer took in its recent long chunks, or 0 if it had none.
type PeerRate float64

// ChunkStart is the state of an Estimator when a chunk began.
type ChunkStart struct {
	recordCount             float64
	streamCount, pauseCount int
	uptime                  time.Duration
}

// StartChunk returns the argument for the UpdatePeerRate of a chunk that begins now.
func (e *Estimator) StartChunk() ChunkStart { return e.view.ChunkStart }

// doStreamsScale reports whether every further stream has added its own rate.
func (e *Estimator) doStreamsScale() bool {
	return e.view.search.scalableStreams >= 3*initialStreamLimit && !e.IsLinkSaturated()
}

// isLongChunk reports whether a chunk took so much of timeLimit that latency does not explain elapsed.
func isLongChunk(elapsed, timeLimit time.Duration) bool { return 4*elapsed >= 3*timeLimit }

// isPeerLimited reports whether the peer, and not the node's link, set the pace of a chunk.
func (e *Estimator) isPeerLimited(start ChunkStart, recordCount int, elapsed time.Duration) bool {
	linkRate := min(e.view.Net, e.view.Gross, e.view.limits.getMaxRate())
	if linkRate*e.link.chunkTime.Seconds() < minFlightRecords {
		// On so slow a link the queries of other visits delay a chunk as much as its peer could.
		return false
	}
	if e.doStreamsScale() {
		return true
	}
	linkRecords := linkRate * elapsed.Seconds()
	isBelowFairShare := 4*float64(recordCount*max(start.streamCount, e.view.streamCount)) < linkRecords
	// A few records can wait for long behind those of other streams.
	return isBelowFairShare && (recordCount >= minFlightRecords/2 || 2*(e.view.recordCount-start.recordCount) < linkRecords)
}

// UpdatePeerRate enters a chunk of recordCount records that took elapsed. One that was mostly
// latency, or that shared a full link, can only raise the rate. Any other lowers it gradually.
func (e *Estimator) UpdatePeerRate(rate PeerRate, start ChunkStart, recordCount int, elapsed, timeLimit time.Duration) PeerRate {
	if recordCount >= minRecordsPerStream && elapsed >= longChunkLatencies*e.view.meanLatency && start.pauseCount == e.view.pauseCount {
		e.link.recordLongChunk(elapsed)
	}
	switch {
	case recordCount == 0 || start.pauseCount != e.view.pauseCount:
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
		e.link.forgetSessionLimit()
	}
	return hasRecovered
}

// GetRecordSeconds returns the time that a peer needs for one record, or 0 unless the peer itself was the limit.
func (e *Estimator) GetRecordSeconds(rate PeerRate) float64 {
	if rate == 0 || float64(rate) >= linkLimitedShare*min(e.view.Net, e.view.Gross) {
		return 0
	}
	return 1 / float64(rate)
}
