package runner

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/client"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// clientPeerCount is the random live peers that a fresh client knows, as after its first lookup.
const clientPeerCount = 40

// runLookups looks up random due keys of n, each with a fresh client.
func (c *coordinator) runLookups(ctx context.Context, n *managedNode, counts *report.Lookups) error {
	settings := c.scenario.Clients
	if settings.Lookups == 0 {
		return nil
	}
	stream := slices.IndexFunc(c.scenario.Traffic, func(traffic scenario.Traffic) bool { return settings.Stream != "" && traffic.Name == settings.Stream })
	keys := n.oracle.ListDueKeys(time.Now(), stream)
	live := slices.DeleteFunc(c.swarm.ListMembers(), func(member swarm.Member) bool { return !member.Live })
	if len(keys) == 0 || len(live) == 0 {
		return nil
	}
	random := rand.New(rand.NewPCG(c.scenario.Seed, uint64(len(c.series)*len(c.managedNodes)+n.index)))
	results := make([]client.Result, settings.Lookups)
	var group errgroup.Group
	for index := range results {
		request := client.Request{
			Key: keys[random.IntN(len(keys))], Provider: n.peerID, ResolveAddrs: c.virtualPeers.ResolveAddrs, NeedsGateway: c.scenario.Nodes.Gateway,
		}
		for range clientPeerCount {
			member := live[random.IntN(len(live))]
			request.RoutingTable = append(request.RoutingTable, peer.AddrInfo{ID: member.ID, Addrs: []multiaddr.Multiaddr{member.Addr}})
		}
		group.Go(func() (err error) {
			results[index], err = client.LookUp(ctx, request)
			return err
		})
	}
	err := group.Wait()
	countResults := func(isCounted func(client.Result) bool) int {
		return len(slices.DeleteFunc(slices.Clone(results), func(result client.Result) bool { return !isCounted(result) }))
	}
	*counts = report.Lookups{
		Started:   len(results),
		Found:     countResults(func(result client.Result) bool { return result.IsFound }),
		WithAddr:  countResults(func(result client.Result) bool { return result.HasAddr }),
		Reachable: countResults(func(result client.Result) bool { return result.IsReachable }),
	}
	return err
}
