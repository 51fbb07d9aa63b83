package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// newAnnouncedModel returns a model whose planner has restored peerCount peers, which hold all of keyCount keys.
func newAnnouncedModel(tb testing.TB, peerCount, keyCount int, editRecord func(*planner.PeerRecord, keyspace.Position)) *model {
	m := newModel(tb)
	m.addPeers(tb, peerCount)
	m.start()
	m.provideKeys(m.generatePositions(keyCount))
	var population keyspace.Population
	for _, p := range m.peers {
		population = append(population, p.position)
	}
	slices.Sort(population)
	var records []planner.PeerRecord
	for _, p := range m.peers {
		entry := ledger.Entry{Positions: population.Assign(p.position, keyspace.ReplicaCount+1), Sequence: 1, SentAfter: clock.Wall(m.now.UnixNano())}
		records = append(records, planner.PeerRecord{Checkpoint: peertable.Checkpoint{Peer: p.info, Live: true}, Ledger: ledger.Ledger{entry}})
		editRecord(&records[len(records)-1], p.position)
	}
	header, _ := m.planner.TakeCheckpoint(func() {})
	header.Watermarks = nil
	m.planner.Restore(header, records)
	return m
}

func TestCrowdedPeersAreNoHoldersInTheCoverage(t *testing.T) {
	// The model does no I/O, so the address is never dialled.
	crowdedAddrs := []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/11.0.0.1/tcp/4001")}
	m := newAnnouncedModel(t, 400, 1000, func(record *planner.PeerRecord, position keyspace.Position) {
		if position < 1<<30 {
			record.Peer.Addrs = crowdedAddrs
		}
	})
	require.Equal(t, 1.0, m.planner.BuildReport().Regions[0].Coverage)
	m.planner.Advance(planner.Tick{Now: m.now.Add(6 * time.Minute), Elapsed: 6 * time.Minute, Limits: m.limits})
	m.planner.Poll()
	regions := m.planner.BuildReport().Regions
	require.Zero(t, regions[0].Coverage)
	require.Equal(t, 1.0, regions[len(regions)-1].Coverage)
}

func TestReportCoversTheKeyspaceOnceWhileRegionsMerge(t *testing.T) {
	m := newAnnouncedModel(t, 700, 1000, func(*planner.PeerRecord, keyspace.Position) {})
	report := m.planner.BuildReportInSteps(func() {
		for index, p := range m.peers {
			if index%24 != 0 {
				p.behavior = "departed"
			}
		}
		m.runFor(time.Hour)
	})
	require.Len(t, m.planner.BuildReport().Regions, 1)
	keyCount := int64(0)
	for _, region := range report.Regions {
		keyCount += region.Keys
	}
	require.EqualValues(t, 1000, keyCount)
}

// BenchmarkReport times a report on 60,000 peers. The engine holds its mutex for one step at a time.
func BenchmarkReport(b *testing.B) {
	m, stepCount := newAnnouncedModel(b, 60_000, 200_000, func(*planner.PeerRecord, keyspace.Position) {}), 0
	for b.Loop() {
		m.planner.BuildReportInSteps(func() { stepCount++ })
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(stepCount), "µs/step")
}
