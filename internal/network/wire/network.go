// Package wire implements transport.Network on a libp2p host: queries, the
// pipelined stock sender, the choice of the batch protocol, and the rules on
// which addresses are dialled and announced.
package wire

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// templateLifetime is how long the host's addresses are cached.
const templateLifetime = 200 * time.Millisecond

// Config configures a Network. The undocumented fields are those of keysweep.Config.
type Config struct {
	Protocol      protocol.ID
	AnnounceAddrs []multiaddr.Multiaddr
	// Bootstrap returns the bootstrap peers, whose addresses set the scopes that are dialled. It must not block.
	Bootstrap func() []peer.AddrInfo
	Resolver  network.MultiaddrDNSResolver
	// Pools has the connections and the limits. If it is nil, the network has its own, with the three limits below.
	Pools          *Pools
	MaxConnections int
	MaxDialRate    float64
	MaxBandwidth   int64
	DialTimeout    time.Duration
	RPCTimeout     time.Duration
	Logger         *slog.Logger
	// IdleTimeout is how long an unused connection stays open for the next session.
	IdleTimeout time.Duration
	// ProgressPeriod is how long MaxBandwidth may delay the request for an acknowledgement,
	// and also batch.ClientConfig.ProgressPeriod. 0 means RPCTimeout.
	ProgressPeriod time.Duration
	// SavedKeys lets a batch peer at its quota delete the records of other keys. It may be nil.
	SavedKeys SavedKeys
	// Scope contains the saved keys. A batch peer deletes no record outside it.
	Scope keyspace.Prefix
	// CheckWrite is called before each write to a stream, and its error fails the call with transport.ErrLocal. It may be nil.
	CheckWrite func() error
}

// SavedKeys is the node's keystore.
type SavedKeys interface {
	OpenSnapshot() (transport.Snapshot, error)
	// CountRemovedKeys returns a counter of the keys that were removed.
	CountRemovedKeys() uint64
}

// RecordAddrHost is a host that adds addresses to Config.AnnounceAddrs.
type RecordAddrHost interface {
	ListExtraRecordAddrs() []multiaddr.Multiaddr
}

// Network implements transport.Network.
type Network struct {
	config    Config
	host      host.Host
	pool      *hostPool
	ownsPools bool
	policy    *addrPolicy
	profiles  *profileCache
	template  atomic.Pointer[recordTemplate]
	// selfQuery is the FIND_NODE frame for the node's own ID, which every implementation accepts.
	selfQuery []byte
	// fullRecordShare is the share of transfers whose peer needs every address in every record.
	fullRecordShare runningShare
}

// New returns a Network on h. Close does not close h.
func New(h host.Host, config Config) (*Network, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if size := newRecordTemplate(h.ID(), config.AnnounceAddrs).recordSize; size > maxRecordSize {
		return nil, fmt.Errorf("invalid config: AnnounceAddrs makes a record of %d bytes, peers accept at most %d", size, maxRecordSize)
	}
	n := &Network{
		config: config, host: h, ownsPools: config.Pools == nil,
		policy: newAddrPolicy(h.Network(), config), profiles: newProfileCache(), selfQuery: encodeQuery(findNode, []byte(h.ID())),
	}
	var err error
	if n.ownsPools {
		limits := connpool.Limits{MaxConnections: config.MaxConnections, MaxDialRate: config.MaxDialRate, MaxBandwidth: config.MaxBandwidth}
		if n.config.Pools, err = NewPools(limits, config.Logger); err != nil {
			return nil, err
		}
	}
	if n.pool, err = n.config.Pools.openPool(h, config); err != nil {
		return nil, err
	}
	n.getTemplate()
	return n, nil
}

// Open implements transport.Network.
func (n *Network) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	s := &session{network: n, target: target, hooks: hooks, endTurn: func() {}}
	var err error
	if n.config.Scope.Length > 0 {
		if s.endTurn, err = n.pool.turns.waitForTurn(ctx, target.ID); err != nil {
			return nil, err
		}
	}
	err = s.acquireConn(ctx, func(dialing bool) {
		s.mayRedial = !dialing
		hooks.NotifyAdmitted(dialing)
	})
	if err != nil {
		s.endTurn()
		return nil, err
	}
	if _, isDedicated := n.host.(connpool.DedicatedHost); isDedicated && s.conn.ConnState().Security == libp2ptls.ID {
		// The peer may still reject the node's certificate. The host then prefers Noise.
		s.mayRedial = true
	}
	if getScope(s.conn.RemoteMultiaddr())&n.policy.getAllowedScopes() == 0 {
		n.policy.loadBootstrapAddrs() // A shared host may be connected to a bootstrap peer that was never dialled.
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.profile = n.profiles.loadProfile(target.ID)
	return s, nil
}

// Addrs implements transport.Network.
func (n *Network) Addrs() []multiaddr.Multiaddr { return slices.Clone(n.getTemplate().addrs) }

// Usage implements transport.Network.
func (n *Network) Usage() transport.Usage {
	usage := n.pool.Usage()
	template := n.template.Load()
	usage.RecordSize = template.compact.recordSize + int(n.fullRecordShare.getShare()*float64(template.recordSize-template.compact.recordSize)+0.5)
	if maxBandwidth := n.pool.MaxBandwidth(); maxBandwidth > 0 {
		// Each session can then write a frame every second, so no stream reaches a peer's idle timeout.
		// A few may take some seconds for it, because a single one would leave the link idle during each dial.
		const fewSessions, maxFrameSeconds = 4, 6
		frameRate := float64(maxBandwidth) / float64(template.recordSize)
		usage.MaxSessions = int(min(float64(usage.MaxSessions), max(frameRate, min(maxFrameSeconds*frameRate, fewSessions), 1)))
	}
	return usage
}

// Close implements transport.Network.
func (n *Network) Close() error {
	if n.ownsPools {
		return n.config.Pools.Close()
	}
	n.Retain(nil)
	n.RetainValueHolders(nil)
	return nil
}

// getTemplate returns the template for the current addresses.
func (n *Network) getTemplate() *recordTemplate {
	if cached := n.template.Load(); cached != nil && len(cached.addrs) > 0 && time.Since(cached.createdAt) < templateLifetime {
		return cached
	}
	addrs := n.config.AnnounceAddrs
	if len(addrs) == 0 {
		addrs = selectRecordAddrs(n.host.Addrs(), n.policy.getAllowedScopes())
	} else if h, hasExtra := n.host.(RecordAddrHost); hasExtra {
		addrs = slices.Concat(addrs, h.ListExtraRecordAddrs())
	}
	template := newRecordTemplate(n.host.ID(), addrs, n.listGatewaySubstitutes()...)
	n.template.Store(template)
	return template
}
