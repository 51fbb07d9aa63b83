package nodehost

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/keysweep/keysweep/internal/network/permits"
)

const (
	// defaultMaxInbound bounds the inbound share without Shares.MaxInbound, which is otherwise a sixteenth of the cap.
	defaultMaxInbound = 8
	// silentGrace is how long an inbound socket that has sent nothing is safe from eviction.
	silentGrace = 100 * time.Millisecond
	// inboundGrace is how long any other inbound connection is safe: time for a handshake and identify.
	inboundGrace = 2 * time.Second
	// evictionPeriod is how often a caller that waits for a permit looks for an evictable connection.
	evictionPeriod = 20 * time.Millisecond
)

// gate hands out one permit per socket, before the socket exists. The connections that the pool does
// not own hold a bounded share of the permits, the inbound share. The oldest of them that is not busy
// is evicted when another connection needs its permit.
type gate struct {
	// A connection of the inbound share holds one permit of each semaphore.
	sockets, inbound *permits.Semaphore
	// resizeShares is Config.ResizeShares.
	resizeShares func(maxConnections int) Shares
	tags         *peerTags

	admission     context.Context
	stopAdmission context.CancelFunc
	// isStandby refuses inbound connections.
	isStandby atomic.Bool

	mutex sync.Mutex
	// slots is the inbound share's connections, oldest first.
	slots []*inboundSlot
}

func newGate(maxConnections int, resizeShares func(int) Shares) *gate {
	g := &gate{sockets: permits.NewSemaphore(0), inbound: permits.NewSemaphore(0), resizeShares: resizeShares, tags: newPeerTags()}
	g.admission, g.stopAdmission = context.WithCancel(context.Background())
	g.SetMaxConnections(maxConnections)
	return g
}

// SetMaxConnections sets the cap, and returns it less the inbound share. With a cap of 1 the two directions take turns.
func (g *gate) SetMaxConnections(maxConnections int) (maxOutbound int) {
	var shares Shares
	if g.resizeShares != nil {
		shares = g.resizeShares(maxConnections)
	}
	maxConnections = max(maxConnections-shares.ExternalConnections, min(maxConnections, 2))
	inboundShare := max(min(maxConnections/16, defaultMaxInbound), min(shares.MaxInbound, maxConnections/2), 1)
	g.sockets.SetLimit(maxConnections)
	g.inbound.SetLimit(inboundShare)
	return max(maxConnections-inboundShare, 1)
}

// CountConnections returns the current and the highest number of permits in use.
func (g *gate) CountConnections() (current, peak int) {
	usage := g.sockets.Usage()
	return usage.Held, usage.Peak
}

// ReserveSocket waits for a permit. The inbound share can hold that permit only at a cap of 1, or
// after the cap was lowered. A busy connection is then evicted too, so that it cannot stop announcing.
func (g *gate) ReserveSocket(ctx context.Context) error {
	return g.acquirePermit(ctx, g.sockets, func() bool {
		usage := g.inbound.Usage()
		return usage.Held > usage.Limit || g.sockets.Usage().Limit == 1
	})
}

// ReleaseSocket returns the permit of a closed socket.
func (g *gate) ReleaseSocket() { g.sockets.Release(1) }

// ReleaseConn takes a connection that DialAddr returned, with its permit. It closes the
// connection unless that is inbound, or busy and moves to the inbound share.
func (g *gate) ReleaseConn(conn network.Conn) {
	switch {
	case conn.Stat().Direction == network.DirInbound: // It has a permit of its own.
	case !conn.IsClosed() && g.tags.isBusy(conn.RemotePeer()) && g.adoptConn(conn):
		return
	default:
		_ = conn.Close()
	}
	g.ReleaseSocket()
}

// adoptConn moves an outbound connection to the inbound share, unless all of that share is busy.
func (g *gate) adoptConn(conn network.Conn) bool {
	ctx, cancel := context.WithTimeout(g.admission, inboundGrace)
	defer cancel()
	if g.sockets.Usage().Limit == 1 || g.acquirePermit(ctx, g.inbound, keepBusy) != nil {
		return false
	}
	slot := g.addSlot()
	slot.setConn(conn)
	if conn.IsClosed() {
		slot.release()
	}
	return true
}

// reserveInbound waits for the permits of an inbound connection.
func (g *gate) reserveInbound(ctx context.Context) (*inboundSlot, error) {
	if err := g.acquirePermit(ctx, g.inbound, keepBusy); err != nil {
		return nil, err
	}
	if err := g.acquirePermit(ctx, g.sockets, keepBusy); err != nil {
		g.inbound.Release(1)
		return nil, err
	}
	return g.addSlot(), nil
}

func (g *gate) addSlot() *inboundSlot {
	slot := &inboundSlot{gate: g, createdAt: time.Now()}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.slots = append(g.slots, slot)
	return slot
}

func keepBusy() bool { return false }

// acquirePermit takes a permit of semaphore, and evicts connections of the inbound share while there is none.
func (g *gate) acquirePermit(ctx context.Context, semaphore *permits.Semaphore, mayEvictBusy func() bool) error {
	if semaphore.TryAcquire() {
		return nil
	}
	result := make(chan error, 1)
	go func() { result <- semaphore.Acquire(ctx, 1) }()
	// The first eviction follows a delay, so that the request is queued before a permit becomes free.
	for delay := time.Millisecond; ; delay = evictionPeriod {
		select {
		case err := <-result:
			return err
		case <-time.After(delay):
			if semaphore.Usage().Waiters > 0 {
				g.evictOldest(mayEvictBusy())
			}
		}
	}
}

// evictOldest closes the oldest evictable connection, unless an earlier eviction is still in progress.
func (g *gate) evictOldest(includeBusy bool) {
	g.mutex.Lock()
	index := slices.IndexFunc(g.slots, func(slot *inboundSlot) bool { return slot.isEvictable(includeBusy) })
	if index < 0 || slices.ContainsFunc(g.slots, func(slot *inboundSlot) bool { return slot.isEvicted }) {
		g.mutex.Unlock()
		return
	}
	victim := g.slots[index]
	victim.isEvicted = true
	closer := victim.closer
	g.mutex.Unlock()
	_ = closer.Close()
}

// findSlot returns the first slot that matches, or nil.
func (g *gate) findSlot(matches func(*inboundSlot) bool) *inboundSlot {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index := slices.IndexFunc(g.slots, matches); index >= 0 {
		return g.slots[index]
	}
	return nil
}
