package node

import (
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// ErrNotOwner is the error of a daemon with a bucket that does not hold its lease. The library never returns it.
var ErrNotOwner = keystore.ErrNotOwner

// LimitStandby is Stats.BindingLimit of a daemon with a bucket that does not hold its lease.
const LimitStandby Limit = "standby"

// RoleOwner is ReplicationStats.Role of the daemon that answers calls and announces.
const RoleOwner = "owner"

// ReplicationStats describes a daemon's use of its bucket.
type ReplicationStats struct {
	// Role is "owner", "standby", "restoring", "seeding", or "waiting" for the bucket or the disk.
	Role string `json:"role"`
	// Error is what the node is waiting for.
	Error string `json:"error,omitempty"`
	// LagSeconds is the time since the node had last read the whole log. It is 0 on the owner.
	LagSeconds float64 `json:"lag_seconds"`
	// UnappliedCommits counts the commits that a standby has read, and not yet written to its disk.
	UnappliedCommits uint64         `json:"unapplied_commits"`
	Requests         BucketRequests `json:"requests"`
}

// BucketRequests counts a daemon's requests to its bucket, retries included.
type BucketRequests struct {
	Writes  uint64 `json:"writes"`
	Reads   uint64 `json:"reads"`
	Lists   uint64 `json:"lists"`
	Deletes uint64 `json:"deletes"`
	// Failures counts those of the requests that got an error or no reply.
	Failures uint64 `json:"failures"`
}

// CheckLease returns an error if the node has a bucket, and another node may have become its owner. It does not block.
func (n *Node) CheckLease() error {
	return n.guard.Check(ownership.ActionAnswer)
}
