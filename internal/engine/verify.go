package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/transport"
)

// lookupPeer is one peer of a lookup.
type lookupPeer struct {
	info     peer.AddrInfo
	distance keyspace.Position
	queried  bool
	reply    transport.Reply
	err      error
}

// Verify asks the closest peers of key for the node's record, without the
// ledger. It returns how many answered and how many of those hold the record.
func (e *Engine) Verify(ctx context.Context, key []byte) (closestCount, holderCount int, err error) {
	position := keyspace.Locate(key)
	e.mutex.Lock()
	named := e.planner.ListClosestPeers(position)
	e.mutex.Unlock()
	named = append(named, e.config.Bootstrap()...)

	seen := map[peer.ID]bool{e.config.Planner.Self: true}
	var peers []*lookupPeer
	for {
		for _, info := range named {
			if !seen[info.ID] {
				seen[info.ID] = true
				peers = append(peers, &lookupPeer{info: info, distance: keyspace.Locate([]byte(info.ID)) ^ position})
			}
		}
		peers = slices.DeleteFunc(peers, func(p *lookupPeer) bool { return p.err != nil })
		slices.SortFunc(peers, func(a, b *lookupPeer) int { return cmp.Compare(a.distance, b.distance) })
		closest := peers[:min(len(peers), keyspace.ReplicaCount)]
		round := slices.DeleteFunc(slices.Clone(closest), func(p *lookupPeer) bool { return p.queried })
		if len(round) == 0 {
			return len(closest), len(slices.DeleteFunc(closest, func(p *lookupPeer) bool { return !p.reply.HasRecord })), nil
		}
		if named, err = e.queryPeers(ctx, round, key); err != nil {
			return 0, 0, err
		}
	}
}

// queryPeers queries peers in parallel and returns the peers that they name. Only a local failure is an error.
func (e *Engine) queryPeers(ctx context.Context, peers []*lookupPeer, key []byte) (named []peer.AddrInfo, err error) {
	var group errgroup.Group
	for _, p := range peers {
		p.queried = true
		group.Go(func() error {
			if p.reply, p.err = e.getProviders(ctx, p.info, key); errors.Is(p.err, transport.ErrLocal) {
				return p.err
			}
			return ctx.Err()
		})
	}
	err = group.Wait()
	for _, p := range peers {
		named = append(named, p.reply.Closer...)
	}
	return named, err
}

func (e *Engine) getProviders(ctx context.Context, target peer.AddrInfo, key []byte) (transport.Reply, error) {
	session, err := e.config.Network.Open(ctx, target, func(bool) {})
	if err != nil {
		return transport.Reply{}, err
	}
	defer session.Close()
	e.Counters.Queries.Add(1)
	return session.GetProviders(ctx, key)
}
