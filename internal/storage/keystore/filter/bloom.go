package filter

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const (
	// A filter block is 480 bits and their CRC-32C. All probes of a key fall in one block.
	filterBlockSize = 64
	filterBitsSize  = 60
	// filterBlockCapacity is the average keys per block, 16 bits a key, above which a filter is rebuilt between flushes.
	filterBlockCapacity = 30
	// maxFilterBlockKeys is the average above which a flush does not wait for that, and rebuilds the filter itself.
	maxFilterBlockKeys = 51
	filterProbeCount   = 6
	filterGrowthFactor = 1.5
	// filterChunkSize is how much of a filter is verified or checksummed between two yields.
	filterChunkSize = 512 << 10
	// prefetchSize is how much of a filter is read at once at start-up.
	prefetchSize = 256 << 10
)

// bloomFilter is the content of a filter file, or one block of it.
type bloomFilter []byte

// computeFilterSize returns the size in bytes of a new filter for keyCount keys.
// Each partition has its own series of sizes, so that the partitions of a growing store
// do not all need a rebuild at once.
func computeFilterSize(index base.Partition, keyCount int64) int {
	capacity := 1000 * math.Pow(filterGrowthFactor, float64(index)/base.PartitionCount)
	for capacity < 1.05*float64(keyCount) {
		capacity *= filterGrowthFactor
	}
	return int(math.Ceil(capacity/filterBlockCapacity)) * filterBlockSize
}

// ComputeCapacity returns the key count above which a filter of size bytes needs a rebuild.
func ComputeCapacity(size int64) int64 { return size / filterBlockSize * filterBlockCapacity }

// locateFilterBlock returns the offset of the block of hash in a filter of size bytes.
func locateFilterBlock(hash uint64, size int64) int64 {
	return int64((hash>>32)*uint64(size/filterBlockSize)>>32) * filterBlockSize
}

// computeProbes returns the indexes of the bits of hash within its block.
func computeProbes(hash uint64) (bits [filterProbeCount]uint16) {
	for index := range bits {
		hash *= 0x9e3779b97f4a7c15
		bits[index] = uint16((hash >> 32) * filterBitsSize * 8 >> 32)
	}
	return bits
}

func (f bloomFilter) addHash(hash uint64) {
	block := f[locateFilterBlock(hash, int64(len(f))):]
	for _, bit := range computeProbes(hash) {
		block[bit/8] |= 1 << (bit % 8)
	}
}

// addHashes calls yield before every base.YieldRows hashes.
func (f bloomFilter) addHashes(hashes []uint64, yield func()) {
	for index, hash := range hashes {
		if index%base.YieldRows == 0 {
			yield()
		}
		f.addHash(hash)
	}
}

func (f bloomFilter) writeChecksums() {
	for block := range slices.Chunk(f, filterBlockSize) {
		binary.BigEndian.PutUint32(block[filterBitsSize:], base.ComputeChecksum(block[:filterBitsSize]))
	}
}

func (f bloomFilter) isIntact() bool {
	for block := range slices.Chunk(f, filterBlockSize) {
		if binary.BigEndian.Uint32(block[filterBitsSize:]) != base.ComputeChecksum(block[:filterBitsSize]) {
			return false
		}
	}
	return true
}
