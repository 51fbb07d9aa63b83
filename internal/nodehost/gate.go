package nodehost

import (
	"context"
	"io"
	"sync"
	"time"
)

const (
	// maxInbound bounds the room reserved for inbound connections, which is otherwise a sixteenth of the cap.
	maxInbound = 8
	// silentGrace is how long an inbound socket that has sent nothing is safe from eviction.
	silentGrace = 100 * time.Millisecond
	// inboundGrace is how much longer any other inbound connection is safe: time for a handshake and identify.
	inboundGrace = 2 * time.Second
)

// gate hands out one permit per socket, before the socket exists. Inbound
// connections hold a bounded share of the permits, and the oldest is evicted
// when another connection needs its permit.
type gate struct {
	// permits and inboundPermits are semaphores. An inbound connection holds one of each.
	permits, inboundPermits chan struct{}
	// evictions is received from by each evictable connection, which closes the received channel once it is closed.
	evictions chan chan struct{}

	admission     context.Context
	stopAdmission context.CancelFunc
	watchers      sync.WaitGroup

	mutex sync.Mutex
	peak  int
}

func newGate(maxConnections int) *gate {
	g := &gate{
		permits:        make(chan struct{}, maxConnections),
		inboundPermits: make(chan struct{}, min(max(maxConnections/16, 1), maxInbound)),
		evictions:      make(chan chan struct{}),
	}
	g.admission, g.stopAdmission = context.WithCancel(context.Background())
	return g
}

// MaxOutbound returns the cap less the room for inbound connections. With a cap of 1 the two directions take turns.
func (g *gate) MaxOutbound() int { return max(cap(g.permits)-cap(g.inboundPermits), 1) }

// CountConnections returns the current and the highest number of permits in use.
func (g *gate) CountConnections() (current, peak int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current = len(g.permits)
	g.peak = max(g.peak, current)
	return current, g.peak
}

// ReserveSocket waits for a permit.
func (g *gate) ReserveSocket(ctx context.Context) error {
	defer g.CountConnections() // Updates the peak.
	return g.acquirePermit(ctx, g.permits)
}

// ReleaseSocket returns the permit of a closed socket.
func (g *gate) ReleaseSocket() { <-g.permits }

// reserveInbound is ReserveSocket within the inbound share. release is idempotent, and ends lifetime.
func (g *gate) reserveInbound(ctx context.Context) (lifetime context.Context, release func(), err error) {
	if err := g.acquirePermit(ctx, g.inboundPermits); err != nil {
		return nil, nil, err
	}
	if err := g.ReserveSocket(ctx); err != nil {
		<-g.inboundPermits
		return nil, nil, err
	}
	lifetime, cancel := context.WithCancel(g.admission)
	return lifetime, sync.OnceFunc(func() {
		g.ReleaseSocket()
		<-g.inboundPermits
		cancel()
	}), nil
}

// acquirePermit takes a permit of semaphore, and evicts inbound connections while there is none.
func (g *gate) acquirePermit(ctx context.Context, semaphore chan<- struct{}) error {
	for {
		select {
		case semaphore <- struct{}{}:
			return nil
		default:
		}
		evicted := make(chan struct{})
		select {
		case semaphore <- struct{}{}:
			return nil
		case g.evictions <- evicted:
		case <-ctx.Done():
			return ctx.Err()
		}
		// Waiting on semaphore too keeps a later caller from taking the freed permit.
		select {
		case semaphore <- struct{}{}:
			return nil
		case <-evicted:
		}
	}
}

// offerForEviction closes conn when its grace is over and its permit is needed.
func (g *gate) offerForEviction(lifetime context.Context, conn io.Closer, hasReceived func() bool) {
	waitFor := func(delay time.Duration) {
		select {
		case <-time.After(delay):
		case <-lifetime.Done():
		}
	}
	g.watchers.Go(func() {
		waitFor(silentGrace)
		if hasReceived() {
			waitFor(inboundGrace)
		}
		select {
		case evicted := <-g.evictions:
			_ = conn.Close()
			<-lifetime.Done()
			close(evicted)
		case <-lifetime.Done():
		}
	})
}
