package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlightsFollowRateAndRTTWithinTheBudget(t *testing.T) {
	const pipelineCount, rtt = 512, 100 * time.Millisecond
	var budget flightBudget
	var shares []*flightShare
	for range pipelineCount {
		shares = append(shares, budget.openShare())
	}
	shares[0].setDemand(4e6, rtt)
	shares[1].setDemand(4e6, 2*rtt)
	shares[2].setDemand(1e9, rtt)
	shares[3].setDemand(1e3, rtt)
	for index, expected := range []int{1e6, 2e6, maxFlightBytes, evenFlightBytes / pipelineCount} {
		require.Equal(t, expected, shares[index].getLimit())
	}

	for _, share := range shares[pipelineCount/2:] {
		share.setDemand(1e9, rtt)
	}
	total := 0
	for _, share := range shares {
		total += share.getLimit()
	}
	require.Greater(t, total, demandedFlightBytes)
	require.LessOrEqual(t, total, evenFlightBytes+demandedFlightBytes)

	for _, share := range shares[1:] {
		share.close()
	}
	require.Equal(t, maxFlightBytes, shares[0].getLimit())
	require.EqualValues(t, 1e6, budget.totalDemand.Load())
}
