// Package routing models the peers' k-buckets and their upkeep without traffic.
// Nothing in it is safe for concurrent use.
package routing

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// BucketSize is Kademlia's k.
const BucketSize = 20

// These periods are in simulated time.
const (
	// Each table keeps an offline peer for its own time between minLinger and maxLinger.
	minLinger = 20 * time.Minute
	maxLinger = 50 * time.Minute
	// newcomerPeriod is how long a peer must be online before a bucket refill can find it.
	newcomerPeriod = 50 * time.Minute
)

// Directory knows every peer of the network, and owns the tables of the local ones.
type Directory struct {
	config  *swarm.Config
	entries []entry
	// online is sorted by position.
	online []swarm.PeerIndex
	tables map[swarm.PeerIndex]*table
}

type entry struct {
	position uint64
	// changedAt is when online last changed, in Unix nanoseconds. It is 0 for the first peers.
	changedAt          int64
	online, undialable bool
	local              bool
}

// NewDirectory returns a directory without peers.
func NewDirectory(config *swarm.Config) *Directory {
	return &Directory{config: config, tables: make(map[swarm.PeerIndex]*table)}
}

// AddPeer adds an offline peer with the next index. Only a local peer gets a table.
func (d *Directory) AddPeer(position uint64, undialable, local bool) {
	d.entries = append(d.entries, entry{position: position, undialable: undialable, local: local})
}

// StartNetwork brings the first peers online, with converged tables.
func (d *Directory) StartNetwork(peers []swarm.PeerIndex) {
	d.online = slices.SortedFunc(slices.Values(peers), func(a, b swarm.PeerIndex) int {
		return cmp.Compare(d.entries[a].position, d.entries[b].position)
	})
	for _, index := range peers {
		d.entries[index].online = true
	}
	d.buildTables(peers, 0)
}

// JoinPeers brings offline peers online, one after the other. The self-lookup
// of each reaches its BucketSize closest dialable peers, which add it if its bucket has room.
func (d *Directory) JoinPeers(peers []swarm.PeerIndex, now time.Time) {
	for _, index := range peers {
		newcomer := &d.entries[index]
		reached := d.appendClosest(nil, d.online, newcomer.position, 0)
		newcomer.online, newcomer.changedAt = true, now.UnixNano()
		d.online = slices.Insert(d.online, d.searchPosition(d.online, newcomer.position), index)
		for _, neighbour := range reached {
			if t := d.tables[neighbour]; t != nil {
				t.insertPeer(index, now.UnixNano())
			}
		}
	}
	d.buildTables(peers, now.UnixNano())
}

// IsOnline reports whether the peer has joined and not left.
func (d *Directory) IsOnline(index swarm.PeerIndex) bool { return d.entries[index].online }

// RemovePeer takes an online peer offline and discards its table.
func (d *Directory) RemovePeer(index swarm.PeerIndex, now time.Time) {
	offset := d.searchPosition(d.online, d.entries[index].position)
	d.online = slices.Delete(d.online, offset, offset+1)
	d.entries[index].online, d.entries[index].changedAt = false, now.UnixNano()
	delete(d.tables, index)
}

// FindClosest returns the BucketSize entries of owner's table that are closest to target, closest first.
func (d *Directory) FindClosest(owner swarm.PeerIndex, target uint64, now time.Time) []swarm.PeerIndex {
	if t := d.tables[owner]; t != nil {
		return t.findClosest(target, now.UnixNano())
	}
	return nil
}

// HasEntry reports whether owner's table held other when it was last used.
func (d *Directory) HasEntry(owner, other swarm.PeerIndex) bool {
	t := d.tables[owner]
	return t != nil && slices.Contains(*t.getBucket(t.getDepth(d.entries[other].position)), other)
}

func (d *Directory) buildTables(peers []swarm.PeerIndex, now int64) {
	for _, index := range peers {
		if e := d.entries[index]; e.local && !e.undialable {
			d.tables[index] = newTable(d, e.position, now)
		}
	}
}

// searchPosition returns the offset of the first of the sorted peers that is not below position.
func (d *Directory) searchPosition(peers []swarm.PeerIndex, position uint64) int {
	return sort.Search(len(peers), func(offset int) bool { return d.entries[peers[offset]].position >= position })
}

// splitSubtree divides sorted peers that share depth bits by whether the next bit equals target's.
func (d *Directory) splitSubtree(subtree []swarm.PeerIndex, target uint64, depth int) (near, far []swarm.PeerIndex) {
	middle := sort.Search(len(subtree), func(offset int) bool { return d.entries[subtree[offset]].position<<depth>>63 == 1 })
	if target<<depth>>63 == 0 {
		return subtree[:middle], subtree[middle:]
	}
	return subtree[middle:], subtree[:middle]
}

// listSubtree returns the online peers that share length bits with position.
func (d *Directory) listSubtree(position uint64, length int) []swarm.PeerIndex {
	suffixMask := ^uint64(0) >> length
	rest := d.online[d.searchPosition(d.online, position&^suffixMask):]
	return rest[:sort.Search(len(rest), func(offset int) bool { return d.entries[rest[offset]].position > position|suffixMask })]
}

// appendClosest fills closest up to BucketSize with the dialable peers of subtree that are closest to target.
func (d *Directory) appendClosest(closest, subtree []swarm.PeerIndex, target uint64, depth int) []swarm.PeerIndex {
	switch {
	case len(closest) == BucketSize || len(subtree) == 0 || len(subtree) == 1 && d.entries[subtree[0]].undialable:
		return closest
	case len(subtree) == 1:
		return append(closest, subtree[0])
	}
	near, far := d.splitSubtree(subtree, target, depth)
	return d.appendClosest(d.appendClosest(closest, near, target, depth+1), far, target, depth+1)
}
