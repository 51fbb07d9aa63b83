package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/load"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/profiler"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// managedNode is the coordinator's state of one node.
type managedNode struct {
	controller nodeController
	load       loadController
	config     node.Config
	endpoint   node.Endpoint
	// faultLock is held for the whole of a fault.
	faultLock *semaphore.Weighted
	// unreachableHosts lists the peer machines from which the node is cut off.
	unreachableHosts []string
	// lastSeenAt is when the node's role last reported that the node was running.
	lastSeenAt time.Time
	// listingError says why history.Listing is not valid.
	listingError error

	keys     *load.KeySet
	oracle   *oracle.Oracle
	history  history.History
	profiler profiler.Profiler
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
		controller:   c.nodes[index],
		config:       node.Config{Scenario: s, Index: index, APIToken: c.apiToken},
		listingError: errors.New("the run was aborted"),
		faultLock:    semaphore.NewWeighted(1),
		keys:         load.NewKeySet(s, index),
		removedKeys:  make(map[history.KeyID]bool),
		history: history.History{
			SlotDeadline: clock.Compress(s.Interval + s.GetGrace()), ClockTolerance: c.swarmConfig.ClockTolerance,
			MaxConnections: s.Nodes.MaxConnections, MaxDialRate: s.Nodes.MaxDialRate,
		},
	}
	n.oracle = oracle.New(clock.Compress(s.Interval), clock.Compress(s.GetGrace()), n.keys.MakeKey)
	n.oracle.DueAfter = clock.Compress(cmp.Or(s.Oracle.DueAfter, s.GetGrace()))
	if c.profileDirectory != "" {
		n.profiler.PathPrefix = filepath.Join(c.profileDirectory, fmt.Sprint("node-", index))
	}
	for _, info := range c.swarm.Bootstrap() {
		n.config.Bootstrap = append(n.config.Bootstrap, fmt.Sprintf("%s/p2p/%s", info.Addrs[0], info.ID))
	}
	return n
}

func (n *managedNode) startNode(ctx context.Context, ledger scenario.LedgerEdit) error {
	config := n.config
	config.Previous, config.Ledger = n.endpoint, ledger
	endpoint, err := n.controller.Start(ctx, config)
	switch {
	case err != nil:
		return fmt.Errorf("start: %w", err)
	case n.endpoint == (node.Endpoint{}):
		n.endpoint = endpoint
	case endpoint.PeerID != n.endpoint.PeerID:
		return fmt.Errorf("a restart changed the peer ID from %s to %s", n.endpoint.PeerID, endpoint.PeerID)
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
		if receipt.Node != n.endpoint.PeerID {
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
		c.recordNodeDown(n)
		return nil
	}
	if n.listingError == nil {
		n.listingError = n.collectCalls(ctx)
	}
	return n.listingError
}
