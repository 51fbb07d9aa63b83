package daemon

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	quic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/libp2p/go-libp2p/x/rate"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/network/addrlimit"
	"github.com/keysweep/keysweep/internal/network/wire"
)

// publicConnectionRate is go-libp2p's default for new connections of one IPv4 address or IPv6 /56.
var publicConnectionRate = rate.Limit{RPS: 0.2, Burst: 16}

// startupGater refuses inbound connections until isServing is set. An announcer
// remembers which protocols a peer lacks, and would renew its records without the batch protocol.
type startupGater struct {
	connmgr.ConnectionGater
	isServing *atomic.Bool
}

func (g startupGater) InterceptAccept(addrs network.ConnMultiaddrs) bool {
	return g.isServing.Load() && g.ConnectionGater.InterceptAccept(addrs)
}

// newPeerHost returns a lookup peer's listening host, which accepts connections once isServing is set.
func newPeerHost(identity crypto.PrivKey, config PeerConfig, isServing *atomic.Bool) (host.Host, error) {
	resources, err := newPeerResourceManager()
	if err != nil {
		return nil, err
	}
	ownAddrs := config.AnnounceAddrs
	if len(ownAddrs) == 0 {
		ownAddrs = config.ListenAddrs
	}
	gater, err := wire.NewScopeGater(config.Bootstrap, ownAddrs)
	if err != nil {
		return nil, err
	}
	peers, err := addrlimit.NewPeerstore()
	if err != nil {
		return nil, err
	}
	options := []libp2p.Option{
		libp2p.ConnectionGater(startupGater{gater, isServing}),
		libp2p.Peerstore(peers),
		libp2p.Identity(identity),
		libp2p.UserAgent("keysweep-peer"),
		libp2p.NoListenAddrs,
		// With SO_REUSEPORT, a second peer on the same port would start and take a share of the connections.
		libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()),
		libp2p.PrivateNetwork(config.SwarmKey),
		libp2p.ResourceManager(resources),
	}
	if config.SwarmKey == nil {
		options = append(options, libp2p.Transport(quic.NewTransport))
	}
	if len(config.AnnounceAddrs) > 0 {
		options = append(options, libp2p.AddrsFactory(func([]multiaddr.Multiaddr) []multiaddr.Multiaddr { return slices.Clone(config.AnnounceAddrs) }))
	}
	peerHost, err := libp2p.New(options...)
	if err != nil {
		return nil, err
	}
	for _, addr := range config.ListenAddrs {
		if err := peerHost.Network().Listen(addr); err != nil {
			return nil, errors.Join(fmt.Errorf("listen on %s: %w", addr, err), peerHost.Close())
		}
	}
	return peerHost, nil
}

// newPeerResourceManager returns go-libp2p's default limits, except that private
// networks are exempt from the limits per IP address, as loopback is. Those
// allow 8 connections, which a machine that runs several peers or nodes exceeds.
func newPeerResourceManager() (network.ResourceManager, error) {
	limiter := &rate.Limiter{SubnetRateLimiter: rate.SubnetLimiter{
		IPv4SubnetLimits: []rate.SubnetLimit{{PrefixLength: 32, Limit: publicConnectionRate}},
		IPv6SubnetLimits: []rate.SubnetLimit{{PrefixLength: 56, Limit: publicConnectionRate}},
		GracePeriod:      time.Minute,
	}}
	exemptNetworks := func(subnets []*net.IPNet) (counts []rcmgr.NetworkPrefixLimit) {
		for _, subnet := range subnets {
			prefix := netip.MustParsePrefix(subnet.String())
			limiter.NetworkPrefixLimits = append(limiter.NetworkPrefixLimits, rate.PrefixLimit{Prefix: prefix})
			counts = append(counts, rcmgr.NetworkPrefixLimit{Network: prefix, ConnCount: math.MaxInt})
		}
		return counts
	}
	limits := rcmgr.DefaultLimits
	libp2p.SetDefaultServiceLimits(&limits)
	return rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits.AutoScale()),
		rcmgr.WithNetworkPrefixLimit(exemptNetworks(manet.Private4), exemptNetworks(manet.Private6)),
		rcmgr.WithConnRateLimiters(limiter))
}
