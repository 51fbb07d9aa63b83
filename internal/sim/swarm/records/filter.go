package records

import "slices"

const (
	// epochsPerTTL is the resolution of expiry. A record leaves the filter up to one epoch early, never late.
	epochsPerTTL = 16
	// A cell is an 11-bit fingerprint and the low epochBits of the epoch of the last receipt.
	epochBits = 5
	epochMask = 1<<epochBits - 1
	// The two cells without a fingerprint. A probe sequence ends at emptyCell only.
	emptyCell   = 0
	expiredCell = 1

	minCellCount = 64
)

// filter is an expiring set of hashes, with 2 bytes a cell and under 1% false
// positives a segment. A renewal updates its cell. Fingerprints cannot be rehashed,
// so a full segment is followed by a new one, and dropped once it has expired.
type filter struct {
	segments          []segment
	initialCapacity   int
	epoch, sweptEpoch int64
	// prefetched keeps the compiler from removing the loads of addHashes.
	prefetched uint16
}

// segment is a hash table with linear probing.
type segment struct {
	cells []uint16
	// usedCount counts the cells that are not empty, and liveCount those with a fingerprint.
	usedCount, liveCount int
}

func getFingerprint(hash uint64) uint16 { return max(uint16(hash)&^epochMask, 1<<epochBits) }

func getAge(cell uint16, epoch int64) int64 { return (epoch - int64(cell)) & epochMask }

func (s *segment) getHomeIndex(hash uint64) int { return int(hash >> 32 * uint64(len(s.cells)) >> 32) }

// findCell returns the index of the cell with hash's fingerprint, or else of the first free cell of its probe sequence.
func (s *segment) findCell(hash uint64) (index int, found bool) {
	fingerprint, freeIndex := getFingerprint(hash), -1
	for index = s.getHomeIndex(hash); ; index++ {
		if index == len(s.cells) {
			index = 0
		}
		cell := s.cells[index]
		if cell&^epochMask == fingerprint {
			return index, true
		}
		if cell <= expiredCell && freeIndex < 0 {
			freeIndex = index
		}
		if cell == emptyCell {
			return freeIndex, false
		}
	}
}

// advanceEpoch moves the filter's clock forward. It sweeps once per TTL, before any age could wrap.
func (f *filter) advanceEpoch(epoch int64) {
	if epoch-f.sweptEpoch >= epochsPerTTL {
		for segmentIndex := range f.segments {
			s := &f.segments[segmentIndex]
			for index, cell := range s.cells {
				if cell > expiredCell && getAge(cell, f.epoch)+epoch-f.epoch >= epochsPerTTL {
					s.cells[index] = expiredCell
					s.liveCount--
				}
			}
		}
		f.segments = slices.DeleteFunc(f.segments, func(s segment) bool { return s.liveCount == 0 })
		f.sweptEpoch = epoch
	}
	f.epoch = max(f.epoch, epoch)
}

// addHashes first loads every home cell, so that the cache misses overlap.
func (f *filter) addHashes(hashes []uint64, receivedEpoch int64) {
	if len(hashes) == 0 || f.epoch-receivedEpoch >= epochsPerTTL {
		return
	}
	s := f.getWritableSegment()
	for _, hash := range hashes {
		f.prefetched |= s.cells[s.getHomeIndex(hash)]
	}
	for _, hash := range hashes {
		f.addHash(hash, receivedEpoch)
	}
}

func (f *filter) addHash(hash uint64, receivedEpoch int64) {
	s := f.getWritableSegment()
	index, found := s.findCell(hash)
	if found && getAge(s.cells[index], f.epoch) <= f.epoch-receivedEpoch {
		return
	}
	if !found {
		s.liveCount++
	}
	if s.cells[index] == emptyCell {
		s.usedCount++
	}
	s.cells[index] = getFingerprint(hash) | uint16(receivedEpoch&epochMask)
}

// getWritableSegment returns a last segment that is under 80% full.
func (f *filter) getWritableSegment() *segment {
	cellCount := max(f.initialCapacity*2, minCellCount)
	if len(f.segments) > 0 {
		last := &f.segments[len(f.segments)-1]
		if last.usedCount*5 < len(last.cells)*4 {
			return last
		}
		cellCount = max(cellCount, last.liveCount*3)
	}
	f.segments = append(f.segments, segment{cells: make([]uint16, cellCount)})
	return &f.segments[len(f.segments)-1]
}

// findAge returns the epochs since hash was last added. It is at least epochsPerTTL if the hash is absent or expired.
func (f *filter) findAge(hash uint64) int64 {
	age := int64(epochMask)
	for _, s := range f.segments {
		if index, found := s.findCell(hash); found {
			age = min(age, getAge(s.cells[index], f.epoch))
		}
	}
	return age
}

func (f *filter) clearHashes() { f.segments = nil }
