package keyspace

import "slices"

const (
	// estimateWindow is the number of recent lookups that a SizeEstimator uses.
	estimateWindow = 255
	// minEstimatePeers is the shortest reply that gives a usable sample.
	minEstimatePeers = ReplicaCount / 2
)

// SizeEstimator estimates the number of peers in the network from lookup
// replies. It takes the median of recent replies, so that false replies,
// clustered peer IDs and early samples cannot skew it for long. The zero value is ready to use.
type SizeEstimator struct {
	// samples is a ring buffer, and sorted has the same values in ascending order.
	samples, sorted [estimateWindow]float64
	sampleCount     int
}

// Observe records the closest peers that a lookup of target returned.
func (e *SizeEstimator) Observe(target Position, closest []Position) {
	if len(closest) < minEstimatePeers {
		return
	}
	var radius Position
	for _, position := range closest {
		radius = max(radius, position^target)
	}
	// Among N peers the distance to the k-th closest is gamma distributed, with a median of (k - 1/3) / N.
	sample := (float64(len(closest)) - 1.0/3) * (1 << PositionBits) / (float64(radius) + 1)
	slot, sorted := &e.samples[e.sampleCount%estimateWindow], e.sorted[:min(e.sampleCount, estimateWindow)]
	if len(sorted) == estimateWindow {
		index, _ := slices.BinarySearch(sorted, *slot)
		sorted = slices.Delete(sorted, index, index+1)
	}
	index, _ := slices.BinarySearch(sorted, sample)
	_ = slices.Insert(sorted, index, sample) // e.sorted has the capacity.
	*slot = sample
	e.sampleCount++
}

// Estimate returns the estimated number of peers, or 0 before the first sample.
func (e *SizeEstimator) Estimate() int { return e.findQuantile(2) }

// EstimateLowerQuartile is an Estimate that is about 13% low, and holds while up to three
// quarters of the replies describe a cluster of peers. It returns 0 until there are enough samples.
func (e *SizeEstimator) EstimateLowerQuartile() int {
	if e.sampleCount < ReplicaCount {
		return 0
	}
	return e.findQuantile(4)
}

// findQuantile returns the sample that 1/divisor of the samples are below.
func (e *SizeEstimator) findQuantile(divisor int) int {
	return int(e.sorted[min(e.sampleCount, estimateWindow)/divisor])
}
