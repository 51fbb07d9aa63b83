package model

import (
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// The addresses of every node in virtual time. Nothing dials them.
var (
	ListenAddr  = multiaddr.StringCast("/ip4/127.255.255.1/tcp/4001")
	GatewayAddr = multiaddr.StringCast("/dns4/gateway.invalid/tcp/443/tls/http")
	// GatewayAlias is the spelling of GatewayAddr that a daemon gives in identify.
	GatewayAlias = multiaddr.StringCast("/dns4/gateway.invalid/tcp/443/https")
	// ListenAlias is the spelling of ListenAddr that a daemon adds to the records of a gateway.
	ListenAlias = multiaddr.StringCast("/dns4/127.255.255.1/tcp/4001")
)

// How long a Go server keeps an address, in simulated time: after a record, and after a disconnect.
const (
	recordAddrTTL      = 24 * time.Hour
	identifyAddrTTL    = 15 * time.Minute
	oldIdentifyAddrTTL = 30 * time.Minute
)

// addrExpiries is when a peer forgets the addresses of one node.
type addrExpiries struct{ record, identify time.Time }

// GetRecordAddrs returns the addresses that the records of every node carry in virtual time.
func (s *Shard) GetRecordAddrs() []multiaddr.Multiaddr {
	if s.config.AnnouncesGateway {
		return []multiaddr.Multiaddr{GatewayAddr, ListenAlias}
	}
	return []multiaddr.Multiaddr{ListenAddr}
}

// ListAddrs returns what the peer's address book holds for node in virtual time.
func (p *Peer) ListAddrs(node peer.ID) (addrs []multiaddr.Multiaddr) {
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	usage, now := p.ipUsages[node], time.Now()
	if usage == nil {
		return nil
	}
	// Without a gateway the record's address is also in identify, whose TTL then applies.
	hasGateway := p.shard.config.AnnouncesGateway
	if hasGateway && now.Before(usage.addrExpiries.record) {
		addrs = p.shard.GetRecordAddrs()
	}
	if usage.connectionCount > 0 || now.Before(usage.addrExpiries.identify) {
		if addrs = append(addrs, ListenAddr); hasGateway {
			addrs = append(addrs, GatewayAlias)
		}
	}
	return addrs
}

// FindProvider returns the addresses with which the peer names provider in a reply to requester.
func (p *Peer) FindProvider(requester, provider peer.ID, key []byte) (addrs []multiaddr.Multiaddr, found bool, err error) {
	if p.Spec.Class.Censors && requester != provider {
		return nil, false, nil
	}
	providers, err := p.ListProviders(key)
	for _, info := range providers {
		if info.ID == provider {
			return append(p.ListAddrs(provider), info.Addrs...), true, err
		}
	}
	return nil, false, err
}

// StoreRecordAddrs renews the addresses that the records of node carry.
func (p *Peer) StoreRecordAddrs(node peer.ID) {
	if !p.Spec.Class.IgnoresRecordAddrs {
		p.shard.mutex.Lock()
		defer p.shard.mutex.Unlock()
		p.getIPUsage(node).addrExpiries.record = time.Now().Add(p.shard.config.Compress(recordAddrTTL))
	}
}

// The methods below require shard.mutex.

func (p *Peer) expireIdentifyAddrs(node peer.ID) {
	ttl := identifyAddrTTL
	if p.Spec.Class.IgnoresRecordAddrs {
		ttl = oldIdentifyAddrTTL
	}
	p.getIPUsage(node).addrExpiries.identify = time.Now().Add(p.shard.config.Compress(ttl))
}

func (p *Peer) clearAddrs() {
	for _, usage := range p.ipUsages {
		usage.addrExpiries = addrExpiries{}
	}
}

// HasListenAddr reports whether a libp2p dial of addrs reaches a node.
func HasListenAddr(addrs []multiaddr.Multiaddr) bool {
	return multiaddr.Contains(addrs, ListenAddr) || multiaddr.Contains(addrs, ListenAlias)
}
