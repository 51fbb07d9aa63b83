package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/history"
)

func TestLatencyExcludesTheTimeForWhichAKeyWasRemoved(t *testing.T) {
	oracle := newOracle()
	addCall(oracle, history.Remove, 1.25)
	addCall(oracle, history.Provide, 6)
	addCall(oracle, history.Provide, 6.5)
	for rank := range ReplicaCount {
		oracle.AddReceipt(0, rank, toTime(7))
	}
	judgeRanks(t, oracle, 8, newPeers(50, testKey), 0, ReplicaCount)
	var latencies []time.Duration
	oracle.VisitLatencies(toTime(10), func(_ int, _ time.Time, latency time.Duration) { latencies = append(latencies, latency) })
	require.Equal(t, []time.Duration{time.Hour}, latencies)
}
