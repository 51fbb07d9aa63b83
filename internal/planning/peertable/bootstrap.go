package peertable

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
)

// Bootstrap is the peers through which the node joins, and tells whether the saved peers belong to their network.
type Bootstrap struct {
	self  peer.ID
	peers []peer.AddrInfo
	// firstIDs is the first bootstrap peers that were set in this run, and savedIDs those of the checkpoint.
	firstIDs, savedIDs []peer.ID
	// isMoveUnconfirmed is set from a start with unknown bootstrap peers until one of them answers.
	isMoveUnconfirmed bool
}

// ListFirstIDs returns the IDs of the first bootstrap peers that were set. If there
// are none, or they are unknown and have not answered, it returns those that Restore got.
func (b *Bootstrap) ListFirstIDs() []peer.ID {
	if len(b.firstIDs) == 0 || b.isMoveUnconfirmed {
		return b.savedIDs
	}
	return b.firstIDs
}

// SetPeers sets the peers through which the node joins the network.
func (b *Bootstrap) SetPeers(peers []peer.AddrInfo) {
	if b.peers = peers; len(b.firstIDs) > 0 {
		return
	}
	for _, info := range peers {
		if info.ID != b.self {
			b.firstIDs = append(b.firstIDs, info.ID)
		}
	}
}

// Restore follows SetPeers. savedIDs is ListFirstIDs of the run that saved checkpoints. It reports whether the
// node may have been moved to another network: no bootstrap peer is among savedIDs, or among the saved peers of their network.
func (b *Bootstrap) Restore(savedIDs []peer.ID, checkpoints []Checkpoint) (mayHaveMoved bool) {
	if b.savedIDs = savedIDs; len(b.firstIDs) == 0 {
		b.firstIDs = savedIDs
	}
	isBootstrap := map[peer.ID]bool{}
	for _, id := range b.firstIDs {
		isBootstrap[id] = true
	}
	b.isMoveUnconfirmed = len(savedIDs) > 0 && !slices.ContainsFunc(savedIDs, func(id peer.ID) bool { return isBootstrap[id] }) &&
		!slices.ContainsFunc(checkpoints, func(c Checkpoint) bool { return isBootstrap[c.Peer.ID] && b.isOfSavedNetwork(c) })
	return b.isMoveUnconfirmed
}

// isOfSavedNetwork reports whether the peer of checkpoint was in use with the saved bootstrap peers.
func (b *Bootstrap) isOfSavedNetwork(checkpoint Checkpoint) bool {
	return checkpoint.FormerBootstrap == "" || slices.Contains(b.savedIDs, checkpoint.FormerBootstrap)
}

// DrawCanaries returns peers for one round of an outage, in random order: some bootstrap peers, a live peer and any peer that has ever answered.
func (t *Table) DrawCanaries() (canaries []*Peer) {
	const bootstrapCount = 4
	bootstrap, random := t.Bootstrap.peers, t.config.Random
	for _, index := range random.Perm(len(bootstrap))[:min(len(bootstrap), bootstrapCount)] {
		info := bootstrap[index]
		if info.ID == t.config.Self {
			continue
		}
		p, isKnown := t.peers[info.ID]
		if !isKnown {
			p = t.addPeer(info)
		}
		p.mergeAddrs(info.Addrs)
		p.lastReferral = t.clock.Now()
		canaries = append(canaries, p)
	}
	if len(t.live) > 0 {
		canaries = append(canaries, t.FindClosest(t.live[random.IntN(len(t.live))], 1)...)
	}
	if len(t.sorted) > 0 {
		peers := t.sorted[random.IntN(len(t.sorted)):]
		if index := slices.IndexFunc(peers, func(p *Peer) bool { return p.hasAnswered && !p.awaitsReferral }); index >= 0 {
			canaries = append(canaries, peers[index])
		}
	}
	random.Shuffle(len(canaries), func(i, j int) { canaries[i], canaries[j] = canaries[j], canaries[i] })
	return canaries
}
