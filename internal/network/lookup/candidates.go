package lookup

import (
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxAddrLists bounds the queries to one peer in a lookup.
const maxAddrLists = 3

// addAddrs queues those of addrs that are new, in case an earlier reply gave wrong ones.
func (c *candidate) addAddrs(addrs []multiaddr.Multiaddr) {
	known := slices.Concat(c.addrLists...)
	addrs = multiaddr.FilterAddrs(addrs, func(addr multiaddr.Multiaddr) bool { return !multiaddr.Contains(known, addr) })
	if len(addrs) > 0 && len(c.addrLists) < maxAddrLists {
		c.addrLists = append(c.addrLists, addrs)
	}
}

// takeNextAddrs makes c a new candidate with its next address list, if it has one.
func (c *candidate) takeNextAddrs() bool {
	if c.listIndex+1 == len(c.addrLists) {
		return false
	}
	c.listIndex++
	c.info.Addrs, c.state = c.addrLists[c.listIndex], stateNew
	return true
}

// candidateList holds the peers of one lookup that have not failed, closest first.
type candidateList struct {
	position keyspace.Position
	// self is not queried, and known holds all other peers that were named.
	self       peer.ID
	known      map[peer.ID]*candidate
	candidates []*candidate
	// named holds the peers that a reply has named.
	named map[peer.ID]bool
	// hasAnswer is false while failures may be those of the node's own link.
	hasAnswer bool
}

func (l *candidateList) addPeers(peers []peer.AddrInfo) {
	for _, info := range peers {
		c := l.known[info.ID]
		if info.ID == l.self {
			continue
		} else if c == nil {
			c = &candidate{info: info, distance: keyspace.Locate([]byte(info.ID)) ^ l.position, addrLists: [][]multiaddr.Multiaddr{info.Addrs}}
			l.known[info.ID], l.candidates = c, append(l.candidates, c)
		} else if c.addAddrs(info.Addrs); c.state == stateFailed && c.takeNextAddrs() {
			l.candidates = append(l.candidates, c)
		}
	}
	slices.SortFunc(l.candidates, func(a, b *candidate) int { return cmp.Compare(a.distance, b.distance) })
}

func (l *candidateList) applyResult(result queryResult) {
	if result.err != nil {
		if result.candidate.state = stateFailed; !result.candidate.takeNextAddrs() {
			l.candidates = slices.DeleteFunc(l.candidates, func(c *candidate) bool { return c == result.candidate })
		}
		return
	}
	result.candidate.state, result.candidate.hasRecord, l.hasAnswer = stateAnswered, result.reply.HasRecord, true
	result.candidate.providerAddrs = result.reply.ProviderAddrs
	l.addPeers(result.reply.Closer)
	for _, info := range result.reply.Closer {
		l.named[info.ID] = true
	}
}

// isPartitioned reports whether the finished lookup of request has reached only a small part of the network.
func (l *candidateList) isPartitioned(request Request) bool {
	unreachableCount := 0
	for id := range l.named {
		if c := l.known[id]; c != nil && (c.state == stateFailed || c.state == stateStalled || c.state == stateAbandoned) {
			unreachableCount++
		}
	}
	if request.WasPartitioned && 2*unreachableCount > len(l.named) {
		return true
	}
	// With a full set of closest peers, a few of them that invent others must not decide the result.
	answeredCount := len(l.selectClosest(func(c *candidate) bool { return c.state == stateAnswered }))
	return answeredCount < keyspace.ReplicaCount && keyspace.IsPartitioned(answeredCount, unreachableCount)
}

func (l *candidateList) markStalled(timedOut map[peer.ID]bool) {
	for _, c := range l.candidates {
		if c.state == statePending && timedOut[c.info.ID] {
			c.state = stateAbandoned
		} else if c.state == statePending {
			c.state = stateStalled
		}
	}
}

// selectClosest returns the closest keyspace.ReplicaCount candidates that include accepts.
func (l *candidateList) selectClosest(include func(*candidate) bool) (closest []*candidate) {
	for _, c := range l.candidates {
		if len(closest) < keyspace.ReplicaCount && c.state != stateAbandoned && include(c) {
			closest = append(closest, c)
		}
	}
	return closest
}

// isVerdictCertain reports whether the key is equally findable if the stalled peers fail, hold the record or lack it.
func (l *candidateList) isVerdictCertain() bool {
	answered := l.selectClosest(func(c *candidate) bool { return c.state == stateAnswered })
	all := l.selectClosest(func(*candidate) bool { return true })
	verdict := keyspace.IsFindable(countHolders(answered, false), len(answered))
	// With few answers, a stalled peer may also be the only one that knows the closest peers.
	return len(answered) == len(all) &&
		verdict == keyspace.IsFindable(countHolders(all, false), len(all)) &&
		verdict == keyspace.IsFindable(countHolders(all, true), len(all))
}

func countHolders(candidates []*candidate, includeStalled bool) (holderCount int) {
	for _, c := range candidates {
		if c.hasRecord || includeStalled && c.state == stateStalled {
			holderCount++
		}
	}
	return holderCount
}

func buildResult(closest []*candidate, isPartitioned bool) Result {
	result := Result{ClosestCount: len(closest), IsPartitioned: isPartitioned}
	for _, c := range closest {
		if c.hasRecord {
			result.HolderAddrs = append(result.HolderAddrs, c.providerAddrs)
		}
	}
	return result
}
