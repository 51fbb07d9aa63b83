package planner

import (
	"math"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/peertable"
)

// Coverage is estimated from totalCoverageSamples positions, and from at least minCoverageSamples in each region.
// Above maxFullySampledPeers live peers a region has fewer, down to one.
const (
	totalCoverageSamples = 256
	minCoverageSamples   = 4
	maxFullySampledPeers = 4096
)

// minObservingDials is the dials per peer and churn period below which all of them go to lookups and records.
const minObservingDials = 3.3

// coverageEstimator estimates the findable share of the keys from the ledgers.
type coverageEstimator struct{ env *environment }

// RegionReport is the state of one region.
type RegionReport struct {
	Prefix keyspace.Prefix
	Peers  int
	Keys   int64
	// Coverage is the estimated share of Keys that is findable.
	Coverage float64
	// LostKeys estimates the established keys that are not, and LateKeys those that a holder got over capacity.ComputeMaxNewKeyWait ago.
	LostKeys, LateKeys float64
	Age                time.Duration
	NextSlot           time.Time
	Overdue            bool
}

func (c coverageEstimator) buildRegionReport(region keyspace.Prefix, liveCount, overdueCount int) RegionReport {
	savedCount, released := c.env.backlog.Saved().EstimatePrefixCount(region), c.env.backlog.Released()
	report := RegionReport{Prefix: region, Peers: liveCount, Keys: int64(savedCount), Coverage: 1, NextSlot: c.env.clock.ConvertToTime(c.env.sweep.FindNextSlot(region.Start))}
	report.Overdue = 4*overdueCount > report.Peers || report.Peers > 0 && c.env.clock.Since(c.env.backlog.FindOldest(region)) > c.env.config.Grace
	if savedCount == 0 {
		return report
	}
	releasedCount := savedCount - c.env.backlog.Held().EstimatePrefixCount(region)
	if report.Coverage = 0; releasedCount <= 0 {
		return report
	}
	minSampleCount := max(1, minCoverageSamples*maxFullySampledPeers/max(maxFullySampledPeers, len(c.env.table.Live())))
	sampleCount := max(minSampleCount, int(totalCoverageSamples*savedCount/float64(c.env.backlog.Saved().GetTotal())))
	sequenceCoverage := 0.0
	for index := range sampleCount {
		quantile := (float64(index) + 0.5) / float64(sampleCount)
		sample := c.sampleCoverage(released.FindQuantile(region, quantile))
		report.Coverage += sample.findableShare
		report.LostKeys += sample.lostShare * releasedCount / float64(sampleCount)
		report.LateKeys += sample.lateShare * releasedCount / float64(sampleCount)
		report.Age = max(report.Age, sample.age)
		if releasedCount < savedCount {
			// Positions with many released keys are ahead of the others.
			sample = c.sampleCoverage(c.env.backlog.Saved().FindQuantile(region, quantile))
		}
		sequenceCoverage += sample.savedShare / float64(sampleCount)
	}
	// The counts of a region allow for skewed keys, and the sequences for transfers in progress. Both can only overstate.
	report.Coverage = min(report.Coverage*releasedCount/savedCount/float64(sampleCount), sequenceCoverage)
	return report
}

// coverageSample describes the released keys near one position.
type coverageSample struct {
	findableShare, lostShare, lateShare float64
	// savedShare is the findable share of all saved keys, if those arrive evenly over the keyspace.
	savedShare float64
	age        time.Duration
}

// SetUnroutable reports, before Finish, whether the failed task found no route to its peer.
func (p *Planner) SetUnroutable(task *Task, isUnroutable bool) {
	task.state.SetUnroutable(isUnroutable)
}

// sampleCoverage returns the worst of the samples with and without suspects, from which
// clients may get nothing, and with the peers to which only the node may have no route.
func (c coverageEstimator) sampleCoverage(position keyspace.Position) coverageSample {
	neighbors := c.env.table.FindNeighbors(position, false)
	sample := c.sampleNeighbors(position, neighbors)
	if neighbors.HasSuspect {
		other := c.sampleNeighbors(position, c.env.table.FindNeighbors(position, true))
		sample.findableShare, sample.savedShare = min(sample.findableShare, other.findableShare), min(sample.savedShare, other.savedShare)
		sample.lostShare = max(sample.lostShare, other.lostShare)
	}
	if len(neighbors.Unroutable) > 0 {
		// lostShare stays, because no keysweep.Limit names this cause.
		other := c.sampleNeighbors(position, neighbors.IncludeUnroutable(position))
		sample.findableShare, sample.savedShare = min(sample.findableShare, other.findableShare), min(sample.savedShare, other.savedShare)
	}
	return sample
}

