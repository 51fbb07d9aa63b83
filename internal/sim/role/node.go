package role

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/rpc"
)

const (
	startNode   rpc.Method[node.Config, node.Endpoint]     = "node/start"
	applyFault  rpc.Action[node.Fault]                     = "node/apply-fault"
	measureNode rpc.Query[node.Measurement]                = "node/measure"
	checkNode   rpc.Query[bool]                            = "node/is-started"
	listKeys    rpc.Method[load.HTTPPlan, history.Listing] = "node/list-keys"
	probeSwarms rpc.Method[[]string, []bool]               = "node/probe-swarms"
)

const probeTimeout = 4 * time.Second

// ServeNode supervises process until ctx ends.
func ServeNode(ctx context.Context, listener net.Listener, process *node.Process) error {
	defer process.Close()
	mux := http.NewServeMux()
	startNode.Handle(mux, process.Start)
	applyFault.Handle(mux, process.Apply)
	measureNode.Handle(mux, process.Measure)
	checkNode.Handle(mux, process.IsStarted)
	listKeys.Handle(mux, func(ctx context.Context, plan load.HTTPPlan) (history.Listing, error) {
		plan.APIs = []string{process.GetEndpoint().GetAPIAddress()} // A request cannot point the role at another address.
		return load.ListHTTP(ctx, plan)
	})
	probeSwarms.Handle(mux, probeAddresses)
	return rpc.Serve(ctx, listener, mux)
}

// probeAddresses needs only the kernel of the other machine, so a busy swarm process is never taken for a partition.
func probeAddresses(ctx context.Context, addresses []string) ([]bool, error) {
	reachable := make([]bool, len(addresses))
	dialer := net.Dialer{Timeout: probeTimeout}
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() {
			if connection, err := dialer.DialContext(ctx, "tcp", address); err == nil {
				reachable[index] = true
				_ = connection.(*net.TCPConn).SetLinger(0) // With 1,000 addresses, sockets in TIME_WAIT would fill the port range.
				connection.Close()
			}
		})
	}
	probes.Wait()
	return reachable, ctx.Err()
}

// NodeClient is the address of a node role. Its methods are those of node.Process.
type NodeClient string

// Start starts the node unless it is running.
func (c NodeClient) Start(ctx context.Context, config node.Config) (node.Endpoint, error) {
	return startNode.Call(ctx, string(c), config)
}

// Apply applies or undoes a fault.
func (c NodeClient) Apply(ctx context.Context, fault node.Fault) error {
	return applyFault.Call(ctx, string(c), fault)
}

// Measure returns the node's state.
func (c NodeClient) Measure(ctx context.Context) (node.Measurement, error) {
	return measureNode.Call(ctx, string(c))
}

// IsStarted is false after a kill or a stop, and after a restart of the role.
func (c NodeClient) IsStarted(ctx context.Context) (bool, error) {
	return checkNode.Call(ctx, string(c))
}

// ListKeys returns the node's saved keys. They are read on its machine, so that only a bitmap crosses its link.
func (c NodeClient) ListKeys(ctx context.Context, plan load.HTTPPlan) (history.Listing, error) {
	return listKeys.Call(ctx, string(c), plan)
}

// ProbeSwarms reports which swarm roles the node's machine can reach.
func (c NodeClient) ProbeSwarms(ctx context.Context, addresses []string) ([]bool, error) {
	return probeSwarms.Call(ctx, string(c), addresses)
}

// Close kills the node if its machine is reachable.
func (c NodeClient) Close() { _ = c.Apply(context.Background(), node.KillFault) }
