package ownership

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/network/transport"
)

var errReadPending = errors.New("a read is in progress")

// gate blocks visits and calls until the witness is read, and visits also while the node is stale.
type gate struct {
	mutex                        sync.Mutex
	isStale, hasEndedInitialWait bool
	// hasLease limits the initial wait to visits.
	hasLease bool
	// readErr is why the initial wait has not ended.
	readErr error
	// pauseThreshold is the time between two ticks that counts as a pause of the process. 0 disables the detection.
	pauseThreshold time.Duration
	// resumedAt is the end of a pause, or the start with a lease, after which the witness has not been read, or zero.
	tickedAt, resumedAt time.Time
	// changed is closed at the next update. It is nil while nothing waits.
	changed chan struct{}
}

func (g *gate) endInitialWait()        { g.update(func() { g.hasEndedInitialWait = true }) }
func (g *gate) setStale(isStale bool)  { g.update(func() { g.isStale = isStale }) }
func (g *gate) setReadError(err error) { g.update(func() { g.readErr = err }) }

// recordTick reports whether the process was paused since the previous tick.
func (g *gate) recordTick() (wasPaused bool) {
	g.update(func() {
		now := time.Now()
		if wasPaused = now.Sub(g.tickedAt) > g.pauseThreshold; wasPaused {
			g.resumedAt = now
		}
		g.tickedAt = now
	})
	return wasPaused
}

// endPauseWait ends the wait after a pause that ended before readStartedAt.
func (g *gate) endPauseWait(readStartedAt time.Time) {
	g.update(func() {
		if !readStartedAt.Before(g.resumedAt) {
			g.resumedAt = time.Time{}
		}
	})
}

func (g *gate) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if change(); g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// checkRead returns why the node waits for a read of the witness, or nil.
func (g *gate) checkRead() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.checkReadLocked()
}

func (g *gate) checkReadLocked() error {
	switch {
	case !g.hasEndedInitialWait && !g.hasLease:
		return g.readErr
	case !g.resumedAt.IsZero() || g.pauseThreshold > 0 && time.Since(g.tickedAt) > g.pauseThreshold:
		return errReadPending
	}
	return nil
}

func (g *gate) waitUntilOpen(ctx context.Context) error {
	return g.waitUntil(ctx, func() bool { return !g.isStale && g.hasEndedInitialWait && g.checkReadLocked() == nil })
}

func (g *gate) waitUntilDecided(ctx context.Context) error {
	return g.waitUntil(ctx, func() bool { return g.isStale || g.checkReadLocked() == nil })
}

func (g *gate) waitUntilReadEnds(ctx context.Context) error {
	return g.waitUntil(ctx, func() bool { return g.isStale || !errors.Is(g.checkReadLocked(), errReadPending) })
}

// waitUntil waits for condition, which it calls with the mutex held.
func (g *gate) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		g.mutex.Lock()
		isMet := condition()
		if !isMet && g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mutex.Unlock()
		if isMet {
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

func (n gatedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	if err := n.gate.waitUntilOpen(ctx); err != nil {
		return nil, err
	}
	return n.Network.Open(ctx, target, hooks)
}
