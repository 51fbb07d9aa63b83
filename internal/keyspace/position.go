// Package keyspace owns the geometry of the Kademlia keyspace: positions,
// prefixes, sets of positions, closest-peer assignment, regions and the
// network-size estimate. It does no I/O.
package keyspace

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/multiformats/go-multihash"
)

const (
	// PositionBits is the width of a Position.
	PositionBits = 32
	// Prefix16Bits is the prefix length of a Bucket.
	Prefix16Bits = 16
	// Prefix16Count is the number of 16-bit prefixes in the keyspace.
	Prefix16Count = 1 << Prefix16Bits
)

// Position is the first 32 bits of a Kademlia ID. Keyspace order is the order
// of positions, then the byte order of the keys that share a position.
type Position uint32

// Locate returns the position of a multihash or a binary peer ID.
func Locate(key []byte) Position {
	digest := sha256.Sum256(key)
	return Position(binary.BigEndian.Uint32(digest[:]))
}

// Prefix16 returns the 16-bit prefix that contains p.
func (p Position) Prefix16() Prefix16 { return Prefix16(p >> (PositionBits - Prefix16Bits)) }

// Prefix16 is a 16-bit prefix, the unit in which saved keys are summarized in memory.
type Prefix16 uint16

// Prefix returns the prefix that b stands for.
func (b Prefix16) Prefix() Prefix {
	return Prefix{Start: Position(b) << (PositionBits - Prefix16Bits), Length: Prefix16Bits}
}

// Range is the positions from First to Last, both included.
type Range struct {
	First, Last Position
}

// FullRange returns the range of all positions.
func FullRange() Range { return Range{Last: math.MaxUint32} }

// Contains reports whether position is in r.
func (r Range) Contains(position Position) bool { return r.First <= position && position <= r.Last }

// Prefix is the positions whose first Length bits equal those of Start. The
// other bits of Start are zero. The zero value is the whole keyspace.
type Prefix struct {
	Start  Position
	Length uint8
}

// NewPrefix returns the prefix of the given length that contains position.
func NewPrefix(position Position, length uint8) Prefix {
	return Prefix{Start: position &^ (math.MaxUint32 >> length), Length: length}
}

// Range returns the positions of p.
func (p Prefix) Range() Range {
	return Range{First: p.Start, Last: p.Start | math.MaxUint32>>p.Length}
}

// Contains reports whether position is in p.
func (p Prefix) Contains(position Position) bool { return p.Range().Contains(position) }

// Intersect returns the positions that are in both p and other, if there are any.
func (p Prefix) Intersect(other Prefix) (common Prefix, overlaps bool) {
	if other.Length < p.Length {
		return p, other.Contains(p.Start)
	}
	return other, p.Contains(other.Start)
}

// Split returns the lower and the upper half of p. Length must be below PositionBits.
func (p Prefix) Split() [2]Prefix {
	return [2]Prefix{{p.Start, p.Length + 1}, {p.Start | maskBit(p.Length), p.Length + 1}}
}

// Divide returns, in order, the prefixes that extend p by bitCount bits.
func (p Prefix) Divide(bitCount uint8) []Prefix {
	parts := make([]Prefix, 1<<bitCount)
	for index := range parts {
		parts[index] = Prefix{Start: p.Start | Position(index)<<(PositionBits-p.Length-bitCount), Length: p.Length + bitCount}
	}
	return parts
}

// FindKey returns a sha2-256 multihash whose position is in p. It computes about 2^Length hashes.
func (p Prefix) FindKey() []byte {
	key := make([]byte, 2+sha256.Size)
	key[0], key[1] = multihash.SHA2_256, sha256.Size
	for counter := uint64(1); !p.Contains(Locate(key)); counter++ {
		binary.BigEndian.PutUint64(key[2:], counter)
	}
	return key
}

// String returns the bits of p, which is the empty string for the whole keyspace.
func (p Prefix) String() string { return fmt.Sprintf("%032b", uint32(p.Start))[:p.Length] }

// maskBit returns the mask of the bit at depth, where depth 0 is the most significant bit.
func maskBit(depth uint8) Position { return 1 << (PositionBits - 1) >> depth }

// getBit returns the bit of p at depth.
func (p Position) getBit(depth uint8) int { return int(p << depth >> (PositionBits - 1)) }
