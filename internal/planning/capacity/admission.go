package capacity

import (
	"fmt"
	"math"
	"time"
)

const (
	// MaxSmallCallKeys is the size of the largest call that has priority without being marked.
	MaxSmallCallKeys = 100
	// Such calls may take smallCallShare of the node's rate, up to maxSmallCallRate deliveries
	// of a key per second, in bursts of at most maxSmallCallBurst.
	smallCallShare    = 0.25
	maxSmallCallRate  = 200
	maxSmallCallBurst = 2000
	// priorityDeliveryCount is how often a priority key is delivered: at once, and again at its release.
	priorityDeliveryCount = 2
	// MaxLateShare is the share of the keys, and of the peers, that may be late on a node that keeps up.
	MaxLateShare = 0.01
	// priorityReserve is the share by which marked keys may exceed the capacity.
	priorityReserve = 0.02
)

// Load is the state of a node on which admission rests.
type Load struct {
	Model
	KeyCount int64
	// NetworkSize is the estimated peers of the whole network. MaxPeerKeys is the KeyCount at which they have all the records that they may get, or 0.
	NetworkSize int
	MaxPeerKeys int64
	// NewRecords is the records that wait for their first delivery.
	NewRecords float64
	// FreePriorityQueueSlots is how many more priority keys the node can track.
	FreePriorityQueueSlots int
	IsSessionLimited       bool
	// IsOffline is set once no peer has answered for some time. A backlog is then no sign of overload.
	IsOffline bool
	Failover  Failover
}

// Failover is the shards that a member of a cluster takes over when another is lost.
type Failover struct {
	KeyCount int64
	// ShardRatio is their number over that of the member's own shards. Their keys grow in that proportion.
	ShardRatio float64
}

// ComputeAdmittedCapacity returns the part of ComputeCapacity that leaves room for l.Failover.
func (l Load) ComputeAdmittedCapacity() (int64, Resource) {
	// The keys of other shards go to other peers, so the speed of the node's peers needs no room.
	link := l.Model
	link.FillCapacity = 0
	linkLimit, linkResource := link.ComputeCapacity()
	room := float64(linkLimit-l.KeyCount-l.Failover.KeyCount) / (1 + l.Failover.ShardRatio)
	limit, resource := l.ComputeCapacity()
	if reservedLimit := l.KeyCount + int64(room); l.Failover.ShardRatio > 0 && linkLimit < Unlimited && reservedLimit < limit {
		return max(0, reservedLimit), linkResource
	}
	return limit, resource
}

// AddKeys returns l with keyCount more keys, none of which is announced.
func (l Load) AddKeys(keyCount int64) Load {
	l.KeyCount += keyCount
	l.NewRecords = max(0, l.NewRecords+l.countRecords(keyCount))
	return l
}

// Refusal is why keys are not admitted.
type Refusal struct {
	Resource Resource
	// IsTemporary is set if the cause is a backlog, which drains without an operator's action.
	IsTemporary bool
	message     string
}

func (r *Refusal) Error() string { return r.message }

// CheckCapacity refuses newKeyCount more keys if they exceed the capacity by more than the share reserve.
func (l Load) CheckCapacity(newKeyCount int64, reserve float64) *Refusal {
	limit, resource := l.ComputeAdmittedCapacity()
	if l.MaxPeerKeys > 0 && l.MaxPeerKeys < limit {
		limit, resource = l.MaxPeerKeys, PeerRecords
	}
	if float64(l.KeyCount+newKeyCount-limit) <= reserve*float64(limit) {
		return nil
	}
	reason := fmt.Sprintf("the %s can sweep and repair", resource)
	if resource == PeerRecords {
		reason = "fit the limit of records on each peer; announce fewer keys with --select entities, or raise --max-records-per-peer"
	} else if l.Failover.ShardRatio > 0 && resource != PeerSpeed {
		reason += " with room for the shards of a lost member"
	}
	return &Refusal{Resource: resource, message: fmt.Sprintf("%d saved and %d new keys exceed the %d that %s", l.KeyCount, newKeyCount, limit, reason)}
}

// CountKeysPerPeerLimit returns the keys, over the whole keyspace, that put recordCount records on an average peer.
func (l Load) CountKeysPerPeerLimit(recordCount int64) float64 {
	return float64(recordCount) * max(1, float64(l.NetworkSize)/float64(l.withoutReduction().HolderCount))
}

