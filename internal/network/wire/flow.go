package wire

import (
	"time"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// The bounds of flowControl, in records.
const (
	initialWindow = transport.InitialWindow
	maxWindow     = 8192
	maxFlight     = 4 * maxWindow
	// maxWindowGrowth bounds a window as a multiple of the last acknowledged one.
	maxWindowGrowth = 16
)

// flowControl sizes the stock sender's windows. A window is the records before
// one acknowledgement query, and the flight is all unacknowledged records. The
// window follows the peer's speed, so that acknowledgements arrive well within
// the RPC timeout. The flight shrinks when a stream fails, which also narrows
// a failure down to the key that causes it.
type flowControl struct {
	window, flightLimit int
	// threshold is the flightLimit up to which it doubles per flight. Above, it grows slowly.
	threshold int
	// suspectCount is the records of the last failed flight that are still unacknowledged. flightLimit grows only when it is 0.
	suspectCount int
	// previousThreshold is threshold before the current series of failures.
	previousThreshold int
}

func newFlowControl() flowControl {
	return flowControl{window: initialWindow, flightLimit: maxFlight, threshold: maxFlight, previousThreshold: maxFlight}
}

// subtractRTT returns the part of a window's latency that its records took. A smaller window would not shorten the rest, and its
// further queries would add to the load of a busy peer. The result is at least a third of latency, because rtt is one earlier sample.
func subtractRTT(latency, rtt time.Duration) time.Duration { return max(latency-rtt, latency/3) }

// recordAcknowledgement takes a window of recordCount records, which the peer handled in elapsed.
func (f *flowControl) recordAcknowledgement(recordCount int, elapsed, rpcTimeout time.Duration) {
	targetDuration := rpcTimeout / 4
	fittingCount := int(min(float64(recordCount)*float64(targetDuration)/float64(max(elapsed, 1)), maxWindow))
	if elapsed > targetDuration {
		f.window = max(min(f.window, fittingCount), 1)
	} else {
		f.window = max(f.window, min(fittingCount, recordCount*maxWindowGrowth))
	}
	switch {
	case f.suspectCount > 0:
		f.suspectCount = max(f.suspectCount-recordCount, 0)
	case f.flightLimit < f.threshold:
		f.flightLimit = min(f.flightLimit+recordCount, f.threshold)
	default:
		f.flightLimit = min(f.flightLimit+1+recordCount/64, maxFlight)
	}
}

// recordFailure takes a stream that failed with flightCount unacknowledged records.
func (f *flowControl) recordFailure(flightCount int) {
	if f.suspectCount == 0 {
		f.previousThreshold, f.threshold = f.threshold, max(flightCount/2, 1)
	}
	f.suspectCount = flightCount
	f.flightLimit = max(flightCount/4, 1)
}

// recordTimeout takes a window of recordCount records that was not acknowledged in time.
// The flight doubles again up to at least initialWindow, because a query costs a peer as much as tens of records.
func (f *flowControl) recordTimeout(recordCount int) {
	f.window = 1
	f.flightLimit = max(recordCount/2, 1)
	f.threshold = max(f.flightLimit, initialWindow)
}

// recordConnectionLoss takes a connection that was closed after recordCount
// acknowledged records, and bounds what the next such loss makes the node resend.
func (f *flowControl) recordConnectionLoss(recordCount int) {
	f.flightLimit = min(f.flightLimit, max(recordCount/2, initialWindow))
	f.threshold = f.flightLimit
}

// recordRejection undoes the failures that turned out to be caused by a key.
func (f *flowControl) recordRejection() {
	f.threshold, f.suspectCount = f.previousThreshold, 0
	f.flightLimit = min(initialWindow, f.threshold)
}
