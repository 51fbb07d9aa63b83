package keyspace

// Contains reports whether position is in s.
func (s Set) Contains(position Position) bool {
	member, _ := s.FindRun(position)
	return member
}

// FindRun reports whether position is in s, and returns a position up to which the answer stays the same.
func (s Set) FindRun(position Position) (member bool, last Position) {
	var length uint8
	for depth := s.getRoot(); depth < PositionBits; depth = s.tree[0] {
		// s.tree keeps whatever follows the chosen subtree, which saves measuring it.
		if s.tree, length = s.tree[1:], depth+1; position.getBit(depth) == 1 {
			s.tree = s.tree[measureTree(s.tree):]
		}
	}
	return s.IsFull(), NewPrefix(position, length).Range().Last
}

// FindNext returns the first position of s at or after from.
func (s Set) FindNext(from Position) (Position, bool) {
	if s.IsEmpty() {
		return 0, false
	}
	return findNextInTree(s.tree, Prefix{}, from)
}

// findNextInTree is FindNext within prefix, for the tree at the start of data.
func findNextInTree(data string, prefix Prefix, from Position) (Position, bool) {
	root := data[0]
	if root == emptyLeaf || prefix.Range().Last < from {
		return 0, false
	} else if root == fullLeaf {
		return max(prefix.Start, from), true
	}
	halves, testsBit := prefix.Split(), root == prefix.Length
	if testsBit {
		data = data[1:]
	}
	if position, ok := findNextInTree(data, halves[0], from); ok {
		return position, true
	}
	if testsBit {
		data = data[measureTree(data):]
	}
	return findNextInTree(data, halves[1], from)
}

// Fraction returns the share of the keyspace that s covers.
func (s Set) Fraction() float64 {
	if s.IsEmpty() {
		return 0
	}
	fraction, _ := measureFraction(s.tree)
	return fraction
}

// measureFraction returns the Fraction of the tree at the start of data, and what follows that tree.
func measureFraction(data string) (fraction float64, rest string) {
	if data[0] >= PositionBits {
		return float64(data[0] - emptyLeaf), data[1:]
	}
	lower, rest := measureFraction(data[1:])
	upper, rest := measureFraction(rest)
	return (lower + upper) / 2, rest
}

// Bounds returns the longest prefix that contains s.
func (s Set) Bounds() Prefix {
	var prefix Prefix
	for prefix.Length < PositionBits {
		halves := s.Split(prefix.Length)
		if halves[0].IsEmpty() == halves[1].IsEmpty() {
			break
		}
		bit := 0
		if halves[0].IsEmpty() {
			bit = 1
		}
		s, prefix = halves[bit], prefix.Split()[bit]
	}
	return prefix
}

// Cover returns at most limit sorted, disjoint prefixes that contain s. They
// equal s if it fits in limit prefixes. limit must be positive.
func (s Set) Cover(limit int) []Prefix {
	for length := uint8(PositionBits); ; length-- {
		s = s.Coarsen(length)
		if prefixes := s.appendPrefixes(nil, Prefix{}, limit+1); len(prefixes) <= limit {
			return prefixes
		}
	}
}

// Coarsen returns the smallest superset of s that depends only on the first length bits.
func (s Set) Coarsen(length uint8) Set { return newSet(s.appendCoarsened(nil, length)) }

func (s Set) appendCoarsened(tree []byte, length uint8) []byte {
	depth := s.getRoot()
	if depth >= length {
		return appendLeaf(tree, !s.IsEmpty())
	}
	halves := s.Split(depth)
	return appendBranch(tree, depth, func(tree []byte, bit int) []byte { return halves[bit].appendCoarsened(tree, length) })
}

func (s Set) appendPrefixes(prefixes []Prefix, prefix Prefix, limit int) []Prefix {
	if s.IsEmpty() || len(prefixes) == limit {
		return prefixes
	}
	if s.IsFull() {
		return append(prefixes, prefix)
	}
	for bit, half := range s.Split(prefix.Length) {
		prefixes = half.appendPrefixes(prefixes, prefix.Split()[bit], limit)
	}
	return prefixes
}
