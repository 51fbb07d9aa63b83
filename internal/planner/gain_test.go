package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGainSettlesWhereThroughputStopsGrowing(t *testing.T) {
	const repairCount, peerRate = 3, 1000
	var gain concurrencyGain
	for _, saturatingCount := range []int{1, 100, 20, 1} {
		for period := range 30 {
			taskCount := repairCount + minYieldedTransfers<<gain.exponent
			if period > 10 {
				require.GreaterOrEqual(t, taskCount, saturatingCount/4)
				require.LessOrEqual(t, taskCount, repairCount+4*saturatingCount)
			}
			gain.current.recordCount = float64(peerRate * min(taskCount, saturatingCount))
			gain.advance(time.Minute, time.Minute, taskCount, func() bool { return true })
		}
	}
}
