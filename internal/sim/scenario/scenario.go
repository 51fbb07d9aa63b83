// Package scenario owns the scenario file format, which docs/simulator.md
// describes. Durations are simulated time unless a field says otherwise.
package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// The values of Scenario.Mode.
const (
	ModeSockets = "sockets"
	ModeVirtual = "virtual"
)

const (
	gracesPerInterval = 11
	gracesPerTTL      = 24
	maxNodes          = 1000
)

// Scenario describes one run.
type Scenario struct {
	Name      string   `yaml:"-"`
	Overrides []string `yaml:"-"`

	Description string `yaml:"description"`
	// Extends lists base files, relative to this one.
	Extends []string `yaml:"extends,omitempty"`
	Mode    string   `yaml:"mode"`
	Seed    uint64   `yaml:"seed"`
	// Compression is simulated time over real time. It is 1 in virtual time, whatever the file says.
	Compression float64       `yaml:"compression"`
	Duration    time.Duration `yaml:"duration"`
	Interval    time.Duration `yaml:"interval"`
	RecordTTL   time.Duration `yaml:"record_ttl"`

	// Until, if set, names the milestone at which the run ends. Duration is then its timeout.
	Until      string      `yaml:"until,omitempty"`
	Milestones []Milestone `yaml:"milestones,omitempty"`

	Network swarm.Population `yaml:"network"`
	Nodes   Nodes            `yaml:"nodes"`
	Cluster Cluster          `yaml:"cluster,omitempty"`
	Traffic []Traffic        `yaml:"traffic"`
	Events  []Event          `yaml:"events"`
	Clients Clients          `yaml:"clients"`
	Oracle  Oracle           `yaml:"oracle"`
	Expect  map[Metric]Bound `yaml:"expect"`
	Windows []Window         `yaml:"windows"`
	Compare Comparison       `yaml:"compare"`
}

// Nodes configures the announcers, or each member of a cluster. Rates and timeouts are in real time.
type Nodes struct {
	Count int `yaml:"count"`
	// Gateway makes records carry an HTTP address, as with --announce-addr.
	Gateway bool `yaml:"gateway"`
	// AnnounceAddrs are the values of --announce-addr.
	AnnounceAddrs []string `yaml:"announce_addrs,omitempty"`
	// Cores pins each node to this many cores. 0 does not pin it.
	Cores          int     `yaml:"cores"`
	Holders        int     `yaml:"holders,omitempty"`
	MaxConnections int     `yaml:"max_connections"`
	MaxDialRate    float64 `yaml:"max_dial_rate"`
	MaxBandwidth   int64   `yaml:"max_bandwidth"`
	// LinkBandwidth limits the bytes per second without the node's knowledge. 0 is unlimited.
	LinkBandwidth int64         `yaml:"link_bandwidth"`
	DialTimeout   time.Duration `yaml:"dial_timeout"`
	RPCTimeout    time.Duration `yaml:"rpc_timeout"`
}

// GetBandwidth returns the bytes per second that a node can send, whether it is told or not, or 0 without a limit.
func (n Nodes) GetBandwidth() float64 { return float64(max(n.MaxBandwidth, n.LinkBandwidth)) }

// NodeSelection lists indexes of nodes or of members. The empty list selects all.
type NodeSelection []int

// Contains reports whether the node is selected.
func (s NodeSelection) Contains(nodeIndex int) bool {
	return len(s) == 0 || slices.Contains(s, nodeIndex)
}

func (s NodeSelection) intersects(other NodeSelection) bool {
	return len(s) == 0 || slices.ContainsFunc(s, other.Contains)
}

// Oracle configures what is observed.
type Oracle struct {
	// SampleKeys is the expected size of the sample, over all nodes.
	SampleKeys int `yaml:"sample_keys"`
	// SampleRate, if set, is the share of the keys that are sampled instead.
	SampleRate           float64 `yaml:"sample_rate,omitempty"`
	SnapshotsPerInterval int     `yaml:"snapshots_per_interval"`
	// DueAfter, if set, replaces the grace as the time from when a key is first findable until it is due.
	DueAfter time.Duration `yaml:"due_after,omitempty"`
	// Profile samples the CPU and the visits of each daemon.
	Profile bool `yaml:"profile,omitempty"`
	// AllowExceptions lets a run pass if overload, chance or a small network explains each of its violations of P2.
	AllowExceptions bool `yaml:"allow_exceptions"`
	// AllowUnfindable lets it pass with any violation of P2, for networks on which only the other promises can hold.
	AllowUnfindable bool `yaml:"allow_unfindable"`
}

