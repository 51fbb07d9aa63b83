package keyspace

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
)

// Set is an immutable set of positions. The zero value is empty, and equal sets compare equal.
//
// A list of prefixes cannot hold an assignment in bounded space: if two peers
// differ first in bit 30, that bit alone decides which is closer, under every
// shorter prefix. A Set is therefore a decision tree that skips the bits on
// which membership does not depend.
type Set struct {
	// tree is in preorder. A byte below PositionBits tests the bit at that depth
	// and is followed by two different subtrees that test only deeper bits.
	tree string
}

const (
	emptyLeaf = PositionBits + iota
	fullLeaf
)

// stackTreeSize is the size of a buffer on the stack that holds nearly every tree.
const stackTreeSize = 256

// newSet returns the set that tree encodes.
func newSet[T string | []byte](tree T) Set {
	if tree[0] == emptyLeaf {
		return Set{}
	}
	return Set{string(tree)}
}

// getRoot returns the depth that s tests first, or its leaf value.
func (s Set) getRoot() uint8 {
	if s.IsEmpty() {
		return emptyLeaf
	}
	return s.tree[0]
}

// appendLeaf appends the leaf for the given membership.
func appendLeaf(tree []byte, member bool) []byte {
	if member {
		return append(tree, fullLeaf)
	}
	return append(tree, emptyLeaf)
}

// appendBranch appends a test of the bit at depth, or one subtree if both are equal.
func appendBranch(tree []byte, depth uint8, appendSubtree func(tree []byte, bit int) []byte) []byte {
	start := len(tree)
	tree = appendSubtree(append(tree, depth), 0)
	middle := len(tree)
	return reduceBranch(appendSubtree(tree, 1), start, middle)
}

// reduceBranch replaces the test at start, whose second subtree runs from middle to the end, by one subtree if both are equal.
func reduceBranch(tree []byte, start, middle int) []byte {
	if string(tree[start+1:middle]) == string(tree[middle:]) {
		return append(tree[:start], tree[middle:]...)
	}
	return tree
}

// Set returns the positions of r.
func (r Range) Set() Set {
	var buffer [stackTreeSize]byte
	return newSet(r.appendTree(buffer[:0], Prefix{}))
}

func (r Range) appendTree(tree []byte, prefix Prefix) []byte {
	bounds := prefix.Range()
	inside := r.Contains(bounds.First) && r.Contains(bounds.Last)
	if inside || bounds.Last < r.First || bounds.First > r.Last {
		return appendLeaf(tree, inside)
	}
	// The closure of appendBranch would move tree to the heap.
	halves, start := prefix.Split(), len(tree)
	tree = r.appendTree(append(tree, prefix.Length), halves[0])
	middle := len(tree)
	return reduceBranch(r.appendTree(tree, halves[1]), start, middle)
}

// SelectParts divides p into len(isSelected) equal parts, which must be a power of two, and returns the selected ones.
func (p Prefix) SelectParts(isSelected []bool) Set {
	return newSet(p.appendParts(make([]byte, 0, stackTreeSize), 0, isSelected))
}

func (p Prefix) appendParts(tree []byte, depth uint8, isSelected []bool) []byte {
	if depth >= p.Length && !slices.Contains(isSelected, !isSelected[0]) {
		return appendLeaf(tree, isSelected[0])
	}
	return appendBranch(tree, depth, func(tree []byte, bit int) []byte {
		switch half := len(isSelected) / 2; {
		case depth >= p.Length:
			return p.appendParts(tree, depth+1, isSelected[bit*half:][:half])
		case bit == p.Start.getBit(depth):
			return p.appendParts(tree, depth+1, isSelected)
		default:
			return appendLeaf(tree, false)
		}
	})
}

// IsEmpty reports whether s has no position.
func (s Set) IsEmpty() bool { return s.tree == "" }

// IsFull reports whether s has every position.
func (s Set) IsFull() bool { return s.getRoot() == fullLeaf }

// Split returns what s becomes when the bit at depth is 0 and when it is 1.
// s must not depend on an earlier bit, so callers descend from depth 0.
func (s Set) Split(depth uint8) [2]Set {
	if s.getRoot() != depth {
		return [2]Set{s, s}
	}
	end := 1 + measureTree(s.tree[1:])
	return [2]Set{newSet(s.tree[1:end]), newSet(s.tree[end:])}
}

// measureTree returns the size of the tree at the start of data.
func measureTree(data string) (size int) {
	// A test adds one open subtree and a leaf closes one. A branch on that would be unpredictable.
	const ones, byteNumbers = 0x0101010101010101, 0x0807060504030201
	open := 1
	for ; size+8 <= len(data); size += 8 {
		// Byte i of leafCounts counts the leaves up to byte i. That of closed has its high bit set if no subtree is open after it.
		leafCounts := binary.LittleEndian.Uint64([]byte(data[size:size+8])) / PositionBits & ones * ones
		if closed := (2*leafCounts + uint64(0x80-open)*ones - byteNumbers) & (0x80 * ones); closed != 0 {
			return size + 1 + bits.TrailingZeros64(closed)/8
		}
		open += 8 - 2*int(leafCounts>>56)
	}
	for ; open > 0; size++ {
		open += 1 - 2*int(data[size]/PositionBits)
	}
	return size
}

// MarshalText returns the tree in hexadecimal.
func (s Set) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(s.tree)), nil }

// UnmarshalText reads the output of MarshalText.
func (s *Set) UnmarshalText(text []byte) error {
	tree, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("decode position set: %w", err)
	}
	if len(tree) == 0 {
		*s = Set{}
		return nil
	}
	if rest, ok := skipValidTree(tree, 0); !ok || len(rest) > 0 {
		return fmt.Errorf("decode position set: %q is not a reduced decision tree", text)
	}
	*s = newSet(tree)
	return nil
}

// skipValidTree returns what follows the first tree in data, if that tree is valid and tests no bit before minDepth.
func skipValidTree(data []byte, minDepth uint8) ([]byte, bool) {
	if len(data) == 0 || data[0] < minDepth || data[0] > fullLeaf {
		return nil, false
	}
	if data[0] >= PositionBits {
		return data[1:], true
	}
	upper, lowerValid := skipValidTree(data[1:], data[0]+1)
	rest, upperValid := skipValidTree(upper, data[0]+1)
	return rest, lowerValid && upperValid && !bytes.Equal(data[1:len(data)-len(upper)], upper[:len(upper)-len(rest)])
}
