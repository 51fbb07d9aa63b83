package httpapi

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/keysweep/keysweep"
)

var bindingLimits = []keysweep.Limit{
	keysweep.LimitOffline, keysweep.LimitAddress, keysweep.LimitDisk, keysweep.LimitBandwidth,
	keysweep.LimitDialRate, keysweep.LimitConnections, keysweep.LimitThroughput,
}

type metrics struct {
	handler          http.Handler
	requestDurations *prometheus.HistogramVec
}

func newMetrics(node Node, version string) metrics {
	requestDurations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keysweep_http_request_duration_seconds",
		Help: "Duration of API requests.",
	}, []string{"route", "code"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		requestDurations,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
			sink, stats := metricSink(output), node.Stats()
			sink.addMetric("build_info", prometheus.GaugeValue, 1, prometheus.Labels{"version": version}, "Version of the daemon.")
			sink.addGauges(stats)
			sink.addCounters(stats.Totals)
		}),
	)
	return metrics{promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), requestDurations}
}

func (m metrics) instrumentRoute(route string, next http.Handler) http.Handler {
	return promhttp.InstrumentHandlerDuration(m.requestDurations.MustCurryWith(prometheus.Labels{"route": route}), next)
}

// metricSink receives the metrics of one scrape.
type metricSink chan<- prometheus.Metric

func (s metricSink) addMetric(name string, valueType prometheus.ValueType, value float64, labels prometheus.Labels, help string) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("keysweep_"+name, help, nil, labels), valueType, value)
}

func (s metricSink) addGauges(stats keysweep.Stats) {
	for _, limit := range bindingLimits {
		s.addMetric("binding_limit", prometheus.GaugeValue, convertBool(stats.BindingLimit == limit),
			prometheus.Labels{"limit": string(limit)}, "1 for the limit that keeps the node from keeping up.")
	}
	addGauge := func(name string, value float64, help string) {
		s.addMetric(name, prometheus.GaugeValue, value, nil, help)
	}
	addGauge("keeping_up", convertBool(stats.KeepingUp), "1 if the node is online, accepts keys and has no overdue region.")
	addGauge("sustainable", convertBool(stats.Sustainable), "1 if the node can sweep and repair its saved keys.")
	addGauge("catch_up_seconds", stats.CatchUpSeconds, "Backlog divided by the recent record rate, or -1 if that rate is zero.")
	addGauge("keys", float64(stats.Keys), "Saved keys.")
	addGauge("capacity_keys", float64(stats.CapacityKeys), "Most keys that the bandwidth limit sustains, or -1 without a limit.")
	addGauge("disk_bytes", float64(stats.DiskBytes), "Size of the keystore.")
	addGauge("damaged_ranges", float64(len(stats.Damage)), "Ranges of the keyspace in which the disk has lost data.")
	addGauge("sync_running", convertBool(stats.Sync.Phase != ""), "1 while a sync runs.")
	addGauge("sync_listed_keys", float64(stats.Sync.ListedKeys), "Keys that the running sync has read.")
	addGauge("sync_phase_progress_ratio", stats.Sync.PhaseProgress, "Finished share of the running sync's phase.")
	addGauge("estimated_coverage_ratio", stats.EstimatedCoverage, "Share of keys that are findable according to the ledger.")
	addGauge("backlog_records", float64(stats.Backlog.Records), "Records that are due and not acknowledged.")
	addGauge("backlog_peers", float64(stats.Backlog.Peers), "Live peers that lack records.")
	addGauge("backlog_age_seconds", stats.Backlog.AgeSeconds, "Wait of the oldest queued transfer.")
	addGauge("sweep_position_ratio", stats.Sweep.Position, "Position of the sweep in the keyspace.")
	addGauge("sweep_interval_seconds", stats.IntervalSeconds, "Duration of one sweep.")
	addGauge("regions", float64(stats.Sweep.Regions), "Regions of the keyspace.")
	addGauge("overdue_regions", float64(stats.Sweep.OverdueRegions), "Regions that have lacked records for longer than the grace.")
	network := stats.Network
	addGauge("online", convertBool(network.Online), "1 if peers answer.")
	addGauge("estimated_network_peers", float64(network.EstimatedSize), "Estimated size of the network.")
	addGauge("live_peers", float64(network.LivePeers), "Known peers that answered their last visit.")
	addGauge("failed_peers", float64(network.FailedPeers), "Known peers whose last visit failed.")
	addGauge("hourly_churn_ratio", network.ChurnPerHour, "Share of peers that leave per hour.")
	addGauge("probe_period_seconds", network.ProbePeriodSeconds, "Time between two probes of one peer.")
	addGauge("connections", float64(network.Connections), "Open connections and dials in progress.")
	addGauge("peak_connections", float64(network.PeakConnections), "Highest connection count since the start.")
	addGauge("unroutable_peers", float64(network.UnroutablePeers), "Peers to which the node has no route.")
	addGauge("max_connections", float64(network.MaxConnections), "Connection cap.")
}

func (s metricSink) addCounters(totals keysweep.TotalStats) {
	addCounter := func(name string, value uint64, help string) {
		s.addMetric(name, prometheus.CounterValue, float64(value), nil, help)
	}
	addCounter("provided_keys_total", totals.ProvidedKeys, "Keys of successful provides, repeats included.")
	addCounter("removed_keys_total", totals.RemovedKeys, "Keys of successful removes, repeats included.")
	addCounter("refused_keys_total", totals.RefusedKeys, "Keys refused because of overload.")
	addCounter("records_total", totals.Records, "Records that peers acknowledged.")
	addCounter("renewals_total", totals.Renewals, "Transfers that a batch peer confirmed by digest.")
	addCounter("queries_total", totals.Queries, "Lookup, probe and audit queries.")
	addCounter("dials_total", totals.Dials, "Dials started.")
	addCounter("streams_total", totals.Streams, "Streams opened.")
	addCounter("sent_bytes_total", totals.BytesSent, "Message bytes sent to peers.")
	addCounter("refused_dials_total", totals.RefusedDials, "Dials that a local resource limit refused.")
	addCounter("failed_visits_total", totals.FailedVisits, "Visits to peers that failed.")
	addCounter("disk_errors_total", totals.DiskErrors, "Errors returned by the disk.")
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
