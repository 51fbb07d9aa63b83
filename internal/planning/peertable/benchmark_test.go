package peertable_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// BenchmarkLargeTable discovers 200,000 peers in random order and surveys them. It reports the mean time for a
// peer in the first and the last tenth, and the longest step of the survey, for which the engine holds its mutex.
func BenchmarkLargeTable(b *testing.B) {
	const peerCount = 200_000
	for b.Loop() {
		f := newFixture(1)
		infos := f.generateInfos(peerCount)
		for tenth := range 10 {
			start := time.Now()
			for index := tenth * peerCount / 10; index < (tenth+1)*peerCount/10; index++ {
				f.LearnPeers(f.peers[0], infos[index:index+1])
				f.answerVisit(f.FindPeer(infos[index].ID))
				f.takeChanged()
			}
			if unit, isReported := map[int]string{0: "first-us/peer", 9: "last-us/peer"}[tenth]; isReported {
				b.ReportMetric(float64(time.Since(start).Microseconds())/(peerCount/10), unit)
			}
		}
		require.Len(b, f.Live(), peerCount+1)
		require.Equal(b, peertable.Live, f.ListPeers(keyspace.Prefix{})[peerCount].Status())

		var longest time.Duration
		for index := range 200 {
			start := time.Now()
			if index == 0 {
				f.StartSurvey()
			}
			f.ContinueSurvey()
			longest = max(longest, time.Since(start))
		}
		b.ReportMetric(longest.Seconds()*1000, "survey-step-ms")
	}
}
