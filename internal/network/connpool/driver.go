package connpool

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	"golang.org/x/sync/semaphore"
)

// DedicatedHost is a host that only the pool dials on, and that counts inbound
// and outbound sockets against one cap.
type DedicatedHost interface {
	// SetMaxConnections sets the cap, and returns it less the room reserved for inbound connections.
	SetMaxConnections(maxConnections int) (maxOutbound int)
	// CountConnections returns the current and the highest number of reserved sockets.
	CountConnections() (current, peak int)
	// ReserveSocket waits for room under the cap.
	ReserveSocket(ctx context.Context) error
	// ReleaseSocket returns the room of a closed socket.
	ReleaseSocket()
	// ReleaseConn takes a result of DialAddr and its room, and closes it unless another component uses it.
	ReleaseConn(conn network.Conn)
	// DialAddr connects to one address for about recordCount records, and leaves no socket open if it fails.
	// It calls commit after the handshake, and fails if that returns false.
	DialAddr(ctx context.Context, id peer.ID, addr multiaddr.Multiaddr, recordCount int, commit func() bool) (network.Conn, error)
}

// driver is what differs between a dedicated and a shared host.
type driver interface {
	// listImplicitAddrs returns the addresses that the host adds to every dial of the peer.
	listImplicitAddrs(id peer.ID) []multiaddr.Multiaddr
	// dialAddr waits until the host can dial at once, calls attempt.start, and dials.
	dialAddr(ctx context.Context, attempt attempt) (network.Conn, error)
	// restoreAddrs is called when no attempt on addrs has succeeded.
	restoreAddrs(id peer.ID, addrs []multiaddr.Multiaddr)
	// closeConn gives up a connection that dialAddr returned.
	closeConn(conn *Conn)
}

type dedicatedDriver struct{ host DedicatedHost }

func (dedicatedDriver) listImplicitAddrs(peer.ID) []multiaddr.Multiaddr { return nil }
func (dedicatedDriver) restoreAddrs(peer.ID, []multiaddr.Multiaddr)     {}

func (d dedicatedDriver) dialAddr(ctx context.Context, attempt attempt) (network.Conn, error) {
	if err := d.host.ReserveSocket(ctx); err != nil {
		return nil, err
	}
	conn, err := attempt.start(func(ctx context.Context) (network.Conn, error) {
		return d.host.DialAddr(ctx, attempt.id, attempt.addr, attempt.recordCount, attempt.commit)
	})
	if err != nil {
		d.host.ReleaseSocket()
	}
	return conn, err
}

func (d dedicatedDriver) closeConn(conn *Conn) { d.host.ReleaseConn(conn.Conn) }

const (
	// maxSharedDials leaves half of the swarm's concurrent dials to the host's
	// other users, so that no dial of the pool times out in the swarm's queue.
	maxSharedDials = swarm.ConcurrentFdDials / 2
	// maxDialWeight bounds what one dial counts against that share. The swarm
	// staggers a peer's addresses, so a live peer rarely has more in progress.
	maxDialWeight = 2
	// dialAddrTTL differs from every standard TTL, so that the pool removes only the address that it added.
	// It exceeds peerstore.TempAddrTTL, to which the swarm raises the TTL of what it dials.
	dialAddrTTL = 2*time.Minute + time.Millisecond
	// cancelDelay is the time allowed for the swarm to close abandoned sockets, which it does not report.
	cancelDelay = 20 * time.Millisecond
	// newStreamTimeout bounds the wait for another component's new stream, which is examined every newStreamPeriod.
	newStreamTimeout = 500 * time.Millisecond
	newStreamPeriod  = 5 * time.Millisecond
	// connTag and connTagWeight make the host's connection manager trim pooled connections last.
	connTag       = "keysweep"
	connTagWeight = 20
	// routingTableTag is the tag that the host's DHT gives to any server that connects and fits its routing table.
	// It protects those of the first two buckets under the same name.
	routingTableTag = "kbucket"
)

// hostConn is a result of a dial that the dial did not open.
type hostConn struct{ network.Conn }

type sharedDriver struct {
	host  host.Host
	dials *semaphore.Weighted
}

func newSharedDriver(h host.Host) sharedDriver {
	// Handshakes count against the transient scope, which the host's inbound handshakes need too.
	share := readScopeBudget(h.Network().ResourceManager().ViewTransient).getPoolShare()
	return sharedDriver{host: h, dials: semaphore.NewWeighted(int64(min(max(share, maxDialWeight), maxSharedDials)))}
}

func (d sharedDriver) listImplicitAddrs(id peer.ID) []multiaddr.Multiaddr {
	return d.host.Peerstore().Addrs(id)
}

