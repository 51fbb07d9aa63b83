package capacity

import (
	"math"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// GracesPerChurnPeriod gives the unit of time for churn and visits, which is the default interval.
	GracesPerChurnPeriod = 11
	// ReferenceChurn is the share of peers that leave per churn period at 5% an hour.
	ReferenceChurn = 1.1
	// DefaultHolderCount is the replicas and one extra replica.
	DefaultHolderCount = keyspace.ReplicaCount + 1
	maxHolderCount     = keyspace.ReplicaCount + 3

	// maxFreeHolderCount applies without a known limit of the link. Between rare visits a quarter of the holders can leave unnoticed.
	maxFreeHolderCount = 32

	// Probes per peer and churn period: in a calm network, at ReferenceChurn, and at most.
	minProbeCount       = 14
	referenceProbeCount = 46
	maxProbeCount       = 4 * referenceProbeCount
	// visitsPerProbe allows for the repairs, renewals and retries that come with the probes.
	visitsPerProbe = 1.3
	// costlyProbeShare is the share of the link from which probes compete with transfers. A query has about the size of a record.
	costlyProbeShare = 0.1
	// minExtraReplicaChurn is the share of peers that leave between two visits from which a further extra replica is worth its records.
	minExtraReplicaChurn = 0.01
	// minReducedPeerCount is the peers from which a key may have ReducedHolderCount. Among fewer, all keys lose their holders together.
	minReducedPeerCount = 2 * keyspace.ReplicaCount
	// maxReducedSessionShare is the share of the connections that the visits for ReducedHolderCount may take.
	maxReducedSessionShare = 1.0 / 3
	// Churn is transient if young peers stay for under 6 h, and mature ones leave at under 1% an hour.
	minTransientYoungChurn  = 3.7
	maxTransientMatureChurn = 0.22
)

// CountProbes returns the probes per peer and churn period, in proportion to churn
// above ReferenceChurn. Below it they fall only with the cube root, because the
// first departures that slow probes reveal understate the churn that has begun.
func CountProbes(churn float64) float64 {
	ratio := churn / ReferenceChurn
	return min(max(referenceProbeCount*max(ratio, math.Cbrt(ratio)), minProbeCount), maxProbeCount)
}

// CountVisits returns the visits per peer and churn period that churn calls for, if keys have holderCount holders.
func CountVisits(churn float64, holderCount int) float64 {
	if holderCount == ReducedHolderCount {
		return reducedVisitsPerProbe * reducedProbeFactor * CountProbes(churn)
	}
	return visitsPerProbe * CountProbes(churn)
}

// UptimeChurn is the share of young and of mature peers that leave per churn period, and the share of peers that are mature.
type UptimeChurn struct{ Young, Mature, MatureShare float64 }

// isTransient reports whether young peers cause nearly all churn. A margin above 1 widens the thresholds.
func (u UptimeChurn) isTransient(margin float64) bool {
	return u.MatureShare > 0.5 && margin*u.Young > minTransientYoungChurn && u.Mature < margin*maxTransientMatureChurn
}

// Conditions is the input of ChoosePolicy. It has no key count, because visits must not grow with keys.
type Conditions struct {
	// Churn is the share of peers per churn period that are expected to leave, and MeasuredChurn the share that were seen to.
	Churn, MeasuredChurn float64
	// SteadyChurn is the lasting part of Churn, to which a single mass departure does not add.
	SteadyChurn float64
	// DialBudget and SessionBudget are the visits per peer and churn period that the dial rate and the connections allow.
	DialBudget, SessionBudget float64
	// RecordBudget is the records per peer and churn period that the link carries, or 0 without a known limit.
	RecordBudget    float64
	IsLinkSaturated bool
	// ReducesHolders is the result of Model.ShouldReduceHolders.
	ReducesHolders bool
	// HasLongBacklog is set if keys have been held for so long that the announced ones meet churn before the backlog ends.
	HasLongBacklog bool
	// IsRecovering is set while keys that are hardly findable wait for a full link.
	IsRecovering bool
	PeerCount    int
	Uptimes      UptimeChurn
}

