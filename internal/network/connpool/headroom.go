package connpool

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

const (
	// headroomPeriod is how often the pool reads what a shared host's other components have left to it.
	headroomPeriod = 100 * time.Millisecond
	// minHeadroomDivisor divides the cap into the permits that the pool keeps on a full host, so that announcing continues.
	minHeadroomDivisor = 8
	// minDHTConnAge is the age from which a connection of the host's DHT has finished the query that opened it.
	minDHTConnAge = 2 * time.Second
)

// trackHeadroom keeps the pool's and the host's outbound connections together within what
// the host does not reserve for inbound ones. It returns when ctx ends.
func (p *Pool) trackHeadroom(ctx context.Context, driver sharedDriver) {
	ticker := time.NewTicker(headroomPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			p.updateHeadroom(driver)
		case <-ctx.Done():
			return
		}
	}
}

func (p *Pool) updateHeadroom(driver sharedDriver) {
	budget, maxConnections := readScopeBudget(p.host.Network().ResourceManager().ViewSystem), p.getLimits().MaxConnections
	var hostConns []network.Conn
	if budget.outboundCount+maxConnections > budget.outboundLimit {
		hostConns = p.host.Network().Conns()
	}
	p.mutex.Lock()
	hostConns = slices.DeleteFunc(hostConns, func(conn network.Conn) bool {
		id := conn.RemotePeer()
		return conn.Stat().Direction != network.DirOutbound || p.conns[id] != nil || p.closing[id] != nil
	})
	requiredCount := min(p.demand-p.idle.Len(), maxConnections)
	p.mutex.Unlock()

	// A DHT leaves the connections of its lookups to the connection manager, whose default
	// watermarks are as high as the default limits of a small machine. It redials when it needs to.
	headroom := budget.outboundLimit - len(hostConns)
	for _, conn := range hostConns {
		if requiredCount > 0 && headroom < requiredCount && driver.isIdleDHTConn(conn) {
			_ = conn.Close()
			headroom++
		}
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.headroom = headroom
	p.applyPermitLimit()
}

// isIdleDHTConn reports whether only the host's DHT has used conn.
func (d sharedDriver) isIdleDHTConn(conn network.Conn) bool {
	streams := conn.GetStreams()
	return time.Since(conn.Stat().Opened) > minDHTConnAge && !d.isTagged(conn.RemotePeer()) && !d.host.ConnManager().IsProtected(conn.RemotePeer(), "") &&
		slices.ContainsFunc(streams, isKademliaStream) && !slices.ContainsFunc(streams, isApplicationStream)
}
