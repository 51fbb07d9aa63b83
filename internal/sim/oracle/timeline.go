package oracle

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"
)

// PeerHistory is a peer and the times at which it became live or ceased to be, starting with the former.
type PeerHistory struct {
	Peer
	LivenessChanges []time.Time
}

// Timeline is the true membership during a period, without the peers that never store.
type Timeline struct {
	// sorted is in the order of position.
	sorted  []timelinePeer
	byIndex map[int]timelinePeer
}

type timelinePeer struct {
	position        uint64
	livenessChanges []time.Time
}

// NewTimeline indexes the peers that were live at any time of the period.
func NewTimeline(peers []PeerHistory) *Timeline {
	timeline := &Timeline{byIndex: make(map[int]timelinePeer, len(peers))}
	for _, peer := range peers {
		if !peer.NeverStores {
			id := kademliaID(sha256.Sum256([]byte(peer.ID)))
			entry := timelinePeer{id.getPosition(), peer.LivenessChanges}
			timeline.sorted, timeline.byIndex[peer.Index] = append(timeline.sorted, entry), entry
		}
	}
	slices.SortFunc(timeline.sorted, func(a, b timelinePeer) int { return cmp.Compare(a.position, b.position) })
	return timeline
}

func (id *kademliaID) getPosition() uint64 { return binary.BigEndian.Uint64(id[:]) }

// getLiveSince returns the start of the peer's session that contains at.
func (p timelinePeer) getLiveSince(at time.Time) (since time.Time, isLive bool) {
	changeCount := sort.Search(len(p.livenessChanges), func(index int) bool { return p.livenessChanges[index].After(at) })
	if changeCount%2 == 0 {
		return since, false
	}
	return p.livenessChanges[changeCount-1], true
}

// wasAmongClosest reports whether fewer than ReplicaCount peers that were live at that time are closer to target than the peer.
func (t *Timeline) wasAmongClosest(peerIndex int, target *kademliaID, at time.Time) bool {
	peer, found := t.byIndex[peerIndex]
	if !found {
		return false
	}
	position := target.getPosition()
	distance := peer.position ^ position
	// Every closer peer is in the smallest subtree that holds both the peer and target.
	suffixMask := uint64(math.MaxUint64) >> bits.LeadingZeros64(distance)
	first := sort.Search(len(t.sorted), func(index int) bool { return t.sorted[index].position >= position&^suffixMask })
	closerCount := 0
	for _, other := range t.sorted[first:] {
		if other.position > position|suffixMask || closerCount == ReplicaCount {
			break
		}
		if other.position^position >= distance {
			continue
		}
		if _, isLive := other.getLiveSince(at); isLive {
			closerCount++
		}
	}
	return closerCount < ReplicaCount
}
