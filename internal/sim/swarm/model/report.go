package model

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// period collects the next report.
type period struct {
	nodes    map[peer.ID]*swarm.NodeReport
	peaks    map[swarm.PeerIndex]swarm.PeerLoad
	receipts []swarm.Receipt
}

// load is a peer's open connections, and its records in the current second.
type load struct {
	connections, records int
	second               int64
}

type dialKey struct{ node, target peer.ID }

func newPeriod() period {
	return period{nodes: make(map[peer.ID]*swarm.NodeReport), peaks: make(map[swarm.PeerIndex]swarm.PeerLoad)}
}

func (p *period) getNode(node peer.ID) *swarm.NodeReport {
	report := p.nodes[node]
	if report == nil {
		report = &swarm.NodeReport{Node: string(node)}
		p.nodes[node] = report
	}
	return report
}

func (p *period) addSpan(node peer.ID, start, end time.Time) {
	report := p.getNode(node)
	report.Connections = append(report.Connections, swarm.Span{Start: start.UnixNano(), End: end.UnixNano()})
}

func (p *period) raisePeaks(loaded *Peer, recordRate int) {
	index := loaded.Spec.Index
	peaks := p.peaks[index]
	p.peaks[index] = swarm.PeerLoad{Peer: index, PeakRecordRate: max(peaks.PeakRecordRate, recordRate), PeakConnections: max(peaks.PeakConnections, loaded.load.connections)}
}

// AddCounters adds to node's counters, and its records to the peer's load.
func (p *Peer) AddCounters(node peer.ID, counters swarm.Counters) {
	s := p.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.period.getNode(node).Counters.Add(counters)
	if counters.Records == 0 {
		return
	}
	if second := time.Now().Unix(); second != p.load.second {
		p.load.second, p.load.records = second, 0
	}
	p.load.records += int(counters.Records)
	s.period.raisePeaks(p, p.load.records)
}

// Dial is a finished attempt to connect to a peer's address.
type Dial struct {
	// Target is the peer ID that the node expects, if the transport can tell.
	Node, Target peer.ID
	StartedAt    time.Time
	Failed       bool
	// IsFallback marks an attempt at a further address of Target. The dial rate counts peers, and leaves it out.
	IsFallback bool
	// LastOpenTime is the latest time at which a failed dial was certainly in progress.
	LastOpenTime time.Time
}

// CountDial counts a dial.
func (p *Peer) CountDial(dial Dial) {
	s, key := p.shard, dialKey{dial.Node, dial.Target}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.period.getNode(dial.Node)
	if !dial.IsFallback {
		report.DialTimes = append(report.DialTimes, dial.StartedAt.UnixNano())
	}
	report.Counters.Dials++
	if p.failedDials[key] {
		report.Counters.RetriedDials++
		delete(p.failedDials, key)
	}
	if dial.Failed {
		report.Counters.FailedDials++
		p.failedDials[key] = true
		s.period.addSpan(dial.Node, dial.StartedAt, dial.LastOpenTime)
	}
}

// TakeReport implements swarm.Shard.
func (s *Shard) TakeReport(context.Context) (swarm.ShardReport, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ended := s.period
	s.period = newPeriod()
	for c := range s.connections {
		ended.addSpan(c.Node, c.openedAt, c.link.GetLastOpenTime())
		s.period.raisePeaks(c.Peer, 0)
	}
	report := swarm.ShardReport{Peers: slices.Collect(maps.Values(ended.peaks)), Receipts: ended.receipts}
	for _, node := range ended.nodes {
		report.Nodes = append(report.Nodes, *node)
	}
	return report, nil
}
