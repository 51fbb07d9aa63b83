package connpool

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// lateConnWindow is how long after an abandoned dial a new outbound connection to its peer counts as its result.
const lateConnWindow = time.Second

// abandonedDialError is the error of a dial on a shared host whose context has ended. The swarm may still add its connection.
type abandonedDialError struct{ error }

func (e abandonedDialError) Unwrap() error { return e.error }

// dialPeriod is the time in which an abandoned dial can open a connection.
type dialPeriod struct{ start, end time.Time }

// recordAbandonedDial remembers the failed dial of conn if an attempt was abandoned, and no other component has asked for the peer.
func (p *Pool) recordAbandonedDial(conn *Conn, failures []outcome) {
	p.mutex.Lock()
	isAbandoned := !conn.isHandedOver && slices.ContainsFunc(failures, func(failure outcome) bool { return errors.As(failure.err, new(abandonedDialError)) })
	if isAbandoned {
		p.abandonedDials.Add(conn.id, dialPeriod{conn.dialStartedAt, time.Now().Add(lateConnWindow)})
	}
	p.mutex.Unlock()
	if isAbandoned {
		for _, opened := range p.host.Network().ConnsToPeer(conn.id) {
			p.handleConnect(nil, opened)
		}
	}
}

// findAbandonedDial returns the start of the abandoned dial that has opened conn, if there is one.
func (p *Pool) findAbandonedDial(conn network.Conn) (startedAt time.Time, found bool) {
	period, found := p.abandonedDials.Peek(conn.RemotePeer())
	return period.start, found && isOpenedSince(conn, period.start) && conn.Stat().Opened.Before(period.end)
}

// handleConnect makes the late result of an abandoned dial a pooled connection, which holds a permit and is closed like any other.
func (p *Pool) handleConnect(_ network.Network, opened network.Conn) {
	if _, isLate := p.findAbandonedDial(opened); !isLate {
		return
	}
	refuseDial := func(context.Context, peer.AddrInfo) ([]multiaddr.Multiaddr, error) { return nil, network.ErrNoConn }
	p.lateConns.Go(func() {
		// The wait ends, because Close is called only after every permit was released or is idle.
		if conn, err := p.Acquire(context.Background(), peer.AddrInfo{ID: opened.RemotePeer()}, 0, refuseDial, func(bool) {}); err == nil {
			conn.Release()
		}
	})
}
