package batch

import "time"

const (
	// minUpdateSize keeps the framing of an update and its reply below 0.4% of its sha2-256 keys.
	minUpdateSize = 128
	// maxUpdateGrowth bounds the factor by which one reply raises the size: a buffered reply has no measurable delay.
	maxUpdateGrowth = 4
	// minUpdateDuration exceeds a peer's synced write, which a smaller update does not shorten.
	minUpdateDuration = 100 * time.Millisecond
)

// flowControl sizes updates so that each occupies the bottleneck for
// targetDuration. journal/design/batch-acknowledgements.md compares the alternatives.
type flowControl struct {
	targetDuration time.Duration
	// updateSize is the most keys in the next update.
	updateSize int
	// previousEstimate is the size that the previous reply's delay allowed.
	previousEstimate int
}

func newFlowControl(updateSize int, progressPeriod time.Duration) flowControl {
	updateSize = min(max(updateSize, minUpdateSize), MaxKeys)
	return flowControl{targetDuration: max(progressPeriod/2, minUpdateDuration), updateSize: updateSize, previousEstimate: updateSize}
}

// recordReply takes an update of keyCount keys whose Write took writeDuration.
// replyDelay counts from that Write or the previous reply, whichever is later.
func (f *flowControl) recordReply(keyCount int, writeDuration, replyDelay time.Duration) {
	if keyCount < minUpdateSize {
		return // Its delay is mostly latency.
	}
	estimateSize := func(elapsed time.Duration) int {
		return int(min(time.Duration(keyCount)*f.targetDuration/max(elapsed, 1), MaxKeys))
	}
	// The first replyDelay of a round trip includes the RTT, so the larger of two estimates counts.
	estimate := estimateSize(replyDelay)
	size := min(max(estimate, f.previousEstimate), estimateSize(writeDuration), maxUpdateGrowth*f.updateSize)
	f.updateSize, f.previousEstimate = max(size, minUpdateSize), estimate
}
