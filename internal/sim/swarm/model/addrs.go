package model

import (
	"bytes"
	"fmt"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/sim/swarm"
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
type addrExpiries struct {
	record, identify time.Time
	// changedAddr is the last result of Shard.GetChangedAddr that a record carried.
	changedAddr string
}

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

// StoreRecordAddrs renews the addresses that the records of node carry. frames holds the encoded records.
func (p *Peer) StoreRecordAddrs(node peer.ID, frames []byte) {
	if p.Spec.Class.IgnoresRecordAddrs {
		return
	}
	changed := p.shard.GetChangedAddr(node)
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	stored := &p.getIPUsage(node).addrExpiries
	stored.record = time.Now().Add(p.shard.config.Compress(recordAddrTTL))
	if changed != nil && bytes.Contains(frames, changed.Bytes()) {
		stored.changedAddr = changed.String()
	}
}

// ChangeAddr adds a new address to the records of node, instead of the one that the previous call added.
func (s *Shard) ChangeAddr(node peer.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addrChangeCounts[node]++
}

// GetChangedAddr returns the address of the last ChangeAddr, or nil.
func (s *Shard) GetChangedAddr(node peer.ID) multiaddr.Multiaddr {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.addrChangeCounts[node] == 0 {
		return nil
	}
	return multiaddr.StringCast(fmt.Sprint("/ip4/127.255.255.2/tcp/", s.addrChangeCounts[node]))
}

// GetStaleAddrShare returns the share of the online peers with stock records of node that have none with its changed address.
func (s *Shard) GetStaleAddrShare(node peer.ID) float64 {
	changed := s.GetChangedAddr(node)
	if changed == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var holderCount, staleCount float64
	expected := changed.String()
	for _, p := range s.peers {
		if usage := p.ipUsages[node]; usage != nil && p.state == swarm.Online && !usage.addrExpiries.record.IsZero() {
			if holderCount++; usage.addrExpiries.changedAddr != expected {
				staleCount++
			}
		}
	}
	return staleCount / max(1, holderCount)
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
