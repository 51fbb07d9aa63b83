// Package lookup runs the iterative Kademlia lookups that verify a key's records.
package lookup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

const (
	// stallTimeout is the time without any result after which a lookup continues past its pending queries.
	stallTimeout = time.Second
	// timeoutRetention is how long lookups wait only stallTimeout for a peer whose query stalled and then failed.
	timeoutRetention = time.Minute
)

// Request describes one lookup.
type Request struct {
	Self     peer.ID
	Position keyspace.Position
	Seeds    []peer.AddrInfo
	// WasPartitioned is the verdict of earlier replies for other keys, which name more peers than those of one lookup.
	WasPartitioned bool
	// Query asks target for the key's providers. It returns promptly when ctx ends.
	Query func(ctx context.Context, target peer.AddrInfo) (transport.Reply, error)
}

// Result describes the closest peers that answered.
type Result struct {
	ClosestCount int
	// HolderAddrs has an entry for each of them that holds the record: the addresses that it returned.
	HolderAddrs [][]multiaddr.Multiaddr
	// IsPartitioned is set if so few of the named peers answered that they are not the closest ones.
	IsPartitioned bool
}

// IsFindable reports whether enough of the key's closest peers hold the record.
func (r Result) IsFindable() bool {
	return keyspace.IsFindable(len(r.HolderAddrs), r.ClosestCount) && !r.IsPartitioned
}

// Verifier runs lookups. The zero value is ready, and safe for concurrent use.
type Verifier struct {
	mutex      sync.Mutex
	timedOutAt map[peer.ID]time.Time
}

type queryState int

const (
	stateNew queryState = iota
	statePending
	stateStalled
	// stateAbandoned is a stalled query to a peer that has timed out before. The lookup does not wait for it.
	stateAbandoned
	stateAnswered
	stateFailed
)

type candidate struct {
	info          peer.AddrInfo
	distance      keyspace.Position
	state         queryState
	hasRecord     bool
	providerAddrs []multiaddr.Multiaddr
	// addrLists has the addresses from different replies. info has those at listIndex.
	addrLists [][]multiaddr.Multiaddr
	listIndex int
}

type queryResult struct {
	candidate *candidate
	reply     transport.Reply
	err       error
}

// FindHolders asks the closest peers for the record.
// It waits for a stalled peer only if its answer could change whether the key is findable.
// Only a local failure and the end of ctx are errors.
func (v *Verifier) FindHolders(ctx context.Context, request Request) (Result, error) {
	var queries sync.WaitGroup
	defer queries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan queryResult)
	list := candidateList{position: request.Position, self: request.Self, known: map[peer.ID]*candidate{}, named: map[peer.ID]bool{}}
	timedOut := v.listTimedOutPeers()
	list.addPeers(request.Seeds)
	for {
		closest := list.selectClosest(func(c *candidate) bool { return c.state != stateStalled })
		isComplete := true
		for _, c := range closest {
			isComplete = isComplete && c.state == stateAnswered
			if c.state == stateNew {
				c.state = statePending
				queries.Go(func() { runQuery(ctx, request, c, results) })
			}
		}
		if isComplete && list.isVerdictCertain() {
			return buildResult(closest, list.isPartitioned(request)), nil
		}
		select {
		case result := <-results:
			if errors.Is(result.err, transport.ErrLocal) || ctx.Err() != nil {
				return Result{}, cmp.Or(ctx.Err(), result.err)
			}
			wasStalled := result.candidate.state == stateStalled
			if list.applyResult(result); wasStalled && result.candidate.state == stateFailed && list.hasAnswer {
				v.recordTimeout(result.candidate.info.ID)
			} else if result.err == nil {
				v.forgetTimeout(result.candidate.info.ID)
			}
		case <-time.After(stallTimeout):
			list.markStalled(timedOut)
		case <-ctx.Done():
			return Result{}, ctx.Err()
		}
	}
}

func runQuery(ctx context.Context, request Request, target *candidate, results chan<- queryResult) {
	reply, err := request.Query(ctx, target.info)
	select {
	case results <- queryResult{target, reply, err}:
	case <-ctx.Done():
	}
}

func (v *Verifier) recordTimeout(id peer.ID) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.timedOutAt == nil {
		v.timedOutAt = map[peer.ID]time.Time{}
	}
	v.timedOutAt[id] = time.Now()
}

func (v *Verifier) forgetTimeout(id peer.ID) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	delete(v.timedOutAt, id)
}

func (v *Verifier) listTimedOutPeers() map[peer.ID]bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maps.DeleteFunc(v.timedOutAt, func(_ peer.ID, at time.Time) bool { return time.Since(at) > timeoutRetention })
	peers := map[peer.ID]bool{}
	for id := range v.timedOutAt {
		peers[id] = true
	}
	return peers
}
