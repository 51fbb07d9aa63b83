package planner

// StaleAddrsDigest differs from every digest of addresses, which are odd, so a peer that has it is sent one record.
const StaleAddrsDigest = 2

// invalidateChangedAddrs precedes a chunk. If that carries other addresses than state has,
// the peer may have either set until it acknowledges, and needs a record even if the change is reverted.
func (p *Planner) invalidateChangedAddrs(state *peerState) {
	if state.addrsDigest != 0 && state.addrsDigest != p.addrsDigest {
		state.addrsDigest = StaleAddrsDigest
		p.peers.markUnsaved(state)
	}
}

// checkGatewayAddrs makes a visit send one record if its peer has lost the gateway's addresses, or would soon keep them for too short a time.
func (p *Planner) checkGatewayAddrs(state *peerState, reply Reply) {
	if !reply.HasGateway || state.addrsDigest == 0 {
		return
	}
	isLost := reply.Audited && reply.HasRecord && state.RecordAddrAudit(reply.HasGatewayAddr)
	for _, e := range state.ledger {
		state.RecordAddrsSent(e.SentAfter) // All that is known after a restart.
	}
	// Servers keep addresses for half of RecordTTL. Half of that must remain until the next visit, in case the node stops.
	maxAge := max(p.config.RecordTTL/4-2*p.probes.Period(), p.config.RecordTTL/8)
	if isLost || state.AreAddrsOlderThan(maxAge, p.clock.Wall()) {
		state.addrsDigest = StaleAddrsDigest
	}
}
