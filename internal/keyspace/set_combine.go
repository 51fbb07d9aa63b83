package keyspace

// operator is the truth table of a set operation. Bit 2a+b is the result for
// membership a in the left operand and b in the right one. Bit 0 is never set.
type operator uint8

const (
	union        operator = 0b1110
	intersection operator = 0b1000
	difference   operator = 0b0100
)

// apply returns the leaf for two leaves.
func (o operator) apply(left, right byte) byte {
	return emptyLeaf + byte(o)>>(2*(left-emptyLeaf)+right-emptyLeaf)&1
}

// Union returns the positions in s or other.
func (s Set) Union(other Set) Set {
	if s.IsEmpty() {
		return other
	} else if other.IsEmpty() || s == other {
		return s
	}
	return s.combine(other, union)
}

// Intersect returns the positions in both s and other.
func (s Set) Intersect(other Set) Set {
	if other.IsEmpty() {
		return other
	} else if s.IsEmpty() || s == other {
		return s
	}
	return s.combine(other, intersection)
}

// Subtract returns the positions in s and not in other.
func (s Set) Subtract(other Set) Set {
	if s == other {
		return Set{}
	} else if s.IsEmpty() || other.IsEmpty() {
		return s
	}
	return s.combine(other, difference)
}

// combine takes two non-empty sets. Most results are empty or an operand, and allocate nothing.
func (s Set) combine(other Set, o operator) Set {
	var buffer [stackTreeSize]byte
	tree, _, _ := o.appendCombination(buffer[:0], s.tree, other.tree)
	switch string(tree) {
	case s.tree:
		return s
	case other.tree:
		return other
	}
	return newSet(tree)
}

// appendCombination combines the trees at the start of left and right, and returns their sizes too.
func (o operator) appendCombination(tree []byte, left, right string) (_ []byte, leftSize, rightSize int) {
	leftRoot, rightRoot := left[0], right[0]
	if leftRoot >= PositionBits {
		rightSize = measureTree(right)
		return appendMapped(tree, right[:rightSize], o.apply(leftRoot, emptyLeaf), o.apply(leftRoot, fullLeaf)), 1, rightSize
	}
	if rightRoot >= PositionBits {
		leftSize = measureTree(left)
		return appendMapped(tree, left[:leftSize], o.apply(emptyLeaf, rightRoot), o.apply(fullLeaf, rightRoot)), leftSize, 1
	}
	start := len(tree)
	tree = append(tree, min(leftRoot, rightRoot))
	// An operand that tests the bit advances to its next subtree. The other is read again.
	var middle int
	leftOffset, rightOffset := 0, 0
	leftSize, rightSize = 1, 1
	for range 2 {
		if middle = len(tree); leftRoot <= rightRoot {
			leftOffset += leftSize
		}
		if rightRoot <= leftRoot {
			rightOffset += rightSize
		}
		tree, leftSize, rightSize = o.appendCombination(tree, left[leftOffset:], right[rightOffset:])
	}
	return reduceBranch(tree, start, middle), leftOffset + leftSize, rightOffset + rightSize
}

// appendMapped appends source with its empty leaves replaced by forEmpty and its full ones by forFull.
func appendMapped(tree []byte, source string, forEmpty, forFull byte) []byte {
	if forEmpty == forFull {
		return append(tree, forEmpty)
	}
	start := len(tree)
	if tree = append(tree, source...); forEmpty == fullLeaf {
		for index := start; index < len(tree); index++ {
			if tree[index] >= PositionBits {
				tree[index] ^= emptyLeaf ^ fullLeaf
			}
		}
	}
	return tree
}

// SelectShared returns the positions that are in at least minCount of sets.
func SelectShared(sets []Set, minCount int) Set {
	return newSet(appendShared(nil, append(make([]Set, 0, 8*len(sets)), sets...), minCount))
}

// appendShared descends all sets together until minCount is reached or out of reach. It overwrites sets and their spare capacity.
func appendShared(tree []byte, sets []Set, minCount int) []byte {
	partial, depth := sets[:0], uint8(PositionBits)
	for _, set := range sets {
		if set.IsFull() {
			minCount--
		} else if !set.IsEmpty() {
			partial, depth = append(partial, set), min(depth, set.getRoot())
		}
	}
	if minCount <= 0 || len(partial) < minCount {
		return appendLeaf(tree, minCount <= 0)
	}
	lower := partial[len(partial):]
	for index, set := range partial {
		halves := set.Split(depth)
		lower, partial[index] = append(lower, halves[0]), halves[1]
	}
	start := len(tree)
	tree = appendShared(append(tree, depth), lower, minCount)
	middle := len(tree)
	return reduceBranch(appendShared(tree, partial, minCount), start, middle)
}
