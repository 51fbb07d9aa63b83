package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keysweep/keysweep/internal/node"
)

func (s metricSink) addReplication(peerID string, stats *node.ReplicationStats) {
	if stats == nil {
		return
	}
	s.addLabelledGauge("replication_owner", convertBool(stats.Role == node.RoleOwner), "peer_id", peerID, "1 while the node holds its bucket's lease.")
	s.addGauge("replication_waiting", convertBool(stats.Error != ""), "1 while the node cannot use its bucket or update its disk.")
	s.addGauge("replication_lag_seconds", stats.LagSeconds, "Time since a standby had last read the bucket's whole log.")
	s.addGauge("replication_unapplied_commits", float64(stats.UnappliedCommits), "Commits that a standby has read, and not yet written to its disk.")
	requests := stats.Requests
	for kind, count := range map[string]uint64{"write": requests.Writes, "read": requests.Reads, "list": requests.Lists, "delete": requests.Deletes} {
		s.addMetric("bucket_requests_total", prometheus.CounterValue, float64(count), prometheus.Labels{"kind": kind}, "Requests to the bucket.")
	}
	s.addCounter("bucket_failures_total", requests.Failures, "Requests to the bucket that got an error or no reply.")
}
