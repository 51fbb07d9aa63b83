package swarm

import (
	"fmt"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"
)

// Protocol is the Kademlia protocol ID of the simulated network.
const Protocol protocol.ID = "/ipfs/kad/1.0.0"

const (
	maxPeers = 200_000
	// maxClusterBits bounds Class.Prefix: each bit doubles the key generations per peer.
	maxClusterBits = 12
)

// Config is shared by a Swarm and all its shards.
type Config struct {
	Population Population
	// Seed determines the peers, the churn and the sample. No node learns it.
	Seed uint64
	// Compression is simulated time over wall-clock time: 1 in virtual time.
	Compression float64
	// RecordTTL is in simulated time.
	RecordTTL time.Duration
	// SampleRate is the share of keys of which peers keep exact records.
	SampleRate float64
	// ExpectedKeys is the key count of all nodes. It sizes the filters, which grow if it is too low.
	ExpectedKeys int64
	// HidesRecords makes lightweight peers on sockets omit all providers from their GET_PROVIDERS replies. They then keep only sampled keys.
	HidesRecords bool
	// AnnouncesGateway makes the records of the nodes in virtual time carry an HTTP address.
	AnnouncesGateway bool
	// LimitsPerIP makes every peer apply a stock server's connection limits to each node.
	LimitsPerIP bool
	// LinkBandwidth, unless 0, limits the bytes per second that all TCP peers of a machine read from one node.
	// Its shards share the limit through files in LinkDirectory.
	LinkBandwidth int64
	LinkDirectory string
	// ShardsShareCores is set if all shards run on the same cores.
	ShardsShareCores bool
	// LogReceipts fills Observation.Receipts.
	LogReceipts bool
	// ClockTolerance bounds the clock offset plus the one-way latency between machines. It is 0 on one machine.
	ClockTolerance time.Duration
}

// Compress returns the wall-clock length of a simulated duration.
func (c *Config) Compress(simulated time.Duration) time.Duration {
	return time.Duration(float64(simulated) / c.Compression)
}

// Kind is the implementation of the stock protocol on real sockets.
type Kind string

// The kinds. The default is KindStock.
const (
	KindStock       Kind = "stock"
	KindLightweight Kind = "lightweight"
)

// Population describes the peers. Its zero values give a static network of fault-free stock peers.
type Population struct {
	// Peers is the number of dialable peers at the start.
	Peers int  `yaml:"peers"`
	Kind  Kind `yaml:"kind"`
	// BatchShare is the share of peers that also speak the batch protocol.
	BatchShare float64 `yaml:"batch_share"`
	// QUICShare is the share of peers that listen on QUIC instead of TCP.
	QUICShare float64 `yaml:"quic_share"`
	RTT       RTT     `yaml:"rtt"`
	// UndialableShare is the share of routing entries that never accept a dial. They are in addition to Peers.
	UndialableShare float64 `yaml:"undialable_share"`
	// RefusingShare is the share of undialable and offline peers that refuse a dial. A dial to the others times out.
	RefusingShare float64 `yaml:"refusing_share"`
	// Churn is the share of peers that are permanently replaced per simulated hour.
	Churn float64 `yaml:"churn"`
	// NoIPLimits lifts the connection limits per IP address that the peers of a scenario otherwise apply.
	NoIPLimits bool `yaml:"no_ip_limits"`
	// CompactFilters keeps 4 bits for each record outside the sample. Such records never expire, and 16% of the absent ones read as present.
	CompactFilters bool `yaml:"compact_filters,omitempty"`
	// Classes are disjoint groups of the dialable peers. The rest are fault-free.
	Classes []Class `yaml:"classes"`
}

// RTT is the lognormal distribution of the peers' round-trip times, in real time.
type RTT struct {
	Median time.Duration `yaml:"median"`
	// Sigma is the standard deviation of the logarithm. 0 gives every peer the median.
	Sigma float64 `yaml:"sigma"`
}

