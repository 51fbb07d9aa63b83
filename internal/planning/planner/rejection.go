package planner

import "slices"

// recordHashRejections applies scheduler.Progress.HashRejections to the rejectedHashes of state.
func (state *peerState) recordHashRejections(rejections map[uint64]bool) {
	for code, isRejected := range rejections {
		index, wasRejected := slices.BinarySearch(state.rejectedHashes, code)
		if isRejected == wasRejected {
			continue
		}
		// Reports and checkpoints share the previous slice.
		if codes := slices.Clone(state.rejectedHashes); isRejected {
			state.rejectedHashes = slices.Insert(codes, index, code)
		} else {
			state.rejectedHashes = slices.Delete(codes, index, index+1)
		}
		state.env.peers.markUnsaved(state)
	}
}
