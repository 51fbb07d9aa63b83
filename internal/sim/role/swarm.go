// Package role has the two sides of each simulator role that the oracle controls
// over the network: a server, and a client with the methods of what it serves.
// A role takes only the typed requests listed here, and serves one run.
package role

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/sim/rpc"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
)

const (
	openShard   rpc.Action[swarm.Config]                  = "swarm/open"
	createPeers rpc.Method[[]swarm.PeerSpec, []string]    = "swarm/create-peers"
	applyUpdate rpc.Action[swarm.Update]                  = "swarm/apply-update"
	readRecords rpc.Method[[]swarm.RecordQuery, [][]bool] = "swarm/read-records"
	takeReport  rpc.Query[swarm.ShardReport]              = "swarm/take-report"
)

var errRoleUsed = errors.New("this process has already served a run, start a new one")

// ServeSwarm hosts one shard of the peers until ctx ends.
func ServeSwarm(ctx context.Context, listener net.Listener, options sockets.Options) error {
	var isOpen atomic.Bool
	mux := http.NewServeMux()
	// The shard lives until the process ends.
	openShard.Handle(mux, func(_ context.Context, config swarm.Config) error {
		if isOpen.Swap(true) {
			return errRoleUsed
		}
		shard, err := sockets.NewShard(config, options)
		if err != nil {
			return err
		}
		createPeers.Handle(mux, shard.CreatePeers)
		applyUpdate.Handle(mux, shard.ApplyUpdate)
		readRecords.Handle(mux, shard.ReadRecords)
		takeReport.Handle(mux, shard.TakeReport)
		return nil
	})
	return rpc.Serve(ctx, listener, mux)
}

// OpenShard configures the swarm role at address.
func OpenShard(ctx context.Context, address string, config swarm.Config) (swarm.Shard, error) {
	return shardClient(address), openShard.Call(ctx, address, config)
}

type shardClient string

func (c shardClient) CreatePeers(ctx context.Context, specs []swarm.PeerSpec) ([]string, error) {
	addrs, err := createPeers.Call(ctx, string(c), specs)
	return addrs, markLost(ctx, err)
}

func (c shardClient) ApplyUpdate(ctx context.Context, update swarm.Update) error {
	return markLost(ctx, applyUpdate.Call(ctx, string(c), update))
}

func (c shardClient) ReadRecords(ctx context.Context, queries []swarm.RecordQuery) ([][]bool, error) {
	held, err := readRecords.Call(ctx, string(c), queries)
	return held, markLost(ctx, err)
}

func (c shardClient) TakeReport(ctx context.Context) (swarm.ShardReport, error) {
	report, err := takeReport.Call(ctx, string(c))
	return report, markLost(ctx, err)
}

func markLost(ctx context.Context, err error) error {
	if errors.Is(err, rpc.ErrUnreachable) && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", swarm.ErrShardLost, err)
	}
	return err
}
