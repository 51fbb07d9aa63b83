package peertable

import "github.com/libp2p/go-libp2p/core/peer"

// IsFailed reports whether the table has the peer id, with the status Failed.
func (t *Table) IsFailed(id peer.ID) bool {
	p, isKnown := t.peers[id]
	return isKnown && p.status == Failed
}
