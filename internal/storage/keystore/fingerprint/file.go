package fingerprint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// A file is its blocks, the first value of each block (4 bytes), the value count (8) and the checksum of those two (4).
// A block is the distances of its values from its first one, packed at one width, and the fields at these offsets.
const (
	blockSize      = 512
	firstOffset    = 500
	countOffset    = 504
	widthOffset    = 506
	checksumOffset = 508
	footerSize     = 12

	// maxReadBlocks is the most blocks of one read, and maxGapBlocks the most that it includes without need. A system call costs as much as copying those.
	maxReadBlocks = 128
	maxGapBlocks  = 8
	// scanBlocks is how many blocks a merge reads at once. Their values fit the processor's cache.
	scanBlocks = 32
	// searchRadius exceeds the usual error of an interpolation in the index.
	searchRadius = 16

	nameFormat = "%02x-%016x-%016x-%08x.fp"
)

var (
	errDamaged      = errors.New("fingerprint file is damaged")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// span identifies a file. The file has the keys that the commits above after and up to last saved, and that were still saved at last.
type span struct {
	partition   base.Partition
	after, last base.Sequence
	// nonce seeds the checksums, so that no block passes for one of another file. It also keeps a name from being used twice.
	nonce uint32
}

func newSpan(partition base.Partition, after, last base.Sequence) span {
	return span{partition, after, last, rand.Uint32()}
}

func parseName(name string) (parsed span, isValid bool) {
	_, err := fmt.Sscanf(name, nameFormat, &parsed.partition, &parsed.after, &parsed.last, &parsed.nonce)
	return parsed, err == nil && parsed.formatName() == name && parsed.after < parsed.last && parsed.partition < base.PartitionCount
}

func (s span) formatName() string {
	return fmt.Sprintf(nameFormat, s.partition, s.after, s.last, s.nonce)
}

// computeChecksum returns the checksum of the block at blockIndex. The index of a file has that of the block after its last one.
func (s span) computeChecksum(blockIndex int, content []byte) uint32 {
	return crc32.Update(s.nonce+uint32(blockIndex), castagnoliTable, content)
}

// block is a verified block.
type block []byte

func (b block) getCount() int { return int(binary.BigEndian.Uint16(b[countOffset:])) }

func (b block) getFirst() uint32 { return binary.BigEndian.Uint32(b[firstOffset:]) }

// getDistance returns the distance of the value at index from the first one. width is b[widthOffset].
func (b block) getDistance(index int, width uint) uint32 {
	bit := uint(index) * width
	return uint32(binary.LittleEndian.Uint64(b[bit/8:]) >> (bit % 8) & (1<<(width&63) - 1))
}

// containsValue interpolates, and then walks. value is at least the first one.
func (b block) containsValue(value uint32) bool {
	distance, last, width := value-b.getFirst(), b.getCount()-1, uint(b[widthOffset])
	greatest := b.getDistance(last, width)
	if distance >= greatest {
		return distance == greatest
	}
	index := int(uint64(distance) * uint64(last) / uint64(greatest))
	for b.getDistance(index, width) < distance {
		index++
	}
	for b.getDistance(index, width) > distance {
		index--
	}
	return b.getDistance(index, width) == distance
}

func (b block) appendValues(values []uint32) []uint32 {
	start, first, width := len(values), b.getFirst(), uint(b[widthOffset])
	values = slices.Grow(values, b.getCount())[:start+b.getCount()]
	added := values[start:]
	for index := range added {
		added[index] = first + b.getDistance(index, width)
	}
	return values
}

// file is an immutable, sorted set of fingerprints on disk. Only its index is in memory.
type file struct {
	span
	content     vfs.File
	firstValues []uint32
	valueCount  int64
}

func openFile(directory durable.Directory, id span) (*file, error) {
	content, err := directory.FS.Open(directory.Join(id.formatName()), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	opened := &file{span: id, content: content}
	if err := opened.readIndex(); err != nil {
		return nil, errors.Join(err, content.Close())
	}
	return opened, nil
}

func (f *file) readIndex() error {
	info, err := f.content.Stat()
	if err != nil {
		return err
	}
	f.firstValues = make([]uint32, max(0, info.Size()-footerSize)/(blockSize+4))
	if f.getSize() != info.Size() {
		return errDamaged
	}
	index := make([]byte, 4*len(f.firstValues)+footerSize)
	if _, err := f.content.ReadAt(index, int64(len(f.firstValues))*blockSize); err != nil {
		return err
	}
	end := len(index) - 4
	if f.computeChecksum(len(f.firstValues), index[:end]) != binary.BigEndian.Uint32(index[end:]) {
		return errDamaged
	}
	for blockIndex := range f.firstValues {
		f.firstValues[blockIndex] = binary.BigEndian.Uint32(index[4*blockIndex:])
	}
	f.valueCount = int64(binary.BigEndian.Uint64(index[end-8:]))
	return nil
}

func (f *file) getSize() int64 { return int64(len(f.firstValues))*(blockSize+4) + footerSize }

// findBlock returns the index of the only block that can hold value, or -1. It interpolates, which saves most cache misses.
func (f *file) findBlock(value uint32) int {
	first, window := 0, f.firstValues
	if count := len(window); count > 2*searchRadius {
		estimate := min(max(int(uint64(value)*uint64(count)>>32)-searchRadius, 0), count-2*searchRadius)
		if near := window[estimate:][:2*searchRadius]; near[0] <= value && value <= near[len(near)-1] {
			first, window = estimate, near
		}
	}
	index, isFirstValue := slices.BinarySearch(window, value)
	if isFirstValue {
		return first + index
	}
	return first + index - 1
}

// verifyBlock returns the block at blockIndex from content, which starts with the block at firstIndex.
func (f *file) verifyBlock(content []byte, firstIndex, blockIndex int) (block, error) {
	content = content[(blockIndex-firstIndex)*blockSize:][:blockSize]
	if f.computeChecksum(blockIndex, content[:checksumOffset]) != binary.BigEndian.Uint32(content[checksumOffset:]) {
		return nil, errDamaged
	}
	return content, nil
}

// probe is a value that a search looks for.
type probe struct {
	value uint32
	// keyIndex identifies the key for the caller.
	keyIndex   int32
	blockIndex int32
	// missingBits is used by bloomFilter.selectProbes.
	missingBits uint64
}

// findValues appends to found the key indexes of the probes that f holds, and returns the other probes and the number of reads.
// It overwrites probes. Those that are in order and close together share a read.
func (f *file) findValues(probes []probe, found *[]int, buffer *[maxReadBlocks * blockSize]byte) (absent []probe, readCount int, err error) {
	for index := range probes {
		probes[index].blockIndex = int32(f.findBlock(probes[index].value))
	}
	absent = probes[:0]
	var current block
	first, last, currentIndex := 0, -1, -1
	for index, next := range probes {
		blockIndex := int(next.blockIndex)
		if blockIndex >= 0 && (blockIndex < first || blockIndex > last) {
			first, last, readCount = blockIndex, extendRead(blockIndex, probes[index+1:]), readCount+1
			if _, err := f.content.ReadAt(buffer[:(last-first+1)*blockSize], int64(first)*blockSize); err != nil {
				return nil, readCount, err
			}
		}
		if blockIndex >= 0 && blockIndex != currentIndex {
			if current, err = f.verifyBlock(buffer[:], first, blockIndex); err != nil {
				return nil, readCount, err
			}
			currentIndex = blockIndex
		}
		if blockIndex >= 0 && current.containsValue(next.value) {
			*found = append(*found, int(next.keyIndex))
		} else {
			absent = append(absent, next)
		}
	}
	return absent, readCount, nil
}

// extendRead returns the last block of a read that starts at the block first and also serves the leading ones of later.
func extendRead(first int, later []probe) (last int) {
	last = first
	for _, next := range later {
		if blockIndex := int(next.blockIndex); blockIndex <= last+1+maxGapBlocks && blockIndex < first+maxReadBlocks {
			last = max(last, blockIndex)
		} else {
			break
		}
	}
	return last
}

// reader reads the values of a file in order.
type reader struct {
	file      *file
	nextBlock int
	content   []byte
	buffer    []uint32
}

// readValues returns the next values, which are valid until the next call. It returns none at the end.
func (r *reader) readValues() ([]uint32, error) {
	first, blockCount := r.nextBlock, min(scanBlocks, len(r.file.firstValues)-r.nextBlock)
	if blockCount == 0 {
		return nil, nil
	}
	r.content, r.buffer = slices.Grow(r.content[:0], blockCount*blockSize)[:blockCount*blockSize], r.buffer[:0]
	if _, err := r.file.content.ReadAt(r.content, int64(first)*blockSize); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	for ; r.nextBlock < first+blockCount; r.nextBlock++ {
		current, err := r.file.verifyBlock(r.content, first, r.nextBlock)
		if err != nil {
			return nil, err
		}
		r.buffer = current.appendValues(r.buffer)
	}
	return r.buffer, nil
}
