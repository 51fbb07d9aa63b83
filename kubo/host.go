package kubo

import (
	"context"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	"github.com/multiformats/go-multiaddr"
	"go.uber.org/fx"

	"github.com/keysweep/keysweep/internal/node"
)

// basicHost has the methods of go-libp2p's host that Kubo and its plugins reach by type assertions.
type basicHost interface {
	host.Host
	AllAddrs() []multiaddr.Multiaddr
	ConfirmedAddrs() (reachable, unreachable, unknown []multiaddr.Multiaddr)
	Reachability() network.Reachability
	IDService() identify.IDService
}

// sharedHost is the host of Kubo's components. The announcer does not close a connection that its Connect has asked for.
type sharedHost struct {
	basicHost
	// announcer is nil until it has started, which needs the host.
	announcer atomic.Pointer[node.Node]
}

func (h *sharedHost) Connect(ctx context.Context, target peer.AddrInfo) error {
	if announcer := h.announcer.Load(); announcer != nil {
		return announcer.Host().Connect(ctx, target)
	}
	return h.basicHost.Connect(ctx, target)
}

type hostInput struct {
	fx.In
	// Host is nil for an offline node.
	Host host.Host `optional:"true"`
}

// shareHost wraps the host, unless it is of another kind, whose methods a wrapper could hide.
func shareHost(input hostInput) host.Host {
	if basic, ok := input.Host.(basicHost); ok {
		return &sharedHost{basicHost: basic}
	}
	return input.Host
}

// startOnHost is node.Open on a result of shareHost.
func startOnHost(parts node.Options, config node.Config) (*node.Node, error) {
	shared, isShared := parts.Host.(*sharedHost)
	if !isShared {
		return node.Open(config, parts)
	}
	parts.Host = shared.basicHost
	announcer, err := node.Open(config, parts)
	shared.announcer.Store(announcer)
	return announcer, err
}
