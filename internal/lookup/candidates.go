package lookup

import (
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// candidateList holds the peers of one lookup that have not failed, closest first.
type candidateList struct {
	position   keyspace.Position
	seen       map[peer.ID]bool
	candidates []*candidate
	// hasAnswer is false while failures may be those of the node's own link.
	hasAnswer bool
}

func (l *candidateList) addPeers(peers []peer.AddrInfo) {
	for _, info := range peers {
		if !l.seen[info.ID] {
			l.seen[info.ID] = true
			l.candidates = append(l.candidates, &candidate{info: info, distance: keyspace.Locate([]byte(info.ID)) ^ l.position})
		}
	}
	slices.SortFunc(l.candidates, func(a, b *candidate) int { return cmp.Compare(a.distance, b.distance) })
}

func (l *candidateList) applyResult(result queryResult) {
	if result.err != nil {
		l.candidates = slices.DeleteFunc(l.candidates, func(c *candidate) bool { return c == result.candidate })
		return
	}
	result.candidate.state, result.candidate.hasRecord, l.hasAnswer = stateAnswered, result.reply.HasRecord, true
	result.candidate.providerAddrs = result.reply.ProviderAddrs
	l.addPeers(result.reply.Closer)
}

func (l *candidateList) markStalled() {
	for _, c := range l.candidates {
		if c.state == statePending {
			c.state = stateStalled
		}
	}
}

// selectClosest returns the closest keyspace.ReplicaCount candidates that include accepts.
func (l *candidateList) selectClosest(include func(*candidate) bool) (closest []*candidate) {
	for _, c := range l.candidates {
		if len(closest) < keyspace.ReplicaCount && include(c) {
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

func buildResult(closest []*candidate) Result {
	result := Result{ClosestCount: len(closest)}
	for _, c := range closest {
		if c.hasRecord {
			result.HolderAddrs = append(result.HolderAddrs, c.providerAddrs)
		}
	}
	return result
}
