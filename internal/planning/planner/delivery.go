package planner

import (
	"math"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// maxLaneChunkSize bounds the lane keys that one chunk lists.
const maxLaneChunkSize = 1024

// delivery is a chunk, and what its acknowledgement means for the ledger.
type delivery struct {
	scheduler.Chunk
	content content
	// all is the positions of which every released key is sent. Elsewhere only the new ones are.
	all keyspace.Set
	// released covers Positions and has their watermarks.
	released []ledger.Selection
	// swept is the positions whose slot came too long after sentAfter.
	swept keyspace.Set
	// emptied is the positions of a contentEmptied that have no released key.
	emptied keyspace.Set
	// repaired is the part of all at which the peer replaces a holder. Its records there renew by age.
	repaired keyspace.Set
	// isWholeNeed is set if the peer needed nothing else of this content.
	isWholeNeed bool
	// hasAllNewKeys is set if the chunk covers peerNeeds.newPositions.
	hasAllNewKeys bool

	// These are the values at the start of the chunk.
	estimatorState         capacity.ChunkStart
	startedAt              clock.Instant
	sentAfter              clock.Wall
	sequence, laneRevision ledger.Sequence
	addrsDigest            uint64
	newRecords             float64
}

func (env *environment) newDelivery(content content, chunk scheduler.Chunk) delivery {
	return delivery{
		Chunk: chunk, content: content, estimatorState: env.estimator.StartChunk(), startedAt: env.clock.Now(), sentAfter: env.clock.Wall(),
		sequence: env.backlog.Sequence(), laneRevision: env.lane.Revision(), addrsDigest: env.addrsDigest,
	}
}

// selectReleased returns the released keys among those that the Positions and After of selections describe.
func (d *delivery) selectReleased(selections ...ledger.Selection) (selected []ledger.Selection) {
	for _, selection := range selections {
		for _, released := range d.released {
			if positions := selection.Positions.Intersect(released.Positions); !positions.IsEmpty() && released.UpTo > selection.After {
				selected = append(selected, ledger.Selection{Positions: positions, After: selection.After, UpTo: released.UpTo})
			}
		}
	}
	return selected
}

// buildAbsentDelivery returns the released keys in positions that a peer lacks.
func (env *environment) buildAbsentDelivery(difference ledger.Difference, positions keyspace.Set) delivery {
	d := env.newDelivery(contentAbsent, scheduler.Chunk{Positions: difference.GetAbsentPositions().Intersect(positions)})
	d.all, d.released = difference.Missing.Intersect(positions), env.backlog.SelectReleased(d.Positions)
	d.Selections = append(d.selectReleased(ledger.Selection{Positions: d.all}), d.selectReleased(difference.New...)...)
	return d
}

// buildDueDelivery returns the renewal of a peer's due records.
func (env *environment) buildDueDelivery(difference ledger.Difference) delivery {
	d := env.newDelivery(contentDue, scheduler.Chunk{Positions: difference.Due})
	d.all, d.released = difference.Due, env.backlog.SelectReleased(difference.Due)
	d.Selections, d.Changes = d.selectReleased(ledger.Selection{Positions: d.all}), d.selectReleased(difference.New...)
	// A digest covers all saved keys, and its reconciliation would send the held or expired ones without a bound.
	heldRecords := env.countRecords(int64(env.backlog.Held().EstimateCount(difference.Due)))
	d.MayRenew = releasesPerWindow*heldRecords <= env.getReleaseWindow() && difference.DueSentAfter > env.getHolderExpiry(0)
	d.NeedsPrune = env.mayHaveRemovedKeys(difference.DueSentAfter)
	return d
}

// buildLaneDelivery returns the first maxKeyCount lane keys that state needs.
func (state *peerState) buildLaneDelivery(maxKeyCount int) delivery {
	holder := state.getHolder()
	d := state.env.newDelivery(contentLane, scheduler.Chunk{Positions: holder.Assignment, KeyPositions: state.env.lane.ListNeeded(holder, maxKeyCount)})
	if d.isWholeNeed = len(d.KeyPositions) < maxKeyCount; !d.isWholeNeed {
		d.Positions = d.Positions.Intersect(keyspace.Range{Last: d.KeyPositions[maxKeyCount-1]}.Set())
	}
	return d
}

// listDeliveries returns a delivery for each content that state needs, with only its first lane key.
func (state *peerState) listDeliveries(difference ledger.Difference) (deliveries []delivery) {
	if difference.HasAbsentKeys() {
		deliveries = append(deliveries, state.env.buildAbsentDelivery(difference, keyspace.FullRange().Set()))
	}
	if !difference.Due.IsEmpty() {
		deliveries = append(deliveries, state.env.buildDueDelivery(difference))
	}
	if d := state.buildLaneDelivery(1); len(d.KeyPositions) > 0 {
		deliveries = append(deliveries, d)
	}
	if d := state.buildEmptiedDelivery(); !d.Positions.IsEmpty() {
		deliveries = append(deliveries, d)
	}
	return deliveries
}

// acknowledge enters the progress of d into the ledger or the receipts of state.
func (state *peerState) acknowledge(d *delivery, progress scheduler.Progress) {
	if d.content == contentLane {
		state.receipts.Acknowledge(progress.Positions, d.laneRevision)
		return
	}
	state.excludeFromAuditBaseline(d.all.Intersect(progress.Positions))
	if d.content == contentEmptied {
		state.ledger.Forget(d.emptied.Intersect(progress.Positions))
		state.skippedRanges.Add(d.Positions, state.env.removes.GetLatest())
	}
	for _, released := range d.released {
		positions := released.Positions
		if released.UpTo > 0 {
			// Elsewhere the peer lacks nothing, and gets the keys as new ones once they are released.
			positions = positions.Intersect(progress.Positions)
		}
		state.ledger.AcknowledgeNew(positions, released.UpTo, d.sentAfter)
		positions = positions.Intersect(d.all)
		state.markUnpruned(d, positions)
		if d.content == contentDue {
			state.ledger.AcknowledgeRenewal(positions, released.UpTo, d.sentAfter)
			continue
		}
		state.ledger.AcknowledgeAll(positions, released.UpTo, d.sentAfter)
		state.ledger.RenewByAge(positions.Intersect(d.repaired))
	}
	state.excludeFromAuditBaseline(keyspace.Set{})
	state.recordExtraReplicaPositions(d.all.Intersect(progress.Positions))
	if d.content == contentAbsent || progress.IsReconciled || progress.IsPruned {
		state.skippedRanges.Add(d.all, state.env.removes.GetLatest())
	}
	state.ledger.MarkDue(d.swept.Intersect(d.all), math.MaxInt64)
	state.compactLedger()
}
