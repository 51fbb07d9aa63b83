package peertable

import (
	"math"
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// A prefix in which at most maxExpectedPeers are expected is a cluster if it has minClusterSize live peers and
	// minClusterDensity times the expected number. Under one in a billion prefixes of a uniform network is.
	maxExpectedPeers  = 4
	minClusterSize    = 16
	minClusterDensity = 8
	// retentionFactor lowers these thresholds for an existing cluster, so that churn does not toggle it.
	retentionFactor = 0.75

	// minSpreadBits makes a spread at most an eighth of the keyspace, in which 99% of the routing tables have a peer.
	minSpreadBits = 3
	// maxSpreadPeers bounds the live peers of a spread.
	maxSpreadPeers = 1024
	// maxSpreadRecords bounds the records that all spreads add for the average key.
	maxSpreadRecords = 4
)

// cluster is a prefix with implausibly many peers, which may have been placed there to hide its keys.
type cluster struct {
	keyspace.Prefix
	// spread contains Prefix, and all of its peers receive the cluster's keys. A lookup learns of the
	// cluster's peers from its first replies and then queries no others, so the keys must be where it starts.
	spread keyspace.Prefix
}

// clusterList is disjoint and in keyspace order.
type clusterList []cluster

// findClusters returns the clusters among the live peers of a network of the estimated size.
func findClusters(live keyspace.Population, size int, previous clusterList) (clusters clusterList) {
	keyShare := 0.0
	var visitPrefix func(keyspace.Prefix, keyspace.Population)
	visitPrefix = func(prefix keyspace.Prefix, peers keyspace.Population) {
		peerCount, share := float64(len(peers)), math.Ldexp(1, -int(prefix.Length))
		factor := 1.0
		if existing, isFound := previous.findCluster(prefix.Start); isFound && existing.Prefix == prefix {
			factor = retentionFactor
		}
		expectedCount := share * float64(size)
		switch {
		case factor*expectedCount <= maxExpectedPeers && peerCount >= factor*max(minClusterSize, minClusterDensity*expectedCount):
			clusters, keyShare = append(clusters, cluster{Prefix: prefix}), keyShare+share
		case peerCount >= retentionFactor*minClusterSize && prefix.Length < keyspace.PositionBits:
			halves := prefix.Split()
			middle, _ := slices.BinarySearch(peers, halves[1].Start)
			visitPrefix(halves[0], peers[:middle])
			visitPrefix(halves[1], peers[middle:])
		}
	}
	visitPrefix(keyspace.Prefix{}, live)
	for index := range clusters {
		c, maxPeers := &clusters[index], min(maxSpreadPeers, maxSpreadRecords/keyShare)
		c.spread = keyspace.NewPrefix(c.Start, min(minSpreadBits, c.Length))
		for c.spread != c.Prefix && float64(len(slicePeers(live, c.spread))-len(slicePeers(live, c.Prefix))) > maxPeers {
			c.spread = keyspace.NewPrefix(c.Start, c.spread.Length+1)
		}
	}
	return clusters
}

// slicePeers returns the peers inside prefix.
func slicePeers(peers keyspace.Population, prefix keyspace.Prefix) keyspace.Population {
	first, _ := slices.BinarySearch(peers, prefix.Start)
	peers = peers[first:]
	return peers[:sort.Search(len(peers), func(index int) bool { return !prefix.Contains(peers[index]) })]
}

// listOverlapping returns the clusters that overlap prefix.
func (l clusterList) listOverlapping(prefix keyspace.Prefix) clusterList {
	l = l[sort.Search(len(l), func(index int) bool { return l[index].Range().Last >= prefix.Start }):]
	return l[:sort.Search(len(l), func(index int) bool { return l[index].Start > prefix.Range().Last })]
}

func (l clusterList) findCluster(position keyspace.Position) (cluster, bool) {
	for _, c := range l.listOverlapping(keyspace.NewPrefix(position, keyspace.PositionBits)) {
		return c, true
	}
	return cluster{}, false
}

// extendAssignment adds to assignment the clusters whose spread contains position.
func (l clusterList) extendAssignment(assignment keyspace.Set, position keyspace.Position) keyspace.Set {
	for _, c := range l.listOverlapping(keyspace.NewPrefix(position, minSpreadBits)) {
		if c.spread.Contains(position) {
			assignment = assignment.Union(c.Range().Set())
		}
	}
	return assignment
}

// extendHolders returns the shortest of holders and the spreads of the clusters that overlap target.
func (l clusterList) extendHolders(holders, target keyspace.Prefix) keyspace.Prefix {
	for _, c := range l.listOverlapping(target) {
		if c.spread.Length < holders.Length {
			holders = c.spread
		}
	}
	return holders
}

// chooseSpreadPrefix returns a random part of the spread of the cluster that contains target, if there is one.
// Replies for target name only the cluster's peers, so the spread is known only through other keys.
func (t *Table) chooseSpreadPrefix(responder, target keyspace.Position) (prefix keyspace.Prefix, isClustered bool) {
	c, isClustered := t.unsuspected.clusters.findCluster(target)
	if !isClustered {
		return prefix, false
	}
	// The prefix is longer than the cluster's, so that it can name the subtrees right beside the cluster's peers.
	length := min(c.Length+2, maxAdjacentBits)
	around := c.spread
	if around.Contains(responder) && length > around.Length {
		// Each of the responder's buckets is equally likely, because only the near ones have room for newcomers.
		around = keyspace.NewPrefix(responder, around.Length+uint8(t.config.Random.IntN(int(length-around.Length)+1)))
	}
	return keyspace.NewPrefix(around.Start|keyspace.Position(t.config.Random.Uint32())>>around.Length, length), true
}
