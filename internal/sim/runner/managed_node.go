package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// managedNode is the coordinator's state of one node.
type managedNode struct {
	index  int
	peerID peer.ID
	// daemons has several entries only in a cluster.
	daemons []*managedDaemon
	load    loadController
	// unreachableHosts lists the peer machines from which the node is cut off.
	unreachableHosts []string
	// listingError says why history.Listing is not valid.
	listingError error

	keys    *load.KeySet
	oracle  *oracle.Oracle
	history history.History
	// savedCallCount is the leading calls of history that an earlier run made.
	savedCallCount int
	// removedKeys is the sampled keys that any call tried to remove. The history keeps only their receipts.
	removedKeys map[history.KeyID]bool
	// unfindable has one entry for each snapshot.
	unfindable [][]oracle.UnfindableKey
}

func (c *coordinator) newManagedNode(index int) *managedNode {
	s, clock := c.scenario, scenario.Clock{Compression: c.scenario.Compression}
	n := &managedNode{
		index:        index,
		listingError: errors.New("the run was aborted"),
		keys:         load.NewKeySet(s, index),
		removedKeys:  make(map[history.KeyID]bool),
		history: history.History{
			SlotDeadline: clock.Compress(s.Interval + s.GetGrace()), ClockTolerance: c.swarmConfig.ClockTolerance,
			MaxConnections: s.SumLimits().MaxConnections, MaxDialRate: s.SumLimits().MaxDialRate, MaxMemberConnections: s.Nodes.MaxConnections,
		},
	}
	n.oracle = oracle.New(clock.Compress(s.Interval), clock.Compress(s.GetGrace()), n.keys.MakeKey)
	n.oracle.DueAfter = clock.Compress(cmp.Or(s.Oracle.DueAfter, s.GetGrace()))
	config := node.Config{Scenario: s, Index: index, APIToken: c.apiToken, Member: c.membership}
	for _, info := range c.swarm.Bootstrap() {
		config.Bootstrap = append(config.Bootstrap, fmt.Sprintf("%s/p2p/%s", info.Addrs[0], info.ID))
	}
	for memberIndex := range s.CountNodeDaemons() {
		daemonIndex := index*s.CountNodeDaemons() + memberIndex
		d := &managedDaemon{index: memberIndex, controller: c.daemons[daemonIndex], config: config, faultLock: semaphore.NewWeighted(1)}
		if c.profileDirectory != "" {
			d.profiler.PathPrefix = filepath.Join(c.profileDirectory, formatDaemonName(s, daemonIndex))
		}
		n.daemons = append(n.daemons, d)
	}
	return n
}

// startNode starts the daemons for the first time.
func (n *managedNode) startNode(ctx context.Context) error {
	if err := n.forEachDaemon(func(d *managedDaemon) error { return d.startDaemon(ctx, "") }); err != nil {
		return err
	}
	if n.peerID = n.daemons[0].endpoint.PeerID; len(n.daemons) > 1 {
		return n.waitUntilSettled(ctx)
	}
	return nil
}

func (n *managedNode) collectCalls(ctx context.Context) error {
	calls, err := n.load.ReadCalls(ctx, len(n.history.Calls)-n.savedCallCount)
	if err != nil {
		return fmt.Errorf("read calls: %w", err)
	}
	n.addCalls(calls)
	return nil
}

func (n *managedNode) addCalls(calls []history.Call) {
	for _, call := range calls {
		n.oracle.AddCall(&call)
		for _, id := range call.SampledKeys {
			if call.Operation == history.Remove {
				n.removedKeys[id] = true
			}
		}
	}
	n.history.Calls = append(n.history.Calls, calls...)
}

// addReceipts takes receipts that were observed before the last collectCalls.
func (n *managedNode) addReceipts(receipts []swarm.Receipt) error {
	for _, receipt := range receipts {
		if receipt.Node != n.peerID {
			continue
		}
		id, found := n.keys.FindID(receipt.Key)
		if !found {
			return fmt.Errorf("announced key %x, which was never provided", receipt.Key)
		}
		n.oracle.AddReceipt(id, int(receipt.Peer), receipt.ReceivedAt)
		if n.removedKeys[id] {
			n.history.Receipts = append(n.history.Receipts, history.Receipt{Key: id, StreamOpenedAt: receipt.StreamOpenedAt, ReceivedAt: receipt.ReceivedAt})
		}
	}
	return nil
}

// finishLoad ends a node's traffic and reads its saved keys. A lost machine leaves only that node unchecked.
func (c *coordinator) finishLoad(ctx context.Context, n *managedNode) error {
	n.history.Listing, n.listingError = n.load.Finish(ctx)
	if errors.Is(n.listingError, errNodeLost) {
		for _, d := range n.daemons {
			c.recordDaemonDown(n, d)
		}
		return nil
	}
	if n.listingError == nil {
		n.listingError = n.collectCalls(ctx)
	}
	return n.listingError
}
