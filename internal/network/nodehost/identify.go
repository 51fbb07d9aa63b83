package nodehost

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"unique"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
)

const (
	maxCachedIdentities = 1 << 17
	// maxIdentitySize bounds the agent version and the protocols of a cached result, in bytes.
	maxIdentitySize = 640
	// maxIdentityReuses is the dials after which a peer is identified again, so that an upgrade is noticed.
	maxIdentityReuses = 15
	// protocolSeparator cannot be part of a protocol that multistream-select negotiates.
	protocolSeparator = "\n"
)

var errIdentityCached = errors.New("the peer's identify result is cached")

// securitySupport is a set of facts about the secure channels of a peer on TCP.
type securitySupport uint32

const (
	acceptsNoise securitySupport = 1 << iota
	acceptsTLS
)

func getSecuritySupport(state network.ConnectionState) securitySupport {
	switch state.Security {
	case noise.ID:
		return acceptsNoise
	case libp2ptls.ID:
		return acceptsTLS
	default:
		return 0
	}
}

// identity is what the node uses of a peer's identify message. Most peers share their strings.
type identity struct {
	agentVersion, protocols unique.Handle[string]
	// support is a securitySupport. It lasts until a dial fails.
	support    atomic.Uint32
	reuseCount atomic.Int32
}

// identityCache spares most dials the identify request, which costs a stream and the check of a signature.
// The peer still identifies the node on every connection.
type identityCache struct {
	identities   *lru.Cache[peer.ID, *identity]
	subscription event.Subscription
	stopped      chan struct{}
}

func newIdentityCache(bus event.Bus) (*identityCache, error) {
	subscription, err := bus.Subscribe(new(event.EvtPeerIdentificationCompleted))
	if err != nil {
		return nil, fmt.Errorf("subscribe to identify events: %w", err)
	}
	c := &identityCache{subscription: subscription, stopped: make(chan struct{})}
	c.identities, _ = lru.New[peer.ID, *identity](maxCachedIdentities) // Fails only for a size below 1.
	go func() {
		defer close(c.stopped)
		for received := range subscription.Out() {
			c.addResult(received.(event.EvtPeerIdentificationCompleted))
		}
	}()
	return c, nil
}

func (c *identityCache) addResult(result event.EvtPeerIdentificationCompleted) {
	protocols := strings.Join(protocol.ConvertToStrings(result.Protocols), protocolSeparator)
	if len(protocols) == 0 || len(protocols)+len(result.AgentVersion) > maxIdentitySize {
		c.removePeer(result.Peer)
		return
	}
	added := &identity{agentVersion: unique.Make(result.AgentVersion), protocols: unique.Make(protocols)}
	added.support.Store(uint32(c.getSupport(result.Peer) | getSecuritySupport(result.Conn.ConnState())))
	c.identities.Add(result.Peer, added)
}

func (c *identityCache) getSupport(id peer.ID) securitySupport {
	if cached, isFound := c.identities.Peek(id); isFound {
		return securitySupport(cached.support.Load())
	}
	return 0
}

func (c *identityCache) addSupport(id peer.ID, shown securitySupport) {
	if cached, isFound := c.identities.Peek(id); isFound {
		cached.support.Or(uint32(shown))
	}
}

func (c *identityCache) removePeer(id peer.ID) { c.identities.Remove(id) }

// takeIdentity returns the cached result for a new connection, or nil if its peer must be identified.
func (c *identityCache) takeIdentity(conn transport.CapableConn) *identity {
	// On QUIC, identify also tells the node its public address. TCP dials have ephemeral ports.
	if conn.ConnState().Transport != "tcp" {
		return nil
	}
	if cached, isFound := c.identities.Get(conn.RemotePeer()); isFound && cached.reuseCount.Add(1) <= maxIdentityReuses {
		return cached
	}
	return nil
}

func (c *identityCache) close() {
	_ = c.subscription.Close() // Never fails.
	<-c.stopped
}

// restoreTo enters the result into peers as identify does. The in-memory peerstore fails only for more protocols than identify passes on.
func (i *identity) restoreTo(peers peerstore.Peerstore, id peer.ID) {
	_ = peers.SetProtocols(id, protocol.ConvertFromStrings(strings.Split(i.protocols.Value(), protocolSeparator))...)
	_ = peers.Put(id, "AgentVersion", i.agentVersion.Value())
}

// identifiedConn is a connection on which the host's identify request fails at once. The host has no option for that.
type identifiedConn struct{ transport.CapableConn }

func (c identifiedConn) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	if _, reason := network.GetAllowLimitedConn(ctx); reason == "identify" {
		return nil, errIdentityCached
	}
	return c.CapableConn.OpenStream(ctx)
}
