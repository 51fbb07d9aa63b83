package scheduler

import (
	"math"
	"math/bits"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// cellBits divides the prefix around a peer's Deficit into the cells for which holders are counted.
	cellBits  = 8
	cellCount = 1 << cellBits
	// maxRepairDeficit is the most peers that lack a key which is taken to have been findable without further evidence.
	maxRepairDeficit = keyspace.ReplicaCount / 2
)

// Deficit is the positions at which a peer is one of the closest, and is no holder of established keys.
type Deficit struct {
	// Missing is where it was never sent a record. Outdated is where it lacks the later keys, or its records are near their expiry.
	Missing, Outdated keyspace.Set
	// Discarded is where it does not store what it is sent.
	Discarded keyspace.Set
	// HasExpired is set if Outdated is due to the age of the records.
	HasExpired bool
	// IsPrompt is set if the peer is expected to take its records soon, so that it goes before those that are farther from a key than Position.
	IsPrompt bool
	Position keyspace.Position
}

// IsRepairable reports whether a transfer would reduce d.
func (d Deficit) IsRepairable() bool { return !d.Missing.IsEmpty() || !d.Outdated.IsEmpty() }

// GetPositions returns the union of the sets of d.
func (d Deficit) GetPositions() keyspace.Set { return d.Missing.Union(d.Outdated).Union(d.Discarded) }

// Subtract returns d after a transfer of positions.
func (d Deficit) Subtract(positions keyspace.Set) Deficit {
	d.Missing, d.Outdated = d.Missing.Subtract(positions), d.Outdated.Subtract(positions)
	return d
}

// KeyCounter tells how many keys a prefix has.
type KeyCounter interface {
	EstimatePrefixCount(keyspace.Prefix) float64
}

// cellCounts has a number of peers for each cell of a prefix.
type cellCounts [cellCount]uint8

// add increments the counts of the cells of bounds that positions overlaps.
func (c *cellCounts) add(positions keyspace.Set, bounds keyspace.Prefix) {
	for depth := uint8(0); depth < bounds.Length && !positions.IsEmpty(); depth++ {
		positions = positions.Split(depth)[bounds.Start>>(keyspace.PositionBits-1-depth)&1]
	}
	countSubtree(c[:], positions, bounds.Length)
}

func countSubtree(counts []uint8, positions keyspace.Set, depth uint8) {
	switch {
	case positions.IsEmpty():
	case positions.IsFull() || len(counts) == 1:
		for cell, count := range counts {
			counts[cell] = min(count, keyspace.ReplicaCount) + 1
		}
	default:
		halves := positions.Split(depth)
		countSubtree(counts[:len(counts)/2], halves[0], depth+1)
		countSubtree(counts[len(counts)/2:], halves[1], depth+1)
	}
}

// peerCounts counts, for each cell of bounds, other peers and those among them that go before the peer at position.
type peerCounts struct {
	bounds   keyspace.Prefix
	position keyspace.Position
	// A prompt peer goes first where the keys share its first bit that differs from position. byBit has the peers
	// for which that bit selects a cell, and closer and farther the others. Bits within a cell are ignored.
	closer, farther cellCounts
	byBit           [cellBits]cellCounts
}

// add counts the peer of deficit at positions.
func (c *peerCounts) add(deficit *Deficit, positions keyspace.Set) {
	depth := bits.LeadingZeros32(uint32(deficit.Position ^ c.position))
	switch bit := depth - int(c.bounds.Length); {
	case !deficit.IsPrompt || bit >= cellBits || bit < 0 && (c.bounds.Start^c.position)<<depth>>(keyspace.PositionBits-1) == 0:
		c.farther.add(positions, c.bounds)
	case bit < 0:
		c.closer.add(positions, c.bounds)
	default:
		c.byBit[bit].add(positions, c.bounds)
	}
}

// getCounts returns the peers of cell, and how many of them go first.
func (c *peerCounts) getCounts(cell int) (peerCount, closerCount int) {
	differingBits := cell ^ int(c.position<<c.bounds.Length>>(keyspace.PositionBits-cellBits))
	peerCount, closerCount = int(c.closer[cell])+int(c.farther[cell]), int(c.closer[cell])
	for bit := range c.byBit {
		count := int(c.byBit[bit][cell])
		peerCount, closerCount = peerCount+count, closerCount+count*(differingBits>>(cellBits-1-bit)&1)
	}
	return peerCount, closerCount
}

// Neighborhood is what the values of one peer's records depend on.
type Neighborhood struct {
	// Deficits has those of the other peers that may share keys with the peer.
	Deficits []*Deficit
	// ClosestCount is the holders of a key without any deficit.
	ClosestCount int
	Keys         KeyCounter
	// WereFindable reports whether the keys that most peers are Missing have been findable. If not, they are new keys and get no value here.
	WereFindable func() bool
}

// ValueMap has the value of a peer's records in each cell of its Deficit. The zero value has no cell.
type ValueMap struct {
	// Highest is the highest value, or 0 if no record repairs a key.
	Highest Value
	bounds  keyspace.Prefix
	keys    KeyCounter
	// levels has, for each cell, 1 + the number of holders that sets its value, or 0 if it has none.
	levels *cellCounts
}

