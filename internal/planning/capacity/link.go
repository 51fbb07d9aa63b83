// Package capacity owns the node's knowledge of what it can deliver: the measurement of
// the link, the speeds of the peers, the model that turns both into a key capacity, and the policy for its visits.
package capacity

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// minGain is the ratio of two rates that counts as a difference, and minStep that of two stream counts.
	minGain = 1.2
	minStep = minGain * minGain
	// minExcess is the ratio by which a sample must exceed a measured limit to raise it.
	minExcess = 1.05
	// minAcknowledgementsPerStream lengthens a sample on a slow link, where streams are acknowledged together.
	minAcknowledgementsPerStream = 6
	// minBackloggedShare is the share of a sample for which work must have waited.
	minBackloggedShare = 0.8
	// minBusyShare is the share of the sessions that long chunks must take for the connection cap to be the limit.
	minBusyShare = 0.5
	// maxSlowStreamShare is the share of the streams that slow peers may take in a sample that lowers the rate.
	maxSlowStreamShare = 0.25
	// minBusyRateShare is the share of its limit from which a link is busy.
	minBusyRateShare = 0.5
	// A limit rests on minObservations to maxObservations samples that met it. Its net rate is the median of the last netObservations.
	minObservations = 2
	netObservations = 5
	maxObservations = 9
	// Its gross rate is their upper quartile: slow peers can leave the link idle for a part of a sample, but nothing exceeds it.
	grossQuantile = 0.75
)

// LinkRate is a rate of the whole process, in records per second.
type LinkRate struct {
	// Net is the records that are delivered. Gross is the records that would fit in the bytes of all messages.
	Net   float64 `json:"net"`
	Gross float64 `json:"gross"`
}

// Measurement is what a Link is known to carry. The zero value is no knowledge.
type Measurement struct {
	LinkRate
	// IsLimit is set if the process can deliver no more. Otherwise LinkRate is the highest that it has sustained.
	IsLimit bool `json:"is_limit,omitempty"`
	// Unthrottled is the last limit that lay below the bandwidth limit, or zero. A bandwidth schedule hides it for a part of each day.
	Unthrottled LinkRate `json:"unthrottled,omitzero"`
	// RecordSeconds is the least mean time that a record has taken of a connection in a sample, without the slow peers, or 0.
	RecordSeconds float64 `json:"record_seconds,omitempty"`
}

// Link measures the bottleneck of a process, which is its network link, its CPU or its connections, and sets the number
// of its transfers. Each planner uses it through an Estimator. It reads no clock, and is safe for concurrent use.
//
// It divides time into samples. Any sample shows that its rate is possible. A sample is an observation of the limit if
// work waited throughout, and either the streamSearch found that more streams add nothing, or long chunks took the connections.
type Link struct {
	chunkTime, interval time.Duration

	mutex sync.Mutex
	// now is the furthest time that an Estimator has reached, and bytesSent its highest Activity.BytesSent.
	now       time.Duration
	bytesSent uint64
	// demand is the sum over the estimators.
	demand         demand
	estimatorCount int
	limits         linkLimits
	sample         sample
	search         streamSearch
	// recordCount is the total. recentRecords decays within a fraction of a chunk time, and drives slow start.
	recordCount, recentRecords float64
	// sendRate is the gross rate of about the last chunk time.
	sendRate float64
	// meanLatency is the recent duration of a dial and a query.
	meanLatency time.Duration
	// pauseCount is the number of times that the process did not run.
	pauseCount int

	rate, unthrottled LinkRate
	observations      []LinkRate
	recordSeconds     float64
	// observedAt is the time of the last observation, and observedLimits the limits that it may have measured.
	observedAt     time.Duration
	observedLimits linkLimits
}

// linkLimits is the configured limits. 0 is no limit.
type linkLimits struct {
	MaxRate     float64 `json:"max_rate,omitempty"`
	MaxSessions int     `json:"max_sessions,omitempty"`
}

