// Package nodehost builds the daemon's libp2p host. The host speaks TCP and
// QUIC, counts every socket against the connection cap, and dials only through
// DialAddr.
package nodehost

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/network/noisedial"
)

// maxIncomingStreams bounds the streams that a peer opens on one TCP connection.
const maxIncomingStreams = 16

// Config configures the host.
type Config struct {
	Identity    crypto.PrivKey
	ListenAddrs []multiaddr.Multiaddr
	// AnnounceAddrs, less the HTTP addresses, replaces the listen addresses in identify.
	AnnounceAddrs []multiaddr.Multiaddr
	// MaxConnections caps inbound and outbound connections together, handshakes included.
	MaxConnections int
	// ResizeShares, if set, is called with MaxConnections and with each later cap, and returns the shares of that cap.
	ResizeShares func(maxConnections int) Shares
	// SwarmKey, unless nil, is the key of a private network. ListenAddrs must then be TCP addresses.
	SwarmKey pnet.PSK
	// ServesBlocks is set if clients may fetch from the host itself.
	ServesBlocks bool
	// DialTimeout bounds a TCP connect.
	DialTimeout time.Duration
}

// Shares is the parts of the connection cap that announcing does not get.
type Shares struct {
	// MaxInbound raises the share of the cap for inbound connections, up to half. The default is a sixteenth, between 1 and 8.
	MaxInbound int
	// ExternalConnections is the part of the cap that is left to sockets which the host does not open. The host keeps at least 2.
	ExternalConnections int
}

// nodeHost implements connpool.DedicatedHost.
type nodeHost struct {
	host.Host
	*gate
	dialer     *dialer
	identities *identityCache
	closeOnce  sync.Once
	// announcesSelf is set if records carry one of the host's addresses beside a gateway's.
	announcesSelf bool
}

// New returns a listening host that implements connpool.DedicatedHost. Its Connect method cannot dial.
func New(config Config) (host.Host, error) {
	if config.MaxConnections < 1 {
		return nil, fmt.Errorf("create host: MaxConnections is %d, must be at least 1", config.MaxConnections)
	}
	// The announcer's peer table keeps addresses, so the peerstore keeps none of a disconnected peer.
	peers, err := pstoremem.NewPeerstore(pstoremem.WithMaxAddresses(0))
	if err != nil {
		return nil, fmt.Errorf("create peerstore: %w", err)
	}
	muxer := *yamux.DefaultTransport
	muxer.MaxIncomingStreams = maxIncomingStreams
	muxer.MaxStreamWindowSize = muxer.InitialStreamWindowSize
	h := &nodeHost{gate: newGate(config.MaxConnections, config.ResizeShares)}
	h.announcesSelf = config.ServesBlocks && len(httpaddr.ListAliases(config.AnnounceAddrs)) > 0
	h.dialer = &dialer{gate: h.gate, connectTimeout: config.DialTimeout}
	h.Host, err = libp2p.New(
		libp2p.Identity(config.Identity),
		libp2p.UserAgent("keysweep"),
		libp2p.Peerstore(peers),
		libp2p.NoListenAddrs,
		libp2p.AddrsFactory(newAddrsFactory(config.AnnounceAddrs)),
		libp2p.Transport(h.dialer.newTCPTransport),
		h.configureNetwork(config.SwarmKey),
		libp2p.Security(noise.ID, noisedial.New),
		libp2p.Security(libp2ptls.ID, libp2ptls.New),
		libp2p.Muxer(yamux.ID, &muxer),
		libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.ConnectionManager(h.tags),
		libp2p.UDPBlackHoleSuccessCounter(nil),
		libp2p.IPv6BlackHoleSuccessCounter(nil),
		libp2p.DisableRelay(),
		libp2p.DisableMetrics(),
	)
	if err != nil {
		return nil, fmt.Errorf("create host: %w", err)
	}
	if h.identities, err = newIdentityCache(h.EventBus()); err != nil {
		return nil, errors.Join(err, h.Host.Close())
	}
	h.Network().Notify(&network.NotifyBundle{ConnectedF: h.handleConnected, DisconnectedF: h.handleDisconnected})
	// One call per address, because Listen succeeds if any of its addresses does.
	for _, addr := range config.ListenAddrs {
		if err := h.Network().Listen(addr); err != nil {
			_ = h.Close()
			return nil, fmt.Errorf("listen on %s: %w", addr, err)
		}
	}
	return h, nil
}

// configureNetwork returns the option for a private network, or else those for QUIC, which cannot use a swarm key.
func (h *nodeHost) configureNetwork(swarmKey pnet.PSK) libp2p.Option {
	if swarmKey != nil {
		return libp2p.PrivateNetwork(swarmKey)
	}
	return libp2p.ChainOptions(
		libp2p.Transport(h.dialer.newQUICTransport),
		libp2p.QUICReuse(quicreuse.NewConnManager,
			quicreuse.ConnContext(h.admitQUIC),
			// A packet with a forged source address must not take a permit.
			quicreuse.VerifySourceAddress(func(net.Addr) bool { return true })),
	)
}

// Close closes the listeners and all connections.
func (h *nodeHost) Close() (err error) {
	h.closeOnce.Do(func() {
		h.stopAdmission()
		h.identities.close()
		if err = h.Host.Close(); h.dialer.quicManager != nil {
			err = errors.Join(err, h.dialer.quicManager.Close())
		}
	})
	return err
}

// newAddrsFactory selects the addresses for identify, which are the only ones that old
// Kubo servers keep. A current server forgets those 15 minutes after a disconnect, even
// if a record also carried them, so a gateway's address is there only as its alias.
func newAddrsFactory(announceAddrs []multiaddr.Multiaddr) func([]multiaddr.Multiaddr) []multiaddr.Multiaddr {
	libp2pAddrs, aliases := slices.DeleteFunc(slices.Clone(announceAddrs), httpaddr.IsHTTP), httpaddr.ListAliases(announceAddrs)
	return func(listenAddrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
		if len(libp2pAddrs) == 0 {
			return slices.Concat(listenAddrs, aliases)
		}
		return slices.Concat(libp2pAddrs, aliases)
	}
}
