package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// Config configures a Node. Start from DefaultConfig, then set DataDir and Bootstrap.
type Config struct {
	// DataDir holds the keystore. New creates and locks it.
	DataDir string
	// Bootstrap is the peers through which the node joins the network. Their
	// addresses also set the scope: loopback and private addresses are dialled
	// only if a bootstrap peer has an address of that kind.
	Bootstrap []peer.AddrInfo
	// BootstrapFunc, if set, returns further bootstrap peers. It is called
	// whenever the node has no live peer, and must not block.
	BootstrapFunc func() []peer.AddrInfo
	// AnnounceAddrs is the addresses to announce, unfiltered. If it is empty, they are the host's.
	// Every record carries the shortest HTTP address; most servers get the others once per window of records.
	AnnounceAddrs []multiaddr.Multiaddr
	// Protocol is the network's Kademlia protocol ID.
	Protocol protocol.ID
	// SecondaryNetworks also get every key. Each has its own ledger; all share the limits below.
	SecondaryNetworks []SecondaryNetwork
	// Resolver resolves the DNS names in peers' addresses. nil is the system's resolver.
	Resolver network.MultiaddrDNSResolver

	// Interval is the duration of one sweep. Probe periods, backoffs and the
	// grace (see Grace) derive from it.
	Interval time.Duration
	// RecordTTL is how long peers keep a record. It must be at least Interval plus the grace.
	RecordTTL time.Duration

	// Holders is 21 or 19, and 0 means 21. With 21, a key has 19 holders only while the link is the limit.
	// 19 always saves those records, for more dials and less margin in a mass departure or a downtime.
	// Either applies only where 19 are safe: see Stats.Network.Holders.
	Holders int

	// MaxConnections caps open connections, dials in progress included.
	MaxConnections int
	// MaxDialRate caps the peers dialled per second.
	MaxDialRate float64
	// MaxBandwidth caps the message bytes sent per second. 0 is unlimited.
	MaxBandwidth int64
	// BandwidthSchedule lowers MaxBandwidth for parts of each day. Keys are admitted by its daily mean.
	BandwidthSchedule BandwidthSchedule
	// MaxRecordsPerPeer refuses new keys once an average peer has this many of the node's records.
	// 0 is DefaultMaxRecordsPerPeer on the public IPFS network, and no limit on any other.
	MaxRecordsPerPeer int64
	// DialTimeout bounds one dial.
	DialTimeout time.Duration
	// RPCTimeout bounds one query, and the time that a transfer may make no progress.
	RPCTimeout time.Duration

	// Logger receives structured logs. nil discards them.
	Logger *slog.Logger
}

// DefaultConfig returns the settings for a large node on an IPFS network.
func DefaultConfig() Config {
	return Config{
		Protocol:       "/ipfs/kad/1.0.0",
		Interval:       22 * time.Hour,
		RecordTTL:      48 * time.Hour,
		Holders:        capacity.DefaultHolderCount,
		MaxConnections: 512,
		MaxDialRate:    200,
		DialTimeout:    10 * time.Second,
		RPCTimeout:     10 * time.Second,
	}
}

// Grace returns how late a record may be renewed. It also sets the pace of probes and repairs, which a longer Interval therefore does not slow.
func (c Config) Grace() time.Duration { return min(c.Interval/11, c.RecordTTL/24) }

// Validate returns an error that names the first invalid field.
func (c Config) Validate() error {
	checks := []struct {
		valid       bool
		field       string
		value       any
		requirement string
	}{
		{c.DataDir != "", "DataDir", "empty", "name a directory"},
		{len(c.Bootstrap) > 0 || c.BootstrapFunc != nil, "Bootstrap", "empty", "list at least one peer"},
		{strings.HasPrefix(string(c.Protocol), "/"), "Protocol", fmt.Sprintf("%q", c.Protocol), `start with "/"`},
		{c.Interval >= time.Second, "Interval", c.Interval, "be at least 1s"},
		{c.RecordTTL >= c.Interval+c.Grace(), "RecordTTL", c.RecordTTL, fmt.Sprintf("be at least Interval plus the grace (%v)", c.Interval+c.Grace())},
		{slices.Contains([]int{0, capacity.ReducedHolderCount, capacity.DefaultHolderCount}, c.Holders), "Holders", c.Holders, "be 19 or 21"},
		{c.MaxRecordsPerPeer >= 0, "MaxRecordsPerPeer", c.MaxRecordsPerPeer, "not be negative"},
		{c.DialTimeout > 0, "DialTimeout", c.DialTimeout, "be positive"},
		{c.RPCTimeout > 0, "RPCTimeout", c.RPCTimeout, "be positive"},
	}
	for _, check := range checks {
		if !check.valid {
			return fmt.Errorf("invalid config: %s is %v, must %s", check.field, check.value, check.requirement)
		}
	}
	if err := cmp.Or(c.GetLimits().validate(), c.BandwidthSchedule.validate(), c.validateSecondaryNetworks()); err != nil {
		return err
	}
	for _, bootstrap := range c.Bootstrap {
		if bootstrap.ID == "" || len(bootstrap.Addrs) == 0 {
			return fmt.Errorf("invalid config: Bootstrap entry %v must have a peer ID and an address", bootstrap)
		}
	}
	for _, addr := range c.AnnounceAddrs {
		if len(addr) == 0 || manet.IsIPUnspecified(addr) || slices.ContainsFunc(addr, isPortZero) {
			return fmt.Errorf("invalid config: AnnounceAddrs entry %q is unspecified, must be an address that clients can dial", addr)
		}
	}
	return c.validateAnnounceScope()
}

func isPortZero(component multiaddr.Component) bool {
	return (component.Code() == multiaddr.P_TCP || component.Code() == multiaddr.P_UDP) && component.Value() == "0"
}
