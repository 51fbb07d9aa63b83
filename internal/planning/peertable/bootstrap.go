package peertable

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
)

// networkState tells whether the saved peers belong to the network of the bootstrap peers.
type networkState struct {
	// firstIDs is the first bootstrap peers that were set in this run, and savedIDs those of the checkpoint.
	firstIDs, savedIDs []peer.ID
	// isMoveUnconfirmed is set from a start with unknown bootstrap peers until one of them answers.
	isMoveUnconfirmed bool
}

// ListFirstBootstrapIDs returns the IDs of the first bootstrap peers that were set. If there
// are none, or they are unknown and have not answered, it returns those that RestoreBootstrap got.
func (t *Table) ListFirstBootstrapIDs() []peer.ID {
	if len(t.network.firstIDs) == 0 || t.network.isMoveUnconfirmed {
		return t.network.savedIDs
	}
	return t.network.firstIDs
}

// SetBootstrap sets the peers through which the node joins the network.
func (t *Table) SetBootstrap(peers []peer.AddrInfo) {
	if t.detector.bootstrap = peers; len(t.network.firstIDs) > 0 {
		return
	}
	for _, info := range peers {
		if info.ID != t.config.Self {
			t.network.firstIDs = append(t.network.firstIDs, info.ID)
		}
	}
}

// RestoreBootstrap follows SetBootstrap. savedIDs is ListFirstBootstrapIDs of the run that saved checkpoints. It reports whether the
// node may have been moved to another network: no bootstrap peer is among savedIDs, or among the saved peers of their network.
func (t *Table) RestoreBootstrap(savedIDs []peer.ID, checkpoints []Checkpoint) (mayHaveMoved bool) {
	n := &t.network
	if n.savedIDs = savedIDs; len(n.firstIDs) == 0 {
		n.firstIDs = savedIDs
	}
	isBootstrap := map[peer.ID]bool{}
	for _, id := range n.firstIDs {
		isBootstrap[id] = true
	}
	n.isMoveUnconfirmed = len(savedIDs) > 0 && !slices.ContainsFunc(savedIDs, func(id peer.ID) bool { return isBootstrap[id] }) &&
		!slices.ContainsFunc(checkpoints, func(c Checkpoint) bool { return isBootstrap[c.Peer.ID] && n.isOfSavedNetwork(c) })
	return n.isMoveUnconfirmed
}

// isOfSavedNetwork reports whether the peer of checkpoint was in use with the saved bootstrap peers.
func (n *networkState) isOfSavedNetwork(checkpoint Checkpoint) bool {
	return checkpoint.FormerBootstrap == "" || slices.Contains(n.savedIDs, checkpoint.FormerBootstrap)
}
