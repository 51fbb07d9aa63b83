package connpool

import (
	"context"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
)

// handoverHost is a shared host whose Connect calls the pool can observe. go-libp2p's own
// Connect to a connected peer only reads Connectedness: it emits no event and sets no tag.
type handoverHost struct {
	host.Host
	pool *Pool
}

// WrapHost returns the pool's host, with a Connect that takes over the pool's connection to
// the peer. The host's connection manager then decides when it closes, as if Connect had dialled it.
func (p *Pool) WrapHost() host.Host { return handoverHost{p.host, p} }

func (h handoverHost) Connect(ctx context.Context, target peer.AddrInfo) error {
	h.pool.addHostConnects(target.ID, 1)
	defer h.pool.addHostConnects(target.ID, -1)
	if err := h.pool.waitUntilClosed(ctx, target.ID); err != nil {
		return err
	}
	return h.Host.Connect(ctx, target)
}

// addHostConnects changes the number of running Connect calls for id by delta, and hands over its current connection.
func (p *Pool) addHostConnects(id peer.ID, delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hostConnects[id] += delta; p.hostConnects[id] == 0 {
		delete(p.hostConnects, id)
	}
	p.abandonedDials.Remove(id)
	if conn := p.conns[id]; conn != nil {
		conn.isHandedOver = true
	}
}

// waitUntilClosed waits for a connection to id that is being closed. Until then, the host would answer a dial with it.
func (p *Pool) waitUntilClosed(ctx context.Context, id peer.ID) error {
	p.mutex.Lock()
	previous := p.closing[id]
	p.mutex.Unlock()
	if previous == nil {
		return nil
	}
	select {
	case <-previous.disposed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
