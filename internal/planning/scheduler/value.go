package scheduler

import (
	"math"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// Value is the worth of one record, or of one visit, in keys that it makes or keeps findable. Higher values go first.
type Value float64

const (
	// DueHolderCount is the holders that keep a key findable between two probes.
	DueHolderCount = keyspace.ReplicaCount - 1
	// CarriedShare is the share of its best value down to which a visit on a full link carries other records.
	CarriedShare = 0.6
)

// ComputeValue covers the values from 1 to ValueLastReplica. These constants order all other work relative to it.
const (
	valuePriority  Value = 64
	valueDiscovery Value = 16
	// ValueFloor is that of the work without which the floor would be missed.
	ValueFloor   Value = 4
	valueAddress Value = 1
	// valueMargin is that of the first holder above keyspace.FindableCount: about the chance that a key loses one unnoticed during a recovery.
	valueMargin Value = 0.1
	// valueLateProbe is that of the second, which churn may have cost a key since the probe was due.
	valueLateProbe Value = 0.05
	// valueExcessPriority takes a full link from other new keys, and not from repairs.
	valueExcessPriority Value = 0.007
	valueOverdueProbe   Value = 0.006
	// ValueNewKey is that of the first DueHolderCount records of a key that has not been findable yet.
	ValueNewKey Value = 0.004
	// valueExcessProbe is that of an overdue probe once those have had their share of the visits beside held keys.
	valueExcessProbe  Value = 0.002
	ValueLastReplica  Value = 0.0012
	ValueExtraReplica Value = 0.0011
	ValueRenewal      Value = 0.001
	// ValueBackground is that of work on which no key depends yet.
	ValueBackground Value = 0.0007

	// holderDiscount is the factor by which each further holder lowers the value of the next.
	holderDiscount = 0.4
	// SlowPeerDiscount applies to the records of a slow peer, because other peers add the same holder sooner.
	SlowPeerDiscount = holderDiscount
)

// ComputeValue returns the value of one more record for a key that has been findable and has holderCount holders.
// The n records that it needs to be findable have the value 1/n each, so the cheapest keys are completed first.
func ComputeValue(holderCount int) Value {
	switch {
	case holderCount < keyspace.FindableCount:
		return 1 / Value(keyspace.FindableCount-max(holderCount, 0))
	case holderCount == keyspace.FindableCount:
		return valueMargin
	case holderCount < DueHolderCount:
		return valueLateProbe * Value(math.Pow(holderDiscount, float64(holderCount-keyspace.FindableCount-1)))
	default:
		return ValueLastReplica
	}
}
