package node

import (
	"context"
	"errors"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/network/transport"
)

var errKilled = errors.New("the node was killed")

// gate stands in for SIGSTOP and SIGKILL, which cannot be sent to goroutines.
// Everything that enters or leaves a virtual node passes it.
type gate struct {
	lifetime context.Context
	kill     context.CancelFunc

	mutex   sync.Mutex
	resumed chan struct{} // nil unless paused
}

func newGate() *gate {
	g := &gate{}
	g.lifetime, g.kill = context.WithCancel(context.Background())
	return g
}

func (g *gate) setPaused(paused bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if paused {
		g.resumed = make(chan struct{})
	} else {
		close(g.resumed)
		g.resumed = nil
	}
}

func (g *gate) getResumed() <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.resumed
}

// waitUntilRunning blocks while the node is paused, and fails once it is killed.
func (g *gate) waitUntilRunning(ctx context.Context) error {
	if resumed := g.getResumed(); resumed != nil {
		select {
		case <-resumed:
		case <-g.lifetime.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if g.lifetime.Err() != nil {
		return errKilled
	}
	return nil
}

// callThroughGate holds back both a call and its result.
func callThroughGate[T any](ctx context.Context, g *gate, call func() (T, error)) (result T, err error) {
	if err := g.waitUntilRunning(ctx); err != nil {
		return result, err
	}
	result, err = call()
	if gateErr := g.waitUntilRunning(ctx); gateErr != nil {
		return result, gateErr
	}
	return result, err
}

func (g *gate) runAction(ctx context.Context, action func() error) error {
	_, err := callThroughGate(ctx, g, func() (struct{}, error) { return struct{}{}, action() })
	return err
}

type gatedNetwork struct {
	transport.Network
	gate *gate
}

func (n gatedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	if err := n.gate.waitUntilRunning(ctx); err != nil {
		return nil, err
	}
	session, err := n.Network.Open(ctx, target, hooks)
	if err != nil {
		return nil, err
	}
	return gatedSession{session, n.gate}, nil
}

type gatedSession struct {
	transport.Session
	gate *gate
}

func (s gatedSession) FindNode(ctx context.Context, key []byte) (transport.Reply, error) {
	return callThroughGate(ctx, s.gate, func() (transport.Reply, error) { return s.Session.FindNode(ctx, key) })
}

func (s gatedSession) GetProviders(ctx context.Context, key []byte) (transport.Reply, error) {
	return callThroughGate(ctx, s.gate, func() (transport.Reply, error) { return s.Session.GetProviders(ctx, key) })
}

func (s gatedSession) Announce(ctx context.Context, source transport.KeySource) error {
	return s.gate.runAction(ctx, func() error { return s.Session.Announce(ctx, source) })
}

func (s gatedSession) Renew(ctx context.Context, renewal transport.Renewal) error {
	return s.gate.runAction(ctx, func() error { return s.Session.Renew(ctx, renewal) })
}
