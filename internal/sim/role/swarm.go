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

// OpenShard configures the swarm role at address. The end of ctx cancels every
// later call too, so that a role that hangs cannot keep an interrupted run from its report.
func OpenShard(ctx context.Context, address string, config swarm.Config) (swarm.Shard, error) {
	return shardClient{ctx, address}, openShard.Call(ctx, address, config)
}

type shardClient struct {
	runCtx  context.Context
	address string
}

func (c shardClient) CreatePeers(ctx context.Context, specs []swarm.PeerSpec) ([]string, error) {
	return callShard(ctx, c, createPeers, specs)
}

func (c shardClient) ApplyUpdate(ctx context.Context, update swarm.Update) error {
	_, err := callShard(ctx, c, rpc.Method[swarm.Update, rpc.Empty](applyUpdate), update)
	return err
}

func (c shardClient) ReadRecords(ctx context.Context, queries []swarm.RecordQuery) ([][]bool, error) {
	return callShard(ctx, c, readRecords, queries)
}

func (c shardClient) TakeReport(ctx context.Context) (swarm.ShardReport, error) {
	return callShard(ctx, c, rpc.Method[rpc.Empty, swarm.ShardReport](takeReport), rpc.Empty{})
}

func callShard[Request, Response any](ctx context.Context, c shardClient, method rpc.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.runCtx, cancel)()
	response, err := method.Call(ctx, c.address, request)
	if errors.Is(err, rpc.ErrUnreachable) && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", swarm.ErrShardLost, err)
	}
	return response, err
}
