package planner

import "github.com/libp2p/go-libp2p/core/peer"

// IsPeerFailed reports whether the peer id has failed, so that the planner decides when it is dialled again.
func (p *Planner) IsPeerFailed(id peer.ID) bool { return p.table.IsFailed(id) }
