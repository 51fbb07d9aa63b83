package engine

import (
	"context"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/lookup"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// Verify asks the closest peers of key for the node's record, without the ledger.
func (e *Engine) Verify(ctx context.Context, key []byte) (lookup.Result, error) {
	position := keyspace.Locate(key)
	e.mutex.Lock()
	named, wasPartitioned := e.planner.ListClosestPeers(position), e.planner.IsOnline() && e.planner.IsPartitioned(position)
	e.mutex.Unlock()
	return e.verifier.FindHolders(ctx, lookup.Request{
		Self: e.config.Planner.Self, Position: position, Seeds: append(named, e.config.Bootstrap()...), WasPartitioned: wasPartitioned,
		Query: func(ctx context.Context, target peer.AddrInfo) (transport.Reply, error) {
			return e.getProviders(ctx, target, key)
		},
	})
}

func (e *Engine) getProviders(ctx context.Context, target peer.AddrInfo, key []byte) (transport.Reply, error) {
	session, err := e.config.Network.Open(ctx, target, transport.Hooks{})
	if err != nil {
		return transport.Reply{}, err
	}
	defer session.Close()
	e.Counters.Queries.Add(1)
	return session.GetProviders(ctx, key)
}
