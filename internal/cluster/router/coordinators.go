package router

import (
	"context"
	"sync"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/node"
)

// coordinatorRequest asks whether the attempt of a dataset call is running, and may end it.
type coordinatorRequest struct {
	Attempt     string
	IsPreempted bool
}

var coordinatorMethod = rpc.Method[coordinatorRequest, bool]{Name: "coordinator"}

// coordinatorSet is the dataset calls that run in a member. It is safe for concurrent use.
type coordinatorSet struct {
	// cancels maps each attempt to its context.CancelCauseFunc.
	cancels sync.Map
}

// start registers an attempt until end is called.
func (s *coordinatorSet) start(ctx context.Context, attempt string) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	s.cancels.Store(attempt, cancel)
	return ctx, func() {
		s.cancels.Delete(attempt)
		cancel(nil)
	}
}

func (s *coordinatorSet) handleRequest(_ context.Context, request coordinatorRequest) (isRunning bool, _ error) {
	cancel, isRunning := s.cancels.Load(request.Attempt)
	if isRunning && request.IsPreempted {
		cancel.(context.CancelCauseFunc)(node.ErrDatasetRemoved)
	}
	return isRunning, nil
}

// IsRunning implements datasets.Cluster.
func (p *Provider) IsRunning(ctx context.Context, coordinator datasets.Coordinator) bool {
	return p.router.askCoordinator(ctx, coordinator.Member, coordinatorRequest{Attempt: coordinator.Attempt})
}

// NotifyPreempted implements datasets.Cluster.
func (p *Provider) NotifyPreempted(ctx context.Context, coordinator datasets.Coordinator) {
	p.router.askCoordinator(ctx, coordinator.Member, coordinatorRequest{Attempt: coordinator.Attempt, IsPreempted: true})
}

// askCoordinator returns false if the member at address does not answer.
func (r *Router) askCoordinator(ctx context.Context, address string, request coordinatorRequest) (isRunning bool) {
	if address == r.config.Address {
		isRunning, _ = r.coordinators.handleRequest(ctx, request)
	} else if member, isLive := r.member.GetView().Find(address); isLive {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		isRunning, _ = coordinatorMethod.Call(ctx, r.config.Peers.GetPeer(address, member.PublicKey), request)
	}
	return isRunning
}