func (d sharedDriver) dialAddr(ctx context.Context, attempt attempt) (network.Conn, error) {
	weight := int64(min(attempt.socketCount, maxDialWeight))
	if err := d.dials.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer d.dials.Release(weight)
	return attempt.start(func(ctx context.Context) (network.Conn, error) {
		if !multiaddr.Contains(d.listImplicitAddrs(attempt.id), attempt.addr) {
			// The address is removed again, or the swarm would repeat it in the next attempt.
			d.host.Peerstore().AddAddr(attempt.id, attempt.addr, dialAddrTTL)
			defer d.host.Peerstore().UpdateAddrs(attempt.id, dialAddrTTL, 0)
		}
		startedAt := time.Now()
		conn, err := d.host.Network().DialPeer(network.WithForceDirectDial(ctx, "skip backoff"), attempt.id)
		if ctx.Err() != nil || attempt.socketCount > 1 {
			time.Sleep(cancelDelay)
		}
		// The swarm keeps every connection whose handshake completes: a second one, and one that a cancelled dial no longer waited for.
		for _, opened := range d.listOpenedConns(attempt.id, startedAt) {
			if err != nil {
				conn, err = opened, nil
			} else if opened != conn && !slices.ContainsFunc(opened.GetStreams(), isApplicationStream) {
				_ = opened.Close()
			}
		}
		if err != nil && ctx.Err() != nil {
			return nil, abandonedDialError{err}
		} else if err != nil {
			return nil, err
		}
		d.host.ConnManager().TagPeer(attempt.id, connTag, connTagWeight)
		// The swarm answers a dial with any open connection: an inbound one, or one that the host dialled while the attempt was queued.
		if stat := conn.Stat(); stat.Direction != network.DirOutbound || stat.Opened.Before(startedAt) {
			return hostConn{conn}, nil
		}
		return conn, nil
	})
}

// listOpenedConns returns the direct outbound connections to id that were opened at since or later.
func (d sharedDriver) listOpenedConns(id peer.ID, since time.Time) []network.Conn {
	return slices.DeleteFunc(d.host.Network().ConnsToPeer(id), func(conn network.Conn) bool { return !isOpenedSince(conn, since) })
}

func isOpenedSince(conn network.Conn, since time.Time) bool {
	stat := conn.Stat()
	return stat.Direction == network.DirOutbound && !stat.Limited && !stat.Opened.Before(since) && !conn.IsClosed()
}

// restoreAddrs leaves addrs in the peerstore as a failed Host.Connect does, because another component may have added one during its attempt.
func (d sharedDriver) restoreAddrs(id peer.ID, addrs []multiaddr.Multiaddr) {
	d.host.Peerstore().AddAddrs(id, addrs, peerstore.TempAddrTTL)
}

func (d sharedDriver) closeConn(conn *Conn) {
	d.host.ConnManager().UntagPeer(conn.id, connTag)
	conn.waitUntilIdentified()
	// The host opens no further connection to a connected peer, so any other one is a late result of the same dial.
	for _, opened := range d.listOpenedConns(conn.id, conn.dialStartedAt) {
		if !d.belongsToHost(conn, opened) {
			_ = opened.Close()
		}
	}
}

// belongsToHost reports whether another component has taken over opened, which is a result of the dial of conn.
func (d sharedDriver) belongsToHost(conn *Conn, opened network.Conn) bool {
	if _, isHostConn := conn.Conn.(hostConn); isHostConn || conn.isHandedOver {
		return true
	}
	d.waitForNewStreams(conn.id, opened)
	if d.isTagged(conn.id) || d.isProtectedBeyondRoutingTable(conn.id) {
		return true
	}
	// Some protocols open a stream on every new connection, so streams count only while the host has capacity.
	budget := readScopeBudget(d.host.Network().ResourceManager().ViewSystem)
	return budget.outboundCount < budget.outboundLimit && slices.ContainsFunc(opened.GetStreams(), isApplicationStream)
}

// isTagged reports whether the host's connection manager has a tag for the peer, other than a routing table's.
func (d sharedDriver) isTagged(id peer.ID) bool {
	if info := d.host.ConnManager().GetTagInfo(id); info != nil {
		for tag, weight := range info.Tags {
			if weight > 0 && tag != routingTableTag {
				return true
			}
		}
	}
	return false
}

// isProtectedBeyondRoutingTable reports whether a component other than a DHT has protected the peer.
func (d sharedDriver) isProtectedBeyondRoutingTable(id peer.ID) bool {
	manager := d.host.ConnManager()
	if !manager.IsProtected(id, "") {
		return false
	} else if !manager.IsProtected(id, routingTableTag) {
		return true
	}
	// Only the result of Unprotect tells whether the peer has a second protection.
	defer manager.Protect(id, routingTableTag)
	return manager.Unprotect(id, routingTableTag)
}

// waitForNewStreams waits until each new outbound stream of conn has a protocol, which tells a DHT's stream from an application's,
// and until a DHT has added the peer to its routing table. It queries the peer first, and would repeat that on a connection outside the cap.
func (d sharedDriver) waitForNewStreams(id peer.ID, conn network.Conn) {
	isPending := func(stream network.Stream) bool {
		stat := stream.Stat()
		return stat.Direction == network.DirOutbound && time.Since(stat.Opened) < newStreamTimeout &&
			(stream.Protocol() == "" || isKademliaStream(stream) && !d.isInRoutingTable(id))
	}
	for deadline := time.Now().Add(newStreamTimeout); slices.ContainsFunc(conn.GetStreams(), isPending) && time.Now().Before(deadline); {
		time.Sleep(newStreamPeriod)
	}
}

func (d sharedDriver) isInRoutingTable(id peer.ID) bool {
	info := d.host.ConnManager().GetTagInfo(id)
	return info != nil && info.Tags[routingTableTag] > 0 || d.host.ConnManager().IsProtected(id, routingTableTag)
}

func isKademliaStream(stream network.Stream) bool {
	return strings.Contains(string(stream.Protocol()), "/kad/")
}

// isApplicationStream is false for an inbound stream that has not negotiated a protocol, for identify, and
// for Kademlia: a DHT queries each server that connects, keeps that stream open, and redials when it needs to.
func isApplicationStream(stream network.Stream) bool {
	id := string(stream.Protocol())
	if id == "" {
		return stream.Stat().Direction == network.DirOutbound
	}
	return !strings.HasPrefix(id, "/ipfs/id/") && !isKademliaStream(stream)
}
