package connpool

import (
	"container/list"
	"fmt"
	"math"
	"sync"

	"github.com/keysweep/keysweep/internal/network/permits"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// Group is the pools that share one Limiter. A pool that needs a permit evicts
// an idle connection of any of them. It is safe for concurrent use.
type Group struct {
	*Limiter
	// parallelAttempts bounds the attempts that run beside an earlier attempt on the same peer.
	parallelAttempts *permits.Semaphore
	// fileBudget is the cap that the open-file limit allows.
	fileBudget int

	// mutex also guards the connections of each pool.
	mutex      sync.Mutex
	configured Limits
	pools      []*Pool
	// maxConnections is the cap in effect, inbound connections of each DedicatedHost included. It derives from capSource.
	maxConnections int
	capSource      transport.CapSource
	// idle lists the connections without users, least recently used first.
	idle list.List
	// demand counts the permits that are held or awaited, less those of connections being closed.
	demand int
	// headroom is the outbound connections that a shared host can spare, and permitLimit the resulting number of permits.
	headroom, permitLimit int
}

// NewGroup returns a Group without pools. It starts no goroutine.
func NewGroup(limits Limits) (*Group, error) {
	fileBudget, err := getOpenFileBudget()
	if err != nil {
		return nil, fmt.Errorf("read the open-file limit: %w", err)
	}
	g := &Group{Limiter: NewLimiter(limits), parallelAttempts: permits.NewSemaphore(0), fileBudget: fileBudget, headroom: math.MaxInt}
	g.SetLimits(limits)
	return g, nil
}

// SetLimits replaces the limits, except YieldDial. Under a lower cap, connections close as their sessions end.
func (g *Group) SetLimits(limits Limits) {
	g.update(func() { g.configured = limits })
}

// update runs change, and then divides the cap between the outbound connections and what each host reserves.
func (g *Group) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
	g.maxConnections, g.capSource = g.configured.MaxConnections, transport.CapConfigured
	g.lowerCap(g.fileBudget, transport.CapOpenFiles)
	reservedCount, hasSharedHost := 0, false
	for _, p := range g.pools {
		if dedicated, isDedicated := p.host.(DedicatedHost); isDedicated {
			reservedCount += g.maxConnections - dedicated.SetMaxConnections(g.maxConnections)
		} else {
			hasSharedHost = true
			g.lowerCap(readScopeBudget(p.host.Network().ResourceManager().ViewSystem).getPoolShare(), transport.CapHost)
		}
	}
	limits := g.configured
	limits.MaxConnections = max(g.maxConnections-reservedCount, 1)
	// A shared host gets no parallel attempts: its swarm merges overlapping dials of a peer, whose sockets would outlive their permits.
	if hasSharedHost {
		g.parallelAttempts.SetLimit(0)
	} else {
		g.parallelAttempts.SetLimit(limits.MaxConnections / 4)
	}
	g.storeLimits(limits)
	g.applyPermitLimit()
}

func (g *Group) lowerCap(limit int, source transport.CapSource) {
	if limit < g.maxConnections {
		g.maxConnections, g.capSource = limit, source
	}
}

// Usage returns the counters of all pools. They include the inbound connections of each DedicatedHost.
// With several hosts, PeakConnections is a lower bound.
func (g *Group) Usage() transport.Usage {
	usage := g.Limiter.Usage()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	usage.MaxConnections, usage.CapSource = g.maxConnections, g.capSource
	socketCount, peakCount, isCountedByHosts := 0, 0, len(g.pools) > 0
	for _, p := range g.pools {
		usage.MaxSessions = max(usage.MaxSessions-len(p.listPinned()), 1)
		usage.RefusedDials += p.refusedDials.Load()
		usage.UnroutablePeers = max(usage.UnroutablePeers, p.unroutable.Len())
		if dedicated, isDedicated := p.host.(DedicatedHost); isDedicated {
			current, peak := dedicated.CountConnections()
			socketCount, peakCount = socketCount+current, max(peakCount, peak)
		} else {
			isCountedByHosts = false
		}
	}
	if isCountedByHosts {
		if len(g.pools) > 1 {
			peakCount = max(peakCount, socketCount, usage.PeakConnections)
		}
		usage.Connections, usage.PeakConnections = socketCount, peakCount
	}
	return usage
}

// addDemand changes demand by delta, and evicts idle connections to make room for it.
func (g *Group) addDemand(delta int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.demand += delta
	g.evictExcess()
}

// The methods below require g.mutex.

// applyPermitLimit sets the permits to the cap, or to the headroom if that is lower.
func (g *Group) applyPermitLimit() {
	maxConnections := g.getLimits().MaxConnections
	g.permitLimit = max(min(maxConnections, g.headroom), maxConnections/minHeadroomDivisor, 1)
	g.permits.SetLimit(g.permitLimit)
	g.evictExcess()
}

func (g *Group) evictExcess() {
	for g.demand > g.permitLimit {
		victim := g.chooseVictim()
		if victim == nil {
			return
		}
		victim.pool.disposeConn(victim)
	}
}

// chooseVictim returns the least recently used idle connection that is not pinned, or nil. Retained ones come last.
func (g *Group) chooseVictim() (victim *Conn) {
	for element := g.idle.Front(); element != nil; element = element.Next() {
		switch conn := element.Value.(*Conn); {
		case conn.pool.isPinned(conn.id):
		case !conn.pool.retained[conn.id]:
			return conn
		case victim == nil:
			victim = conn
		}
	}
	return victim
}
