package role

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/rpc"
)

const startLoad rpc.Action[load.HTTPPlan] = "load/start"

// loadMethods is the methods of one node's generator.
type loadMethods struct {
	readCalls rpc.Method[int, []history.Call]
	reach     rpc.Action[load.Arrival]
	stop      rpc.Action[rpc.Empty]
}

func newLoadMethods(nodeIndex int) loadMethods {
	prefix := fmt.Sprintf("load/%d/", nodeIndex)
	return loadMethods{rpc.Method[int, []history.Call](prefix + "read-calls"), rpc.Action[load.Arrival](prefix + "reach-milestone"), rpc.Action[rpc.Empty](prefix + "stop")}
}

// ServeLoad generates the traffic of any number of nodes until ctx ends.
func ServeLoad(ctx context.Context, listener net.Listener) error {
	var startedNodes sync.Map
	mux := http.NewServeMux()
	startLoad.Handle(mux, func(_ context.Context, plan load.HTTPPlan) error {
		if _, wasStarted := startedNodes.LoadOrStore(plan.Plan.NodeIndex, true); wasStarted {
			return errRoleUsed
		}
		generator, err := load.StartHTTP(plan)
		if err != nil {
			return err
		}
		methods := newLoadMethods(plan.Plan.NodeIndex)
		methods.readCalls.Handle(mux, generator.ReadCalls)
		methods.reach.Handle(mux, generator.ReachMilestone)
		methods.stop.Handle(mux, func(context.Context, rpc.Empty) error {
			generator.Close()
			return nil
		})
		return nil
	})
	return rpc.Serve(ctx, listener, mux)
}

// LoadClient has the methods of a load.Generator in a load role.
type LoadClient struct {
	address string
	methods loadMethods
}

// StartLoad makes the load role at address run plan.
func StartLoad(ctx context.Context, address string, plan load.HTTPPlan) (LoadClient, error) {
	return LoadClient{address, newLoadMethods(plan.Plan.NodeIndex)}, startLoad.Call(ctx, address, plan)
}

// ReadCalls returns the finished calls from offset on.
func (c LoadClient) ReadCalls(ctx context.Context, offset int) ([]history.Call, error) {
	return c.methods.readCalls.Call(ctx, c.address, offset)
}

// ReachMilestone starts the streams that follow a milestone.
func (c LoadClient) ReachMilestone(ctx context.Context, arrival load.Arrival) error {
	return c.methods.reach.Call(ctx, c.address, arrival)
}

// Stop stops the traffic.
func (c LoadClient) Stop(ctx context.Context) error {
	return c.methods.stop.Call(ctx, c.address, rpc.Empty{})
}

// Close stops the traffic if the role is reachable.
func (c LoadClient) Close() { _ = c.Stop(context.Background()) }
