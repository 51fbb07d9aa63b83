package keyspace

import (
	"bytes"
	"encoding/hex"
	"fmt"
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
	tree = appendSubtree(tree, 1)
	if bytes.Equal(tree[start+1:middle], tree[middle:]) {
		return append(tree[:start], tree[middle:]...)
	}
	return tree
}

// Set returns the positions of r.
func (r Range) Set() Set { return newSet(r.appendTree(nil, Prefix{})) }

func (r Range) appendTree(tree []byte, prefix Prefix) []byte {
	bounds := prefix.Range()
	inside := r.Contains(bounds.First) && r.Contains(bounds.Last)
	if inside || bounds.Last < r.First || bounds.First > r.Last {
		return appendLeaf(tree, inside)
	}
	return appendBranch(tree, prefix.Length, func(tree []byte, bit int) []byte {
		return r.appendTree(tree, prefix.Split()[bit])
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
	end := 1
	for open := 1; open > 0; end++ {
		if s.tree[end] < PositionBits {
			open++
		} else {
			open--
		}
	}
	return [2]Set{newSet(s.tree[1:end]), newSet(s.tree[end:])}
}

// Union returns the positions in s or other.
func (s Set) Union(other Set) Set { return s.combine(other, func(a, b bool) bool { return a || b }) }

// Intersect returns the positions in both s and other.
func (s Set) Intersect(other Set) Set {
	return s.combine(other, func(a, b bool) bool { return a && b })
}

// Subtract returns the positions in s and not in other.
func (s Set) Subtract(other Set) Set {
	return s.combine(other, func(a, b bool) bool { return a && !b })
}

func (s Set) combine(other Set, operator func(a, b bool) bool) Set {
	if result, ok := combineTrivially(s, other, operator); ok {
		return result
	}
	return newSet(appendCombination(make([]byte, 0, len(s.tree)+len(other.tree)), s, other, operator))
}

// combineTrivially returns the result of operator if it is a, b or empty
// without a descent. operator(false, false) must be false.
func combineTrivially(a, b Set, operator func(a, b bool) bool) (Set, bool) {
	var result Set
	var keep bool
	switch {
	case a.IsEmpty():
		result, keep = b, operator(false, true)
	case b.IsEmpty():
		result, keep = a, operator(true, false)
	case a == b:
		result, keep = a, operator(true, true)
	default:
		return Set{}, false
	}
	if !keep {
		return Set{}, true
	}
	return result, true
}

func appendCombination(tree []byte, a, b Set, operator func(a, b bool) bool) []byte {
	if result, ok := combineTrivially(a, b, operator); ok {
		if result.IsEmpty() {
			return append(tree, emptyLeaf)
		}
		return append(tree, result.tree...)
	}
	depth := min(a.getRoot(), b.getRoot())
	halvesA, halvesB := a.Split(depth), b.Split(depth)
	return appendBranch(tree, depth, func(tree []byte, bit int) []byte {
		return appendCombination(tree, halvesA[bit], halvesB[bit], operator)
	})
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
