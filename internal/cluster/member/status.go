package member

import (
	"cmp"
	"slices"

	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

// ClusterStatus describes a cluster as one member sees it.
type ClusterStatus struct {
	// Self is the address of that member.
	Self string `json:"self"`
	// BucketError is why it cannot exchange heartbeats. Members and the placement may then be outdated.
	BucketError string `json:"bucket_error,omitempty"`
	// Ready tells that every shard has an owner, and Settled that each also has the owner and the follower of the placement, and is not to be split.
	Ready   bool          `json:"ready"`
	Settled bool          `json:"settled"`
	Members []Status      `json:"members"`
	Shards  []ShardStatus `json:"shards"`
}

// Status describes a live member.
type Status struct {
	Address string           `json:"address"`
	Version string           `json:"version"`
	Zone    string           `json:"zone"`
	Weight  float64          `json:"weight"`
	Phase   membership.Phase `json:"phase"`
	// Isolated tells that the member gets no shards, because it cannot exchange calls with others. Unreachable lists those that it cannot call.
	Isolated    bool     `json:"isolated"`
	Unreachable []string `json:"unreachable,omitempty"`
	// FailingShards lists the shards whose copies at the member do not catch up, or lately did not.
	FailingShards []registry.ShardID `json:"failing_shards,omitempty"`
	// Error is why the member has not answered. Its counts are then 0.
	Error          string `json:"error,omitempty"`
	OwnedShards    int    `json:"owned_shards"`
	OwnedKeys      int64  `json:"owned_keys"`
	FollowedShards int    `json:"followed_shards"`
	FollowedKeys   int64  `json:"followed_keys"`
}

// ShardStatus describes a shard.
type ShardStatus struct {
	ID   registry.ShardID `json:"id"`
	Keys int64            `json:"keys"`
	// Owner is empty if no member has answered as the owner.
	Owner     string           `json:"owner"`
	Followers []FollowerStatus `json:"followers"`
	// PlacedOwner and PlacedFollower are the members that the placement has chosen.
	PlacedOwner    string `json:"placed_owner"`
	PlacedFollower string `json:"placed_follower"`
	// Split is empty, SplitPending or SplitRunning. SplitError is why the last attempt has failed.
	Split      string `json:"split,omitempty"`
	SplitError string `json:"split_error,omitempty"`
}

// The values of ShardStatus.Split.
const (
	SplitPending = "pending"
	SplitRunning = "running"
)

// FollowerStatus describes a copy of a shard other than the owner's.
type FollowerStatus struct {
	Member string `json:"member"`
	// Role and Error are those of node.ReplicationStats.
	Role       string  `json:"role"`
	Error      string  `json:"error,omitempty"`
	LagSeconds float64 `json:"lag_seconds"`
}

// GetStatus asks the live members for their shards. It waits for under a second.
func (m *Member) GetStatus() ClusterStatus {
	ids := m.layouts.get().ids
	plans := m.GetView().Place(ids)
	status := m.buildStatus(m.reports.collect(reportRequest{}), ids)
	status.Ready, status.Settled = true, !slices.ContainsFunc(status.Members, func(other Status) bool { return other.Isolated })
	for index := range status.Shards {
		shard, plan := &status.Shards[index], plans[ids[index]]
		shard.PlacedOwner, shard.PlacedFollower = plan.Owner, plan.Follower
		hasFollower := plan.Follower == "" && len(shard.Followers) == 0 ||
			len(shard.Followers) == 1 && shard.Followers[0].Member == plan.Follower && plan.Holders[plan.Follower] == placement.CaughtUp
		status.Ready = status.Ready && shard.Owner != ""
		status.Settled = status.Settled && status.Ready && shard.Owner == plan.Owner && hasFollower && shard.Split == ""
	}
	return status
}

// buildStatus returns what reports say of the members, and of the shards ids, which is sorted. It leaves out the placement.
func (m *Member) buildStatus(reports []memberReport, ids []registry.ShardID) ClusterStatus {
	status, current, isolated := ClusterStatus{Self: m.config.Address, Members: []Status{}}, m.layouts.get(), m.GetView().ListIsolated()
	if err := m.pollErr.Load(); err != nil {
		status.BucketError = (*err).Error()
	}
	for _, id := range ids {
		shard := ShardStatus{ID: id, Followers: []FollowerStatus{}}
		if current.countMissingBits(id) > 0 {
			shard.Split = SplitPending
		}
		status.Shards = append(status.Shards, shard)
	}
	for _, report := range reports {
		if report.Phase != membership.Leaving || len(report.shards) > 0 {
			status.addMember(report, ids, slices.Contains(isolated, report.Address))
		}
	}
	return status
}

// HasFollower reports whether a copy other than the owner's follows the shard's log.
func (s ShardStatus) HasFollower() bool {
	return slices.ContainsFunc(s.Followers, func(follower FollowerStatus) bool { return follower.Role == string(replica.RoleStandby) })
}

// IsForced reports whether the shard is announced without the bucket.
func (s ShardStatus) IsForced() bool {
	return slices.ContainsFunc(s.Followers, func(follower FollowerStatus) bool { return follower.Role == node.RoleAnnouncing })
}

// summarize returns the stats of provider, all of whose shards s has, without MissingShards.
func (s ClusterStatus) summarize(provider string) *node.ClusterStats {
	stats := &node.ClusterStats{Provider: provider, Shards: len(s.Shards), MissingShards: []string{}, BucketError: s.BucketError}
	count := func(counter *int, isCounted bool) {
		if isCounted {
			*counter++
		}
	}
	for _, other := range s.Members {
		count(&stats.Members, other.Error == "")
		count(&stats.IsolatedMembers, other.Isolated)
		for _, id := range other.FailingShards {
			count(&stats.FailingCopies, id.GetProvider() == provider)
		}
		if other.Address == s.Self {
			stats.OwnedShards, stats.OwnedKeys = other.OwnedShards, other.OwnedKeys
		}
	}
	for _, shard := range s.Shards {
		count(&stats.UnfollowedShards, shard.Owner != "" && !shard.HasFollower())
		count(&stats.PendingSplits, shard.Split != "")
		count(&stats.FailedSplits, shard.SplitError != "")
		count(&stats.ForcedShards, shard.IsForced())
		for _, follower := range shard.Followers {
			if follower.Role == string(replica.RoleStandby) {
				stats.MaxLagSeconds = max(stats.MaxLagSeconds, follower.LagSeconds)
			}
		}
	}
	return stats
}

// addMember adds report to s, whose Shards have the IDs ids.
func (s *ClusterStatus) addMember(report memberReport, ids []registry.ShardID, isIsolated bool) {
	member := Status{
		Address: report.Address, Version: report.Version, Zone: report.Zone, Weight: report.Weight, Phase: report.Phase,
		Isolated: isIsolated, Unreachable: report.Unreachable, FailingShards: report.FailingShards,
	}
	if report.err != nil {
		member.Error = report.err.Error()
	}
	for _, held := range report.shards {
		shard := &ShardStatus{}
		if index, isKnown := slices.BinarySearch(ids, held.ID); isKnown {
			shard = &s.Shards[index]
		}
		if shard.SplitError = cmp.Or(held.SplitError, shard.SplitError); held.IsSplitting {
			shard.Split = SplitRunning
		}
		if held.Status.Role == node.RoleOwner {
			member.OwnedShards, member.OwnedKeys = member.OwnedShards+1, member.OwnedKeys+held.Status.Keys
			shard.Owner, shard.Keys = member.Address, held.Status.Keys
		} else {
			member.FollowedShards, member.FollowedKeys = member.FollowedShards+1, member.FollowedKeys+held.Status.Keys
			shard.Followers = append(shard.Followers, FollowerStatus{member.Address, held.Status.Role, held.Status.Error, held.Status.LagSeconds})
		}
	}
	s.Members = append(s.Members, member)
}
