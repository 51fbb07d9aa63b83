package planner

const (
	// maxBulkTransfers bounds the transfers of whole ranges that run at once in each class, so that they share the keystore's cache.
	maxBulkTransfers = 128
	// A class that yields to repair keeps minYieldedTransfers tasks, or one for minYieldedPeerShare of the peers.
	minYieldedTransfers = 2
	minYieldedPeerShare = 1.0 / 128
)

// getShare returns how many tasks of a class may run at once.
func (p *Planner) getShare(class class) int {
	quarter := max(1, p.config.MaxTasks/4)
	share := max(1, p.config.MaxTasks-quarter)
	switch class {
	case classSlow, classRetry:
		return quarter
	case classRepair:
		return min(share, maxBulkTransfers)
	case classSweep:
		return p.yieldShare(class, min(share, maxBulkTransfers))
	case classNewKeys:
		return p.yieldShare(class, share)
	default:
		return share
	}
}

// yieldShare lowers the share of a class that would delay upkeep. So that the class is not
// starved, the result doubles after its queue has waited for half of the grace, and then grows quadratically.
func (p *Planner) yieldShare(class class, share int) int {
	if class == classNewKeys && len(p.releases.pending) <= 1 {
		// A single release is too small to matter.
		return share
	}
	yielded := max(maxBulkTransfers/8, p.getUpkeepSlack()*float64(share))
	if p.now < p.yieldUntil {
		// Concurrent transfers split the throughput about evenly. With as many as the
		// window holds average assignments, a newcomer gets its own in about periods.delivery.
		peerShare := max(minYieldedPeerShare, float64(p.getWindowSize())/float64(1+p.backlog.released.getTotal()))
		yielded = min(yielded, max(minYieldedTransfers, peerShare*float64(len(p.table.live))))
	}
	if state, _ := p.ready[class].getFirst(); state != nil {
		urgency := float64(p.now-state.lackingSince[class]) / float64(p.config.Grace/2)
		yielded *= 1 + urgency*urgency
	}
	return int(min(float64(share), yielded))
}

// getUpkeepSlack returns 1 if no probe, discovery or repair waits for a session.
// It falls to 0 as the longest wait reaches half of periods.delivery.
func (p *Planner) getUpkeepSlack() float64 {
	_, repairSince := p.ready[classRepair].getFirst()
	_, discoverySince := p.ready[classDiscovery].getFirst()
	_, probeSince := p.ready[classProbe].getFirst()
	probeWait := float64(p.probes.clock-probeSince) / float64(probeClockPeriod) * float64(p.probes.period)
	wait := max(0, float64(p.now-min(repairSince, discoverySince)), probeWait)
	return max(0, 1-2*wait/float64(p.periods.delivery))
}
