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

// yieldShare lowers the share of a class for one grace after a repair was prolonged.
// A single release is too small to matter, and would only be delayed.
//
// Concurrent transfers split the throughput about evenly. The class keeps as
// many as the window holds average assignments, so that a newcomer still gets
// its whole assignment in about periods.delivery. So that the class is not
// starved, its share doubles after a wait of half of the grace, and then grows quadratically.
func (p *Planner) yieldShare(class class, share int) int {
	if p.now >= p.yieldUntil || class == classNewKeys && len(p.releases.pending) <= 1 {
		return share
	}
	peerShare := max(minYieldedPeerShare, float64(p.getWindowSize())/float64(1+p.backlog.released.getTotal()))
	yielded := max(minYieldedTransfers, peerShare*float64(len(p.table.live)))
	if state, _ := p.ready[class].getFirst(); state != nil {
		urgency := float64(p.now-state.lackingSince[class]) / float64(p.config.Grace/2)
		yielded *= 1 + urgency*urgency
	}
	return int(min(float64(share), yielded))
}
