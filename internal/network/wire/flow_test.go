package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const flowTimeout = 10 * time.Second

// peerModel answers a window of n records after rtt + n × recordTime. measuredRTT is what the visit's first query took.
type peerModel struct{ rtt, measuredRTT, recordTime time.Duration }

// countWindows returns the windows that recordCount records need, one at a time. None may exceed flowTimeout.
func (m peerModel) countWindows(t *testing.T, flow *flowControl, recordCount int) (windowCount int) {
	for ; recordCount > 0; windowCount++ {
		size := min(flow.window, flow.flightLimit, recordCount)
		latency := m.rtt + time.Duration(size)*m.recordTime
		require.Less(t, latency, flowTimeout)
		flow.recordAcknowledgement(size, subtractRTT(latency, m.measuredRTT), flowTimeout)
		recordCount -= size
	}
	return windowCount
}

func TestLatencyOfABusyPeerDoesNotShrinkItsWindows(t *testing.T) {
	for _, rtt := range []time.Duration{3 * time.Second, 6 * time.Second} {
		flow := newFlowControl()
		require.Less(t, peerModel{rtt, rtt, time.Millisecond}.countWindows(t, &flow, 20_000), 30, rtt)
	}
}

func TestOutdatedRTTCausesNoTimeoutAtASlowPeer(t *testing.T) {
	flow := newFlowControl()
	peerModel{time.Millisecond, 9 * time.Second, 20 * time.Millisecond}.countWindows(t, &flow, 20_000)
}

func TestWindowsRecoverAfterRepeatedTimeouts(t *testing.T) {
	flow := newFlowControl()
	for recordCount := maxWindow; recordCount > 1; recordCount /= 2 {
		flow.recordTimeout(recordCount)
	}
	const rtt = 100 * time.Millisecond
	require.Less(t, peerModel{rtt, rtt, 10 * time.Microsecond}.countWindows(t, &flow, 1000), 20)
}
