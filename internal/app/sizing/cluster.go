package sizing

import (
	"math"
	"math/bits"
)

// These give the requests of docs/bucket.md and docs/cluster.md, per second and at the default lease.
const (
	// maxShardCommitRate bounds the commits of a shard, and idleShardWriteRate its heartbeats and checkpoints. Each is an entry of its log.
	maxShardCommitRate = 5
	idleShardWriteRate = 2.0 / 5
	// The owner's checks list and read. The follower polls, and reads each entry.
	shardListRate    = 1.0 / 12
	shardReadRate    = 1 + 1.0/60
	maxReadsPerEntry = 5
	// A member lists the heartbeats and reads the denial log at memberPollRate. Every member reads each heartbeat.
	memberPollRate      = 1
	memberHeartbeatRate = 1.0 / 3
	// The list prices of S3 Standard, in US dollars. A listing costs as much as a write.
	dollarsPerWrite = 0.005 / 1000
	dollarsPerRead  = 0.0004 / 1000
	// shardsPerMember keeps the load even after the loss of a member.
	shardsPerMember = 4
)

// ClusterPlan is what a cluster adds to the Plan of its busiest member.
type ClusterPlan struct {
	Shards int `json:"shards"`
	// ShardsPerMember and ShardsAfterLoss are the most that a member owns, before and after the loss of another.
	ShardsPerMember int `json:"shards_per_member"`
	ShardsAfterLoss int `json:"shards_after_loss"`
	// CapacityKeys is the keys that the cluster admits, with room for that loss.
	CapacityKeys int64 `json:"capacity_keys"`
	// These bound the requests in 30 days, without snapshots and datasets. Writes include listings.
	MonthlyBucketWrites  int64   `json:"monthly_bucket_writes"`
	MonthlyBucketReads   int64   `json:"monthly_bucket_reads"`
	MonthlyBucketDollars float64 `json:"monthly_bucket_dollars"`
}

// RecommendShardCount returns the least power of two that gives each of memberCount members about four shards.
func RecommendShardCount(memberCount int) int {
	return 1 << bits.Len(uint(shardsPerMember*memberCount-1))
}

// countHeldShards returns the most shards that a member owns or follows. If the shards do not divide evenly,
// the members that own one fewer follow one of every other member, so that a loss leaves the load even.
func countHeldShards(shardCount, memberCount int) int {
	mostOwned, lightMemberCount := (shardCount+memberCount-1)/memberCount, memberCount-shardCount%memberCount
	followedByLight := min(memberCount-1, (shardCount+lightMemberCount-1)/lightMemberCount)
	return min(shardCount, max(2*mostOwned, shardCount/memberCount+followedByLight))
}

// planCluster returns all of the plan but its CapacityKeys.
func planCluster(fleet Fleet) *ClusterPlan {
	memberCount, shardCount := float64(fleet.NodeCount), float64(fleet.ShardCount)
	// Each new key may be a call of its own.
	entryRate := idleShardWriteRate + min(fleet.IngestRate/shardCount, maxShardCommitRate)
	writeCount := month.Seconds() * (shardCount*(entryRate+shardListRate) + memberCount*(memberPollRate+memberHeartbeatRate))
	readCount := month.Seconds() * (shardCount*(shardReadRate+maxReadsPerEntry*entryRate) + memberCount*(memberPollRate+(memberCount-1)*memberHeartbeatRate))
	return &ClusterPlan{
		Shards:               fleet.ShardCount,
		ShardsPerMember:      int(math.Ceil(shardCount / memberCount)),
		ShardsAfterLoss:      int(math.Ceil(shardCount / max(1, memberCount-1))),
		MonthlyBucketWrites:  convertToCount(writeCount),
		MonthlyBucketReads:   convertToCount(readCount),
		MonthlyBucketDollars: math.Ceil(writeCount*dollarsPerWrite + readCount*dollarsPerRead),
	}
}