func (l linkLimits) getMaxRate() float64 { return cmp.Or(l.MaxRate, math.Inf(1)) }

// isRaisedBy reports whether current lifts one of the limits in l.
func (l linkLimits) isRaisedBy(current linkLimits) bool {
	return current.getMaxRate() > minGain*l.getMaxRate() || l.MaxSessions > 0 && float64(current.MaxSessions) > minGain*float64(l.MaxSessions)
}

// demand counts running transfers, those to slow peers, live peers, and the planners whose work waits for the Concurrency, and for that or a session.
type demand struct{ streams, slowStreams, peers, backlogged, waiting int }

// sample is the sums over one period of measurement.
type sample struct {
	elapsed, backloggedTime, waitingTime       time.Duration
	records, sentRecords, acknowledgementCount float64
	streamSeconds, longChunkSeconds            float64
	slowStreamSeconds                          float64
}

// NewLink returns a link for planners with the given grace.
func NewLink(grace time.Duration) *Link {
	return &Link{chunkTime: ComputeChunkTime(grace), interval: GracesPerChurnPeriod * grace, search: streamSearch{limit: initialStreamLimit}}
}

// ComputeChunkTime returns the time limit of a chunk: 30 s by default. At a short grace it stays long against scheduling delays.
func ComputeChunkTime(grace time.Duration) time.Duration {
	return max(grace/240, min(grace/16, time.Second))
}

func (l *Link) getSampleTime() time.Duration { return 2 * l.chunkTime }

// getMeasurement includes the current sample in a rate that is no limit, so that a first load need not wait for its end.
func (l *Link) getMeasurement() Measurement {
	measurement := Measurement{l.rate, len(l.observations) >= minObservations, l.unthrottled, l.recordSeconds}
	if !measurement.IsLimit {
		measurement.Net = max(l.rate.Net, l.sample.records/max(l.sample.elapsed, l.getSampleTime()).Seconds())
	}
	return measurement
}

// isBusy reports whether the link has a known limit, and now runs near it.
func (l *Link) isBusy() bool {
	limit := l.limits.getMaxRate()
	if measurement := l.getMeasurement(); measurement.IsLimit || l.search.wasCongested {
		limit = min(limit, measurement.Gross)
	}
	return l.sendRate >= minBusyRateShare*limit
}

// advance adds the activity of one estimator, whose time is now.
func (l *Link) advance(now time.Duration, activity Activity) {
	elapsed, sentBytes := max(0, now-l.now), max(activity.BytesSent, l.bytesSent)-l.bytesSent
	l.now, l.bytesSent, l.limits = l.now+elapsed, l.bytesSent+sentBytes, linkLimits{activity.MaxRate, activity.MaxSessions}
	l.recordCount += float64(activity.RecordCount)
	l.recentRecords = l.recentRecords*math.Exp(-4*float64(elapsed)/float64(l.chunkTime)) + float64(activity.RecordCount)
	l.sendRate = l.sendRate*math.Exp(-float64(elapsed)/float64(l.chunkTime)) + float64(sentBytes)/float64(max(1, activity.RecordSize))/l.chunkTime.Seconds()
	if l.now-l.observedAt > l.interval || l.observedLimits.isRaisedBy(l.limits) {
		l.observations = nil
	}
	s := &l.sample
	// A planner without transfers that is offline, as one whose part of the keyspace is unreachable, does not affect the others.
	if activity.WasPaused && (activity.StreamCount > 0 || l.demand.streams == 0) {
		l.pauseCount, *s = l.pauseCount+1, sample{}
		return
	}
	if l.demand.streams == 0 && activity.RecordCount == 0 && *s == (sample{}) {
		return
	}
	s.elapsed += elapsed
	s.records += float64(activity.RecordCount)
	s.sentRecords += float64(sentBytes) / float64(max(1, activity.RecordSize))
	s.acknowledgementCount += float64(activity.AcknowledgementCount)
	s.streamSeconds += float64(l.demand.streams) * elapsed.Seconds()
	s.slowStreamSeconds += float64(l.demand.slowStreams) * elapsed.Seconds()
	if l.demand.backlogged > 0 {
		s.backloggedTime += elapsed
	}
	if l.demand.waiting > 0 {
		s.waitingTime += elapsed
	}
	if s.elapsed < l.getSampleTime() {
		return
	}
	streamCount := s.streamSeconds / s.elapsed.Seconds()
	l.detectCongestion(streamCount)
	if s.acknowledgementCount >= minAcknowledgementsPerStream*streamCount || s.elapsed >= 16*l.getSampleTime() {
		l.finishSample(streamCount)
		*s = sample{}
	}
}

