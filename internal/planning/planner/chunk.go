package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// smallChunkSize is the records that cost about as much as the round trip of a chunk.
const smallChunkSize = transport.InitialWindow

// A chunk lasts at least the link's time for minChunkRecords, because it ends with a query,
// and minChunkLatencies times the mean latency of a visit, because it may be all that a dial carries.
const (
	minChunkRecords   = 32
	minChunkLatencies = 10
)

// NextChunk returns what task sends next, or false if the visit ends.
func (p *Planner) NextChunk(task *Task) (scheduler.Chunk, bool) {
	state := task.state
	needs := state.assessNeeds()
	// Keys that arrive during a visit wait for the next one, unless they are many.
	needs.list = slices.DeleteFunc(needs.list, func(n need) bool {
		isRecurring := n.isPaced || n.content == contentAbsent && n.work.Kind == scheduler.Floor && needs.values.Highest == 0
		return isRecurring && task.hasSentNewKeys && n.recordCount < smallChunkSize
	})
	needs.list = state.selectSendableNeeds(needs.list)
	isOnlyLaneLeft := len(needs.list) == 1 && needs.list[0].content == contentLane && state.prioritySince > task.phaseStart
	if len(needs.list) == 0 || isOnlyLaneLeft && task.hasSentPriorityKeys || task.isCancelled {
		return scheduler.Chunk{}, false
	}
	// Any record carries the addresses.
	next, addrs := needs.list[0], needs.list[len(needs.list)-1]
	for _, n := range needs.list[1:] {
		if n.content != contentAddrs && p.env.queue.IsBefore(n.work, next.work) {
			next = n
		}
	}
	minValue, maySend := scheduler.Value(0), false
	if next.content != contentAddrs {
		minValue, maySend = p.env.queue.Continue(task.session, next.work, next.recordCount, p.env.clock.Since(task.phaseStart))
	}
	if !maySend {
		if next = addrs; next.content != contentAddrs {
			return scheduler.Chunk{}, false
		}
		p.env.queue.Assign(task.session, next.work, 1)
	}
	task.hasSentPriorityKeys = task.hasSentPriorityKeys || next.content == contentLane || next.content == contentAbsent && state.prioritySince != 0
	if next.includesAbsent && needs.list[0].content == contentAbsent {
		// The released keys may include those of the lane, which are then not sent twice.
		next, minValue = needs.list[0], 0
	}
	state.invalidateChangedAddrs()
	d := task.buildDelivery(needs, next, minValue)
	d.TimeLimit, d.KeyLimit = state.getChunkTime(), state.keyLimit
	task.inFlight, state.wasSentBeforeLookup = &d, !state.maySend()
	p.env.peers.updateBounds(state)
	return d.Chunk, true
}

func (state *peerState) getChunkTime() time.Duration {
	minTime := max(2*state.Latency(), minChunkLatencies*state.env.table.GetMeanLatency(), state.env.computeLinkTime(minChunkRecords))
	return max(state.env.periods.chunk, min(minTime, state.env.periods.maxPacing))
}

func (task *Task) buildDelivery(needs peerNeeds, next need, minValue scheduler.Value) delivery {
	env := task.state.env
	state := task.state
	switch next.content {
	case contentDue:
		if state.keyLimit > 0 && next.recordCount > float64(state.keyLimit) {
			// The oldest records go first, because the visit may end before the others.
			cutoff := needs.DueSentAfter.Add(env.periods.establish)
			needs.Due = needs.Due.Intersect(state.ledger.Select(func(e ledger.Entry) bool { return e.SentAfter < cutoff }))
		}
		return env.buildDueDelivery(needs.Difference)
	case contentEmptied:
		return state.buildEmptiedDelivery()
	case contentLane:
		return state.buildLaneDelivery(maxLaneChunkSize)
	case contentAddrs:
		return env.newDelivery(contentAddrs, scheduler.Chunk{Positions: keyspace.Range{First: task.queried, Last: task.queried}.Set(), KeyPositions: []keyspace.Position{task.queried}})
	}
	positions := keyspace.FullRange().Set()
	if !task.wasLastChunkEmpty {
		positions = state.selectAbsentPositions(needs, next, minValue)
	}
	d := env.buildAbsentDelivery(needs.Difference, positions)
	// The chunk counts as delivered, so peers that lack the same keys send different ones.
	state.setDeficit(state.deficit.Subtract(d.Positions))
	d.isWholeNeed, d.hasAllNewKeys = positions.IsFull(), needs.newPositions.Subtract(positions).IsEmpty()
	if released := env.backlog.Released(); !d.isWholeNeed {
		task.session.ScaleRecordCount(released.EstimateCount(d.Positions) / max(1, released.EstimateCount(needs.GetAbsentPositions())))
	}
	if d.newRecords = state.newRecords; state.isReplacement(d.all) {
		// Records that have expired keep their slot.
		d.repaired = d.all.Subtract(state.ledger.Select(func(e ledger.Entry) bool { return e.Sequence > 0 && !e.RenewsByAge }))
	}
	return d
}

