package oracle

import (
	"cmp"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/history"
)

// Peer is a live peer.
type Peer struct {
	// Index identifies the peer for the whole run.
	Index       int
	ID          peer.ID
	NeverStores bool
}

// Network is the true membership at one instant.
type Network struct {
	all, storing membership
}

// NewNetwork indexes the live peers.
func NewNetwork(peers []Peer) *Network {
	network := &Network{all: newMembership(peers)}
	network.storing = slices.DeleteFunc(slices.Clone(network.all), func(m member) bool { return m.neverStores })
	return network
}

// Query asks whether one peer holds an unexpired record of a key.
type Query struct {
	PeerIndex int
	Key       []byte
}

// Judge measures the coverage of the saved keys. readRecords answers the queries in order, and may call AddCall.
func (o *Oracle) Judge(now time.Time, network *Network, readRecords func([]Query) ([]bool, error)) (coverage Coverage, err error) {
	o.unfindable = nil
	var savedKeys []*trackedKey
	queries := make([]Query, 0, ReplicaCount*len(o.keys))
	for _, key := range o.keys {
		if key.state.Status != history.Saved {
			continue
		}
		savedKeys = append(savedKeys, key)
		for _, closest := range network.storing.findClosest(&key.target) {
			queries = append(queries, Query{closest.peerIndex, key.key})
		}
	}
	held, err := readRecords(queries)
	if err != nil {
		return coverage, err
	}
	closestCount := min(ReplicaCount, len(network.storing))
	var holders []delivery
	var closestPeers, incompletePeers peerSet
	for keyIndex, key := range savedKeys {
		if key.state.Status != history.Saved {
			continue
		}
		holders = holders[:0]
		for index := keyIndex * closestCount; index < (keyIndex+1)*closestCount; index++ {
			peerIndex := queries[index].PeerIndex
			if closestPeers.add(peerIndex); !held[index] {
				incompletePeers.add(peerIndex)
				continue
			}
			// A record without a receipt arrived during this snapshot.
			holders = append(holders, *cmp.Or(key.findDelivery(peerIndex), &delivery{peerIndex: peerIndex, firstAt: now, lastAt: now}))
		}
		o.judgeKey(now, network, key, holders, &coverage)
	}
	coverage.Peers, coverage.IncompletePeers = closestPeers.count, incompletePeers.count
	return coverage, nil
}

// peerSet counts distinct peer indexes.
type peerSet struct {
	isPresent []bool
	count     int
}

func (s *peerSet) add(peerIndex int) {
	if peerIndex >= len(s.isPresent) {
		s.isPresent = append(s.isPresent, make([]bool, peerIndex+1-len(s.isPresent))...)
	}
	if !s.isPresent[peerIndex] {
		s.isPresent[peerIndex], s.count = true, s.count+1
	}
}

func (o *Oracle) judgeKey(now time.Time, network *Network, key *trackedKey, holders []delivery, coverage *Coverage) {
	quorum := network.storing.getQuorum()
	findable := len(holders) >= quorum
	if findable && key.findableAt.IsZero() {
		slices.SortFunc(holders, func(a, b delivery) int { return a.firstAt.Compare(b.firstAt) })
		key.markFindable(holders[quorum-1].firstAt)
	}
	if !findable && !key.findableAt.IsZero() {
		coverage.Regressed++
	}
	o.judgeFloor(now, key, quorum, coverage)
	coverage.Holders[len(holders)]++
	if len(holders) < min(ReplicaCount, len(network.storing)) {
		coverage.Incomplete++
	}
	if !o.isDue(key, now) {
		if !findable {
			coverage.Pending++
		}
		if key.findableAt.IsZero() && now.Sub(key.state.Since) > o.grace/2 {
			coverage.Late++
		}
		return
	}
	coverage.DueHolders[len(holders)]++
	prefix := key.target[0] >> (8 - prefixBits)
	coverage.DueByPrefix[prefix]++
	network.judgeUnadjusted(key, holders, coverage)
	if findable {
		slices.SortFunc(holders, func(a, b delivery) int { return b.lastAt.Compare(a.lastAt) })
		coverage.MaxQuorumAge = max(coverage.MaxQuorumAge, now.Sub(holders[quorum-1].lastAt))
		return
	}
	coverage.NotFindable++
	coverage.NotFindableByPrefix[prefix]++
	switch missingPeers := network.listMissingPeers(key, holders); {
	case o.isBeyondSmallNetworkMargin(now, len(holders), missingPeers):
		coverage.NotFindableInSmallNetwork++
	case len(holders) == Quorum-1 && o.isChance(now, key, missingPeers):
		coverage.NotFindableByChance++
	}
	o.recordUnfindable(network, key, holders)
}

func (m membership) getQuorum() int { return max(1, min(Quorum, len(m))) }

// judgeUnadjusted counts the peers that never store among the key's closest peers.
func (n *Network) judgeUnadjusted(key *trackedKey, holders []delivery, coverage *Coverage) {
	storingCount, holderCount := 0, 0
	for _, closest := range n.all.findClosest(&key.target) {
		if !closest.neverStores {
			storingCount++
		}
		if containsPeer(holders, closest.peerIndex) {
			holderCount++
		}
	}
	if storingCount >= n.all.getQuorum() {
		coverage.UnadjustedPossible++
	}
	if holderCount >= n.all.getQuorum() {
		coverage.UnadjustedFindable++
	}
}

func (k *trackedKey) markFindable(quorumReachedAt time.Time) {
	if k.firstFindableAt.IsZero() {
		k.firstFindableAt = quorumReachedAt
	}
	// The records of a key that was removed and provided again may predate the provide.
	if k.findableAt = quorumReachedAt; k.findableAt.Before(k.state.Since) {
		k.findableAt = k.state.Since
	}
}
