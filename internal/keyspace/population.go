package keyspace

import (
	"iter"
	"slices"
)

const (
	// ReplicaCount is Kademlia's k: a lookup ends at this many closest peers.
	ReplicaCount = 20
	// FindableCount is how many of a key's ReplicaCount closest peers must hold its record.
	FindableCount = 15
	// splitCount is the number of peers at which a region splits.
	splitCount = 2 * ReplicaCount
	// maxPartialLevels bounds the size of an assignment when peer IDs are chosen
	// adversarially. Deeper levels are ignored, which can only enlarge it.
	maxPartialLevels = 12
)

// IsFindable reports whether holderCount of a key's closestCount closest peers are enough.
func IsFindable(holderCount, closestCount int) bool {
	return closestCount > 0 && holderCount >= min(FindableCount, closestCount)
}

// IsPartitioned reports whether a node that reaches reachedCount peers, and not unreachableCount others that those name,
// lacks most of the network. Departed and undialable routing entries explain a share of under 3/4, and any few peers.
func IsPartitioned(reachedCount, unreachableCount int) bool {
	return unreachableCount >= 3*reachedCount && unreachableCount > ReplicaCount-FindableCount
}

// Population is the sorted positions of a set of peers. Peers that share a
// position count as equally close to every key.
type Population []Position

// Insert adds one peer at position.
func (p *Population) Insert(position Position) {
	index, _ := slices.BinarySearch(*p, position)
	*p = slices.Insert(*p, index, position)
}

// Remove removes one peer at position, if there is any.
func (p *Population) Remove(position Position) {
	if index, found := slices.BinarySearch(*p, position); found {
		*p = slices.Delete(*p, index, index+1)
	}
}

// split divides p, which lies inside prefix, between the halves of prefix.
func (p Population) split(prefix Prefix) [2]Population {
	index, _ := slices.BinarySearch(p, prefix.Split()[1].Start)
	return [2]Population{p[:index], p[index:]}
}

// Enclose returns the longest prefix that contains target and at least count
// peers, or the whole keyspace. The count closest peers of every position in
// target are inside it.
func (p Population) Enclose(target Prefix, count int) Prefix {
	var prefix Prefix
	for prefix.Length < target.Length {
		bit := target.Start.getBit(prefix.Length)
		if p = p.split(prefix)[bit]; len(p) < count {
			break
		}
		prefix = prefix.Split()[bit]
	}
	return prefix
}

// FindClosest returns the positions of up to count peers, closest to target first.
func (p Population) FindClosest(target Position, count int) []Position {
	return p.appendClosest(make([]Position, 0, count), target, Prefix{})
}

// appendClosest fills closest up to its capacity from p, which lies inside prefix.
func (p Population) appendClosest(closest []Position, target Position, prefix Prefix) []Position {
	if room := cap(closest) - len(closest); room == 0 || len(p) <= 1 || prefix.Length == PositionBits {
		return append(closest, p[:min(room, len(p))]...)
	}
	halves, bit := p.split(prefix), target.getBit(prefix.Length)
	closest = halves[bit].appendClosest(closest, target, prefix.Split()[bit])
	return halves[1-bit].appendClosest(closest, target, prefix.Split()[1-bit])
}

// FindRegion returns the region that contains position. A prefix is split while it holds at least 40 peers.
func (p Population) FindRegion(position Position) Prefix {
	if len(p) < splitCount {
		return Prefix{}
	}
	return NewPrefix(position, p.Enclose(NewPrefix(position, PositionBits-1), splitCount).Length+1)
}

// Regions yields every region in keyspace order.
func (p Population) Regions() iter.Seq[Prefix] {
	return func(yield func(Prefix) bool) {
		region := p.FindRegion(0)
		for yield(region) && region.Range().Last != FullRange().Last {
			region = p.FindRegion(region.Range().Last + 1)
		}
	}
}

// level is the peers that share exactly depth bits with the peer being assigned.
type level struct {
	depth     uint8
	peerCount int
}

// Assign returns the positions for which fewer than count peers of p are
// closer than a peer at position, whether or not that peer is in p.
//
// The peers of a level are all closer if the key differs from position at the
// level's depth, and all farther otherwise. The peer's rank for a key is
// therefore the sum of the sizes of the levels at which the two differ.
func (p Population) Assign(position Position, count int) Set {
	levels := make([]level, 0, PositionBits)
	total, partialLevels := 0, 0
	for depth := uint8(0); depth < PositionBits && len(p) > 0 && (p[0] != position || p[len(p)-1] != position) && partialLevels < maxPartialLevels; depth++ {
		halves, bit := p.split(NewPrefix(position, depth)), position.getBit(depth)
		if peerCount := len(halves[1-bit]); peerCount > 0 {
			levels = append(levels, level{depth, peerCount})
			total += peerCount
			if peerCount < count {
				partialLevels++
			}
		}
		p = halves[bit]
	}
	var buffer [stackTreeSize]byte
	return newSet(appendAssignment(buffer[:0], position, levels, total, count))
}

// appendAssignment appends the tree of the positions for which fewer than count of the total peers of levels are closer.
func appendAssignment(tree []byte, position Position, levels []level, total, count int) []byte {
	if count <= 0 || total < count {
		return appendLeaf(tree, count > 0)
	}
	first, counts, start := levels[0], [2]int{count, count}, len(tree)
	counts[1-position.getBit(first.depth)] -= first.peerCount
	// The closure of appendBranch would move tree to the heap.
	tree = appendAssignment(append(tree, first.depth), position, levels[1:], total-first.peerCount, counts[0])
	middle := len(tree)
	return reduceBranch(appendAssignment(tree, position, levels[1:], total-first.peerCount, counts[1]), start, middle)
}