// sampleNeighbors counts the holders of position by the ledger, and allows for the changes that the node has not seen yet.
func (c coverageEstimator) sampleNeighbors(position keyspace.Position, neighbors peertable.Neighbors) (sample coverageSample) {
	closest, released := neighbors.Closest, c.env.backlog.Released()
	// deliveredShares has, for each holder, the share of the released keys that it has.
	deliveredShares := make([]float64, 0, keyspace.ReplicaCount)
	// lackingCounts has, for each holder, the keys of the whole keyspace that arrived after its last ones.
	lackingCounts := make([]int64, 0, keyspace.ReplicaCount)
	unseen, lateCount := capacity.UnseenChurn{}, 0
	for _, holder := range closest {
		state := c.env.peers.get(holder)
		e := state.ledger.FindEntry(position)
		if e.Sequence == 0 || e.SentAfter <= c.env.getHolderExpiry(0) || !holder.KeepsRecords() {
			continue
		}
		share := 1.0
		if state.absentSince != 0 && released.MayHaveKeys(e.Positions, e.Sequence) {
			// Without an estimate, as after a restart, the sample's own 16-bit prefix decides.
			if state.newRecords > 0 {
				share = max(0, 1-state.newRecords/max(1, released.EstimateCount(c.env.table.GetAssignment(holder))))
			} else if e.Sequence < released.GetLatest(position.Prefix16()) {
				share = 0
			}
			if c.env.clock.Since(state.absentSince) > c.env.config.Grace {
				lateCount++
			}
		}
		deliveredShares, lackingCounts = append(deliveredShares, share), append(lackingCounts, 0)
		if c.env.backlog.Saved().MayHaveKeys(e.Positions, e.Sequence) {
			lackingCounts[len(lackingCounts)-1] = c.env.backlog.CountAddedAfter(e.Sequence)
		}
		unseen = unseen.Add(c.env.table.Forecast.EstimateUnseenChurn(holder))
		sample.age = max(sample.age, c.env.clock.Wall().Sub(e.SentAfter))
	}
	isEstablished := c.env.backlog.Established().GetCount(position.Prefix16()) > 0
	if sample.age > capacity.ComputeMaxNewKeyWait(c.env.config.Grace) {
		sample.lateShare = 1
	}
	if !neighbors.IsFindable(len(deliveredShares)) {
		if sample.age = 0; isEstablished {
			sample.lostShare = 1
		}
		return sample
	}
	marginCount := len(deliveredShares) - min(keyspace.FindableCount, len(closest))
	meanChance := 1.0
	hasRecentReply := slices.ContainsFunc(closest, func(holder *peertable.Peer) bool {
		return c.env.clock.Since(holder.LastAnswer()) < c.env.config.Grace/2
	})
	if len(c.env.table.Live()) > keyspace.ReplicaCount || c.env.policy.IsSessionLimited || !hasRecentReply {
		// In a smaller network only a newcomer costs a holder, and any reply reveals it. Long transfers bring none.
		for _, unreached := range neighbors.Unreached {
			unseen.Arrivals += c.env.table.Forecast.EstimateReturnChance(unreached, c.env.policy.AreDialsScarce)
		}
		if verifier := c.env.monitor.Verifier(); verifier.IsLinkUnstable() {
			// The link has failed lately, so these peers are probably up.
			for _, unverified := range verifier.ListUnverified(neighbors.Failed, 0, true) {
				if c.env.peers.get(unverified).ledger.FindEntry(position).Sequence < released.GetLatest(position.Prefix16()) {
					unseen.Arrivals++
				}
			}
		}
		meanChance = capacity.EstimateFindableChance(len(deliveredShares), marginCount, c.countExtraHolders(position, closest), unseen)
	}
	// Round so that a negligible risk reads as none.
	meanChance = math.Round(meanChance*1e4) / 1e4
	sample.lateShare *= 1 - meanChance
	keptShare := 1 - capacity.EstimateExpiredShare(c.env.table.Audits.GetAuditFailureRate())
	chance := keptShare * computeLowerQuantile(meanChance, len(c.env.table.Live()))
	slices.Sort(deliveredShares)
	sample.findableShare = chance * deliveredShares[marginCount]
	slices.Sort(lackingCounts)
	sample.savedShare = chance * max(0, 1-float64(lackingCounts[len(lackingCounts)-1-marginCount])/float64(c.env.backlog.Saved().GetTotal()))
	if lateCount > marginCount {
		sample.lostShare = 1 - keptShare*meanChance*deliveredShares[marginCount]
	} else if isEstablished {
		sample.lostShare = 1 - keptShare*meanChance
	}
	return sample
}

// countExtraHolders returns how many peers in a row, beyond closest, have all keys at position.
func (c coverageEstimator) countExtraHolders(position keyspace.Position, closest []*peertable.Peer) (extraCount int) {
	live := c.env.table.FindClosest(position, max(c.env.policy.HolderCount, len(closest)))
	if len(live) < len(closest) || !slices.Equal(live[:len(closest)], closest) {
		return 0
	}
	for _, extra := range live[len(closest):] {
		state := c.env.peers.get(extra)
		e := state.ledger.FindEntry(position)
		if e.Sequence < c.env.backlog.Released().GetLatest(position.Prefix16()) || e.SentAfter <= c.env.getHolderExpiry(0) || !extra.KeepsRecords() || extra.IsSuspect() {
			break
		}
		extraCount++
	}
	return extraCount
}

// computeLowerQuantile returns a share of the keys that is findable nine times in ten, if each is with meanChance.
// Keys with the same holders are lost together, so the share varies most where peerCount is small.
func computeLowerQuantile(meanChance float64, peerCount int) float64 {
	groupCount := max(1, float64(peerCount-keyspace.FindableCount)/(keyspace.ReplicaCount-keyspace.FindableCount))
	markovBound := 1 - 10*(1-meanChance)
	cantelliBound := meanChance - 3*math.Sqrt(meanChance*(1-meanChance)/groupCount)
	return max(0, markovBound, cantelliBound)
}