// finishSample enters the current sample, which had streamCount streams on average, into the search and the rate.
func (l *Link) finishSample(streamCount float64) {
	s, seconds := l.sample, l.sample.elapsed.Seconds()
	rate := LinkRate{s.records / seconds, s.sentRecords / seconds}
	l.raiseRate(rate)
	if rate.Net == 0 {
		return
	}
	hasSlowStreams := s.slowStreamSeconds > maxSlowStreamShare*s.streamSeconds
	if recordSeconds := (s.streamSeconds - s.slowStreamSeconds) / s.records; !hasSlowStreams && streamCount >= 1 {
		l.recordSeconds = min(recordSeconds, cmp.Or(l.recordSeconds, recordSeconds))
	}
	streamLimit := l.getConcurrency().Streams
	isBacklogged := s.backloggedTime.Seconds() >= minBackloggedShare*seconds
	areSessionsBusy := s.waitingTime.Seconds() >= minBackloggedShare*seconds &&
		s.longChunkSeconds >= minBusyShare*float64(l.limits.MaxSessions)*seconds && (!isBacklogged || streamLimit >= l.limits.MaxSessions)
	if !isBacklogged && !areSessionsBusy {
		if arePeersBusy := streamCount >= minBusyShare*float64(l.demand.peers) && s.longChunkSeconds >= minBusyShare*s.streamSeconds; arePeersBusy {
			l.search.lowerUnreachedLimit(rate.Net, streamCount)
		}
		return
	}
	step := searchStep{
		rate: rate.Net, streamCount: streamCount, streamLimit: streamLimit, maxStreams: l.limits.MaxSessions,
		isAtMaximum: areSessionsBusy || streamLimit < l.search.limit, hasRateFallen: minStep*rate.Net < l.rate.Net, isBelowMaxRate: 2*rate.Net < l.limits.getMaxRate(),
	}
	switch isSaturated := l.search.advance(step); {
	case hasSlowStreams && !l.isNear(rate, minGain):
		// The slow peers have set the rate.
	case isSaturated:
		l.observeLimit(rate, 0)
	case areSessionsBusy && l.isNear(rate, minGain):
		// A lower rate on busy connections shows only that slow peers have taken them.
		l.observeLimit(rate, l.limits.MaxSessions)
	}
}

// isNear reports whether rate is at most the given ratio below the known one. Of a peak, socket buffers
// may have inflated the gross rate and simultaneous acknowledgements the net rate, so either suffices.
func (l *Link) isNear(rate LinkRate, ratio float64) bool {
	return ratio*rate.Gross >= l.rate.Gross || ratio*rate.Net >= l.rate.Net
}

// raiseRate applies a sample that is faster than the known rate. Acknowledgements that arrive together inflate only its net rate.
func (l *Link) raiseRate(rate LinkRate) {
	if rate.Gross > minGain*l.unthrottled.Gross {
		l.unthrottled = LinkRate{}
	}
	if rate.Net > minStep*l.rate.Net && rate.Gross > minGain*l.rate.Gross {
		l.observations = nil
	}
	if len(l.observations) < minObservations {
		l.rate = LinkRate{max(l.rate.Net, rate.Net), max(l.rate.Gross, rate.Gross)}
	} else if rate.Gross > minExcess*l.rate.Gross {
		l.addObservation(rate)
	}
}

