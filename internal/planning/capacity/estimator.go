package capacity

import "time"

// Activity describes the time between two events of one planner.
type Activity struct {
	Elapsed                           time.Duration
	RecordCount, AcknowledgementCount uint64
	// StreamCount is the planner's running transfers, and PeerCount its live peers, each of which takes at most one.
	StreamCount, PeerCount int
	// SlowStreamCount is the part of StreamCount whose peers are far slower than most.
	SlowStreamCount int
	// IsBacklogged is set if a transfer waited for the Concurrency, and dials were no bottleneck.
	// IsSessionBound is set if work waited for a session.
	IsBacklogged, IsSessionBound bool
	// WasPaused is set if the process did not run or was offline for a part of Elapsed, which then says nothing of the link or the peers.
	WasPaused bool

	// The remaining fields cover all planners of the Link. BytesSent is a running total over all messages.
	BytesSent               uint64
	RecordSize, MaxSessions int
	// MaxRate is the records per second that the bandwidth limit allows, or 0 without one.
	MaxRate float64
}

// Estimator is one planner's view of a Link, and measures the speeds of its peers. It is not safe for concurrent use.
type Estimator struct {
	link *Link
	// uptime is on the link's timeline, and demand is this planner's part of the link's.
	uptime time.Duration
	demand demand
	// view is the state of the link at the last Advance.
	view linkView
	// recoveredCount is the peers that were far faster than their rate since a peer was last the limit.
	recoveredCount int
	// latestChunkStarts has, for each rate class, the uptime at the latest start of a finished chunk.
	latestChunkStarts [rateClassCount]time.Duration
}

type linkView struct {
	Measurement
	ChunkStart
	concurrency Concurrency
	limits      linkLimits
	search      streamSearch
	// share is the planner's part of the link in the long run, and currentShare its part among those with waiting work.
	share, currentShare float64
	isBusy              bool
	meanLatency         time.Duration
}

// NewEstimator returns the view of a further planner on link. The caller calls Close when that planner stops.
func NewEstimator(link *Link) *Estimator {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.estimatorCount++
	e := &Estimator{link: link, uptime: link.now}
	e.updateView()
	return e
}

// Close returns the planner's streams to the others.
func (e *Estimator) Close() {
	e.link.mutex.Lock()
	defer e.link.mutex.Unlock()
	e.link.estimatorCount--
	e.setDemand(demand{})
}

// Advance adds the activity since its previous call.
func (e *Estimator) Advance(activity Activity) {
	e.link.mutex.Lock()
	defer e.link.mutex.Unlock()
	current := demand{streams: activity.StreamCount, slowStreams: activity.SlowStreamCount, peers: activity.PeerCount}
	if activity.IsBacklogged {
		current.backlogged = 1
	}
	if activity.IsBacklogged || activity.IsSessionBound {
		current.waiting = 1
	}
	e.setDemand(current)
	e.uptime += activity.Elapsed
	e.link.advance(e.uptime, activity)
	e.updateView()
}

func (e *Estimator) setDemand(current demand) {
	total := &e.link.demand
	total.streams += current.streams - e.demand.streams
	total.slowStreams += current.slowStreams - e.demand.slowStreams
	total.peers += current.peers - e.demand.peers
	total.backlogged += current.backlogged - e.demand.backlogged
	total.waiting += current.waiting - e.demand.waiting
	e.demand = current
}

// updateView gives the planner the streams that the others leave, and at least an equal share among those with waiting work.
func (e *Estimator) updateView() {
	l, concurrency := e.link, e.link.getConcurrency()
	otherStreams, competitorCount := l.demand.streams-e.demand.streams, 1+l.demand.waiting-e.demand.waiting
	concurrency.Streams = max(concurrency.Streams-otherStreams, concurrency.Streams/competitorCount, 1)
	concurrency.Records /= float64(competitorCount)
	e.view = linkView{
		l.getMeasurement(), ChunkStart{l.recordCount, l.demand.streams, l.pauseCount, e.uptime}, concurrency, l.limits, l.search,
		1 / float64(max(1, l.estimatorCount)), 1 / float64(competitorCount), l.isBusy(), l.meanLatency,
	}
}

// RecordAnswer enters the latency of a query, with its dial.
func (e *Estimator) RecordAnswer(latency time.Duration) {
	e.link.mutex.Lock()
	defer e.link.mutex.Unlock()
	e.link.recordAnswer(latency)
	e.updateView()
}

// GetConcurrency returns the current limits for the planner's transfers.
func (e *Estimator) GetConcurrency() Concurrency { return e.view.concurrency }

// GetMeasurement returns what the link is known to carry.
func (e *Estimator) GetMeasurement() Measurement { return e.view.Measurement }

// GetRate returns the records per second that the planner can count on now. Unless IsLinkSaturated, it may be able to deliver more.
func (e *Estimator) GetRate() float64 { return e.view.currentShare * e.view.Net }

// GetShare returns the planner's part of the link and of the connections in the long run.
func (e *Estimator) GetShare() float64 { return e.view.share }

// IsLinkSaturated reports whether GetRate is a measured limit.
func (e *Estimator) IsLinkSaturated() bool { return e.view.IsLimit }

// IsLinkBusy reports whether the link now runs near its limit. If it does not while work waits, the visits are the limit.
func (e *Estimator) IsLinkBusy() bool { return e.view.isBusy }

// GetLinkLimit returns the planner's share of the records per second that the link carries, by its measurement or else by the bandwidth limit, or 0 without either.
func (e *Estimator) GetLinkLimit() float64 {
	if e.view.IsLimit || e.view.search.wasCongested {
		return e.view.share * e.view.Net
	}
	return e.view.share * e.view.limits.MaxRate
}