func newDefaultScenario() *Scenario {
	config := keysweep.DefaultConfig()
	return &Scenario{
		Mode: ModeSockets, Seed: 1, Compression: 1, Interval: config.Interval, RecordTTL: config.RecordTTL,
		Network: swarm.Population{Kind: swarm.KindStock},
		Nodes: Nodes{
			Count: 1, MaxConnections: config.MaxConnections, MaxDialRate: config.MaxDialRate,
			MaxBandwidth: config.MaxBandwidth, DialTimeout: config.DialTimeout, RPCTimeout: config.RPCTimeout,
		},
		Oracle: Oracle{SampleKeys: 5000, SnapshotsPerInterval: 110},
	}
}

// GetGrace returns the grace of the promises.
func (s *Scenario) GetGrace() time.Duration {
	return min(s.Interval/gracesPerInterval, s.RecordTTL/gracesPerTTL)
}

// GetNodeConfig returns the settings of a node in real time, without DataDir and Bootstrap.
func (s *Scenario) GetNodeConfig() keysweep.Config {
	config, clock := keysweep.DefaultConfig(), Clock{Compression: s.Compression}
	config.Interval, config.RecordTTL = clock.Compress(s.Interval), clock.Compress(s.RecordTTL)
	config.MaxConnections, config.MaxDialRate, config.MaxBandwidth = s.Nodes.MaxConnections, s.Nodes.MaxDialRate, s.Nodes.MaxBandwidth
	config.DialTimeout, config.RPCTimeout, config.Holders = s.Nodes.DialTimeout, s.Nodes.RPCTimeout, s.Nodes.Holders
	return config
}

// GetSwarmConfig returns the settings of the peers.
func (s *Scenario) GetSwarmConfig() swarm.Config {
	var keyCount uint64
	for _, traffic := range s.Traffic {
		for nodeIndex := range s.Nodes.Count {
			if traffic.From == "" && traffic.Nodes.Contains(nodeIndex) {
				keyCount += traffic.Keys
			}
		}
	}
	return swarm.Config{
		Population: s.Network, Seed: s.Seed, Compression: s.Compression, RecordTTL: s.RecordTTL,
		SampleRate: min(1, cmp.Or(s.Oracle.SampleRate, float64(s.Oracle.SampleKeys)/float64(keyCount))), ExpectedKeys: int64(keyCount), LogReceipts: true,
		LimitsPerIP: !s.Network.NoIPLimits, AnnouncesGateway: s.Nodes.Gateway,
	}
}

func (s *Scenario) validate() error {
	v := &validator{}
	s.validateSettings(v)
	s.validateCluster(v)
	s.validateMilestones(v)
	for index := range s.Traffic {
		s.validateTraffic(v, index)
	}
	for index := range s.Events {
		s.validateEvent(v, index)
	}
	s.validateClients(v)
	s.validateExpectations(v)
	if v.err != nil {
		return v.err
	}
	if err := s.Network.Validate(); err != nil {
		return fmt.Errorf("network.%w", err)
	}
	return s.validateOverlaps()
}

