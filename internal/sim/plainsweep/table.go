package plainsweep

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// subtree is the positions from first to last, which share their leading depth bits.
type subtree struct {
	first, last uint64
	depth       int
}

func newSubtree(position uint64, depth int) subtree {
	suffixMask := uint64(math.MaxUint64) >> depth
	return subtree{position &^ suffixMask, position | suffixMask, depth}
}

// getSibling requires a depth above 0.
func (s subtree) getSibling() subtree { return newSubtree(s.first^1<<(64-s.depth), s.depth) }

type contact struct {
	info     peer.AddrInfo
	position uint64
	// queriedAt is when the last lookup of the peer began, and isQuerying whether it is still in progress.
	queriedAt  time.Time
	isQuerying bool
	// failedAt is zero unless the last visit failed.
	failedAt time.Time
}

// table is the peers that replies have named.
type table struct {
	// retryDelay is how long replies that name a failed peer are ignored.
	retryDelay time.Duration
	byID       map[peer.ID]*contact
	// sorted has the contacts that have not failed, in the order of position.
	sorted []*contact
}

func (t *table) addPeers(infos []peer.AddrInfo) {
	for _, info := range infos {
		if known := t.byID[info.ID]; known != nil && (known.failedAt.IsZero() || time.Since(known.failedAt) < t.retryDelay) {
			continue
		}
		added := &contact{info: info, position: swarm.Locate([]byte(info.ID))}
		index, _ := t.findRange(newSubtree(added.position, 64))
		t.byID[info.ID], t.sorted = added, slices.Insert(t.sorted, index, added)
	}
}

func (t *table) markFailed(failed *contact) {
	failed.failedAt = time.Now()
	t.sorted = slices.DeleteFunc(t.sorted, func(c *contact) bool { return c == failed })
}

// findRange returns the indexes in sorted of the contacts in tree.
func (t *table) findRange(tree subtree) (first, end int) {
	return sort.Search(len(t.sorted), func(index int) bool { return t.sorted[index].position >= tree.first }),
		sort.Search(len(t.sorted), func(index int) bool { return t.sorted[index].position > tree.last })
}

// isSelfContained reports whether the closest peers of every key in tree are in tree.
func (t *table) isSelfContained(tree subtree) bool {
	first, end := t.findRange(tree)
	return end-first >= oracle.ReplicaCount
}

// findRegion returns the largest subtree that starts at cursor and does not have two self-contained halves.
func (t *table) findRegion(cursor uint64) subtree {
	for depth := 0; ; depth++ {
		region, half := newSubtree(cursor, depth), newSubtree(cursor, depth+1)
		isDivisible := t.isSelfContained(half) && t.isSelfContained(half.getSibling())
		if region.first == cursor && !isDivisible {
			return region
		}
	}
}

// findCandidates returns the indexes in sorted of the smallest self-contained subtree around tree.
func (t *table) findCandidates(tree subtree) (first, end int) {
	for tree.depth > 0 && !t.isSelfContained(tree) {
		tree = newSubtree(tree.first, tree.depth-1)
	}
	return t.findRange(tree)
}

func (t *table) findClosest(position uint64) []*contact {
	const startDepth = 24
	first, end := t.findCandidates(newSubtree(position, startDepth))
	candidates := slices.Clone(t.sorted[first:end])
	slices.SortFunc(candidates, func(a, b *contact) int { return cmp.Compare(a.position^position, b.position^position) })
	return candidates[:min(len(candidates), oracle.ReplicaCount)]
}
