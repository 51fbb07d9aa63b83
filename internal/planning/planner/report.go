package planner

import (
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// Report is the planner's state for stats.
type Report struct {
	Online                 bool
	EstimatedSize          int
	LivePeers, FailedPeers int
	// Churn is the share of peers that leave per interval.
	Churn          float64
	ProbePeriod    time.Duration
	SweepPosition  float64
	BacklogPeers   int
	BacklogRecords int64
	BacklogAge     time.Duration
	// AuditFailureRate is the recent share of acknowledged records that their peers no longer had.
	AuditFailureRate float64
	// IsCoverageUnknown is set if the dials hardly suffice for a plain sweep, so that changes go unseen for hours.
	IsCoverageUnknown bool
	// IsPartitioned is set if the node reaches only a small part of the peers that replies name.
	IsPartitioned bool
	// IsLate is set if over a quarter of some region's peers have needed records for half of the grace.
	IsLate bool
	// IsBacklogOld is set if held keys, or over capacity.MaxLateShare of the live peers, have waited for half of the grace,
	// or that share of the keys for capacity.ComputeMaxNewKeyWait. It leaves out the peers that others stand in for.
	IsBacklogOld bool
	Policy       capacity.Policy
	Regions      []RegionReport
}

// KeyReport is what the ledger shows of one key.
type KeyReport struct {
	Holders  []Holder
	Findable bool
	// ClosestCount is the number of closest peers among which Holders are.
	ClosestCount int
	Region       keyspace.Prefix
	NextSlot     time.Time
	// AnnounceAt estimates when a key that is not findable will be. It is zero if the node cannot tell.
	AnnounceAt time.Time
	// NeedsPoll is set if the report has scheduled visits.
	NeedsPoll bool
}

// Holder is a peer that acknowledged an unexpired record.
type Holder struct {
	ID        peer.ID
	SentAfter time.Time
	// RejectedHashes is the multihash codes whose keys the peer lacks nevertheless. The receiver does not modify it.
	RejectedHashes []uint64
}

// GetLoad returns what admission needs, in constant time. The caller adds the record size and the bandwidth limit.
func (p *Planner) GetLoad() capacity.Load {
	return capacity.Load{
		Model: capacity.Model{
			Interval: p.env.config.Interval, Grace: p.env.config.Grace, PeerCount: p.env.monitor.CountExpectedPeers(), HolderCount: p.env.policy.HolderCount,
			Turnover: p.env.convertChurn(p.env.probes.MeasureTurnover()), SteadyTurnover: p.env.convertChurn(p.env.probes.MeasureSteadyTurnover()),
			IsTurnoverUnknown: !p.env.probes.HasSteadyTurnover(), AllowsReducedHolders: p.env.policy.AllowsReducedHolders,
			Link: p.env.estimator.GetMeasurement(), MaxSessions: p.env.limits.MaxSessions, PeerSpeeds: p.confirmedSpeeds,
		},
		KeyCount:               p.env.backlog.Saved().GetTotal(),
		NetworkSize:            max(p.env.table.Exploration.EstimateSize(), len(p.env.table.Live())),
		NewRecords:             p.env.countNewRecords(),
		FreePriorityQueueSlots: p.env.countFreePriorityQueueSlots(),
		IsSessionLimited:       p.env.policy.IsSessionLimited,
		IsOffline:              p.env.clock.Since(p.dispatch.onlineAt) > p.env.periods.survey,
	}
}

// convertChurn converts a share of peers per churn period into one per interval.
func (env *environment) convertChurn(share float64) float64 {
	return share * float64(env.config.Interval) / float64(env.periods.churn)
}

// BuildReport returns the current state in time linear in the number of peers.
func (p *Planner) BuildReport() Report { return p.BuildReportInSteps(func() {}) }

// BuildReportInSteps is BuildReport, but calls yield after every regionsPerStep regions. yield may apply events.
func (p *Planner) BuildReportInSteps(yield func()) Report {
	const regionsPerStep = 8
	report := Report{
		Online:           p.IsOnline(),
		EstimatedSize:    p.env.table.Exploration.EstimateSize(),
		LivePeers:        len(p.env.table.Live()),
		Churn:            p.env.convertChurn(p.env.probes.MeasureChurn()),
		ProbePeriod:      p.env.probes.Period(),
		SweepPosition:    p.env.sweep.GetProgress(p.env.clock.Wall()),
		BacklogAge:       max(0, p.env.clock.Since(p.env.backlog.FindOldest(keyspace.Prefix{}))),
		AuditFailureRate: p.env.table.Audits.GetAuditFailureRate(),
		IsPartitioned:    p.IsPartitioned(p.env.selfPosition),
		Policy:           p.env.policy,
	}
	report.IsCoverageUnknown = p.env.limits.DialRate*p.env.periods.churn.Seconds() < minObservingDials*float64(report.LivePeers)
	backlogRecords := p.env.countRecords(p.env.backlog.Held().GetTotal())
	if report.LivePeers == 0 {
		backlogRecords = p.env.countRecords(p.env.backlog.Saved().GetTotal())
	}
	report.IsBacklogOld = report.BacklogAge > p.env.config.Grace/2
	candidateCount, lateHolderCount, lateNewRecords, maxNewKeyWait := 0, 0, 0.0, capacity.ComputeMaxNewKeyWait(p.env.config.Grace)
	if report.BacklogAge > maxNewKeyWait {
		lateNewRecords = backlogRecords
	}
	for start := uint64(0); start < 1<<keyspace.PositionBits; {
		region := p.env.findRegion(keyspace.Position(start))
		for uint64(region.Start) < start {
			// An event has merged the region with one that is in the report.
			region = keyspace.NewPrefix(keyspace.Position(start), region.Length+1)
		}
		liveCount, lateCount, overdueCount := 0, 0, 0
		for _, known := range p.env.table.ListPeers(region) {
			switch known.Status() {
			case peertable.Failed:
				report.FailedPeers++
			case peertable.Live:
				state := p.env.peers.get(known)
				recordCount, age := state.measureBacklog()
				if state.newSince != 0 && p.env.clock.Since(state.newSince) > maxNewKeyWait {
					lateNewRecords += float64(state.queuedRecords)
				}
				if recordCount > 0 || p.env.backlog.Held().GetTotal() > 0 && p.env.backlog.Held().MayHaveKeys(p.env.table.GetAssignment(known), 0) {
					report.BacklogPeers++
				}
				if age > p.env.config.Grace/2 {
					if lateCount++; known.IsReliable() {
						lateHolderCount++
					}
				}
				if liveCount++; age > p.env.config.Grace {
					overdueCount++
				}
				backlogRecords, report.BacklogAge = backlogRecords+recordCount, max(report.BacklogAge, age)
			default:
				candidateCount++
			}
		}
		report.IsLate = report.IsLate || 4*lateCount > liveCount
		start = uint64(region.Range().Last) + 1
		region, isInScope := region.Intersect(p.env.config.Scope)
		if !isInScope {
			continue
		}
		if report.Regions = append(report.Regions, p.coverage.buildRegionReport(region, liveCount, overdueCount)); len(report.Regions)%regionsPerStep == 0 {
			yield()
		}
	}
	for _, region := range report.Regions {
		lateNewRecords += region.LateKeys * p.env.countRecords(1)
	}
	report.BacklogRecords = int64(backlogRecords)
	report.IsBacklogOld = report.IsBacklogOld || float64(lateHolderCount) > capacity.MaxLateShare*float64(report.LivePeers) ||
		lateNewRecords > capacity.MaxLateShare*p.env.countRecords(p.env.backlog.Saved().GetTotal())
	if candidateCount == 0 && p.env.config.Scope.Length == 0 || report.EstimatedSize == 0 {
		// Every peer that was ever named has been visited, so the count is better than the estimate.
		report.EstimatedSize = report.LivePeers
	}
	return report
}

// owedRecords summarizes the last ledger.Difference of a peer, so that a report need not compare every ledger.
type owedRecords struct {
	missingCount, dueCount float64
	dueSentAfter           clock.Wall
}

func (env *environment) countOwedRecords(difference ledger.Difference) owedRecords {
	released := env.backlog.Released()
	return owedRecords{released.EstimateCount(difference.Missing), released.EstimateCount(difference.Due), difference.DueSentAfter}
}

// measureBacklog returns about how many records of released keys a live peer needs, and for how long it has needed the oldest.
func (state *peerState) measureBacklog() (recordCount float64, age time.Duration) {
	if state.absentSince == 0 && state.dueSince == 0 {
		return 0, 0
	}
	released, owed := state.env.backlog.Released(), state.owed
	for _, since := range []clock.Instant{state.absentSince, state.dueSince} {
		if since != 0 {
			age = max(age, state.env.clock.Since(since))
		}
	}
	if state.absentSince == 0 {
		// An early renewal is not late.
		age = min(age, max(0, state.env.clock.Wall().Sub(owed.dueSentAfter)-state.env.config.Interval))
	}
	// A 16-bit prefix with held keys counts a released one if it may have any, as each may after a restart.
	realShare := min(1, float64(state.env.backlog.Saved().GetTotal()-state.env.backlog.Held().GetTotal())/float64(max(1, released.GetTotal())))
	return max(1, max(realShare*owed.missingCount, state.newRecords)+realShare*owed.dueCount), age
}

// BuildKeyReport returns what the ledger shows of the key at position that was saved by the commit sequence.
// If the result depends on unverified failures or on unknown peers, it schedules the visits that decide it.
func (p *Planner) BuildKeyReport(position keyspace.Position, sequence ledger.Sequence) KeyReport {
	report := KeyReport{Region: p.env.findRegion(position), NextSlot: p.env.clock.ConvertToTime(p.env.sweep.FindNextSlot(position))}
	neighbors, pacedUntil := p.env.table.FindNeighbors(position, false), p.env.clock.Now()
	report.ClosestCount = len(neighbors.Closest)
	isLookedUp := neighbors.IsCoveredByReply(position)
	// expectedCount is the peers that are expected to acknowledge the key soon.
	expectedCount := 0
	for _, holder := range neighbors.Closest {
		state := p.env.peers.get(holder)
		e := state.ledger.FindEntry(position)
		if e.Sequence < sequence {
			if e = p.env.lane.FindReceipt(state.receipts, position, sequence); state.wasSentBeforeLookup && !isLookedUp {
				e = ledger.Entry{}
			}
		}
		if !e.Positions.IsEmpty() && e.SentAfter > p.env.getHolderExpiry(sequence) && holder.KeepsRecords() {
			report.Holders = append(report.Holders, Holder{holder.Info().ID, p.env.clock.ConvertToTime(e.SentAfter), state.rejectedHashes})
		} else {
			pacedUntil = max(pacedUntil, state.newKeyPacer.NotBefore())
			if holder.KeepsRecords() && !holder.IsStalled() {
				expectedCount++
			}
		}
	}
	// Near an established key a candidate is one newcomer. Near a new key it may be the first of many closer peers.
	isEstablished := sequence <= p.env.backlog.Established().GetLatest(position.Prefix16())
	report.Findable = neighbors.IsFindable(len(report.Holders)) && (isEstablished || p.lookups.hasConverged(neighbors))
	hasKey := func(failed *peertable.Peer) bool {
		return p.env.peers.get(failed).ledger.FindEntry(position).Sequence >= sequence
	}
	lackingPeers := slices.DeleteFunc(p.env.monitor.ListUnconfirmed(neighbors.Failed), hasKey)
	// If those peers are up, each takes the rank of a holder.
	report.Findable = report.Findable && (len(lackingPeers) == 0 || len(report.Holders)-len(lackingPeers) >= keyspace.FindableCount)
	isCounted := func(failed *peertable.Peer) bool { return hasKey(failed) || slices.Contains(neighbors.Closest, failed) }
	unverified := slices.DeleteFunc(p.env.monitor.Verifier().ListUnverified(neighbors.Failed, sequence, isEstablished), isCounted)
	p.env.monitor.Verifier().Watch(unverified)
	if keyspace.IsFindable(len(report.Holders), report.ClosestCount) && !neighbors.IsFindableAfterReturns(len(report.Holders), len(unverified)) {
		report.Findable = false
		report.NeedsPoll = !neighbors.IsFindableAfterReturns(len(report.Holders)+expectedCount, len(unverified)) && p.verifyFailures(unverified)
	}
	if report.Findable && sequence > p.lookups.restoredSequence && p.lookups.needsLookup(position, neighbors) {
		report.Findable, report.NeedsPoll = false, p.lookups.requestLookup(position)
	}
	if rate := p.env.estimator.GetRate(); !report.Findable && p.IsOnline() && rate > 0 && !neighbors.IsPartitioned() {
		dialSeconds := float64(p.env.queue.CountWaiting(scheduler.NewKeys)+p.env.queue.CountWaiting(scheduler.Discovery)) / p.env.limits.DialRate
		drainTime := clock.Scale(time.Second, max(p.env.countNewRecords()/rate, dialSeconds))
		report.AnnounceAt = p.env.clock.ConvertToTime(p.env.clock.Wall().Add(max(drainTime, pacedUntil.Sub(p.env.clock.Now()))))
	}
	return report
}

// IsPartitioned reports whether the node reaches only a small part of the peers around position.
func (p *Planner) IsPartitioned(position keyspace.Position) bool {
	return p.env.table.FindNeighbors(position, false).IsPartitioned()
}

// ListClosestPeers returns the live peers closest to position.
func (p *Planner) ListClosestPeers(position keyspace.Position) (peers []peer.AddrInfo) {
	for _, closest := range p.env.table.FindClosest(position, keyspace.ReplicaCount) {
		peers = append(peers, closest.Info())
	}
	return peers
}
