package planner

import "time"

const (
	// minWindowSize is the initial window, in keys.
	minWindowSize = 128
	// maxWindowGrowth bounds the window as a multiple of the keys that were delivered during one release.
	maxWindowGrowth = 16
)

// deliveryWindow measures how many new keys the node delivers in a target time.
// It needs no knowledge of what limits them: the bandwidth cap, the link, the CPU or the peers.
type deliveryWindow struct {
	size                     int64
	inFlight, deliveredCount int64
	// throughput is the keys delivered per second while the window is full, or 0 if it has not been for long enough.
	throughput float64
	// sample is the period in which throughput is being measured. Its startedAt is 0 if there is none.
	sample delivery
}

// delivery is the measurement of one release.
type delivery struct {
	keyCount  int64
	startedAt instant
	// deliveredBefore is deliveryWindow.deliveredCount at startedAt.
	deliveredBefore int64
	// queryTime and transferTime are summed over the visits that carried the keys.
	queryTime, transferTime time.Duration
}

func (w *deliveryWindow) start(keyCount int64, now instant) delivery {
	w.inFlight += keyCount
	return delivery{keyCount: keyCount, startedAt: now, deliveredBefore: w.deliveredCount}
}

// finish sizes the window from all keys that were delivered during d.
func (w *deliveryWindow) finish(d delivery, now instant, target time.Duration) {
	w.inFlight -= d.keyCount
	w.deliveredCount += d.keyCount
	// A smaller window would not shorten dials and round trips, so their share of the time does not count.
	elapsed := float64(now - d.startedAt)
	if d.queryTime > 0 {
		elapsed *= float64(d.transferTime-d.queryTime) / float64(d.transferTime+d.queryTime)
	}
	growth := float64(target) / max(elapsed, float64(target)/maxWindowGrowth)
	// A delivery that was on time may have had few keys to send, so it only raises the window.
	if size := int64(growth * float64(w.deliveredCount-d.deliveredBefore)); growth < 1 || size > w.size {
		w.size = size
	}
}

// measureThroughput updates throughput after each period in which keys waited for the window without interruption.
func (w *deliveryWindow) measureThroughput(saturated bool, now instant, period time.Duration) {
	switch elapsed := now - w.sample.startedAt; {
	case !saturated:
		w.throughput, w.sample = 0, delivery{}
	case w.sample.startedAt == 0:
		w.sample = w.start(0, now)
	case elapsed >= period:
		rate := float64(max(1, w.deliveredCount-w.sample.deliveredBefore)) / elapsed.Seconds()
		if w.throughput == 0 {
			// The first period ends with a part of the keys in flight already sent.
			w.throughput = rate + float64(w.inFlight)/elapsed.Seconds()
		}
		w.throughput, w.sample = w.throughput+(rate-w.throughput)/4, w.start(0, now)
	}
}
