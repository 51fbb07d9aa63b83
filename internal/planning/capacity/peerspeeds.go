package capacity

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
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
	// OutlierRecordSeconds is what the far slower peers add to the mean time of a record on a node at its capacity.
	// SkippedRecordSeconds is the part of MeanRecordSeconds for the records that those peers then do not get.
	OutlierRecordSeconds, SkippedRecordSeconds float64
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

// SetOutliers enters the peers that are far slower than typicalSeconds, out of peerCount. s summarizes confirmedSeconds, out of liveCount.
// recordSeconds has the peers that were the bottleneck of a chunk. One chunk may have stalled, so none counts as slower than the slowest of confirmedSeconds.
func (s *PeerSpeeds) SetOutliers(recordSeconds []float64, peerCount int, confirmedSeconds []float64, liveCount int, typicalSeconds float64) {
	if len(confirmedSeconds) == 0 || typicalSeconds == 0 {
		return
	}
	maxSeconds := slices.Max(confirmedSeconds)
	sum, sumOfSquares := sumOutliers(recordSeconds, typicalSeconds, maxSeconds)
	if sum == 0 {
		return
	}
	// The scheduler gives the outliers half of the connections, and so as much time as all other peers. If that is too little, they get
	// the keys that depend on them. A key can do without one of its closest peers, so their share is about the square of the outliers per key.
	// This effective number of outliers leaves out those that are far faster than the slowest.
	outliersPerKey := keyspace.ReplicaCount * sum * sum / sumOfSquares / float64(peerCount)
	meanSeconds := sum / float64(peerCount)
	sentShare := min(1, max(typicalSeconds/meanSeconds, outliersPerKey*outliersPerKey))
	confirmedSum, _ := sumOutliers(confirmedSeconds, typicalSeconds, maxSeconds)
	s.OutlierRecordSeconds, s.SkippedRecordSeconds = sentShare*meanSeconds, (1-sentShare)*confirmedSum/float64(liveCount)
}

// sumOutliers sums the recordSeconds that are far above typicalSeconds, each limited to maxSeconds.
func sumOutliers(recordSeconds []float64, typicalSeconds, maxSeconds float64) (sum, sumOfSquares float64) {
	for _, seconds := range recordSeconds {
		if seconds = min(seconds, maxSeconds); seconds > slowFactor*typicalSeconds {
			sum, sumOfSquares = sum+seconds, sumOfSquares+seconds*seconds
		}
	}
	return sum, sumOfSquares
}

// IsSlow reports whether a peer that needs recordSeconds for a record is far slower than most.
func (s PeerSpeeds) IsSlow(recordSeconds float64) bool {
	return recordSeconds > slowFactor*s.MedianRecordSeconds
}
