package ownership

import (
	"context"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/transport"
)

// gate blocks visits until the first read of the witness, and while the node is stale. The zero value is closed.
type gate struct {
	mutex                        sync.Mutex
	isStale, hasEndedInitialWait bool
	// changed is closed at the next change. It is nil while nothing waits.
	changed chan struct{}
}

func (g *gate) endInitialWait()       { g.setFlag(&g.hasEndedInitialWait, true) }
func (g *gate) setStale(isStale bool) { g.setFlag(&g.isStale, isStale) }

func (g *gate) setFlag(flag *bool, value bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if *flag != value && g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
	*flag = value
}

func (g *gate) waitUntilOpen(ctx context.Context) error {
	for {
		g.mutex.Lock()
		isOpen := g.hasEndedInitialWait && !g.isStale
		if !isOpen && g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mutex.Unlock()
		if isOpen {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GateNetwork returns network with an Open that also waits until the node may announce.
func (g *Guard) GateNetwork(network transport.Network) transport.Network {
	return gatedNetwork{network, &g.gate}
}

type gatedNetwork struct {
	transport.Network
	gate *gate
}

func (n gatedNetwork) Open(ctx context.Context, target peer.AddrInfo, admitted func(dialing bool)) (transport.Session, error) {
	if err := n.gate.waitUntilOpen(ctx); err != nil {
		return nil, err
	}
	return n.Network.Open(ctx, target, admitted)
}
