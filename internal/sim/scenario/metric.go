package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Metric names a figure of the report. docs/simulator.md defines each.
type Metric string

// The metrics.
const (
	MetricDueKeys             Metric = "due_keys"
	MetricMinHolders          Metric = "min_holders"
	MetricNotFindableShare    Metric = "not_findable_share"
	MetricShareAt15           Metric = "share_at_15_holders"
	MetricShareAt16           Metric = "share_at_16_holders"
	MetricShareUpTo17         Metric = "share_at_most_17_holders"
	MetricMinFindableShare    Metric = "min_findable_share"
	MetricRegressedKeys       Metric = "regressed_keys"
	MetricUtilization         Metric = "peak_utilization"
	MetricKeepingUpShare      Metric = "keeping_up_share"
	MetricReportedFailedPeers Metric = "reported_failed_peers"
	MetricReportedChurn       Metric = "reported_churn"
	MetricUnadjustedShare     Metric = "unadjusted_not_findable_share"
	MetricUnadjustedGap       Metric = "unadjusted_gap"
	MetricFinalIncompleteKeys Metric = "final_incomplete_keys"
	MetricSlotDelay           Metric = "slot_delay_graces"
	MetricRecovery            Metric = "recovery_graces"
	MetricRecordsPerKey       Metric = "records_per_key"
	MetricBytesPerKey         Metric = "bytes_per_key"
	MetricAnnounceBytesPerKey Metric = "announce_bytes_per_key"
	MetricDialsPerPeer        Metric = "dials_per_peer"
	MetricQueriesPerPeer      Metric = "queries_per_peer"
	MetricStreamsPerPeer      Metric = "streams_per_peer"
	MetricMessagesPerPeer     Metric = "messages_per_peer"
	MetricMinTenthShare       Metric = "min_tenth_share"
	MetricMaxTenthShare       Metric = "max_tenth_share"
	MetricRetryDialShare      Metric = "retry_dial_share"
	MetricPeakConnections     Metric = "peak_connections"
	MetricPeakDialRate        Metric = "peak_dial_rate"
	MetricPeerRecordRate      Metric = "peer_peak_record_rate"
	MetricPeerConnections     Metric = "peer_peak_connections"
	MetricSavedKeys           Metric = "saved_keys"
	MetricRefusedShare        Metric = "refused_share"
	MetricFailedKeys          Metric = "failed_keys"
	MetricCallLatency         Metric = "call_p99_seconds"
	MetricMaxCallLatency      Metric = "max_call_seconds"
	MetricIngestRate          Metric = "ingest_rate"
	MetricMemberImbalance     Metric = "member_imbalance"
	MetricFindableLatency     Metric = "findable_p99_seconds"
	MetricPeakRSS             Metric = "peak_rss_bytes"
	MetricRSSGrowth           Metric = "rss_growth"
	MetricNodeCPU             Metric = "node_cpu_seconds"
	MetricNodeCores           Metric = "node_cores"
	MetricCPUPerRecord        Metric = "cpu_microseconds_per_record"
	MetricRecordRate          Metric = "record_rate"
	MetricDialRate            Metric = "dial_rate"
	MetricRegionSplitRatio    Metric = "region_split_ratio"
	MetricRegionMergeRatio    Metric = "region_merge_ratio"
	MetricSimulatorLag        Metric = "simulator_lag_graces"
	MetricSnapshotGap         Metric = "snapshot_gap_graces"
	MetricSwarmCPU            Metric = "swarm_cpu_utilization"
	MetricFindable50          Metric = "findable_50_percent_seconds"
	MetricFindable90          Metric = "findable_90_percent_seconds"
	MetricFindable99          Metric = "findable_99_percent_seconds"
	MetricRecovery90          Metric = "recovery_90_percent_seconds"
	MetricRecovery99          Metric = "recovery_99_percent_seconds"
	MetricAddressUpdate       Metric = "address_update_seconds"
	MetricLinkUse             Metric = "link_use_share"
	MetricMinCapacityRatio    Metric = "min_capacity_ratio"
	MetricMaxCapacityRatio    Metric = "max_capacity_ratio"
	MetricFalseKeepingUp      Metric = "false_keeping_up_share"
	MetricFalseAlarm          Metric = "false_alarm_share"
	MetricLockHold            Metric = "max_lock_hold_seconds"
)

