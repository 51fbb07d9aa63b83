package peertable

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
)

// ListFirstBootstrapIDs returns the IDs of the first bootstrap peers that were set, or else those that RestoreBootstrap got.
func (t *Table) ListFirstBootstrapIDs() []peer.ID { return t.firstBootstrapIDs }

// SetBootstrap sets the peers through which the node joins the network.
func (t *Table) SetBootstrap(peers []peer.AddrInfo) {
	if t.detector.bootstrap = peers; len(t.firstBootstrapIDs) > 0 {
		return
	}
	for _, info := range peers {
		if info.ID != t.config.Self {
			t.firstBootstrapIDs = append(t.firstBootstrapIDs, info.ID)
		}
	}
}

// RestoreBootstrap follows SetBootstrap. savedIDs is ListFirstBootstrapIDs of the run that saved checkpoints. It reports whether the
// node may have been moved to another network: no bootstrap peer is among savedIDs, or among the peers that were in use.
func (t *Table) RestoreBootstrap(savedIDs []peer.ID, checkpoints []Checkpoint) (mayHaveMoved bool) {
	if len(t.firstBootstrapIDs) == 0 {
		t.firstBootstrapIDs = savedIDs
	}
	isBootstrap := map[peer.ID]bool{}
	for _, id := range t.firstBootstrapIDs {
		isBootstrap[id] = true
	}
	return len(savedIDs) > 0 && !slices.ContainsFunc(savedIDs, func(id peer.ID) bool { return isBootstrap[id] }) &&
		!slices.ContainsFunc(checkpoints, func(c Checkpoint) bool { return isBootstrap[c.Peer.ID] && !c.AwaitsReferral })
}
