package node

import "time"

// Limit names what keeps a node from keeping up.
type Limit string

// The values of Stats.BindingLimit.
const (
	LimitNone        Limit = ""
	LimitOffline     Limit = "offline"          // no peer answers, or under a quarter of those that replies name
	LimitAddress     Limit = "address"          // the node has no address to announce
	LimitDisk        Limit = "disk"             // the disk is full or returns errors
	LimitBandwidth   Limit = "bandwidth"        // Config.MaxBandwidth
	LimitDialRate    Limit = "dial-rate"        // Config.MaxDialRate
	LimitConnections Limit = "connections"      // Config.MaxConnections
	LimitThroughput  Limit = "throughput"       // the CPU, the link or the peers
	LimitPeerRecords Limit = "records-per-peer" // Config.MaxRecordsPerPeer
	LimitRecordLoss  Limit = "record-loss"      // peers drop records before Config.RecordTTL
)

// Stats is the state of a Node. Counters start at zero in New.
type Stats struct {
	PeerID string `json:"peer_id"`
	// Addrs is the addresses that records carry.
	Addrs           []string  `json:"addrs"`
	StartedAt       time.Time `json:"started_at"`
	IntervalSeconds float64   `json:"interval_seconds"`

	// KeepingUp is false if the node is offline, unverified or stale, refuses keys, takes over an eighth of a grace for
	// over 1% of its keys or half a grace for its backlog, has a disk fault or is not Sustainable.
	KeepingUp bool `json:"keeping_up"`
	// BindingLimit is the cause when KeepingUp is false.
	BindingLimit Limit `json:"binding_limit"`
	// Stale is nil unless the node is stale.
	Stale *Staleness `json:"stale,omitempty"`
	// Replication is nil unless the node is a daemon with a bucket.
	Replication *ReplicationStats `json:"replication,omitempty"`
	// Cluster is nil unless the stats are the sums of a provider's shards.
	Cluster *ClusterStats `json:"cluster,omitempty"`
	// CatchUpSeconds is the backlog divided by the rate at which it shrinks, or -1 if it does not shrink.
	CatchUpSeconds float64 `json:"catch_up_seconds"`

	// Keys counts the saved keys.
	Keys      int64 `json:"keys"`
	DiskBytes int64 `json:"disk_bytes"`
	// Datasets counts the datasets, and DeniedKeys the denied keys.
	Datasets   int64 `json:"datasets"`
	DeniedKeys int64 `json:"denied_keys"`
	// Damage is what the disk has lost. BindingLimit is LimitDisk while it has entries.
	Damage []Damage `json:"damage,omitempty"`
	// Sync is zero unless a sync is running.
	Sync SyncStats `json:"sync,omitzero"`
	// CapacityKeys is the most keys that the limits and the measured throughput can sweep and repair, and that
	// Config.MaxRecordsPerPeer allows, or -1 if no rate is set or measured.
	CapacityKeys int64 `json:"capacity_keys"`
	// Sustainable reports whether the limits and the measured throughput can sweep and repair Keys, and no region is overdue.
	Sustainable bool `json:"sustainable"`
	// EstimatedCoverage is the share of keys, 0 to 1, on 15 of their 20 closest live peers, by the ledger and the measured churn.
	// It is -1 without keys, offline, or if MaxDialRate allows hardly more than a plain sweep.
	EstimatedCoverage float64 `json:"estimated_coverage"`

	Backlog BacklogStats `json:"backlog"`
	Sweep   SweepStats   `json:"sweep"`
	Network NetworkStats `json:"network"`
	Totals  TotalStats   `json:"totals"`
	// Retrieval is set only by the daemon.
	Retrieval *RetrievalStats `json:"retrieval,omitempty"`
}

// BacklogStats describes the records that are due and not yet acknowledged.
type BacklogStats struct {
	// Peers counts the live peers that lack records.
	Peers int `json:"peers"`
	// Records is an estimate of the records that they lack.
	Records int64 `json:"records"`
	// AgeSeconds is how long the oldest queued transfer has waited.
	AgeSeconds float64 `json:"age_seconds"`
}

// SweepStats describes the sweep.
type SweepStats struct {
	// Position is the cursor's position in the keyspace, 0 to 1.
	Position float64 `json:"position"`
	Regions  int     `json:"regions"`
	// OverdueRegions counts the regions in which over a quarter of the peers have lacked records for longer than the grace.
	OverdueRegions int `json:"overdue_regions"`
	// MaxLockHoldSeconds is the longest time since the start for which one event blocked the planning of all visits.
	MaxLockHoldSeconds float64 `json:"max_lock_hold_seconds"`
}

// NetworkStats describes the network as the node sees it.
type NetworkStats struct {
	Online        bool `json:"online"`
	EstimatedSize int  `json:"estimated_size"`
	LivePeers     int  `json:"live_peers"`
	// FailedPeers counts the known peers whose last visit failed.
	FailedPeers int `json:"failed_peers"`
	// ChurnPerHour is the measured share of peers that leave per hour.
	ChurnPerHour       float64 `json:"churn_per_hour"`
	ProbePeriodSeconds float64 `json:"probe_period_seconds"`
	// Holders is the number of peers that each key is kept on now.
	Holders int `json:"holders"`
	// Connections counts open connections and dials in progress.
	Connections     int `json:"connections"`
	PeakConnections int `json:"peak_connections"`
	// MaxConnections is the cap in effect. MaxConnectionsSource names the limit
	// that sets it: "config", "open-files" or "host-resource-manager".
	MaxConnections       int    `json:"max_connections"`
	MaxConnectionsSource string `json:"max_connections_source"`
	// MaxBandwidth is the cap in effect in bytes per second, or 0 without one.
	MaxBandwidth int64 `json:"max_bandwidth"`
	// RecordsPerPeer estimates the node's records on an average live peer, if all keys are announced.
	RecordsPerPeer int64 `json:"records_per_peer"`
	// MaxRecordsPerPeer is the value at which new keys are refused, or 0 without one.
	MaxRecordsPerPeer int64 `json:"max_records_per_peer"`
	// UnroutablePeers counts the peers to which the node has no route, usually because it lacks their IP family. They get no records.
	UnroutablePeers int `json:"unroutable_peers"`
	// RecordsPerSecond is the recent rate of acknowledged records.
	RecordsPerSecond float64 `json:"records_per_second"`
}