// Metrics lists every metric in the order of the text report.
var Metrics = []Metric{
	MetricDueKeys, MetricMinHolders, MetricNotFindableShare, MetricShareAt15, MetricShareAt16, MetricShareUpTo17,
	MetricMinFindableShare, MetricRegressedKeys, MetricUtilization, MetricKeepingUpShare, MetricReportedFailedPeers, MetricReportedChurn, MetricUnadjustedShare,
	MetricUnadjustedGap, MetricFinalIncompleteKeys, MetricSlotDelay, MetricRecovery,
	MetricRecordsPerKey, MetricBytesPerKey, MetricAnnounceBytesPerKey, MetricDialsPerPeer, MetricQueriesPerPeer,
	MetricStreamsPerPeer, MetricMessagesPerPeer, MetricMinTenthShare, MetricMaxTenthShare,
	MetricRetryDialShare, MetricPeakConnections, MetricPeakDialRate, MetricPeerRecordRate,
	MetricPeerConnections, MetricSavedKeys, MetricRefusedShare, MetricFailedKeys, MetricIngestRate,
	MetricCallLatency, MetricMaxCallLatency, MetricFindableLatency, MetricMemberImbalance, MetricPeakRSS, MetricRSSGrowth,
	MetricNodeCores, MetricCPUPerRecord, MetricRecordRate, MetricDialRate,
	MetricNodeCPU, MetricRegionSplitRatio, MetricRegionMergeRatio, MetricSimulatorLag,
	MetricSnapshotGap, MetricSwarmCPU,
	MetricFindable50, MetricFindable90, MetricFindable99, MetricRecovery90, MetricRecovery99, MetricAddressUpdate,
	MetricLinkUse, MetricMinCapacityRatio, MetricMaxCapacityRatio, MetricFalseKeepingUp, MetricFalseAlarm, MetricLockHold,
	MetricLookups, MetricLookupFoundShare, MetricLookupAddrShare, MetricLookupReachableShare,
}

// Bound is the allowed range of a metric, both ends included.
type Bound struct {
	Min *float64 `yaml:"min,omitempty"`
	Max *float64 `yaml:"max,omitempty"`
}

// Contains reports whether value is within b.
func (b Bound) Contains(value float64) bool {
	return (b.Min == nil || value >= *b.Min) && (b.Max == nil || value <= *b.Max)
}

func (b Bound) String() string {
	var parts []string
	if b.Min != nil {
		parts = append(parts, fmt.Sprintf("at least %.12g", *b.Min))
	}
	if b.Max != nil {
		parts = append(parts, fmt.Sprintf("at most %.12g", *b.Max))
	}
	return strings.Join(parts, " and ")
}

// Window bounds metrics over the snapshots from Start to End, and over the calls that began in that time.
type Window struct {
	// Name, if set, makes the window a phase, whose metrics the report lists.
	Name string `yaml:"name,omitempty"`
	// After names the milestone from which Start counts, and End too unless Until names another.
	After string        `yaml:"after,omitempty"`
	Until string        `yaml:"until,omitempty"`
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
	// Stream, if set, leaves out the calls of all other streams.
	Stream string           `yaml:"stream"`
	Expect map[Metric]Bound `yaml:"expect"`
}

// windowMetrics lists the metrics that are defined for a Window.
var windowMetrics = []Metric{
	MetricLookups, MetricLookupFoundShare, MetricLookupAddrShare, MetricLookupReachableShare,
	MetricDueKeys, MetricMinHolders, MetricNotFindableShare, MetricShareAt15, MetricShareAt16, MetricShareUpTo17, MetricSlotDelay,
	MetricMinFindableShare, MetricRegressedKeys, MetricUtilization, MetricKeepingUpShare, MetricReportedFailedPeers, MetricReportedChurn,
	MetricRecordsPerKey, MetricBytesPerKey, MetricAnnounceBytesPerKey, MetricDialsPerPeer, MetricQueriesPerPeer, MetricStreamsPerPeer,
	MetricMessagesPerPeer, MetricRefusedShare, MetricCallLatency, MetricMaxCallLatency, MetricFindableLatency, MetricIngestRate, MetricMemberImbalance,
	MetricPeakRSS, MetricNodeCores, MetricCPUPerRecord, MetricRecordRate, MetricDialRate,
	MetricFindable50, MetricFindable90, MetricFindable99, MetricLinkUse, MetricMinCapacityRatio, MetricMaxCapacityRatio, MetricFalseKeepingUp, MetricFalseAlarm,
}

// Comparison asks for a second run, and bounds how much metrics may differ between the two.
type Comparison struct {
	// Set is the overrides of the second run.
	Set []string `yaml:"set"`
	// MaxChange is relative to the first run, in either direction.
	MaxChange map[Metric]float64 `yaml:"max_change"`
}

func (s *Scenario) validateExpectations(v *validator) {
	v.path = ""
	for _, metric := range slices.Sorted(maps.Keys(s.Expect)) {
		requireOneOf(v, "a key of expect", metric, Metrics...)
	}
	for _, metric := range slices.Sorted(maps.Keys(s.Compare.MaxChange)) {
		requireOneOf(v, "a key of compare.max_change", metric, Metrics...)
		v.require(len(s.Compare.Set) > 0, "compare.set", "", "list the overrides of the second run")
	}
	for index, window := range s.Windows {
		v.path = fmt.Sprintf("windows.%d.", index)
		v.require(window.Start >= 0, "start", window.Start, "not be negative")
		v.requireMilestone("after", window.After, s.Milestones)
		v.requireMilestone("until", window.Until, s.Milestones)
		v.require((window.End > window.Start || window.Until != "") && window.End <= s.Duration, "end", window.End, "be after start and within the scenario's duration")
		hasStream := slices.ContainsFunc(s.Traffic, func(traffic Traffic) bool { return traffic.Name == window.Stream })
		v.require(window.Stream == "" || hasStream, "stream", window.Stream, "name a stream of traffic")
		v.require(len(window.Expect) > 0 || window.Name != "", "expect", "", "bound at least one metric, unless the window has a name")
		for _, metric := range slices.Sorted(maps.Keys(window.Expect)) {
			requireOneOf(v, "expect", metric, windowMetrics...)
		}
	}
}
