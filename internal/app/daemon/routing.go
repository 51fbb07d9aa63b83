package daemon

import (
	"context"
	"net"
	"sync"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/retrieval/routingserver"
)

// RoutingConfig configures the delegated routing server.
type RoutingConfig struct {
	// Listener is nil for no server.
	Listener       net.Listener
	MaxRequestRate float64
}

// startRouting runs the server, if there is one, until ctx ends or stop is called.
func (p *process) startRouting(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var server sync.WaitGroup
	if p.config.Routing.Listener != nil {
		server.Go(func() { p.serveRouting(ctx) })
	}
	return func() {
		cancel()
		server.Wait()
	}
}

// serveRouting answers from the running node until ctx ends. A standby has none, and fails each request.
func (p *process) serveRouting(ctx context.Context) {
	routingserver.Serve(ctx, p.config.Routing.Listener, routingserver.Config{
		Provider:       p.host.ID(),
		MaxRequestRate: p.config.Routing.MaxRequestRate,
		GetAddrs: func() []multiaddr.Multiaddr {
			if addrs := p.config.Announcer.AnnounceAddrs; len(addrs) > 0 {
				return addrs
			}
			return p.host.Addrs()
		},
		IsSaved: func(ctx context.Context, key multihash.Multihash) (bool, error) {
			if running := p.savedKeys.Load(); running == nil {
				return false, node.ErrNotOwner
			} else if node.ValidateKey(key) == nil {
				return (*running).IsSaved(ctx, key)
			}
			return false, nil
		},
	}, p.config.Announcer.Logger)
}
