package swarm

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/cputime"
)

// maxDialWindow is the longest window over which the dial rate is measured.
const maxDialWindow = 10 * time.Second

// Observation is the traffic that the peers saw. Counters are cumulative; all
// else covers the period since the previous Observation.
type Observation struct {
	// Nodes is keyed by peer ID. A connection is attributed by its source IP until
	// its handshake ends, so the empty ID has the failed dials from an IP that
	// several nodes share. Its peaks are zero.
	Nodes map[peer.ID]NodeTraffic
	// Peers lists the peers that had a connection.
	Peers    []PeerLoad
	Receipts []Receipt
	// ChurnLag is the longest time from when a churn step was due until every shard had applied it.
	ChurnLag time.Duration
	// SchedulerLag and CPUUtilization are the highest of any shard: see ShardReport.
	SchedulerLag   time.Duration
	CPUUtilization float64
	// CoreTimes covers the cores of all shards.
	CoreTimes cputime.Times
	// LostShards counts the shards lost since the start.
	LostShards int
}

// NodeTraffic is one node's traffic to all peers.
type NodeTraffic struct {
	Counters
	// PeakConnections and PeakDialRate (per second) are lower bounds, which
	// lag in the simulator does not raise.
	PeakConnections int
	PeakDialRate    float64
}

// Counters counts traffic at the peers.
type Counters struct {
	// Dials includes FailedDials, and RetriedDials: those to a peer whose last dial from the node failed.
	Dials, FailedDials, RetriedDials int64
	// Streams counts Kademlia and batch streams.
	Streams int64
	// Queries counts lookups and probes. A query that directly follows records on its stream counts in Acknowledgements instead.
	Queries, Acknowledgements int64
	// Records counts the keys sent, by either protocol. A renewal by digest sends none.
	Records int64
	// Messages counts the frames that peers received.
	Messages int64
	// Bytes counts both directions of the connections, handshakes included.
	Bytes int64
	// AnnounceBytes counts the received records, acknowledgement queries and batch messages.
	AnnounceBytes int64
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.Dials += other.Dials
	c.FailedDials += other.FailedDials
	c.RetriedDials += other.RetriedDials
	c.Streams += other.Streams
	c.Queries += other.Queries
	c.Acknowledgements += other.Acknowledgements
	c.Records += other.Records
	c.Messages += other.Messages
	c.Bytes += other.Bytes
	c.AnnounceBytes += other.AnnounceBytes
}

// PeerLoad is the load that all nodes put on one peer during one period.
type PeerLoad struct {
	Peer PeerIndex
	// PeakRecordRate is the most records in one wall-clock second.
	PeakRecordRate  int
	PeakConnections int
}

// Receipt says that a peer received or renewed the record of a sampled key.
type Receipt struct {
	Node                       peer.ID
	Peer                       PeerIndex
	Key                        []byte
	StreamOpenedAt, ReceivedAt time.Time
}

// nodeHistory is what the next Observation needs of a node's earlier reports.
type nodeHistory struct {
	counters    Counters
	recentDials []int64
}

// Observe merges the reports of all shards. Calls must not overlap.
func (s *Swarm) Observe(ctx context.Context) (Observation, error) {
	reports := make([]ShardReport, len(s.shards))
	err := s.callShards(func(index int, shard Shard) (err error) {
		reports[index], err = shard.TakeReport(ctx)
		return err
	})
	s.mutex.Lock()
	s.placement.recordReports(reports)
	s.mutex.Unlock()
	observation := Observation{
		Nodes:      make(map[peer.ID]NodeTraffic),
		ChurnLag:   time.Duration(s.churnLag.Swap(0)),
		LostShards: len(s.shards) - len(s.listWorkingShards()),
	}
	spans := make(map[peer.ID][]Span)
	for index, report := range reports {
		observation.Peers = append(observation.Peers, report.Peers...)
		observation.Receipts = append(observation.Receipts, report.Receipts...)
		observation.SchedulerLag = max(observation.SchedulerLag, report.SchedulerLag)
		observation.CPUUtilization = max(observation.CPUUtilization, report.CPUUtilization)
		if index == 0 || !s.config.ShardsShareCores {
			observation.CoreTimes = observation.CoreTimes.Add(report.CoreTimes)
		}
		for _, node := range report.Nodes {
			id := peer.ID(node.Node)
			history := s.histories[id]
			history.counters.Add(node.Counters)
			history.recentDials = append(history.recentDials, node.DialTimes...)
			s.histories[id], spans[id] = history, append(spans[id], node.Connections...)
		}
	}
	jitter := s.updateDialJitter(observation.SchedulerLag)
	for id, history := range s.histories {
		slices.Sort(history.recentDials)
		traffic := NodeTraffic{Counters: history.counters}
		if id != "" {
			traffic.PeakConnections = countPeakOverlap(spans[id], s.config.ClockTolerance)
			traffic.PeakDialRate = measurePeakRate(history.recentDials, jitter)
		}
		firstRecent, _ := slices.BinarySearch(history.recentDials, time.Now().Add(-maxDialWindow).UnixNano())
		history.recentDials = slices.Delete(history.recentDials, 0, firstRecent)
		s.histories[id], observation.Nodes[id] = history, traffic
	}
	return observation, err
}

type lagSample struct {
	observedAt time.Time
	lag        time.Duration
}

// updateDialJitter returns how much later than its start a recent dial may have been seen.
func (s *Swarm) updateDialJitter(schedulerLag time.Duration) time.Duration {
	// nodeLag allows for the time between the node's rate limiter and its connect call.
	const nodeLag = 250 * time.Millisecond
	s.recentLags = append(s.recentLags, lagSample{time.Now(), schedulerLag})
	for _, sample := range s.recentLags {
		schedulerLag = max(schedulerLag, sample.lag)
	}
	s.recentLags = slices.DeleteFunc(s.recentLags, func(sample lagSample) bool { return time.Since(sample.observedAt) > maxDialWindow })
	if schedulerLag == 0 {
		return 0 // Virtual time.
	}
	return nodeLag + 2*schedulerLag + s.config.ClockTolerance
}

// countPeakOverlap returns the most spans that share an instant once each is shortened by tolerance.
func countPeakOverlap(spans []Span, tolerance time.Duration) (peak int) {
	var starts, ends []int64
	for _, span := range spans {
		if end := span.End - int64(tolerance); end > span.Start {
			starts, ends = append(starts, span.Start), append(ends, end)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	endedCount := 0
	for index, start := range starts {
		for ends[endedCount] <= start {
			endedCount++
		}
		peak = max(peak, index+1-endedCount)
	}
	return peak
}

// measurePeakRate returns a lower bound of the most events in one second, given
// their sorted times, each late by up to jitter. Events seen within n seconds
// less jitter happened within n seconds, so one of those had 1/n of them.
func measurePeakRate(times []int64, jitter time.Duration) (peak float64) {
	for _, window := range []time.Duration{time.Second, 3 * time.Second, maxDialWindow} {
		first := 0
		for last := range times {
			for first <= last && times[last]-times[first] >= int64(window-jitter) {
				first++
			}
			peak = max(peak, float64(last+1-first)/window.Seconds())
		}
	}
	return peak
}
