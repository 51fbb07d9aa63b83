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
}
