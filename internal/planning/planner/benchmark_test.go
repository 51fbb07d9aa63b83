package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// BenchmarkPriorityKeys times the planner while it sends 50,000 priority keys to a known network of 60,000 peers, whose
// replies name no peer. The metric poll-ms is the first event, for which the engine holds its mutex.
func BenchmarkPriorityKeys(b *testing.B) {
	const peerCount, keyCount = 60_000, 50_000
	for b.Loop() {
		b.StopTimer()
		m := newAnnouncedModel(b, peerCount, 1, func(*planner.PeerRecord, keyspace.Position) {})
		m.limits.MaxSessions = 480
		peers := m.peers
		m.peers = nil
		m.runFor(time.Second)
		keys := m.provideKeys(m.generatePositions(keyCount))
		b.StartTimer()

		start := time.Now()
		m.prioritizeKeys(keys)
		m.poll()
		b.ReportMetric(float64(time.Since(start).Milliseconds()), "poll-ms")
		m.runFor(10 * time.Minute)

		b.StopTimer()
		b.ReportMetric(float64(m.counts["records"])/keyCount, "records/key")
		b.ReportMetric(float64(m.counts["dials"])/peerCount, "dials/peer")
		m.peers = peers
		require.Equal(b, keyspace.ReplicaCount, m.countMinHolders(keys[:500], m.now))
		b.StartTimer()
	}
}
