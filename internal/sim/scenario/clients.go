package scenario

import (
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// The metrics of the clients' lookups.
const (
	MetricLookups              Metric = "lookups"
	MetricLookupFoundShare     Metric = "lookup_found_share"
	MetricLookupAddrShare      Metric = "lookup_address_share"
	MetricLookupReachableShare Metric = "lookup_reachable_share"
)

const maxLookupsPerSnapshot = 1000

// Clients configures the lookups of unmodified clients.
type Clients struct {
	// Lookups is the number of lookups for each node and snapshot.
	Lookups int `yaml:"lookups"`
	// Stream, if set, restricts the lookups to the keys of that stream of traffic.
	Stream string `yaml:"stream"`
}

func (s *Scenario) validateClients(v *validator) {
	v.path = ""
	clients, isVirtual := s.Clients, s.Mode == ModeVirtual
	hasStream := slices.ContainsFunc(s.Traffic, func(traffic Traffic) bool { return traffic.Name == clients.Stream })
	v.require(clients.Lookups >= 0 && clients.Lookups <= maxLookupsPerSnapshot, "clients.lookups", clients.Lookups, fmt.Sprintf("be from 0 to %d", maxLookupsPerSnapshot))
	v.require(clients.Stream == "" || hasStream, "clients.stream", clients.Stream, "name a stream of traffic")
	v.require(isVirtual || clients.Lookups == 0, "clients.lookups", clients.Lookups, "be 0 on real sockets")
	v.require(isVirtual || !s.Nodes.Gateway, "nodes.gateway", s.Nodes.Gateway, "be false on real sockets")
	v.require(!isVirtual || len(s.Nodes.AnnounceAddrs) == 0, "nodes.announce_addrs", s.Nodes.AnnounceAddrs, "be empty in virtual time")
	index := slices.IndexFunc(s.Network.Classes, func(class swarm.Class) bool {
		return class.IgnoresRecordAddrs || class.LosesAddrs || class.Censors || class.SharesIPGroup
	})
	v.require(isVirtual || index < 0, "mode", s.Mode, fmt.Sprintf("be virtual for network.classes.%d", index))
}