// levelValues is ComputeValue by the levels of a ValueMap.
var levelValues = func() (values [keyspace.ReplicaCount + 2]Value) {
	for holderCount := range len(values) - 1 {
		values[1+holderCount] = ComputeValue(holderCount)
	}
	return values
}()

// NewValueMap values the records that would remove own, which must be repairable.
func NewValueMap(own Deficit, around Neighborhood) ValueMap {
	bounds := own.Missing.Union(own.Outdated).Bounds()
	bounds = keyspace.NewPrefix(bounds.Start, min(bounds.Length, keyspace.PositionBits-cellBits))
	var ownMissing, ownOutdated, discarded cellCounts
	missing, outdated := peerCounts{bounds: bounds, position: own.Position}, peerCounts{bounds: bounds, position: own.Position}
	ownMissing.add(own.Missing, bounds)
	ownOutdated.add(own.Outdated, bounds)
	hasExpired := own.HasExpired
	for _, deficit := range around.Deficits {
		hasExpired = hasExpired || deficit.HasExpired
		missing.add(deficit, deficit.Missing)
		outdated.add(deficit, deficit.Outdated)
		discarded.add(deficit.Discarded, bounds)
	}
	m := ValueMap{bounds: bounds, keys: around.Keys, levels: new(cellCounts)}
	wereFindable := sync.OnceValue(around.WereFindable)
	for cell := range cellCount {
		if ownMissing[cell]+ownOutdated[cell] == 0 || m.countKeys(cell) == 0 {
			continue
		}
		// The oldest keys of a cell lack the missing peers, and the latest ones the outdated peers too.
		missingCount, closerMissingCount := missing.getCounts(cell)
		outdatedCount, closerOutdatedCount := outdated.getCounts(cell)
		if 1+missingCount > maxRepairDeficit && !wereFindable() {
			continue
		}
		holderCount := around.ClosestCount - 1 - missingCount
		if ownMissing[cell] > 0 {
			m.raise(cell, holderCount, int(discarded[cell]), closerMissingCount)
		}
		if ownMissing[cell] > 0 && hasExpired && outdatedCount > 0 {
			// The system clock may have jumped, so even the last missing holder goes before the records that read as expired.
			m.raise(cell, min(max(holderCount-2, keyspace.FindableCount), DueHolderCount-2), 0, 0)
		}
		switch {
		case outdatedCount >= maxRepairDeficit:
			// The keys are delivered like new ones, and hide no missing holder.
		case own.HasExpired && ownMissing[cell] == 0 && holderCount >= keyspace.FindableCount:
			// The system clock may have jumped, so the missing holders go first.
			m.raise(cell, max(holderCount-outdatedCount, DueHolderCount-1), 0, 0)
		default:
			m.raise(cell, holderCount-outdatedCount, int(discarded[cell]), closerMissingCount+closerOutdatedCount)
		}
	}
	return m
}

// raise raises the value of cell to that of a record for a key with holderCount holders, which closerCount other peers get first.
// A client may meet the discardingCount peers instead of their substitutes.
func (m *ValueMap) raise(cell, holderCount, discardingCount, closerCount int) {
	for _, count := range [...]int{holderCount, holderCount - discardingCount} {
		level := 1 + max(count, 0)
		// Newcomers displace the farthest peers, so those are the ones that a key goes without.
		if later := min(level+closerCount, keyspace.ReplicaCount); later > keyspace.FindableCount && levelValues[later] < levelValues[level] {
			level = later
		}
		if levelValues[level] > levelValues[m.levels[cell]] {
			m.levels[cell], m.Highest = uint8(level), max(m.Highest, levelValues[level])
		}
	}
}

func (m *ValueMap) getCell(cell int) keyspace.Prefix {
	length := m.bounds.Length + cellBits
	return keyspace.Prefix{Start: m.bounds.Start | keyspace.Position(cell)<<(keyspace.PositionBits-length), Length: length}
}

func (m *ValueMap) countKeys(cell int) float64 { return m.keys.EstimatePrefixCount(m.getCell(cell)) }

// SelectHighest returns the cells with the highest values, down to minValue, until they have maxKeyCount keys.
func (m *ValueMap) SelectHighest(minValue Value, maxKeyCount float64) (positions keyspace.Set) {
	if m.Highest == 0 || m.Highest < minValue {
		return positions
	}
	var isSelected [cellCount]bool
	if math.IsInf(maxKeyCount, 1) {
		for cell, level := range m.levels {
			isSelected[cell] = level > 0 && levelValues[level] >= minValue
		}
		maxKeyCount = 0
	}
	for value := m.Highest; value >= minValue && value > 0 && maxKeyCount > 0; {
		nextValue := Value(0)
		for cell, level := range m.levels {
			if cellValue := levelValues[level]; cellValue < value {
				nextValue = max(nextValue, cellValue)
			} else if cellValue == value && maxKeyCount > 0 {
				isSelected[cell], maxKeyCount = true, maxKeyCount-m.countKeys(cell)
			}
		}
		value = nextValue
	}
	return m.bounds.SelectParts(isSelected[:])
}
