package routing

import (
	"math/bits"
	"slices"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// table is one peer's k-buckets. Bucket n holds peers that share exactly n
// leading bits with the owner. Upkeep happens when a bucket is used, so an idle table costs nothing.
type table struct {
	directory *Directory
	position  uint64
	buckets   [][]swarm.PeerIndex
}

func newTable(directory *Directory, position uint64, now int64) *table {
	t := &table{directory: directory, position: position}
	var far []swarm.PeerIndex
	for near := directory.online; len(near) > 1; {
		near, far = directory.splitSubtree(near, position, len(t.buckets))
		t.buckets = append(t.buckets, t.fillBucket(make([]swarm.PeerIndex, 0, min(len(far), BucketSize)), far, now))
	}
	return t
}

func (t *table) getDepth(position uint64) int { return bits.LeadingZeros64(t.position ^ position) }

func (t *table) getBucket(depth int) *[]swarm.PeerIndex {
	for len(t.buckets) <= depth {
		t.buckets = append(t.buckets, nil)
	}
	return &t.buckets[depth]
}

// fillBucket adds candidates that were online by joinedBy, in an order particular to the table.
func (t *table) fillBucket(bucket, candidates []swarm.PeerIndex, joinedBy int64) []swarm.PeerIndex {
	// A prime stride above any network size visits each candidate once.
	const stride = 2654435761
	offset := swarm.MixBits(t.position) >> 1
	for remaining := len(candidates); remaining > 0 && len(bucket) < BucketSize; remaining-- {
		offset = (offset + stride) % uint64(len(candidates))
		if candidate := candidates[offset]; t.directory.entries[candidate].changedAt <= joinedBy && !slices.Contains(bucket, candidate) {
			bucket = append(bucket, candidate)
		}
	}
	return bucket
}

// maintainBucket evicts the peers whose linger time is over, and refills a bucket that lost one or is empty.
func (t *table) maintainBucket(depth int, now int64) *[]swarm.PeerIndex {
	d, bucket := t.directory, t.getBucket(depth)
	previousCount := len(*bucket)
	*bucket = slices.DeleteFunc(*bucket, func(index swarm.PeerIndex) bool {
		e := &d.entries[index]
		return !e.online && now-e.changedAt >= t.getLinger(e)
	})
	if len(*bucket) < previousCount || previousCount == 0 {
		*bucket = t.fillBucket(*bucket, d.listSubtree(t.position^1<<(63-depth), depth+1), now-int64(d.config.Compress(newcomerPeriod)))
	}
	return bucket
}

func (t *table) getLinger(e *entry) int64 {
	config := t.directory.config
	spread := uint64(config.Compress(maxLinger - minLinger))
	return int64(config.Compress(minLinger)) + int64(swarm.MixBits(t.position+e.position)%spread)
}

func (t *table) insertPeer(index swarm.PeerIndex, now int64) {
	bucket := t.maintainBucket(t.getDepth(t.directory.entries[index].position), now)
	*bucket = t.fillBucket(*bucket, []swarm.PeerIndex{index}, now)
}

// findClosest reads the buckets in groups of increasing distance: the target's, all deeper ones, then each shallower one.
func (t *table) findClosest(target uint64, now int64) []swarm.PeerIndex {
	closest := make([]swarm.PeerIndex, 0, BucketSize+1)
	distances := make([]uint64, 0, BucketSize+1)
	mergeBucket := func(depth int) {
		for _, index := range *t.maintainBucket(depth, now) {
			distance := t.directory.entries[index].position ^ target
			rank, _ := slices.BinarySearch(distances, distance)
			count := min(len(closest)+1, BucketSize)
			closest, distances = slices.Insert(closest, rank, index)[:count], slices.Insert(distances, rank, distance)[:count]
		}
	}
	targetDepth := min(t.getDepth(target), len(t.buckets))
	if targetDepth < len(t.buckets) {
		mergeBucket(targetDepth)
	}
	if len(closest) < BucketSize {
		for depth := targetDepth + 1; depth < len(t.buckets); depth++ {
			mergeBucket(depth)
		}
	}
	for depth := targetDepth - 1; depth >= 0 && len(closest) < BucketSize; depth-- {
		mergeBucket(depth)
	}
	return closest
}
