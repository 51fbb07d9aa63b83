package capacity

import (
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// slowFactor is how many times longer than the median a slow peer needs for a record.
	slowFactor = 4
	// maxFillRatio bounds one peer's fill time, as a multiple of the allowed mean. A few
	// very slow peers then set no limit: they are sent the keys that depend on them first.
	maxFillRatio = 8
	// minFillTime is in real time, and long against the scheduling delays of a busy machine.
	minFillTime = 30 * time.Second
)

// PeerSpeeds summarizes the seconds per record of the live peers. The zero value means that no peer limits its stream.
type PeerSpeeds struct {
	MeanRecordSeconds, MedianRecordSeconds float64
	// OutlierRecordSeconds is the result of EstimateOutlierSeconds.
	OutlierRecordSeconds float64
	// FillCapacity is the most keys at which a newcomer takes its assignment within a sixth of the grace on
	// average, or 0 without a limit. It displaces a holder at once, so keys lack a holder for as long as that takes.
	FillCapacity int64
}

// SummarizePeerSpeeds summarizes the recordSeconds of the peers that limit their streams, out of peerCount peers. It sorts them.
func SummarizePeerSpeeds(recordSeconds []float64, peerCount int, grace time.Duration) (speeds PeerSpeeds) {
	slices.Sort(recordSeconds)
	for _, seconds := range recordSeconds {
		speeds.MeanRecordSeconds += seconds / float64(peerCount)
	}
	if index := len(recordSeconds) - 1 - peerCount/2; index >= 0 {
		speeds.MedianRecordSeconds = recordSeconds[index]
	}
	if maxFillRatio*len(recordSeconds) <= peerCount {
		return speeds
	}
	maxFillSeconds := max(grace/6, minFillTime).Seconds()
	assignmentSize := sort.Search(math.MaxInt32, func(recordCount int) bool {
		total := 0.0
		for _, seconds := range recordSeconds {
			total += min(seconds*float64(recordCount)/maxFillSeconds, maxFillRatio)
		}
		return total > float64(peerCount)
	})
	speeds.FillCapacity = int64(maxUtilization * float64(assignmentSize) * max(1, float64(peerCount)/DefaultHolderCount))
	return speeds
}

// EstimateOutlierSeconds returns what the peers that are far slower than typicalSeconds add to the mean time of a record at peerCount peers.
// recordSeconds has the peers that were the bottleneck of a chunk. One chunk may have stalled, so none counts as slower than the slowest of confirmedSeconds.
func EstimateOutlierSeconds(recordSeconds, confirmedSeconds []float64, typicalSeconds float64, peerCount int) (meanSeconds float64) {
	if len(confirmedSeconds) == 0 || typicalSeconds == 0 {
		return 0
	}
	maxSeconds := slices.Max(confirmedSeconds)
	for _, seconds := range recordSeconds {
		if seconds = min(seconds, maxSeconds); seconds > slowFactor*typicalSeconds {
			meanSeconds += seconds / float64(peerCount)
		}
	}
	return meanSeconds
}

// IsSlow reports whether a peer that needs recordSeconds for a record is far slower than most.
func (s PeerSpeeds) IsSlow(recordSeconds float64) bool {
	return recordSeconds > slowFactor*s.MedianRecordSeconds
}