// observeLimit enters a sample that has met the limit. maxSessions is 0 unless that may be the connection cap.
func (l *Link) observeLimit(rate LinkRate, maxSessions int) {
	if len(l.observations) < minObservations && !l.isNear(rate, minStep) {
		// Either the link has slowed, or the sample had slow peers. It takes several such samples to believe the former.
		l.rate = LinkRate{l.rate.Net / minGain, l.rate.Gross / minGain}
		return
	}
	l.observedAt, l.observedLimits = l.now, linkLimits{MaxSessions: maxSessions}
	if 2*rate.Gross >= l.limits.getMaxRate() {
		l.observedLimits.MaxRate = l.limits.MaxRate
	}
	l.addObservation(rate)
}

func (l *Link) addObservation(rate LinkRate) {
	l.observations = append(l.observations[max(0, len(l.observations)+1-maxObservations):], rate)
	if len(l.observations) >= minObservations {
		l.rate.Net = computeQuantile(l.observations[max(0, len(l.observations)-netObservations):], 0.5, func(r LinkRate) float64 { return r.Net })
		l.rate.Gross = computeQuantile(l.observations, grossQuantile, func(r LinkRate) float64 { return r.Gross })
		if minGain*l.rate.Gross < l.limits.getMaxRate() {
			l.unthrottled = l.rate
		}
	}
}

func computeQuantile(rates []LinkRate, share float64, getValue func(LinkRate) float64) float64 {
	sorted := slices.SortedFunc(slices.Values(rates), func(a, b LinkRate) int { return cmp.Compare(getValue(a), getValue(b)) })
	index := share * float64(len(sorted)-1)
	return (getValue(sorted[int(index)]) + getValue(sorted[int(math.Ceil(index))])) / 2
}

// recordLongChunk enters a chunk whose duration, elapsed, latency does not explain.
func (l *Link) recordLongChunk(elapsed time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sample.longChunkSeconds += elapsed.Seconds()
}

// forgetSessionLimit voids a limit that was measured on busy connections, after their peers have become faster.
func (l *Link) forgetSessionLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.observedLimits.MaxSessions > 0 {
		l.observations = nil
	}
}

// LinkCheckpoint is the part of a Link that outlasts a restart.
type LinkCheckpoint struct {
	Measurement
	// Age is the uptime since the last observation of the limit.
	Age         time.Duration `json:"age,omitempty"`
	Limits      linkLimits    `json:"limits,omitzero"`
	StreamLimit int           `json:"stream_limit,omitempty"`
}

// TakeCheckpoint returns the state of the link for Restore.
func (e *Estimator) TakeCheckpoint() LinkCheckpoint {
	l := e.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return LinkCheckpoint{l.getMeasurement(), l.now - l.observedAt, l.observedLimits, l.search.limit}
}

// Restore continues the measurement of an earlier process, unless the link has one. The next observations soon outweigh it.
func (e *Estimator) Restore(checkpoint LinkCheckpoint) {
	l := e.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer e.updateView()
	if l.rate != (LinkRate{}) {
		return
	}
	l.rate, l.unthrottled, l.observedAt, l.observedLimits = checkpoint.LinkRate, checkpoint.Unthrottled, l.now-checkpoint.Age, checkpoint.Limits
	if l.recordSeconds = checkpoint.RecordSeconds; checkpoint.IsLimit && !l.observedLimits.isRaisedBy(l.limits) {
		l.observations, l.search.limit = slices.Repeat([]LinkRate{l.rate}, minObservations), max(checkpoint.StreamLimit, minStreamLimit)
	}
}