func (s *Scenario) validateSettings(v *validator) {
	requireOneOf(v, "mode", s.Mode, ModeSockets, ModeVirtual)
	v.require(s.Compression >= 1, "compression", s.Compression, "be at least 1")
	v.require(s.Duration > 0, "duration", s.Duration, "be positive")
	v.require(s.Interval.Seconds() >= s.Compression, "interval", s.Interval, "be at least 1s after compression")
	v.require(s.RecordTTL >= s.Interval+s.GetGrace(), "record_ttl", s.RecordTTL, "be at least the interval plus the grace")
	v.require(s.Nodes.Count >= 1 && s.Nodes.Count <= maxNodes, "nodes.count", s.Nodes.Count, fmt.Sprintf("be from 1 to %d", maxNodes))
	v.require(s.Nodes.Cores >= 0, "nodes.cores", s.Nodes.Cores, "not be negative")
	v.require(s.Nodes.MaxConnections >= 1, "nodes.max_connections", s.Nodes.MaxConnections, "be at least 1")
	v.require(s.Nodes.MaxDialRate > 0, "nodes.max_dial_rate", s.Nodes.MaxDialRate, "be positive")
	v.require(s.Nodes.MaxBandwidth >= 0, "nodes.max_bandwidth", s.Nodes.MaxBandwidth, "not be negative")
	v.require(s.Nodes.LinkBandwidth == 0 || s.Nodes.LinkBandwidth > 0 && s.Nodes.MaxBandwidth == 0,
		"nodes.link_bandwidth", s.Nodes.LinkBandwidth, "be 0, or positive without nodes.max_bandwidth")
	v.require(s.Nodes.LinkBandwidth == 0 || s.Mode == ModeVirtual || s.Network.QUICShare == 0, "nodes.link_bandwidth", s.Nodes.LinkBandwidth, "be 0 with QUIC peers on real sockets")
	v.require(s.Nodes.DialTimeout > 0, "nodes.dial_timeout", s.Nodes.DialTimeout, "be positive")
	v.require(s.Nodes.RPCTimeout > 0, "nodes.rpc_timeout", s.Nodes.RPCTimeout, "be positive")
	v.require(s.Oracle.SampleKeys >= 1, "oracle.sample_keys", s.Oracle.SampleKeys, "be at least 1")
	v.require(s.Oracle.SnapshotsPerInterval >= 20 && s.Oracle.SnapshotsPerInterval <= 10_000, "oracle.snapshots_per_interval", s.Oracle.SnapshotsPerInterval, "be from 20 to 10000")
	v.require(s.Oracle.SampleRate >= 0 && s.Oracle.SampleRate <= 1, "oracle.sample_rate", s.Oracle.SampleRate, "be from 0 to 1")
	v.require(s.Oracle.DueAfter >= 0 && s.Oracle.DueAfter <= s.GetGrace(), "oracle.due_after", s.Oracle.DueAfter, "be at most the grace")
	v.require(!s.Oracle.Profile || s.Mode == ModeSockets, "oracle.profile", s.Oracle.Profile, "be used with mode sockets")
	v.require(!s.Network.CompactFilters || s.Duration < s.RecordTTL, "network.compact_filters", true, "be used with a duration below record_ttl")
	v.require(len(s.Traffic) > 0, "traffic", "", "list at least one stream")
}

// Summarize states the conditions that a report must give with its figures.
func (s *Scenario) Summarize() []string {
	network, nodes := s.Network, s.Nodes
	timing := fmt.Sprintf("real sockets, time compressed %gx", s.Compression)
	if s.Mode == ModeVirtual {
		timing, network.Kind = "virtual time", "in-memory"
	}
	daemons := fmt.Sprint("nodes: ", nodes.Count)
	if cluster := s.Cluster; s.IsCluster() {
		daemons = fmt.Sprintf("cluster: %d shards, lease %v, bucket latency %v; members: %d", cluster.Shards, cluster.Lease, cluster.BucketLatency, cluster.Members)
	}
	return []string{
		fmt.Sprintf("%s: %v simulated, interval %v, record TTL %v, seed %d", timing, s.Duration, s.Interval, s.RecordTTL, s.Seed),
		fmt.Sprintf("peers: %d %s, %.3g%% batch, %.3g%% churn an hour, %.3g%% of entries undialable, median RTT %v",
			network.Peers, network.Kind, 100*network.BatchShare, 100*network.Churn, 100*network.UndialableShare, network.RTT.Median),
		fmt.Sprintf("%s, cap %d connections, %g dials/s, dial timeout %v, RPC timeout %v",
			daemons, nodes.MaxConnections, nodes.MaxDialRate, nodes.DialTimeout, nodes.RPCTimeout),
	}
}
