package peertable

import (
	"slices"

	"github.com/libp2p/go-libp2p-kad-dht/amino"
	"github.com/libp2p/go-libp2p-kbucket/peerdiversity"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// A suspect is a live peer from which clients may get no record, whatever the audits show: it lies
// in a cluster, or crowds into one IP group with its neighbours. It receives its records as any
// peer does. In addition, each key goes to the closest peers that are no suspects.

// maxSuspectRank is Table.maxRank for a suspect.
const maxSuspectRank = 64

type suspectState struct {
	// isSuspect tells how a live peer is listed.
	isSuspect bool
	isCrowded bool
	// ipGroups is nil until getIPGroups has run since the peer became live.
	ipGroups []peerdiversity.PeerIPGroupKey
}

// IsSuspect reports whether clients may get no record from the live peer.
func (p *Peer) IsSuspect() bool { return p.isSuspect }

// suspectIndex holds the live peers that are no suspects.
type suspectIndex struct {
	clusters clusterList
	// live and reliable are those of the Table, less the suspects.
	live, reliable keyspace.Population
}

// judgeSuspect applies to a candidate too, which would be a suspect once it answers.
func (s *suspectIndex) judgeSuspect(p *Peer) bool {
	_, isClustered := s.clusters.findCluster(p.position)
	return isClustered || p.isCrowded
}

func (s *suspectIndex) listLive(p *Peer) {
	if p.isSuspect = s.judgeSuspect(p); !p.isSuspect {
		if s.live.Insert(p.position); p.isReliable {
			s.reliable.Insert(p.position)
		}
	}
}

func (s *suspectIndex) unlistLive(p *Peer) {
	if p.ipGroups = nil; !p.isSuspect {
		if s.live.Remove(p.position); p.isReliable {
			s.reliable.Remove(p.position)
		}
	}
}

// computeAssignment returns the positions for which p is one of the closest reliable
// peers, within a bound on its rank among all, and those of the clusters around it.
func (t *Table) computeAssignment(p *Peer) keyspace.Set {
	index := &t.unsuspected
	if index.judgeSuspect(p) {
		return t.assignClosest(p, t.live, t.reliable, maxSuspectRank)
	}
	return index.clusters.extendAssignment(t.assignClosest(p, index.live, index.reliable, t.maxRank), p.position)
}

// AssignClosest returns the part of the assignment of p for which it is one of the count closest reliable peers.
func (t *Table) AssignClosest(p *Peer, count int) keyspace.Set {
	reliable := t.unsuspected.reliable
	if t.unsuspected.judgeSuspect(p) {
		reliable = t.reliable
	}
	return reliable.Assign(p.position, count).Intersect(t.GetAssignment(p))
}

func (t *Table) assignClosest(p *Peer, live, reliable keyspace.Population, maxRank int) keyspace.Set {
	assignment := reliable.Assign(p.position, t.config.HolderCount)
	if len(reliable) < len(live) {
		assignment = assignment.Intersect(live.Assign(p.position, maxRank))
	}
	return assignment
}

// reviewClusters finds the clusters anew.
func (t *Table) reviewClusters() {
	// The peers of a cluster answer many queries, and would raise the median of the samples.
	size, index := t.Exploration.size.EstimateLowerQuartile(), &t.unsuspected
	if clusters := findClusters(t.live, size, index.clusters); size > 0 && !slices.Equal(clusters, index.clusters) {
		for _, c := range slices.Concat(clusters, index.clusters) {
			if slices.Contains(clusters, c) != slices.Contains(index.clusters, c) {
				t.invalidateAssignments(t.ListPeers(c.spread))
			}
		}
		index.clusters = clusters
	}
}

// reviewSuspects decides anew which peers inside prefix are suspects.
func (t *Table) reviewSuspects(prefix keyspace.Prefix) {
	index, peers := &t.unsuspected, t.ListPeers(prefix)
	t.markCrowdedPeers(peers, max(t.Exploration.size.EstimateLowerQuartile(), len(t.live))>>prefix.Length)
	for _, p := range peers {
		if p.status == Live && p.isSuspect != index.judgeSuspect(p) {
			// The holders around p are enclosed most widely while it is not listed.
			index.unlistLive(p)
			t.invalidateAssignments(t.ListPeers(t.EncloseNeighbors(p)))
			index.listLive(p)
		}
	}
}

// markCrowdedPeers sets isCrowded where a reply could name more peers of one IP group than Kubo's clients accept.
// peers is a part of the table in which expectedCount live peers are expected.
func (t *Table) markCrowdedPeers(peers []*Peer, expectedCount int) {
	groups := map[peerdiversity.PeerIPGroupKey]peerList{}
	for _, p := range peers {
		if p.status == Live {
			p.isCrowded = false
			for _, group := range p.getIPGroups() {
				groups[group] = append(groups[group], p)
			}
		}
	}
	for _, members := range groups {
		// A group that is most of the network leaves no better peers. Such a network is private, and its clients have no filter.
		if len(members) <= amino.DefaultMaxPeersPerIPGroup || 2*len(members) > expectedCount {
			continue
		}
		for _, p := range members {
			neighborhood := t.live.Enclose(keyspace.NewPrefix(p.position, keyspace.PositionBits), keyspace.ReplicaCount)
			p.isCrowded = p.isCrowded || len(members.slice(neighborhood)) > amino.DefaultMaxPeersPerIPGroup
		}
	}
}

// getIPGroups returns the groups of the peer's public addresses.
func (p *Peer) getIPGroups() []peerdiversity.PeerIPGroupKey {
	if p.ipGroups == nil {
		p.ipGroups = []peerdiversity.PeerIPGroupKey{}
		for _, addr := range multiaddr.FilterAddrs(p.info.Addrs, manet.IsPublicAddr) {
			if ip, err := manet.ToIP(addr); err == nil && !slices.Contains(p.ipGroups, peerdiversity.IPGroupKey(ip)) {
				p.ipGroups = append(p.ipGroups, peerdiversity.IPGroupKey(ip))
			}
		}
	}
	return p.ipGroups
}
