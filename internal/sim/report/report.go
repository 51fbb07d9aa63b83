// Package report turns the observations of a run into metrics and a verdict,
// and writes them as text, JSON and SVG plots. Times are simulated seconds since
// the start of the run unless their name says otherwise.
package report

import (
	"github.com/keysweep/keysweep/internal/sim/cputime"
	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

// Report is the result of one run.
type Report struct {
	Setup  Setup `json:"setup"`
	Passed bool  `json:"passed"`
	// Failures lists every reason why Passed is false.
	Failures   []string   `json:"failures"`
	Promises   Promises   `json:"promises"`
	Metrics    Metrics    `json:"metrics"`
	Floor      Floor      `json:"floor"`
	Exceptions Exceptions `json:"exceptions"`
	// UncheckedNodes lists the nodes whose saved keys could not be listed at the end.
	UncheckedNodes []UncheckedNode `json:"unchecked_nodes"`
	// Expectations has the scenario's bounds on Metrics.
	Expectations []Expectation `json:"expectations"`
	// ClosestBound is the smallest margin of the Expectations.
	ClosestBound Margin `json:"closest_bound,omitzero"`
	// SavedKeys counts the keys that all nodes listed at the end.
	SavedKeys uint64 `json:"saved_keys"`
	// FinalHolders counts the sampled keys by their number of holders at the end.
	FinalHolders oracle.Histogram `json:"final_holders"`
	Streams      []Stream         `json:"streams"`
	Intervals    []Interval       `json:"intervals"`
	Phases       []Phase          `json:"phases,omitempty"`
	Milestones   []Milestone      `json:"milestones,omitempty"`
	Faults       []Fault          `json:"faults"`
	Dips         []Dip            `json:"dips"`
	// Violations describes the first violations of P2.
	Violations []Violation      `json:"violations"`
	PeerLoad   []PeerLoadWindow `json:"peer_load"`
	Series     []Point          `json:"series"`
	// Comparison is the second run of a scenario with a compare section.
	Comparison *Report `json:"comparison,omitempty"`
}

// Setup states the conditions of a run.
type Setup struct {
	Name        string   `json:"name"`
	Overrides   []string `json:"overrides"`
	Summary     []string `json:"summary"`
	Compression float64  `json:"compression"`
	// Scenario is the YAML of the scenario with its bases, defaults and overrides applied.
	Scenario string `json:"scenario"`
	// ElapsedRealSeconds includes the start-up.
	ElapsedRealSeconds float64 `json:"elapsed_real_seconds"`
}

// Promises has the result for each promise.
type Promises struct {
	P1 history.Result `json:"p1"`
	P2 history.Result `json:"p2"`
	P3 history.Result `json:"p3"`
	P4 history.Result `json:"p4"`
	P5 history.Result `json:"p5"`
	P6 history.Result `json:"p6"`
}

// UncheckedNode is a node that is left out of P1, of SavedKeys, and of the parts of P3 and P5 that need its key listing.
type UncheckedNode struct {
	Node   int    `json:"node"`
	Reason string `json:"reason"`
}

// Traffic counts what the peers received from all nodes.
type Traffic struct {
	Records  float64 `json:"records"`
	Queries  float64 `json:"queries"`
	Dials    float64 `json:"dials"`
	Streams  float64 `json:"streams"`
	Messages float64 `json:"messages"`
	Bytes    float64 `json:"bytes"`
	// AnnounceBytes is the part of Bytes that carries records and renewals, without transport overhead.
	AnnounceBytes float64 `json:"announce_bytes"`
	// RetryDials counts the dials to a peer whose last attempt failed.
	RetryDials float64 `json:"retry_dials"`
}

// AddScaled returns t + factor × other.
func (t Traffic) AddScaled(other Traffic, factor float64) Traffic {
	return Traffic{
		t.Records + factor*other.Records, t.Queries + factor*other.Queries, t.Dials + factor*other.Dials, t.Streams + factor*other.Streams,
		t.Messages + factor*other.Messages, t.Bytes + factor*other.Bytes, t.AnnounceBytes + factor*other.AnnounceBytes, t.RetryDials + factor*other.RetryDials,
	}
}

// Point is one snapshot. Peaks cover the time since the previous one.
type Point struct {
	Time      float64 `json:"time"`
	LivePeers int     `json:"live_peers"`
	// Traffic is cumulative.
	Traffic Traffic `json:"traffic"`
	// PeerRecordRate and PeerConnections are distributions of each peer's peak. The rate is per real second.
	PeerRecordRate  Distribution `json:"peer_record_rate"`
	PeerConnections Distribution `json:"peer_connections"`
	Lag             Lag          `json:"lag"`
	// SwarmCPUUtilization is that of the busiest swarm process, from 0 to 1.
	SwarmCPUUtilization float64 `json:"swarm_cpu_utilization"`
	// SwarmCoreTimes is how the cores of all swarm processes spent the time since the previous snapshot.
	SwarmCoreTimes cputime.Times `json:"swarm_core_times,omitzero"`
	Nodes          []NodePoint   `json:"nodes"`
}

// Lag is how many real seconds the simulator was behind its own schedule.
type Lag struct {
	Event float64 `json:"event"`
	Churn float64 `json:"churn"`
	// Peers is the lateness of the timers in the swarm processes.
	Peers float64 `json:"peers"`
}

// NodePoint is one node's part of a Point.
type NodePoint struct {
	Coverage oracle.Coverage `json:"coverage"`
	// Suspended is true if a fault suspends P2.
	Suspended bool `json:"suspended"`
	// FloorSuspended is true within an interval plus a grace after a fault of the node.
	FloorSuspended bool `json:"floor_suspended"`
	// InOutage is true while the node is down, paused or offline, or no peer is live.
	InOutage    bool                    `json:"in_outage"`
	Utilization utilization.Utilization `json:"utilization"`
	// Claims is nil if the node did not answer.
	Claims          *Claims `json:"claims"`
	PeakConnections int     `json:"peak_connections"`
	PeakDialRate    float64 `json:"peak_dial_rate"`
	RSSBytes        int64   `json:"rss_bytes"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	// ReportedBacklog, in records, and ReportedRegions come from the node's own stats.
	ReportedBacklog int64   `json:"reported_backlog"`
	ReportedRegions int     `json:"reported_regions"`
	Lookups         Lookups `json:"lookups,omitzero"`
	// Cores is the number of cores that the node may use, or 0 in virtual time.
	Cores int `json:"cores,omitzero"`
	// CoreTimes is how those cores spent the time since the previous snapshot.
	CoreTimes cputime.Times `json:"core_times,omitzero"`
	// Records, Dials and AnnounceBytes are the node's parts of Traffic.
	Records       float64 `json:"records"`
	Dials         float64 `json:"dials"`
	AnnounceBytes float64 `json:"announce_bytes"`
	// StaleAddressShare is the share of the live stock peers with records of the node that have not got its changed address.
	StaleAddressShare float64 `json:"stale_address_share,omitzero"`
	// PeakSockets is counted in the node process alone. PeakConnections is the higher of it and the peers' count.
	PeakSockets int `json:"peak_sockets"`
	// Members is empty without a cluster. With one, RSSBytes and PeakSockets are the highest of a member, and CPUSeconds, Cores and CoreTimes the sums.
	Members []MemberPoint `json:"members,omitempty"`
}

// MemberPoint is one member's part of a NodePoint. Its shards and keys are from its own status, and 0 if it did not answer.
type MemberPoint struct {
	RSSBytes     int64   `json:"rss_bytes"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakSockets  int     `json:"peak_sockets"`
	OwnedShards  int     `json:"owned_shards"`
	OwnedKeys    int64   `json:"owned_keys"`
	FollowedKeys int64   `json:"followed_keys"`
	// IsSettled tells that the member saw an owner and a caught-up follower of each shard, and no move.
	IsSettled bool `json:"is_settled"`
}

// sumCoverage returns the coverage of all nodes, and that of the nodes for which P2 is not suspended.
func (p Point) sumCoverage() (all, judged oracle.Coverage) {
	for _, node := range p.Nodes {
		all.Add(node.Coverage)
		if !node.Suspended {
			judged.Add(node.Coverage)
		}
	}
	return all, judged
}

// Stream summarizes one traffic stream over all nodes. Latencies are in real seconds.
type Stream struct {
	Name             string `json:"name"`
	OpenLoop         bool   `json:"open_loop"`
	PlannedKeys      uint64 `json:"planned_keys"`
	AcknowledgedKeys uint64 `json:"acknowledged_keys"`
	RefusedKeys      uint64 `json:"refused_keys"`
	// FailedKeys includes the keys of calls that still waited at the end.
	FailedKeys uint64 `json:"failed_keys"`
	// FirstError is that of the first call that failed.
	FirstError      string       `json:"first_error,omitempty"`
	CallLatency     Distribution `json:"call_latency"`
	FindableLatency Distribution `json:"findable_latency"`
	// IngestRate is the provided keys per real second while the stream had calls.
	IngestRate float64 `json:"ingest_rate"`
}

// Interval is the traffic of one complete interval.
type Interval struct {
	Traffic Traffic `json:"traffic"`
	// RecordShares is the share of the records in each tenth of the interval.
	RecordShares [10]float64 `json:"record_shares"`
}

// Fault is an event of the scenario, or a fault that was applied from outside.
type Fault struct {
	Action      scenario.Action `json:"action"`
	Description string          `json:"description"`
	// Nodes lists the affected nodes. It is empty if all are.
	Nodes scenario.NodeSelection `json:"nodes"`
	Start float64                `json:"start"`
	End   float64                `json:"end"`
	// Outage is true if the nodes could not work from Start to End.
	Outage bool `json:"outage"`
	// SuspendedUntil is when P2 applies again.
	SuspendedUntil float64 `json:"suspended_until"`
	// MinHolders, PeerRecordRate and PeerConnections are the extremes from Start to SuspendedUntil.
	MinHolders      int     `json:"min_holders"`
	PeerRecordRate  float64 `json:"peer_record_rate"`
	PeerConnections float64 `json:"peer_connections"`
	// Recovery is the time from End to the end of the last dip that began by SuspendedUntil.
	// Like MinHolders, it leaves out a node while another fault accounts for its coverage.
	Recovery float64 `json:"recovery"`
	// Recovery90 and Recovery99 are the times from End until 90% and 99% of the keys that had been findable were so again,
	// on the last node. They are nil if the run ended before.
	Recovery90 *float64 `json:"recovery_90_percent"`
	Recovery99 *float64 `json:"recovery_99_percent"`
}

// Milestone is a milestone of the scenario. Time is nil if the run did not reach it.
type Milestone struct {
	Name string   `json:"name"`
	Time *float64 `json:"time"`
}

// Dip is a period in which a due key was not findable. End is the first snapshot after it, or the end of the run.
type Dip struct {
	Start      float64 `json:"start"`
	End        float64 `json:"end"`
	MinHolders int     `json:"min_holders"`
	// Depth is the highest share of due keys that were not findable.
	Depth float64 `json:"depth"`
	// Suspended is true if P2 was suspended for all of it.
	Suspended bool `json:"suspended"`
}

// Expectation is a bound on a metric, and whether the run met it.
type Expectation struct {
	Description string `json:"description"`
	Met         bool   `json:"met"`
}
