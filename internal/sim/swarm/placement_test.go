package swarm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/cputime"
)

func TestPlacementRedirectsPeersOfBusyShards(t *testing.T) {
	for name, test := range map[string]struct {
		// A shard with utilization 0 receives no records.
		utilizations       [3]float64
		working            []int
		expectedPeerCounts [3]int
	}{
		"low load":          {[3]float64{0.4, 0.1, 0.1}, []int{0, 1, 2}, [3]int{20, 20, 20}},
		"even load":         {[3]float64{0.9, 0.9, 0.9}, []int{0, 1, 2}, [3]int{20, 20, 20}},
		"one busy shard":    {[3]float64{0.9, 0.6, 0.6}, []int{0, 1, 2}, [3]int{0, 30, 30}},
		"partitioned shard": {[3]float64{0.9, 0.6, 0}, []int{0, 1, 2}, [3]int{0, 40, 20}},
		"lost spare shard":  {[3]float64{0.9, 0.6, 0}, []int{0, 2}, [3]int{30, 0, 30}},
	} {
		var reports []ShardReport
		for _, utilization := range test.utilizations {
			reports = append(reports, ShardReport{CPUUtilization: utilization, Nodes: []NodeReport{{Counters: Counters{Records: int64(1000 * utilization)}}}})
		}
		var p placement
		p.recordReports(reports)
		var peerCounts [3]int
		for range 60 {
			peerCounts[p.selectShard(test.working)]++
		}
		require.Equal(t, test.expectedPeerCounts, peerCounts, name)
	}
}

func TestShardOnASaturatedMachineIsBusyAtLowProcessUtilization(t *testing.T) {
	nodes := []NodeReport{{Counters: Counters{Records: 1}}}
	var p placement
	p.recordReports([]ShardReport{
		{CPUUtilization: 0.45, CoreTimes: cputime.Times{Computing: 5, Stolen: 5}, Nodes: nodes},
		{CPUUtilization: 0.6, CoreTimes: cputime.Times{Computing: 7, Idle: 3}, Nodes: nodes},
	})
	require.Equal(t, []int{0}, p.busy)
}
