package keysweep

import "github.com/keysweep/keysweep/internal/node"

const (
	// MaxNameLength is the longest name or version of a dataset, in bytes.
	MaxNameLength = node.MaxNameLength
	// MaxKeyLength is the longest key, in bytes, that stock peers accept.
	MaxKeyLength = node.MaxKeyLength
	// LimitStandby is Stats.BindingLimit of a daemon with a bucket that does not hold its lease.
	LimitStandby = node.LimitStandby
	// LimitMissingShard is Stats.BindingLimit of a cluster while a shard has no reachable owner.
	LimitMissingShard = node.LimitMissingShard
	// RoleOwner is ReplicationStats.Role of the daemon that answers calls and announces.
	RoleOwner = node.RoleOwner
	// LimitStale is Stats.BindingLimit while Stats.Stale is set.
	LimitStale = node.LimitStale
	// LimitUnverified is Stats.BindingLimit of a daemon that does not know yet whether it is stale.
	LimitUnverified = node.LimitUnverified
)

// The other values of Stats.BindingLimit.
const (
	LimitNone        = node.LimitNone
	LimitOffline     = node.LimitOffline     // no peer answers, or under a quarter of those that replies name
	LimitAddress     = node.LimitAddress     // the node has no address to announce
	LimitDisk        = node.LimitDisk        // the disk is full or returns errors
	LimitBandwidth   = node.LimitBandwidth   // Config.MaxBandwidth
	LimitDialRate    = node.LimitDialRate    // Config.MaxDialRate
	LimitConnections = node.LimitConnections // Config.MaxConnections
	LimitThroughput  = node.LimitThroughput  // the CPU, the link or the peers
	LimitPeerRecords = node.LimitPeerRecords // Config.MaxRecordsPerPeer
	LimitRecordLoss  = node.LimitRecordLoss  // peers drop records before Config.RecordTTL
)

// Config configures an Announcer.
type Config = node.Config

// Dataset describes a named set of keys.
type Dataset = node.Dataset

// DatasetOptions configures PutDataset.
type DatasetOptions = node.DatasetOptions

// DatasetResult counts what a call on a dataset changed.
type DatasetResult = node.DatasetResult

// Denial describes a key that was taken down.
type Denial = node.Denial

// DeniedKey is an element of Denials.
type DeniedKey = node.DeniedKey

// DenyResult counts the distinct keys of Deny.
type DenyResult = node.DenyResult

// AllowResult counts the distinct keys of Allow.
type AllowResult = node.AllowResult

// FindableCounts counts keys by their KeyStatus.
type FindableCounts = node.FindableCounts

// BandwidthSchedule lowers Config.MaxBandwidth for parts of each day.
type BandwidthSchedule = node.BandwidthSchedule

// BandwidthWindow is one such part.
type BandwidthWindow = node.BandwidthWindow

// DefaultMaxRecordsPerPeer is Config.MaxRecordsPerPeer on the public IPFS network.
const DefaultMaxRecordsPerPeer = node.DefaultMaxRecordsPerPeer

// Limits is the fields of Config that can change while an Announcer runs.
type Limits = node.Limits

// SecondaryNetwork is a further Kademlia network on which every key is announced, such as a LAN DHT.
type SecondaryNetwork = node.SecondaryNetwork

// ReplicationStats describes a daemon's use of its bucket.
type ReplicationStats = node.ReplicationStats

// BucketRequests counts a daemon's requests to its bucket, retries included.
type BucketRequests = node.BucketRequests

// ResendResult counts the keys of Resend.
type ResendResult = node.ResendResult

// ClusterStats describes the shards whose stats a member of a cluster has summed.
type ClusterStats = node.ClusterStats

// RetrievalStats describes whether clients can fetch the content that a daemon announces.
type RetrievalStats = node.RetrievalStats

// RetrievalWarning is one reason why clients cannot fetch a daemon's content.
type RetrievalWarning = node.RetrievalWarning

// GatewayStats describes the sampled fetches from a gateway of a daemon.
type GatewayStats = node.GatewayStats

// BitswapStats describes the Bitswap server of a daemon.
type BitswapStats = node.BitswapStats

// Staleness describes a node whose disk may not be the current one of its identity.
type Staleness = node.Staleness

// ResumeOptions configures Resume.
type ResumeOptions = node.ResumeOptions

// ResumeResult is the result of Resume.
type ResumeResult = node.ResumeResult

// Limit names what keeps a node from keeping up.
type Limit = node.Limit

// Stats is the state of an Announcer.
type Stats = node.Stats

// BacklogStats describes the records that are due and not yet acknowledged.
type BacklogStats = node.BacklogStats

// SweepStats describes the sweep.
type SweepStats = node.SweepStats

// NetworkStats describes the network as the node sees it.
type NetworkStats = node.NetworkStats

// TotalStats holds counters.
type TotalStats = node.TotalStats

// RegionStats describes one region.
type RegionStats = node.RegionStats

// KeyStatus describes one key.
type KeyStatus = node.KeyStatus

// Holder is a peer that acknowledged a record.
type Holder = node.Holder

// SyncResult counts what Sync changed.
type SyncResult = node.SyncResult

// Verification is the result of a fresh lookup of one key.
type Verification = node.Verification

// Damage is a range of the keyspace in which saved keys may be missing, or removed keys be back.
type Damage = node.Damage

// SyncStats describes a running sync.
type SyncStats = node.SyncStats

// RepairOptions configures Repair.
type RepairOptions = node.RepairOptions

// RepairResult describes a keystore after Repair.
type RepairResult = node.RepairResult

// SyncOptions configures SyncKeys.
type SyncOptions = node.SyncOptions

// ProvideOptions configures ProvideKeys.
type ProvideOptions = node.ProvideOptions

// ProvideResult counts the keys of a provide.
type ProvideResult = node.ProvideResult

// RemoveResult counts the keys of a remove.
type RemoveResult = node.RemoveResult
