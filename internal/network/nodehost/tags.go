package nodehost

import (
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/peer"
)

// busyGrace is how long a peer stays busy after its last tag. It covers the time between a client's requests.
const busyGrace = 5 * time.Second

// peerTags is the host's connection manager. It only records which peers are
// busy: those that a component, such as a Bitswap server, has tagged or protected.
type peerTags struct {
	connmgr.NullConnMgr
	mutex sync.Mutex
	peers map[peer.ID]*taggedPeer
}

type taggedPeer struct {
	tags map[string]bool
	// expiry deletes the entry busyGrace after tags became empty.
	expiry *time.Timer
}

func newPeerTags() *peerTags { return &peerTags{peers: map[peer.ID]*taggedPeer{}} }

func (t *peerTags) isBusy(id peer.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[id] != nil
}

func (t *peerTags) TagPeer(id peer.ID, tag string, weight int) {
	if weight > 0 {
		t.Protect(id, tag)
	} else {
		t.Unprotect(id, tag)
	}
}

func (t *peerTags) UntagPeer(id peer.ID, tag string) { t.Unprotect(id, tag) }

func (t *peerTags) Protect(id peer.ID, tag string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[id] == nil {
		t.peers[id] = &taggedPeer{tags: map[string]bool{}}
	}
	t.peers[id].tags[tag] = true
}

func (t *peerTags) Unprotect(id peer.ID, tag string) (isProtected bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.peers[id]
	if entry == nil {
		return false
	}
	if entry.tags[tag] {
		delete(entry.tags, tag)
		if entry.expiry == nil {
			entry.expiry = time.AfterFunc(busyGrace, func() { t.deleteIfUntagged(id, entry) })
		}
		entry.expiry.Reset(busyGrace)
	}
	return len(entry.tags) > 0
}

func (t *peerTags) IsProtected(id peer.ID, tag string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.peers[id]
	return entry != nil && (entry.tags[tag] || tag == "" && len(entry.tags) > 0)
}

func (t *peerTags) deleteIfUntagged(id peer.ID, entry *taggedPeer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[id] == entry && len(entry.tags) == 0 {
		delete(t.peers, id)
	}
}
