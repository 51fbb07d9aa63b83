// Package metrics exports a node's stats as Prometheus metrics. The daemon and the Kubo plugin share it.
package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keysweep/keysweep/internal/node"
)

// bindingLimits have a series even while they do not bind.
var bindingLimits = []node.Limit{
	node.LimitOffline, node.LimitAddress, node.LimitDisk, node.LimitBandwidth,
	node.LimitDialRate, node.LimitConnections, node.LimitThroughput, node.LimitPeerRecords, node.LimitRecordLoss, node.LimitStale, node.LimitUnverified,
}

// NewCollector returns a collector of the keysweep_* series. It calls getStats once per scrape.
func NewCollector(getStats func() node.Stats, version string) prometheus.Collector {
	return collector{getStats, version}
}

type collector struct {
	getStats func() node.Stats
	version  string
}

// Describe sends nothing, which makes the collector unchecked: its series and their labels vary with the stats.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	sink, stats := metricSink(output), c.getStats()
	sink.addLabelledGauge("build_info", 1, "version", c.version, "Version of keysweep.")
	sink.addCounter("disk_errors_total", stats.Totals.DiskErrors, "Errors returned by the disk.")
	if sink.addReplication(stats.PeerID, stats.Replication); stats.BindingLimit == node.LimitStandby {
		// The other series describe announcing, and their alerts would fire.
		return
	}
	if cluster := stats.Cluster; cluster != nil {
		// Members share their peer ID, on which an alert would fire.
		sink.addCluster(*cluster)
	} else {
		sink.addLabelledGauge("identity_info", 1, "peer_id", stats.PeerID, "Peer ID under which the node announces.")
	}
	sink.addVerdict(stats)
	sink.addStorage(stats)
	sink.addSchedule(stats)
	sink.addNetwork(stats.Network)
	sink.addTotals(stats.Totals)
	sink.addRetrieval(stats.Retrieval)
}

// metricSink receives the metrics of one scrape.
type metricSink chan<- prometheus.Metric

func (s metricSink) addMetric(name string, valueType prometheus.ValueType, value float64, labels prometheus.Labels, help string) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("keysweep_"+name, help, nil, labels), valueType, value)
}

func (s metricSink) addGauge(name string, value float64, help string) {
	s.addMetric(name, prometheus.GaugeValue, value, nil, help)
}

func (s metricSink) addLabelledGauge(name string, value float64, labelName, labelValue, help string) {
	s.addMetric(name, prometheus.GaugeValue, value, prometheus.Labels{labelName: labelValue}, help)
}

func (s metricSink) addCounter(name string, value uint64, help string) {
	s.addMetric(name, prometheus.CounterValue, float64(value), nil, help)
}

func (s metricSink) addVerdict(stats node.Stats) {
	limits := bindingLimits
	if stats.BindingLimit != node.LimitNone && !slices.Contains(limits, stats.BindingLimit) {
		limits = append(slices.Clone(limits), stats.BindingLimit)
	}
	for _, limit := range limits {
		s.addLabelledGauge("binding_limit", convertBool(stats.BindingLimit == limit), "limit", string(limit), "1 for the limit that keeps the node from keeping up.")
	}
	s.addGauge("keeping_up", convertBool(stats.KeepingUp), "1 if no limit binds: the node is online, accepts keys and keeps the saved ones findable.")
	s.addGauge("stale", convertBool(stats.Stale != nil), "1 while the node announces nothing, because its disk may not be the current one of its identity.")
	s.addGauge("sustainable", convertBool(stats.Sustainable), "1 if the node can sweep and repair its saved keys.")
	s.addGauge("catch_up_seconds", stats.CatchUpSeconds, "Time until the backlog is sent, or -1 if the node is not catching up.")
	s.addGauge("capacity_keys", float64(stats.CapacityKeys), "Most keys that the node can sweep and repair, or -1 without a known limit.")
	// A sentinel value would distort averages and match every alert on low coverage.
	if stats.EstimatedCoverage >= 0 {
		s.addGauge("estimated_coverage_ratio", stats.EstimatedCoverage, "Estimated share of the saved keys that are findable. Absent while it is unknown.")
	}
}