// CheckBacklog refuses keys while those already admitted need over half of the grace.
func (l Load) CheckBacklog() *Refusal {
	drainTime := l.ComputeDrainTime(l.NewRecords, l.KeyCount)
	if drainTime <= l.Grace/2 || l.IsOffline {
		return nil
	}
	_, resource := l.GetRecordRate()
	return &Refusal{resource, true, fmt.Sprintf("%.0f records need %v at the %s, the limit is %v", l.NewRecords, drainTime.Round(time.Second), resource, l.Grace/2)}
}

// ComputeMaxNewKeyWait returns how long new keys may wait on a node that keeps up: 15 minutes by default, which
// exceeds the pacing of their dials. At a short grace it stays long against scheduling delays.
func ComputeMaxNewKeyWait(grace time.Duration) time.Duration {
	return max(grace/8, min(grace/2, time.Minute))
}

// IsBehind reports whether the new keys need over half of the grace, or are over MaxLateShare of all and need over ComputeMaxNewKeyWait.
func (l Load) IsBehind() bool {
	hasManyNewKeys := l.NewRecords > MaxLateShare*l.countRecords(l.KeyCount) && !l.IsOffline
	return l.CheckBacklog() != nil || hasManyNewKeys && l.ComputeDrainTime(l.NewRecords, l.KeyCount) > ComputeMaxNewKeyWait(l.Grace)
}

// Request is the new keys of one call.
type Request struct {
	KeyCount int
	// IsSmall is set for a call of at most MaxSmallCallKeys, and IsMarked if the caller asked for priority.
	IsSmall, IsMarked bool
	// IsProvisional is set if a refusal fails no call, so that GetRefusal does not report it.
	IsProvisional bool
	// WaitsForBacklog is IsProvisional for a temporary refusal only.
	WaitsForBacklog bool
}

// Admission refuses new keys before they endanger the saved ones. The zero value is ready to use. The caller serializes its calls.
type Admission struct {
	// reservedKeys counts the keys of admitted calls that are still writing.
	reservedKeys int64
	// modelBacklog is the records that would still wait if the node delivered exactly as its Model says.
	modelBacklog leakyBucket
	// smallCalls is the deliveries of keys that small calls have recently taken from their share.
	smallCalls leakyBucket
	// resentRecords is the records of the recent resends with ResendAsNew, and laneResentRecords of those that fit the lane.
	resentRecords, laneResentRecords leakyBucket

	lastRefusal *Refusal
	refusedAt   time.Time
}

// Reserve admits a request, and tells whether its keys have priority. Unless it is refused, the caller calls Release.
func (a *Admission) Reserve(request Request, load Load, now time.Time) (hasPriority bool, refusal *Refusal) {
	load = load.AddKeys(a.reservedKeys)
	a.drainModelBacklog(load, now)
	grant := a.chooseGrant(request, load, now)

	if refusal = a.checkLoad(load, request.KeyCount, grant); refusal != nil {
		if isRetried := request.WaitsForBacklog && refusal.IsTemporary; !request.IsProvisional && !isRetried {
			a.lastRefusal, a.refusedAt = refusal, now
		}
		return false, refusal
	}
	a.reservedKeys += int64(request.KeyCount)
	a.modelBacklog.level += load.countRecords(int64(request.KeyCount))
	a.smallCalls.level += grant.deliveryCount
	return grant.hasPriority, nil
}

// checkLoad returns why keyCount new keys with the exemptions of grant are refused, or nil.
func (a *Admission) checkLoad(load Load, keyCount int, grant grant) *Refusal {
	refusal := load.CheckCapacity(int64(keyCount), grant.capacityReserve)
	if refusal == nil && !grant.skipsBacklogTest && a.isOverloaded(load) {
		return load.CheckBacklog()
	}
	return refusal
}

// drainModelBacklog drains the model's backlog at the rate that the upkeep of the other keys leaves.
func (a *Admission) drainModelBacklog(load Load, now time.Time) {
	announcedKeyCount := max(0, load.KeyCount-int64(a.modelBacklog.level/load.countRecords(1)))
	rate := load.computeSpareRate(announcedKeyCount, load.SteadyTurnover)
	if math.IsInf(rate, 1) {
		rate = load.Link.Net
	}
	a.modelBacklog.drain(rate, now)
	a.modelBacklog.level = min(a.modelBacklog.level, load.NewRecords)
}

