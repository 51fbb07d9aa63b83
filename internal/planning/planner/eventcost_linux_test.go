package planner_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

// measureCalls makes m time the planner's calls on the CPU clock of the thread. The result reports the longest of each kind.
func measureCalls(b *testing.B, m *model) (report func()) {
	runtime.LockOSThread()
	readClock := func() time.Duration {
		var value unix.Timespec
		require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value))
		return time.Duration(value.Nano())
	}
	callTimes := map[string][]time.Duration{}
	m.timeCall = func(name string, call func()) {
		start := readClock()
		call()
		callTimes[name] = append(callTimes[name], readClock()-start)
	}
	return func() {
		runtime.UnlockOSThread()
		for name, times := range callTimes {
			slices.Sort(times)
			b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-max-ms")
			b.ReportMetric(times[len(times)*999/1000].Seconds()*1000, name+"-p99.9-ms")
		}
	}
}

// BenchmarkEventsOfARecovery times the events among 200,000 known peers after 12 hours of downtime.
// Half of the peers have no records, and the others have eight ledger entries with ragged bounds. Replies name no peer.
func BenchmarkEventsOfARecovery(b *testing.B) {
	for b.Loop() {
		m := newAnnouncedModel(b, 200_000, 500_000, func(record *planner.PeerRecord, position keyspace.Position) {
			whole := record.Ledger[0]
			bounds := whole.Positions.Bounds().Range()
			record.Ledger = nil
			for index, step := keyspace.Position(0), (bounds.Last-bounds.First)/8; index < 8 && position%2 == 0; index++ {
				part := keyspace.Range{First: bounds.First + index*step, Last: bounds.First + (index+1)*step - 1}.Set().Intersect(whole.Positions)
				record.Ledger = append(record.Ledger, ledger.Entry{Positions: part, Sequence: 1, SentAfter: whole.SentAfter.Add(-time.Duration(index) * time.Hour)})
			}
		})
		m.peers, m.limits.MaxSessions, m.isDialRateEnforced = nil, 480, true
		report := measureCalls(b, m)
		m.pause(12 * time.Hour)
		m.runFor(time.Minute)
		m.provideKeys(m.generatePositions(4000))
		m.runFor(time.Minute)
		report()
		require.Greater(b, m.counts["records"], 10_000)
	}
}

// BenchmarkEventsOfADiscovery times the events while a node with small calls finds the first 10,000 of 200,000 peers.
func BenchmarkEventsOfADiscovery(b *testing.B) {
	for b.Loop() {
		m := newModel(b)
		m.addPeers(b, 200_000)
		m.limits.MaxSessions, m.isDialRateEnforced = 480, true
		m.start()
		m.provideKeys(m.generatePositions(200_000))
		report := measureCalls(b, m)
		for range 50 {
			m.prioritizeKeys(m.provideKeys(m.generatePositions(10)))
			m.runFor(2 * time.Second)
		}
		report()
		require.Positive(b, m.counts["records"])
		b.ReportMetric(float64(m.planner.BuildReport().LivePeers), "live-peers")
	}
}