func (s metricSink) addStorage(stats node.Stats) {
	s.addGauge("keys", float64(stats.Keys), "Saved keys.")
	s.addGauge("datasets", float64(stats.Datasets), "Datasets.")
	s.addGauge("denied_keys", float64(stats.DeniedKeys), "Keys that are taken down.")
	s.addGauge("disk_bytes", float64(stats.DiskBytes), "Size of the keystore.")
	s.addGauge("damaged_ranges", float64(len(stats.Damage)), "Ranges of the keyspace in which the disk has lost data.")
	s.addGauge("sync_running", convertBool(stats.Sync.Phase != ""), "1 while a sync runs.")
	s.addGauge("sync_listed_keys", float64(stats.Sync.ListedKeys), "Keys that the running sync has read.")
	s.addGauge("sync_phase_progress_ratio", stats.Sync.PhaseProgress, "Finished share of the running sync's phase.")
}

func (s metricSink) addSchedule(stats node.Stats) {
	s.addGauge("backlog_records", float64(stats.Backlog.Records), "Records that are due and not acknowledged.")
	s.addGauge("backlog_peers", float64(stats.Backlog.Peers), "Live peers that lack records.")
	s.addGauge("backlog_age_seconds", stats.Backlog.AgeSeconds, "Wait of the oldest queued transfer.")
	s.addGauge("sweep_position_ratio", stats.Sweep.Position, "Position of the sweep in the keyspace.")
	s.addGauge("sweep_interval_seconds", stats.IntervalSeconds, "Duration of one sweep.")
	s.addGauge("regions", float64(stats.Sweep.Regions), "Regions of the keyspace.")
	s.addGauge("overdue_regions", float64(stats.Sweep.OverdueRegions), "Regions that have lacked records for longer than the grace.")
	s.addGauge("max_lock_hold_seconds", stats.Sweep.MaxLockHoldSeconds, "Longest time since the start for which one event blocked the planning of all visits.")
}

func (s metricSink) addNetwork(network node.NetworkStats) {
	s.addGauge("online", convertBool(network.Online), "1 if peers answer.")
	s.addGauge("estimated_network_peers", float64(network.EstimatedSize), "Estimated size of the network.")
	s.addGauge("live_peers", float64(network.LivePeers), "Known peers that answered their last visit.")
	s.addGauge("failed_peers", float64(network.FailedPeers), "Known peers whose last visit failed.")
	s.addGauge("unroutable_peers", float64(network.UnroutablePeers), "Peers to which the node has no route.")
	s.addGauge("records_per_peer", float64(network.RecordsPerPeer), "Estimated records that the node keeps on an average live peer.")
	s.addGauge("max_records_per_peer", float64(network.MaxRecordsPerPeer), "Records on an average peer at which new keys are refused, or 0 without a limit.")
	s.addGauge("hourly_churn_ratio", network.ChurnPerHour, "Share of peers that leave per hour.")
	s.addGauge("probe_period_seconds", network.ProbePeriodSeconds, "Time between two probes of one peer.")
	s.addGauge("holders", float64(network.Holders), "Peers that keep each key: 21, 19 to save records, or more where dials are scarce.")
	s.addGauge("connections", float64(network.Connections), "Open connections and dials in progress.")
	s.addGauge("peak_connections", float64(network.PeakConnections), "Highest connection count since the start.")
	s.addGauge("max_connections", float64(network.MaxConnections), "Connection cap.")
	s.addGauge("max_bytes_per_second", float64(network.MaxBandwidth), "Bandwidth cap in effect, or 0 without one.")
}

func (s metricSink) addTotals(totals node.TotalStats) {
	s.addCounter("provided_keys_total", totals.ProvidedKeys, "Keys of successful provides, repeats included.")
	s.addCounter("removed_keys_total", totals.RemovedKeys, "Keys of successful removes, repeats included.")
	s.addCounter("refused_calls_total", totals.RefusedCalls, "Calls refused because of overload.")
	s.addCounter("refused_keys_total", totals.RefusedKeys, "Keys refused because of overload.")
	s.addCounter("records_total", totals.Records, "Records that peers acknowledged.")
	s.addCounter("renewals_total", totals.Renewals, "Transfers that a batch peer confirmed by digest.")
	s.addCounter("queries_total", totals.Queries, "Lookup, probe and audit queries.")
	s.addCounter("dials_total", totals.Dials, "Dials started.")
	s.addCounter("streams_total", totals.Streams, "Streams opened.")
	s.addCounter("sent_bytes_total", totals.BytesSent, "Message bytes sent to peers.")
	s.addCounter("received_bytes_total", totals.BytesReceived, "Message bytes received from peers.")
	s.addCounter("overhead_bytes_total", totals.OverheadBytes, "Estimated bytes of handshakes and framing, in both directions.")
	s.addCounter("refused_dials_total", totals.RefusedDials, "Dials that a local resource limit refused.")
	s.addCounter("failed_visits_total", totals.FailedVisits, "Visits to peers that failed.")
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
