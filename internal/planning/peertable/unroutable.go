package peertable

import (
	"cmp"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// SetUnroutable sets whether the last failed visit found no route to the peer, as when the node lacks its IP family.
func (p *Peer) SetUnroutable(isUnroutable bool) { p.isUnroutable = isUnroutable }

// mayBeLiveForOthers reports whether the node has no route to the unreachable peer p, and replies have named it within a grace.
func (t *Table) mayBeLiveForOthers(p *Peer) bool {
	return p.isUnroutable && p.HasFailed() && t.clock.Since(p.lastReferral) <= t.config.Grace
}

// IncludeUnroutable returns the neighbours of position for a client that also reaches n.Unroutable.
func (n Neighbors) IncludeUnroutable(position keyspace.Position) Neighbors {
	closest := slices.Concat(n.Closest, n.Unroutable)
	slices.SortFunc(closest, func(a, b *Peer) int { return cmp.Compare(a.position^position, b.position^position) })
	n.Closest, n.Unroutable = closest[:min(len(closest), keyspace.ReplicaCount)], nil
	return n
}
