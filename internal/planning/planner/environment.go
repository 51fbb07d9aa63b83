package planner

import (
	"math/rand/v2"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/linkmonitor"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// environment is the state of a Planner on which the needs of a peer depend.
type environment struct {
	config  Config
	periods periods
	// selfPosition is that of Config.GetHomeKey. hasAnchors tells whether that is the node's own ID.
	selfPosition keyspace.Position
	hasAnchors   bool
	random       *rand.Rand
	clock        *clock.Clock
	limits       Limits
	// addrsDigest identifies the addresses that records carry. It is 0 if there are none.
	addrsDigest uint64
	// faultEndedAt is the start of the node, or the end of its last pause or outage.
	faultEndedAt clock.Instant

	table   *peertable.Table
	monitor *linkmonitor.Monitor
	probes  *peertable.ProbeSchedule
	peers   peerStates
	sweep   *ledger.SweepCursor

	backlog  *backlog.Backlog
	lane     backlog.PriorityLane
	removes  backlog.RemoveLog
	repeated repeatedKeys
	// lastRemove is no earlier than the last remove, or 0.
	lastRemove clock.Wall
	// presumeUntil is the end of the audits for presumption, or 0.
	presumption  Presumption
	presumeUntil clock.Instant

	queue      *scheduler.Queue
	estimator  *capacity.Estimator
	policy     capacity.Policy
	peerSpeeds capacity.PeerSpeeds

	// queuedRecords and floorRecords are the sums of the peers' queuedRecords and floor.recordCount.
	queuedRecords int64
	floorRecords  float64
	// staleValues holds the peers with isValueStale.
	staleValues   []*peerState
	deficitBuffer []*scheduler.Deficit
	// cost is the work since the last Poll, in the unit of maxPollCost.
	cost int
}

func (env *environment) findRegion(position keyspace.Position) keyspace.Prefix {
	return env.table.Live().FindRegion(position)
}

// countRecords returns the records that keyCount keys need.
func (env *environment) countRecords(keyCount int64) float64 {
	holderCount := env.policy.CountAssignedPeers()
	if liveCount := len(env.table.Live()); liveCount > 0 && !env.table.HasPendingHolder(keyspace.Prefix{}) {
		holderCount = min(holderCount, liveCount)
	}
	return float64(keyCount) * float64(holderCount)
}

// countNewRecords returns the records that wait for their first delivery.
func (env *environment) countNewRecords() float64 {
	return env.countRecords(env.backlog.Held().GetTotal()) + float64(env.queuedRecords)
}

// drawFactor returns a uniform random number between low and high.
func (env *environment) drawFactor(low, high float64) float64 {
	return low + (high-low)*env.random.Float64()
}

// getExpiry returns the send time before which a record has expired.
func (env *environment) getExpiry() clock.Wall { return env.clock.Wall().Add(-env.config.RecordTTL) }

// getRenewalLead returns for how long before the age of one interval a record is renewed by a visit that happens anyway.
func (env *environment) getRenewalLead() time.Duration {
	if !env.policy.IsSessionLimited {
		return 0
	}
	return clock.Scale(env.periods.churn, min(0.5, 1.5/env.policy.VisitBudget))
}

// computeLinkTime returns the time that the link needs for recordCount records, up to one interval, or 0 without a known limit.
func (env *environment) computeLinkTime(recordCount float64) time.Duration {
	linkRate := env.estimator.GetLinkLimit()
	if linkRate == 0 {
		return 0
	}
	return clock.Scale(time.Second, min(recordCount/linkRate, env.config.Interval.Seconds()))
}
