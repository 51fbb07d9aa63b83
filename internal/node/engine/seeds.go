package engine

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// ListSeeds returns the peers from which a lookup of position starts: the closest live ones, and the bootstrap peers.
func (e *Engine) ListSeeds(position keyspace.Position) (live, bootstrap []peer.AddrInfo) {
	bootstrap = e.config.Bootstrap()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.planner.ListClosestPeers(position), bootstrap
}

// IsPeerFailed reports whether the peer id has failed, and waits for its retry.
func (e *Engine) IsPeerFailed(id peer.ID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.planner.IsPeerFailed(id)
}