// TotalStats holds counters.
type TotalStats struct {
	// ProvidedKeys and RemovedKeys count the keys of successful calls, repeats included.
	ProvidedKeys uint64 `json:"provided_keys"`
	RemovedKeys  uint64 `json:"removed_keys"`
	// RefusedKeys counts the keys of calls that returned ErrOverloaded.
	RefusedKeys uint64 `json:"refused_keys"`
	// RefusedCalls counts those calls, including syncs that were refused before their keys were known.
	RefusedCalls uint64 `json:"refused_calls"`
	// Records counts acknowledged records.
	Records uint64 `json:"records"`
	// Renewals counts the transfers that a batch peer confirmed by digest.
	Renewals uint64 `json:"renewals"`
	// Queries counts lookups, probes and audits.
	Queries   uint64 `json:"queries"`
	Dials     uint64 `json:"dials"`
	Streams   uint64 `json:"streams"`
	BytesSent uint64 `json:"bytes_sent"`
	// BytesReceived counts the peers' replies.
	BytesReceived uint64 `json:"bytes_received"`
	// OverheadBytes estimates handshakes, identify and framing, in both directions. MaxBandwidth does not limit them.
	OverheadBytes uint64 `json:"overhead_bytes"`
	FailedVisits  uint64 `json:"failed_visits"`
	DiskErrors    uint64 `json:"disk_errors"`
	// RefusedDials counts the dials that the host's resource manager or the operating system refused.
	RefusedDials uint64 `json:"refused_dials"`
}

// RegionStats describes one region.
type RegionStats struct {
	// Prefix is the region's bits, such as "0110". It is empty for the whole keyspace.
	Prefix string `json:"prefix"`
	Peers  int    `json:"peers"`
	Keys   int64  `json:"keys"`
	// Coverage is Stats.EstimatedCoverage for this region. It is 1 without keys.
	Coverage float64 `json:"coverage"`
	// AgeSeconds is the age of the oldest record that Coverage counts.
	AgeSeconds float64   `json:"age_seconds"`
	NextSlot   time.Time `json:"next_slot"`
	Overdue    bool      `json:"overdue"`
	// Missing marks a shard of a cluster whose owner has not answered. It stands for all of its regions.
	Missing bool `json:"missing,omitzero"`
}

// KeyStatus describes one key.
type KeyStatus struct {
	Saved bool `json:"saved"`
	// Denial is zero unless the key is denied.
	Denial Denial `json:"denial,omitzero"`
	// Datasets names up to 100 of the datasets that hold the key. HasMoreDatasets tells that there are others.
	Datasets        []string `json:"datasets,omitempty"`
	HasMoreDatasets bool     `json:"has_more_datasets,omitzero"`
	// Findable reports whether Holders has at least 15 peers, or every live peer in a smaller network.
	// It is false while closer peers may be unknown, unvisited or failed through the node's own link, and while most peers are unreachable.
	Findable bool `json:"findable"`
	// Holders is those of the key's 20 closest live peers that acknowledged an unexpired record, closest first.
	Holders []Holder `json:"holders"`
	// Region is the prefix of the key's region.
	Region   string    `json:"region"`
	NextSlot time.Time `json:"next_slot"`
	// AnnounceAt estimates when a saved key that is not findable will be. It is zero if the node cannot tell.
	AnnounceAt time.Time `json:"announce_at,omitzero"`
}

// Holder is a peer that acknowledged a record.
type Holder struct {
	PeerID string `json:"peer_id"`
	// SentAfter is a lower bound of the time at which the record was sent.
	SentAfter time.Time `json:"sent_after"`
}

// SyncResult counts what Sync changed.
type SyncResult struct {
	Added     int64 `json:"added"`
	Removed   int64 `json:"removed"`
	Unchanged int64 `json:"unchanged"`
	// Skipped counts the identity multihashes of the input.
	Skipped int64 `json:"skipped,omitzero"`
	// Denied counts the denied keys of the input.
	Denied int64 `json:"denied,omitzero"`
	// Held counts the unlisted keys that were provided, and stay announced because a dataset holds them.
	Held int64 `json:"held,omitzero"`
}

// Verification is the result of a fresh lookup of one key.
type Verification struct {
	// ClosestPeers counts the closest peers that answered, at most 20.
	ClosestPeers int `json:"closest_peers"`
	// Holders counts those of them that returned the node's record.
	Holders int `json:"holders"`
	// HoldersWithAddr counts the holders that also returned a usable address:
	// one of the node's HTTP addresses or, if it announces none, any of its addresses.
	HoldersWithAddr int `json:"holders_with_addr"`
	// Findable reports whether Holders is at least 15, or all of ClosestPeers in a smaller network.
	// It is false while most peers are unreachable.
	Findable bool `json:"findable"`
}
