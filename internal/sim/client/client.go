// Package client looks keys up with an unmodified go-libp2p-kad-dht client, configured as
// Kubo's WAN DHT is. Only its host and its message transport are simulated, in virtual time.
package client

import (
	"context"
	"errors"
	"time"

	"github.com/ipfs/go-cid"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/amino"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// lookupTimeout bounds the provider lookup and the peer lookup together.
const lookupTimeout = time.Minute

// Request describes one lookup.
type Request struct {
	Key      multihash.Multihash
	Provider peer.ID
	// RoutingTable is the peers that the client knows at the start.
	RoutingTable []peer.AddrInfo
	// ResolveAddrs returns the simulated peer at addrs, or nil.
	ResolveAddrs func(addrs []multiaddr.Multiaddr) *model.Peer
	// NeedsGateway is set if only a gateway's address counts as usable.
	NeedsGateway bool
}

// Result is how far a lookup got.
type Result struct {
	IsFound bool
	// HasAddr is set if the first reply that named the provider had a usable address.
	HasAddr bool
	// IsReachable is set if the client has an address of the gateway or of the node, if necessary after a peer lookup.
	IsReachable bool
}

// LookUp runs request on a fresh client.
func LookUp(ctx context.Context, request Request) (result Result, err error) {
	h, err := newSimulatedHost(request)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, h.Close()) }()
	client, err := dht.New(h, dht.Mode(dht.ModeClient), dht.DisableAutoRefresh(),
		dht.RoutingTablePeerDiversityFilter(dht.NewRTPeerDiversityFilter(h, amino.DefaultMaxPeersPerIPGroupPerCpl, amino.DefaultMaxPeersPerIPGroup)),
		dht.WithCustomMessageSender(func(host.Host, []protocol.ID) pb.MessageSenderWithDisconnect { return h }))
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	for _, info := range h.learnPeers(request.RoutingTable) {
		_, _ = client.RoutingTable().TryAddPeer(info.ID, true, false) // Fails if the bucket is full.
	}

	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for provider := range client.FindProvidersAsync(ctx, cid.NewCidV1(cid.Raw, request.Key), 1) {
		hasGateway := multiaddr.Contains(provider.Addrs, model.GatewayAddr) || multiaddr.Contains(provider.Addrs, model.GatewayAlias)
		hasListenAddr := model.HasListenAddr(provider.Addrs)
		result = Result{IsFound: true, HasAddr: hasGateway || hasListenAddr && !request.NeedsGateway, IsReachable: hasGateway || hasListenAddr}
	}
	if result.IsFound && !result.IsReachable {
		provider, _ := client.FindPeer(ctx, request.Provider) // A failure returns no address.
		result.IsReachable = model.HasListenAddr(provider.Addrs)
	}
	return result, nil
}
