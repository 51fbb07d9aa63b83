package scenario

import (
	"cmp"
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

const defaultShardCount = 16

// Cluster makes the scenario's one node a provider whose shards are spread over several daemons. Durations are in real time.
type Cluster struct {
	// Members is 0 without a cluster.
	Members int           `yaml:"members"`
	Shards  int           `yaml:"shards"`
	Lease   time.Duration `yaml:"lease"`
	// BucketLatency is added to each request to the bucket.
	BucketLatency time.Duration `yaml:"bucket_latency"`
}

func (c *Cluster) applyDefaults() {
	if c.Members > 0 {
		c.Shards, c.Lease = cmp.Or(c.Shards, defaultShardCount), cmp.Or(c.Lease, replica.DefaultLease)
	}
}

// IsCluster reports whether the node is a cluster.
func (s *Scenario) IsCluster() bool { return s.Cluster.Members > 0 }

// CountNodeDaemons returns the number of daemons of each node.
func (s *Scenario) CountNodeDaemons() int { return max(1, s.Cluster.Members) }

// CountDaemons returns the number of daemons of all nodes.
func (s *Scenario) CountDaemons() int { return s.Nodes.Count * s.CountNodeDaemons() }

// SumLimits returns s.Nodes with the limits of a node, which in a cluster are the sums of those of its members.
func (s *Scenario) SumLimits() Nodes {
	limits, count := s.Nodes, s.CountNodeDaemons()
	limits.MaxConnections *= count
	limits.MaxDialRate *= float64(count)
	limits.MaxBandwidth *= int64(count)
	limits.LinkBandwidth *= int64(count)
	return limits
}

func (s *Scenario) validateCluster(v *validator) {
	cluster := s.Cluster
	if cluster == (Cluster{}) {
		return
	}
	v.path = "cluster."
	v.require(cluster.Members >= 2 && cluster.Members <= maxNodes, "members", cluster.Members, fmt.Sprintf("be from 2 to %d", maxNodes))
	v.require(s.Mode == ModeSockets && s.Nodes.Count == 1, "members", cluster.Members, "be used with mode sockets and a nodes.count of 1")
	_, err := registry.NewLayout(cluster.Shards)
	v.require(err == nil, "shards", cluster.Shards, "be a power of two up to 1024")
	v.require(cluster.Lease > 0, "lease", cluster.Lease, "be positive")
	v.require(cluster.BucketLatency >= 0, "bucket_latency", cluster.BucketLatency, "not be negative")
}