// Policy is how the node spends its visits.
type Policy struct {
	// HolderCount is the number of reliable peers that receive each key.
	HolderCount int
	// AllowsReducedHolders is set if the visits suffice for the probes that ReducedHolderCount needs.
	AllowsReducedHolders bool
	// FillsAllHolders is set if the last holders of a key must not wait for a backlog, because the visits are too few to keep it findable without them.
	FillsAllHolders bool
	// ProbeFactor is the factor by which the probes exceed CountProbes.
	ProbeFactor float64
	// IsChurnTransient is set if young peers leave so soon that their records are worth sending only to keys that need them.
	IsChurnTransient bool
	// VisitBudget is the visits per peer and churn period that the limits allow.
	VisitBudget float64
	// ProbeBudget is the part of VisitBudget that probes may take from transfers.
	ProbeBudget float64
	// IsSessionLimited is set if VisitBudget is less than the churn calls for. AreDialsScarce is set if the dial rate is the cause.
	IsSessionLimited, AreDialsScarce bool
	// AreProbesCostly is set if the queries that the churn calls for take a significant share of the link.
	AreProbesCostly bool
}

// CountAssignedPeers returns the number of reliable peers to which each key is assigned. With ReducedHolderCount, one of them is not sent it.
func (p Policy) CountAssignedPeers() int { return max(p.HolderCount, keyspace.ReplicaCount) }

// allowsReducedHolders reports whether the visits suffice for ReducedHolderCount. A margin above 1 widens the thresholds.
func (c Conditions) allowsReducedHolders(margin float64) bool {
	churn := max(c.SteadyChurn, ReferenceChurn)
	return c.PeerCount >= minReducedPeerCount && CountProbes(churn) < maxProbeCount && CountVisits(churn, ReducedHolderCount) <= margin*c.getReducedVisitBudget()
}

// getReducedVisitBudget returns the visits per peer and churn period that ReducedHolderCount may take.
func (c Conditions) getReducedVisitBudget() float64 {
	return min(c.DialBudget, maxReducedSessionShare*c.SessionBudget)
}

// ChoosePolicy returns the policy for c. Where dials are scarce it buys safety with
// extra replicas. The previous policy adds hysteresis, because each change of those costs records.
func ChoosePolicy(c Conditions, previous Policy) Policy {
	// After a mass departure or on a saturated link, the records limit the repairs before the visits do.
	churn := min(c.Churn, max(c.SteadyChurn, ReferenceChurn))
	if c.IsLinkSaturated {
		churn = min(churn, ReferenceChurn)
	}
	neededVisits, visitBudget := CountVisits(churn, DefaultHolderCount), min(c.DialBudget, c.SessionBudget)
	maxCount := float64(maxHolderCount)
	if c.RecordBudget == 0 {
		maxCount = maxFreeHolderCount
	}
	countHolders := func(margin float64) int {
		if margin*c.MeasuredChurn/c.DialBudget < minExtraReplicaChurn || c.IsLinkSaturated {
			return DefaultHolderCount
		}
		return int(min(DefaultHolderCount+margin*neededVisits/c.DialBudget, maxCount))
	}
	policy := Policy{
		IsChurnTransient: neededVisits <= visitBudget && (c.Uptimes.isTransient(1) || previous.IsChurnTransient && c.Uptimes.isTransient(1.5)),
		HolderCount:      min(max(previous.HolderCount, countHolders(1)), countHolders(1.5)),
		VisitBudget:      visitBudget,
		ProbeBudget:      visitBudget / visitsPerProbe,
		IsSessionLimited: neededVisits > visitBudget,
		AreDialsScarce:   neededVisits > c.DialBudget,
		AreProbesCostly:  c.RecordBudget > 0 && CountVisits(c.Churn, DefaultHolderCount) > costlyProbeShare*c.RecordBudget,
	}
	policy.AllowsReducedHolders = !policy.AreProbesCostly && (c.allowsReducedHolders(1) || previous.AllowsReducedHolders && c.allowsReducedHolders(holderHysteresis))
	if policy.AllowsReducedHolders && c.ReducesHolders {
		policy.HolderCount = ReducedHolderCount
	}
	if policy.ProbeFactor = 1; policy.AllowsReducedHolders && (c.ReducesHolders || c.IsRecovering) {
		policy.ProbeFactor = reducedProbeFactor
	}
	// With scarce dials each visit carries all records anyway, and a link on which probes are costly has none to spare.
	lacksVisits := !policy.AllowsReducedHolders && CountVisits(churn, ReducedHolderCount) > c.getReducedVisitBudget()
	policy.FillsAllHolders = c.HasLongBacklog && lacksVisits && !policy.AreDialsScarce && !policy.AreProbesCostly
	return policy
}
