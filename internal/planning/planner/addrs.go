package planner

// StaleAddrsDigest differs from every digest of addresses, which are odd, so a peer that has it is sent one record.
const StaleAddrsDigest = 2

// invalidateChangedAddrs precedes a chunk. If that carries other addresses than state has,
// the peer may have either set until it acknowledges, and needs a record even if the change is reverted.
func (state *peerState) invalidateChangedAddrs() {
	if state.addrsDigest != 0 && state.addrsDigest != state.env.addrsDigest {
		state.addrsDigest = StaleAddrsDigest
		state.env.peers.markUnsaved(state)
	}
}

// checkGatewayAddrs makes a visit send one record if its peer has lost the gateway's addresses, or would soon keep them for too short a time.
func (state *peerState) checkGatewayAddrs(reply Reply) {
	if !reply.HasGateway || state.addrsDigest == 0 {
		return
	}
	isLost := reply.Audited && reply.HasRecord && state.RecordAddrAudit(reply.HasGatewayAddr)
	for _, e := range state.ledger {
		state.RecordAddrsSent(e.SentAfter) // All that is known after a restart.
	}
	// Servers keep addresses for half of RecordTTL. Half of that must remain until the next visit, in case the node stops.
	maxAge := max(state.env.config.RecordTTL/4-2*state.env.probes.Period(), state.env.config.RecordTTL/8)
	if isLost || state.AreAddrsOlderThan(maxAge, state.env.clock.Wall()) {
		state.addrsDigest = StaleAddrsDigest
	}
}
