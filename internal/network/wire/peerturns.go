package wire

import (
	"context"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"
)

// maxShardSessionsPerPeer bounds the sessions of a host's shards with one peer, which limits the streams of a
// peer ID. In a large network a peer hears from at most two shards. In a small one it hears from all of them.
const maxShardSessionsPerPeer = 2

// peerTurns admits maxShardSessionsPerPeer sessions for each peer, in FIFO order. The zero value is ready for use.
type peerTurns struct {
	mutex  sync.Mutex
	byPeer map[peer.ID]*peerQueue
}

type peerQueue struct {
	permits chan struct{}
	// userCount counts the holders of permits and the waiters.
	userCount int
}

// waitForTurn waits for a permit for id. After a nil error the caller calls release once.
func (t *peerTurns) waitForTurn(ctx context.Context, id peer.ID) (release func(), err error) {
	queue := t.addUsers(id, 1)
	select {
	case queue.permits <- struct{}{}:
		return func() {
			<-queue.permits
			t.addUsers(id, -1)
		}, nil
	case <-ctx.Done():
		t.addUsers(id, -1)
		return nil, ctx.Err()
	}
}

// addUsers returns the queue of id, which exists only while it has users.
func (t *peerTurns) addUsers(id peer.ID, count int) *peerQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byPeer == nil {
		t.byPeer = map[peer.ID]*peerQueue{}
	}
	queue := t.byPeer[id]
	if queue == nil {
		queue = &peerQueue{permits: make(chan struct{}, maxShardSessionsPerPeer)}
		t.byPeer[id] = queue
	}
	if queue.userCount += count; queue.userCount == 0 {
		delete(t.byPeer, id)
	}
	return queue
}
