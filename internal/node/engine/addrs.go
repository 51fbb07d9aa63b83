package engine

import "github.com/keysweep/keysweep/internal/planning/planner"

// storeAddrsDigest precedes each chunk. If the node's addresses have changed, it first checkpoints their
// digest, because a crash loses the later record of which peers got them. An error does not stop the chunk.
func (e *Engine) storeAddrsDigest() {
	digest := digestAddrs(e.config.Network.Addrs())
	if digest == 0 || digest == e.sentAddrsDigest.Load() {
		return
	}
	e.checkpointLock <- struct{}{}
	defer func() { <-e.checkpointLock }()
	if digest == e.sentAddrsDigest.Load() {
		return // Another transfer has written it meanwhile.
	} else if err := e.writeCheckpointLocked(digest); err != nil {
		e.config.Logger.Warn("ledger checkpoint after a change of addresses failed and will be retried", "error", err)
	}
	e.sentAddrsDigest.Store(digest)
}

// restoreAddrsDigest takes the sentDigest of a checkpoint, which is 0 in that of an earlier version.
// A peer whose record has another digest may have either set of addresses, and is sent one record.
func (e *Engine) restoreAddrsDigest(sentDigest uint64, records []planner.PeerRecord) {
	e.sentAddrsDigest.Store(sentDigest)
	for index, record := range records {
		if sentDigest != 0 && record.AddrsDigest != 0 && record.AddrsDigest != sentDigest {
			records[index].AddrsDigest = planner.StaleAddrsDigest
		}
	}
}
