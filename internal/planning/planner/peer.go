package planner

import (
	"iter"
	"math"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// peersPerStep is the peers that a long call handles between two calls of its yield function.
const peersPerStep = 512

// peerState is the delivery state of one peer of the table.
type peerState struct {
	*peertable.Peer
	env    *environment
	handle scheduler.Handle
	task   *Task
	// scheduledAt is when the peer's work was last queued.
	scheduledAt clock.Instant

	ledger ledger.Ledger
	// extraReplica is the positions that the peer last got while it was not among their closest peers.
	extraReplica  keyspace.Set
	receipts      backlog.Receipts
	skippedRanges backlog.SkippedRanges
	// wasSentBeforeLookup is set if the last chunk did not wait for candidates, so that receipts may cover keys far from the peer.
	wasSentBeforeLookup bool
	auditBaseline       AuditBaseline
	// baselineAuditedAt is the time of the last audit of auditBaseline, or of the last answer with an empty ledger.
	baselineAuditedAt clock.Instant
	presumed          presumedState
	// hasSkippedAudit is set if the last query was no audit, although it was to audit auditBaseline.
	hasSkippedAudit bool
	// rejectedHashes is the sorted multihash codes whose keys the peer lacks, although ledger and receipts cover them.
	rejectedHashes []uint64
	// canPrune is set for a batch peer. emptiedSince is when it began to need contentEmptied, or 0.
	canPrune     bool
	emptiedSince clock.Instant
	// unpruned is the positions that a batch peer has acknowledged without deleting their removed keys.
	unpruned keyspace.Set
	// addrsDigest is that of the node's addresses in the last record.
	addrsDigest uint64
	// isUnsaved is set if the next checkpoint includes the peer. isSavedAsLive is its status there.
	isUnsaved, isSavedAsLive bool
	// hasReportedNearSelf is set once the peer has answered a task with NeedsNearSelf.
	hasReportedNearSelf bool

	// These are when the peer began to need released keys, new ones among them, a renewal, lane keys and a probe, or 0.
	absentSince, newSince, dueSince, prioritySince, probeDueSince clock.Instant
	nextProbe                                                     peertable.ProbeTime
	// probeSkew lengthens or shortens the wait for a probe where the visit budget sets it, so that a region's probes do not stay together.
	probeSkew float64
	// laneRecords is the records that the peer needs for its lane keys.
	laneRecords float64
	// newRecords estimates the released keys that the peer has yet to get. queuedRecords is its part of environment.queuedRecords.
	newRecords    float64
	queuedRecords int64
	// deficit leaves out a chunk in flight. isValueStale is set if a neighbour's has changed since the peer was queued.
	deficit      scheduler.Deficit
	isValueStale bool
	floor        floorState
	owed         owedRecords

	// lastRetryCredit is when an answer last added to the retry budget.
	lastRetryCredit            clock.Instant
	newKeyPacer, priorityPacer scheduler.DialPacer
	keyLimit                   scheduler.KeyLimit
	rate                       capacity.PeerRate
	limit                      capacity.PeerLimit
}

// peerStates holds a peerState for each peer of the table.
type peerStates struct {
	env *environment
	// byIndex is nil at freeIndexes. The StateIndex of a peer is 1 + its index.
	byIndex []*peerState
	// ledgerBounds has, by index, a range that contains every position of the peer's ledger and of its chunk in flight.
	ledgerBounds []keyspace.Range
	freeIndexes  []int32
	unsaved      []*peerState
	passes       []peerPass
}

// peerPass calls visit for every peer and then finish, over several events if the peers are many.
type peerPass struct {
	nextIndex int
	visit     func(*peerState)
	finish    func()
}

func (s *peerStates) startPass(visit func(*peerState), finish func()) {
	s.passes = append(s.passes, peerPass{visit: visit, finish: finish})
}

// continuePasses runs the passes as far as maxPollCost allows.
func (s *peerStates) continuePasses() {
	const peersPerCostUnit = 8
	for len(s.passes) > 0 && s.env.cost < maxPollCost {
		pass := &s.passes[0]
		end := min(pass.nextIndex+peersPerCostUnit, len(s.byIndex))
		for _, state := range s.byIndex[pass.nextIndex:end] {
			if state != nil {
				pass.visit(state)
			}
		}
		if s.env.cost, pass.nextIndex = s.env.cost+1, end; end == len(s.byIndex) {
			pass.finish()
			s.passes = s.passes[1:]
		}
	}
}

// get returns the state of a peer, which it creates at the first call.
func (s *peerStates) get(peer *peertable.Peer) *peerState {
	if peer.StateIndex > 0 {
		return s.byIndex[peer.StateIndex-1]
	}
	if len(s.freeIndexes) == 0 {
		s.freeIndexes, s.byIndex = append(s.freeIndexes, int32(len(s.byIndex))), append(s.byIndex, nil)
		s.ledgerBounds = append(s.ledgerBounds, noPositions)
	}
	last := len(s.freeIndexes) - 1
	state := &peerState{Peer: peer, env: s.env, handle: scheduler.Handle{Index: s.freeIndexes[last], Position: peer.Position()}}
	peer.StateIndex, s.byIndex[state.handle.Index], s.freeIndexes = state.handle.Index+1, state, s.freeIndexes[:last]
	return state
}

func (s *peerStates) remove(state *peerState) {
	state.StateIndex, s.ledgerBounds[state.handle.Index] = 0, noPositions
	s.byIndex[state.handle.Index], s.freeIndexes = nil, append(s.freeIndexes, state.handle.Index)
	s.markUnsaved(state)
}

// noPositions overlaps no slot.
var noPositions = keyspace.Range{First: math.MaxUint32}

// updateBounds follows a change of the ledger of state, or the start of a chunk.
func (s *peerStates) updateBounds(state *peerState) {
	positions, bounds := state.ledger.GetPositions(), noPositions
	if state.task != nil && state.task.inFlight != nil {
		positions = positions.Union(state.task.inFlight.Positions)
	}
	if !positions.IsEmpty() {
		bounds = positions.Bounds().Range()
	}
	s.ledgerBounds[state.handle.Index] = bounds
}

// mayHaveRecords reports, without reading its ledger, whether peer may have records of positions.
func (s *peerStates) mayHaveRecords(peer *peertable.Peer, positions keyspace.Range) bool {
	if peer.StateIndex == 0 {
		return false
	}
	bounds := s.ledgerBounds[peer.StateIndex-1]
	return bounds.First <= positions.Last && positions.First <= bounds.Last
}

// listOverlapping yields the peers that may have records of positions, which must not be the whole keyspace.
func (s *peerStates) listOverlapping(positions keyspace.Range) iter.Seq[*peerState] {
	return func(yield func(*peerState) bool) {
		for index, bounds := range s.ledgerBounds {
			if bounds.First <= positions.Last && positions.First <= bounds.Last && !yield(s.byIndex[index]) {
				return
			}
		}
	}
}

// markUnsaved includes state in the next checkpoint.
func (s *peerStates) markUnsaved(state *peerState) {
	if !state.isUnsaved && (state.HasAnswered() || state.HasFailed()) {
		state.isUnsaved = true
		s.unsaved = append(s.unsaved, state)
	}
}

func (s *peerStates) all() iter.Seq[*peerState] { return s.listInSteps(func() {}) }

// listInSteps iterates over all peers, and calls endStep after every peersPerStep. That may add and remove peers.
func (s *peerStates) listInSteps(endStep func()) iter.Seq[*peerState] {
	return func(yield func(*peerState) bool) {
		for index := range len(s.byIndex) {
			if index%peersPerStep == peersPerStep-1 {
				endStep()
			}
			if state := s.byIndex[index]; state != nil && !yield(state) {
				return
			}
		}
	}
}

// getHolder returns what decides which lane keys state needs.
func (state *peerState) getHolder() backlog.Holder {
	return backlog.Holder{Assignment: state.env.table.GetAssignment(state.Peer), Ledger: state.ledger, SkippedRanges: state.skippedRanges, Receipts: &state.receipts}
}

// compactLedger bounds the ledger of state after a change, and schedules the peer again.
func (state *peerState) compactLedger() {
	for index, e := range state.ledger {
		// Entries merge only if their sequences are equal.
		if !state.env.backlog.Saved().MayHaveKeys(e.Positions, e.Sequence) {
			state.ledger[index].Sequence = state.env.backlog.Sequence()
		}
	}
	state.ledger.Compact(state.env.config.Grace / 3)
	state.env.peers.updateBounds(state)
	state.env.peers.markUnsaved(state)
	state.env.table.MarkChanged(state.Peer)
}