// selectAbsentPositions returns the positions with the highest values, down to minValue, that the peer takes in one chunk.
func (state *peerState) selectAbsentPositions(needs peerNeeds, next need, minValue scheduler.Value) keyspace.Set {
	highest, chunkSize := needs.values.Highest, float64(state.keyLimit)
	switch {
	case next.work.Kind == scheduler.NewKeys:
	case highest == 0:
		return keyspace.FullRange().Set()
	case next.recordCount <= cmp.Or(chunkSize, 1):
	case chunkSize == 0:
		// The chunk may end anywhere.
		minValue = max(minValue, scheduler.CarriedShare*highest)
	default:
		// Where the peer lacks only the new keys, a chunk covers more positions.
		keyCount := state.getRepairedKeys().EstimateCount(needs.GetAbsentPositions())
		return needs.values.SelectHighest(min(minValue, highest), keyCount*chunkSize/next.recordCount)
	}
	if minValue <= scheduler.ValueExtraReplica {
		return keyspace.FullRange().Set()
	}
	if next.work.Kind != scheduler.NewKeys {
		minValue = min(minValue, highest)
	}
	positions := needs.values.SelectHighest(minValue, math.Inf(1))
	if minValue <= scheduler.ValueNewKey || next.work.Kind == scheduler.NewKeys {
		positions = positions.Union(needs.newPositions)
	}
	if !state.env.backlog.Released().MayHaveKeys(needs.GetAbsentPositions().Subtract(positions), 0) {
		// No later chunk would cover the rest, where a batch peer may have removed keys.
		return keyspace.FullRange().Set()
	}
	return positions
}

// FinishChunk reports how the chunk of task ended, and what the peer acknowledged.
func (p *Planner) FinishChunk(task *Task, progress scheduler.Progress, result Result) {
	state, d := task.state, task.inFlight
	task.inFlight, task.wasLastChunkEmpty = nil, progress.RecordCount == 0
	if result == ResultComplete {
		state.canPrune = progress.CanPrune
	} else if d.content == contentEmptied {
		progress.Positions = keyspace.Set{}
	}
	state.acknowledge(d, progress)
	task.recordPrune(d, progress, result)
	state.recordHashRejections(progress.HashRejections)
	isComplete, elapsed := progress.Positions == d.Positions, p.env.clock.Since(d.startedAt)
	if progress.RecordCount > 0 || progress.IsReconciled || d.content == contentAddrs && isComplete {
		state.addrsDigest = d.addrsDigest
		state.RecordAddrsSent(d.sentAfter)
	}
	if d.content == contentAbsent && state.newSince != 0 {
		// updateQueuedRecords credits the records that a release has counted.
		p.env.queue.NewKeyPace.Credit(max(0, float64(progress.RecordCount)-d.newRecords))
	}
	switch {
	case d.content == contentAbsent && d.hasAllNewKeys && isComplete && (d.isWholeNeed || state.newSince != 0):
		// Whatever new keys the peer lacks now were released during the chunk.
		state.newSince, state.newRecords, task.hasSentNewKeys = 0, max(0, state.newRecords-d.newRecords), true
		if d.isWholeNeed {
			state.absentSince = 0
		}
		if d.isWholeNeed && p.env.table.Audits.IsAuditUrgent(state.Peer) {
			state.nextProbe = p.env.probes.Now()
		}
	case d.content == contentAbsent:
		state.newRecords = max(0, state.newRecords-float64(progress.RecordCount))
	case d.content == contentLane && d.isWholeNeed && isComplete:
		state.prioritySince = 0
	}
	p.env.queue.RecordChunk(task.session, elapsed)
	if result == ResultLocalFailure || task.isCancelled {
		return
	}
	hasFailed := result == ResultPeerFailure
	// The time of a comparison says nothing about that of a record.
	isPlain := !progress.IsReconciled && !progress.IsPruned
	if isPlain {
		state.keyLimit = state.keyLimit.Update(progress.RecordCount, elapsed, d.TimeLimit, hasFailed)
	}
	if isPlain && !hasFailed {
		state.rate = p.env.estimator.UpdatePeerRate(state.rate, d.estimatorState, progress.RecordCount, elapsed, d.TimeLimit)
		sample := capacity.ChunkSample{Start: d.estimatorState, RecordCount: progress.RecordCount, Elapsed: elapsed, TimeLimit: d.TimeLimit, IsComplete: isComplete}
		state.limit = p.env.estimator.UpdatePeerLimit(state.limit, state.rate, sample, p.env.clock.Wall())
	}
	p.env.table.RecordChunk(state.Peer, hasFailed, progress.RecordCount > 0 && !progress.Positions.IsEmpty())
}

// sweepChunk applies a slot to a chunk in flight. One that predates a remove is
// cancelled, because the removed key may still be in the buffers of its stream.
func (p *Planner) sweepChunk(task *Task, positions keyspace.Set, cutoff clock.Wall) {
	d := task.inFlight
	if d.sentAfter < cutoff {
		d.swept = d.swept.Union(positions)
	}
	if d.sequence < p.env.removes.GetLatest() && !d.Positions.Intersect(positions).IsEmpty() {
		p.dispatch.cancelTask(task)
	}
}

// isReplacement reports whether positions, which state lacks, are findable without it. A first announcement is not, and the slots spread its renewal.
func (state *peerState) isReplacement(positions keyspace.Set) bool {
	position, isFound := state.env.backlog.Established().FindPosition(positions, 0, state.Position())
	if !isFound {
		return false
	}
	holderCount := 0
	for _, closest := range state.env.table.FindClosest(position, keyspace.ReplicaCount) {
		if state.env.peers.get(closest).ledger.FindEntry(position).Sequence > 0 {
			holderCount++
		}
	}
	return holderCount >= keyspace.FindableCount
}
