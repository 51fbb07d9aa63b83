package node

// LimitMissingShard is Stats.BindingLimit of a cluster while ClusterStats.MissingShards has entries.
const LimitMissingShard Limit = "missing-shard"

// ClusterStats describes the shards whose stats a member of a cluster has summed.
type ClusterStats struct {
	Provider string `json:"provider"`
	Members  int    `json:"members"`
	Shards   int    `json:"shards"`
	// MissingShards names the shards for which no owner has answered. The other fields of Stats lack them.
	MissingShards []string `json:"missing_shards"`
	// UnfollowedShards counts those with an owner and no follower, and MaxLagSeconds is that of the follower that is furthest behind.
	UnfollowedShards int     `json:"unfollowed_shards"`
	MaxLagSeconds    float64 `json:"max_lag_seconds"`
	// FailingCopies counts the copies that do not catch up, or lately did not, and IsolatedMembers the members that are cut off from others.
	FailingCopies   int `json:"failing_copies"`
	IsolatedMembers int `json:"isolated_members"`
	// PendingSplits counts the shards that are still to be split, and FailedSplits those whose last attempt has failed.
	PendingSplits int `json:"pending_splits"`
	FailedSplits  int `json:"failed_splits"`
	// ForcedShards counts the shards that are announced without the bucket.
	ForcedShards int `json:"forced_shards"`
	// OwnedShards and OwnedKeys are those of the member that answers. BucketError is why it cannot exchange heartbeats.
	OwnedShards int    `json:"owned_shards"`
	OwnedKeys   int64  `json:"owned_keys"`
	BucketError string `json:"bucket_error,omitempty"`
}
