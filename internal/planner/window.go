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
}

// delivery is the measurement of one release.
type delivery struct {
	keyCount  int64
	startedAt instant
	// limited is set if the window bounded the release.
	limited bool
	// brief is set if no transfer was prolonged meanwhile, so that the finished visits stand for all.
	brief bool
	// deliveredBefore is deliveryWindow.deliveredCount at startedAt.
	deliveredBefore int64
	// queryTime and transferTime are summed over the visits that carried the keys.
	queryTime, transferTime time.Duration
}

func (w *deliveryWindow) start(keyCount int64, limited bool, now instant) delivery {
	w.inFlight += keyCount
	return delivery{keyCount: keyCount, startedAt: now, limited: limited, deliveredBefore: w.deliveredCount}
}

// finish sizes the window from all keys that were delivered during d.
func (w *deliveryWindow) finish(d delivery, now instant, target time.Duration) {
	w.inFlight -= d.keyCount
	w.deliveredCount += d.keyCount
	// A larger window would not lengthen dials and round trips, so their share of the time does not keep it small.
	elapsed := float64(now - d.startedAt)
	recordTime := elapsed * float64(d.transferTime-d.queryTime) / float64(max(1, d.transferTime+d.queryTime))
	if d.limited && d.queryTime > 0 {
		elapsed = recordTime
	} else if d.brief {
		// A small release is mostly round trips on any link, so it is no reason to grow.
		elapsed = max(recordTime, min(elapsed, float64(target)))
	}
	growth := float64(target) / max(elapsed, float64(target)/maxWindowGrowth)
	// A delivery that was on time may have had few keys to send, so it only raises the window.
	if size := int64(growth * float64(w.deliveredCount-d.deliveredBefore)); growth < 1 || size > w.size {
		w.size = size
	}
}
