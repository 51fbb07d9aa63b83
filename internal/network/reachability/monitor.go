// Package reachability finds out whether other peers can dial a host. It uses
// inbound connections and AutoNAT requests on open connections, and never dials.
package reachability

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/host/autonat"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
)

const (
	// CheckPeriod is the time between two calls of Monitor.Check.
	CheckPeriod = 10 * time.Second
	// resultLifetime is how long an inbound connection or an AutoNAT reply makes a further request unnecessary.
	resultLifetime = 30 * time.Minute
	// minFailureCount is how many distinct peers must fail to dial the host before it counts as undialable.
	minFailureCount = 3
	dialBackTimeout = 30 * time.Second
)

// Status is what is known about a host.
type Status int

// The values of Status. The last three mean that the host is not dialable.
const (
	Unknown Status = iota
	Dialable
	// NoListenAddr means that the host has no libp2p address.
	NoListenAddr
	// NoPublicAddr means that the host's peers are public and none of its addresses is.
	NoPublicAddr
	// DialBackFailed means that several peers tried to dial the host and failed.
	DialBackFailed
)

// Monitor holds the status of one host. It is safe for concurrent use.
type Monitor struct {
	host     host.Host
	notifiee network.Notifiee

	mutex       sync.Mutex
	status      Status
	confirmedAt time.Time
	// isNetworkPublic is true once the host has dialled a public address.
	isNetworkPublic bool
	// askedAt holds the peers that got an AutoNAT request within resultLifetime.
	askedAt      map[peer.ID]time.Time
	failureCount int
}

// NewMonitor starts watching the connections of h.
func NewMonitor(h host.Host) *Monitor {
	m := &Monitor{host: h, askedAt: map[peer.ID]time.Time{}}
	m.notifiee = &network.NotifyBundle{ConnectedF: func(_ network.Network, conn network.Conn) {
		m.recordConnection(conn.Stat().Direction, conn.RemoteMultiaddr())
	}}
	h.Network().Notify(m.notifiee)
	for _, conn := range h.Network().Conns() {
		m.recordConnection(conn.Stat().Direction, conn.RemoteMultiaddr())
	}
	return m
}

// Close stops watching.
func (m *Monitor) Close() { m.host.Network().StopNotify(m.notifiee) }

// ListAddrs returns the libp2p addresses that the host gives in identify.
func (m *Monitor) ListAddrs() []multiaddr.Multiaddr {
	return slices.DeleteFunc(m.host.Addrs(), httpaddr.IsHTTP)
}

// GetStatus returns the current status without waiting.
func (m *Monitor) GetStatus() Status {
	addrs := m.ListAddrs()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case len(addrs) == 0 || len(m.host.Network().ListenAddresses()) == 0:
		return NoListenAddr
	case m.isNetworkPublic && !slices.ContainsFunc(addrs, manet.IsPublicAddr):
		return NoPublicAddr
	default:
		return m.status
	}
}

func (m *Monitor) recordConnection(direction network.Direction, remoteAddr multiaddr.Multiaddr) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isPublic := manet.IsPublicAddr(remoteAddr)
	switch {
	case direction == network.DirOutbound && isPublic && !m.isNetworkPublic:
		m.isNetworkPublic = true
		m.setStatus(Unknown)
	// A connection from the local network says nothing about the clients of a public one.
	case direction == network.DirInbound && (isPublic || !m.isNetworkPublic):
		m.setStatus(Dialable)
	}
}

// setStatus requires m.mutex.
func (m *Monitor) setStatus(status Status) {
	m.status, m.confirmedAt, m.failureCount = status, time.Now(), 0
}

// Check asks one connected peer to dial the host, unless the status is known and recent.
func (m *Monitor) Check(ctx context.Context) {
	server, found := m.selectServer()
	if !found {
		return
	}
	ctx, cancel := context.WithTimeout(network.WithNoDial(ctx, "autonat request"), dialBackTimeout)
	defer cancel()
	err := autonat.NewAutoNATClient(m.host, m.ListAddrs, nil).DialBack(ctx, server)
	// A successful dial counts through its inbound connection, which a peer cannot merely claim.
	if autonat.IsDialError(err) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.failureCount++; m.failureCount >= minFailureCount {
			m.setStatus(DialBackFailed)
		}
	}
}

func (m *Monitor) selectServer() (server peer.ID, found bool) {
	peers := m.host.Network().Peers()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.status != Unknown && time.Since(m.confirmedAt) < resultLifetime {
		return "", false
	}
	for id, askedAt := range m.askedAt {
		if time.Since(askedAt) >= resultLifetime {
			delete(m.askedAt, id)
		}
	}
	peers = slices.DeleteFunc(peers, func(id peer.ID) bool {
		supported, _ := m.host.Peerstore().FirstSupportedProtocol(id, autonat.AutoNATProto)
		_, wasAsked := m.askedAt[id]
		return supported == "" || wasAsked
	})
	if len(peers) == 0 {
		return "", false
	}
	server = peers[rand.IntN(len(peers))]
	m.askedAt[server] = time.Now()
	return server, true
}
