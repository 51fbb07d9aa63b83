package planner

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// Task is one visit to a peer. The caller reports its progress in this order:
//
//  1. It looks for a saved key that matches one of Targets. If there is none and
//     QuerySelf is false, it calls Finish with ResultNoKeys and does not dial.
//  2. Admit, when the connection limits let the visit start.
//  3. ChooseAdjacentPrefix and Answer, with the reply to a query for that key.
//  4. PlanLastRecordCheck, and FinishLastRecordCheck if that has led to a query.
//  5. NextChunk and FinishChunk in turn, until there is no chunk or one fails.
//  6. Finish, always, also after a failure or a cancellation.
type Task struct {
	Peer peer.AddrInfo
	// Targets is the choices for the query key, best first.
	Targets []Target
	// QuerySelf makes the node's own peer ID the query key of last resort.
	QuerySelf bool
	// NeedsNearSelf asks for Reply.NearSelf.
	NeedsNearSelf bool
	// RecordCount estimates the records that the peer needs.
	RecordCount int

	state   *peerState
	session *scheduler.Session
	phase   phase
	// phaseStart is when the task entered phase.
	phaseStart  clock.Instant
	hasDialed   bool
	isCancelled bool
	// throttledUntil is the end of the last wait for the bandwidth limit.
	throttledUntil clock.Instant
	// needed is all that the peer needed at the start. Targets covers its keys.
	needed []delivery
	// auditsBaseline is set if an audit among Targets vouches for all of the peer's records.
	auditsBaseline bool
	// auditsPresumption is set if the audits among Targets are for a Presumption.
	auditsPresumption bool
	// isLookup is set if the query was requested for a key in lookupPrefix16.
	isLookup       bool
	lookupPrefix16 keyspace.Prefix16
	// lastRecords is the audits for the peer's last records among Targets.
	lastRecords []Target
	// needsSecondCheck is set during the check of PlanLastRecordCheck.
	needsSecondCheck bool
	// uncheckedRecord is the last record before a redial, until the check of PlanRedialCheck has been answered.
	uncheckedRecord *peertable.LastRecord
	// queried is the position of the query key.
	queried keyspace.Position
	// inFlight is the current chunk, or nil.
	inFlight *delivery
	// wasLastChunkEmpty makes the next chunk cover the whole need. Deficits rest on 16-bit prefix counts, so they can name positions without keys.
	wasLastChunkEmpty bool
	// hasSentNewKeys and hasSentPriorityKeys tell which of the peer's pacers the visit counts for.
	hasSentNewKeys, hasSentPriorityKeys bool
}

// IsCancelled reports whether the planner has ended a transfer, which is no failure of the peer.
func (task *Task) IsCancelled() bool { return task.isCancelled && task.phase == phaseTransfer }

type phase uint8

const (
	phaseUnadmitted phase = iota
	phaseQuery
	phaseTransfer
)

// Target selects a query key: the first key of Selection at or after From, wrapping around.
type Target struct {
	ledger.Selection
	From keyspace.Position
	// Audit is set if the peer should hold the key, and the query is to check that it does.
	Audit bool
}

// Reply is a peer's answer to a task's query.
type Reply struct {
	// Position is that of the query key.
	Position keyspace.Position
	Closer   []peer.AddrInfo
	// Adjacent is the reply to a second query, for a key in the prefix that ChooseAdjacentPrefix returned.
	Adjacent []peer.AddrInfo
	// NearSelf is the reply to a further query for the node's own peer ID, unless that was the query key.
	NearSelf []peer.AddrInfo
	// Audited is set if the key came from a target with Audit. HasRecord is then the result.
	Audited, HasRecord bool
	// IsKeyRejected is set if the peer refused the query key, which says nothing of its other records.
	IsKeyRejected bool
	// HasGateway is set if the node announces a gateway, and HasGatewayAddr if the record came with its address.
	HasGateway, HasGatewayAddr bool
	// ConnectionID is transport.Reply.ConnectionID.
	ConnectionID string
}

// Result is how a chunk or a task ended.
type Result uint8

const (
	// ResultComplete means that the peer answered, and acknowledged all that it was sent.
	ResultComplete Result = iota
	// ResultNoKeys means that no saved key matched a target.
	ResultNoKeys
	// ResultPeerFailure means that the dial, the query or the chunk failed or was cancelled.
	ResultPeerFailure
	// ResultLocalFailure means a failure through no fault of the peer.
	ResultLocalFailure
)