// Class is a share of the peers and their behaviour. A zero field has no effect.
type Class struct {
	Share float64 `yaml:"share"`
	// Prefix is the leading binary digits of the peers' Kademlia IDs.
	Prefix string `yaml:"prefix"`
	// Slowdown multiplies the RTT and the time to handle a record.
	Slowdown float64 `yaml:"slowdown"`
	// RecordRate limits records per real second by reading slowly or, with ResetsStreams, by resetting the stream.
	RecordRate    float64 `yaml:"record_rate"`
	ResetsStreams bool    `yaml:"resets_streams"`
	// ConnectionRate limits new connections per real second by refusing the others.
	ConnectionRate float64 `yaml:"connection_rate"`
	// TrimAfter closes each connection at this age, in real time.
	TrimAfter time.Duration `yaml:"trim_after"`
	// Discards acknowledges records without storing them.
	Discards bool `yaml:"discards"`
	// DiscardShare does the same for a fixed share of the keys, which differs between peers.
	DiscardShare float64 `yaml:"discard_share"`
	// RecordTTL replaces Config.RecordTTL without the nodes' knowledge.
	RecordTTL time.Duration `yaml:"record_ttl"`
	// NeverReads answers queries, but stops reading a stream at its first record.
	NeverReads bool `yaml:"never_reads"`
	// FalseRouting answers queries with peers that do not exist, at its own address.
	FalseRouting bool `yaml:"false_routing"`
	// Uptime and Downtime are the means of exponentially distributed online and offline periods, in simulated time.
	Uptime   time.Duration `yaml:"uptime"`
	Downtime time.Duration `yaml:"downtime"`
	// ChurnWeight is how many times likelier than others a peer is to be the one that churn replaces. 0 is 1.
	ChurnWeight float64 `yaml:"churn_weight"`
	// LosesRecords ends each offline period with an empty store.
	LosesRecords bool `yaml:"loses_records"`

	// The fields below apply only in virtual time.

	// LosesAddrs ends each offline period with an empty address book, as a restart of Kubo does. LosesRecords implies it.
	LosesAddrs bool `yaml:"loses_addresses"`
	// IgnoresRecordAddrs keeps only the addresses from identify, as Kubo 0.11 to 0.22 does.
	IgnoresRecordAddrs bool `yaml:"ignores_record_addresses"`
	// Censors shows a record only to its provider, and so passes audits.
	Censors bool `yaml:"censors"`
	// SharesIPGroup gives the peers addresses in one public /16.
	SharesIPGroup bool `yaml:"shares_ip_group"`
}

// NeverStores reports whether no announcer can make the peer hold all of its records.
func (c *Class) NeverStores() bool { return c.Discards || c.DiscardShare > 0 || c.NeverReads }

type fieldCheck struct {
	valid       bool
	field       string
	value       any
	requirement string
}

func checkRange[T int | float64 | time.Duration](field string, value, low, high T) fieldCheck {
	return fieldCheck{value >= low && value <= high, field, value, fmt.Sprintf("be from %v to %v", low, high)}
}

func findInvalidField(checks ...fieldCheck) error {
	for _, check := range checks {
		if !check.valid {
			return fmt.Errorf("%s is %v, must %s", check.field, check.value, check.requirement)
		}
	}
	return nil
}

// Validate returns an error that starts with the YAML path of the first invalid field.
func (p *Population) Validate() error {
	totalShare := 0.0
	for index, class := range p.Classes {
		if err := class.validate(); err != nil {
			return fmt.Errorf("classes.%d.%w", index, err)
		}
		totalShare += class.Share
	}
	return findInvalidField(
		checkRange("peers", p.Peers, 1, maxPeers),
		fieldCheck{p.Kind == "" || p.Kind == KindStock || p.Kind == KindLightweight, "kind", p.Kind, "be stock or lightweight"},
		checkRange("batch_share", p.BatchShare, 0, 1),
		checkRange("quic_share", p.QUICShare, 0, 1),
		checkRange("rtt.median", p.RTT.Median, 0, time.Minute),
		checkRange("rtt.sigma", p.RTT.Sigma, 0, 2),
		checkRange("undialable_share", p.UndialableShare, 0, 0.9),
		checkRange("refusing_share", p.RefusingShare, 0, 1),
		checkRange("churn", p.Churn, 0, 10),
		fieldCheck{totalShare <= 1+1e-9, "classes: the sum of share", totalShare, "be at most 1"},
	)
}

func (c *Class) validate() error {
	const maxPeriod = 10_000 * time.Hour
	return findInvalidField(
		checkRange("share", c.Share, 0, 1),
		fieldCheck{len(c.Prefix) <= maxClusterBits && strings.Trim(c.Prefix, "01") == "", "prefix", c.Prefix, fmt.Sprintf("be at most %d binary digits", maxClusterBits)},
		checkRange("churn_weight", c.ChurnWeight, 0, 10_000),
		fieldCheck{c.Slowdown == 0 || c.Slowdown >= 1 && c.Slowdown <= 1000, "slowdown", c.Slowdown, "be from 1 to 1000"},
		checkRange("record_rate", c.RecordRate, 0, 1e9),
		fieldCheck{!c.ResetsStreams || c.RecordRate > 0, "resets_streams", "set", "be combined with record_rate"},
		checkRange("connection_rate", c.ConnectionRate, 0, 1e6),
		checkRange("trim_after", c.TrimAfter, 0, maxPeriod),
		checkRange("discard_share", c.DiscardShare, 0, 1),
		fieldCheck{c.RecordTTL == 0 || c.RecordTTL >= time.Second, "record_ttl", c.RecordTTL, "be at least 1s"},
		checkRange("uptime", c.Uptime, 0, maxPeriod),
		checkRange("downtime", c.Downtime, 0, maxPeriod),
		fieldCheck{c.Uptime > 0 || c.Downtime == 0 && !c.LosesRecords && !c.LosesAddrs, "uptime", c.Uptime, "be set with downtime, loses_records or loses_addresses"},
	)
}