// isOverloaded reports whether the calls have exceeded the node's rate. A backlog with any
// other cause, such as an outage or the overhead of lookups, is bounded by the capacity alone.
func (a *Admission) isOverloaded(load Load) bool {
	return a.modelBacklog.level/load.getGrossRate() > maxUtilization*load.Grace.Seconds()/2
}

// grant is the exemptions of one request, and the deliveries that they take from the share of small calls.
type grant struct {
	hasPriority, skipsBacklogTest  bool
	capacityReserve, deliveryCount float64
}

func (a *Admission) chooseGrant(request Request, load Load, now time.Time) grant {
	keyCount, keyRate := float64(request.KeyCount), load.computeSmallCallRate()
	burst := min(max(keyRate*load.Grace.Seconds()/4, priorityDeliveryCount*MaxSmallCallKeys), maxSmallCallBurst)
	a.smallCalls.drain(keyRate, now)
	switch room := burst - a.smallCalls.level; {
	case request.IsMarked && request.KeyCount <= load.FreePriorityQueueSlots:
		return grant{hasPriority: true, skipsBacklogTest: true, capacityReserve: priorityReserve}
	// A visit for a few keys is not worth a scarce dial.
	case request.IsSmall && priorityDeliveryCount*keyCount <= room && !load.IsSessionLimited:
		return grant{hasPriority: true, skipsBacklogTest: true, deliveryCount: priorityDeliveryCount * keyCount}
	// Small calls lose their priority one burst before they are refused.
	case request.IsSmall && keyCount <= room+burst && a.isOverloaded(load):
		return grant{skipsBacklogTest: true, deliveryCount: keyCount}
	default:
		return grant{hasPriority: request.IsMarked}
	}
}

// computeSmallCallRate returns the share of small calls, in deliveries of a key per second.
func (l Load) computeSmallCallRate() float64 {
	recordRate, _ := l.GetRecordRate()
	if l.NewRecords > l.Link.Net*l.Grace.Seconds()/24 {
		// The backlog shows that the node may not be faster than it has been.
		recordRate = min(recordRate, l.Link.Net)
	}
	return min(smallCallShare*recordRate/DefaultHolderCount, maxSmallCallRate)
}

type leakyBucket struct {
	level     float64
	drainedAt time.Time
}

// drain lowers the level by rate for each second since its previous call.
func (b *leakyBucket) drain(rate float64, now time.Time) {
	if now.After(b.drainedAt) {
		b.level, b.drainedAt = max(0, b.level-rate*now.Sub(b.drainedAt).Seconds()), now
	}
}

// Release ends the reservation of keyCount keys, once they are saved or their call has failed.
func (a *Admission) Release(keyCount int) {
	a.reservedKeys -= int64(keyCount)
}

// AdmissionCheckpoint is the model's backlog, in records, at a time of the system clock. The zero value is no backlog.
type AdmissionCheckpoint struct {
	Records   float64   `json:"records"`
	DrainedAt time.Time `json:"drained_at"`
}

// TakeCheckpoint returns the state for Restore.
func (a *Admission) TakeCheckpoint() AdmissionCheckpoint {
	return AdmissionCheckpoint{a.modelBacklog.level, a.modelBacklog.drainedAt}
}

// Restore continues the model's backlog of an earlier process. It has drained during the downtime, as in any outage.
// Of several checkpoints, one for each network, the latest counts.
func (a *Admission) Restore(checkpoint AdmissionCheckpoint, now time.Time) {
	// This has the monotonic reading of now, and is not in the future if the clock was set back.
	drainedAt := now.Add(-max(0, now.Sub(checkpoint.DrainedAt)))
	if checkpoint.Records > 0 && drainedAt.After(a.modelBacklog.drainedAt) {
		a.modelBacklog = leakyBucket{checkpoint.Records, drainedAt}
	}
}

// GetRefusal returns why a key would be refused now or a call was refused lately, or nil.
func (a *Admission) GetRefusal(load Load, now time.Time) *Refusal {
	// A copy is drained, so that reading stats changes no later decision.
	current := Admission{modelBacklog: a.modelBacklog}
	current.drainModelBacklog(load, now)
	if refusal := current.checkLoad(load, 1, grant{}); refusal != nil {
		return refusal
	}
	if now.Sub(a.refusedAt) > max(load.Grace/4, min(load.Grace, time.Minute)) {
		return nil
	}
	return a.lastRefusal
}
