package metrics

import "github.com/keysweep/keysweep/internal/node"

func (s metricSink) addCluster(cluster node.ClusterStats) {
	s.addGauge("cluster_members", float64(cluster.Members), "Members of the cluster that answer.")
	s.addGauge("cluster_isolated_members", float64(cluster.IsolatedMembers), "Members that reach the bucket, and are cut off from other members.")
	s.addGauge("cluster_shards", float64(cluster.Shards), "Shards of the provider.")
	s.addGauge("cluster_missing_shards", float64(len(cluster.MissingShards)), "Shards without a reachable owner, which the other series lack.")
	s.addGauge("cluster_unfollowed_shards", float64(cluster.UnfollowedShards), "Shards with an owner and no follower.")
	s.addGauge("cluster_max_lag_seconds", cluster.MaxLagSeconds, "Lag of the follower that is furthest behind.")
	s.addGauge("cluster_failing_copies", float64(cluster.FailingCopies), "Copies of shards that do not catch up, or did not in the last 40 leases.")
	s.addGauge("cluster_pending_splits", float64(cluster.PendingSplits), "Shards that are still to be split.")
	s.addGauge("cluster_failed_splits", float64(cluster.FailedSplits), "Shards whose last attempt at a split has failed.")
	s.addGauge("cluster_forced_shards", float64(cluster.ForcedShards), "Shards that are announced without the bucket.")
	s.addGauge("member_owned_shards", float64(cluster.OwnedShards), "Shards of the provider that this member owns.")
	s.addGauge("member_owned_keys", float64(cluster.OwnedKeys), "Keys of those shards.")
	s.addGauge("member_bucket_unavailable", convertBool(cluster.BucketError != ""), "1 while this member cannot exchange heartbeats through the bucket.")
}
