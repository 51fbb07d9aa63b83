package runner

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// judgeCoverage gives each node's oracle the true membership and access to the peers' stores.
func (c *coordinator) judgeCoverage(ctx context.Context, point *report.Point) error {
	// Membership is frozen before the time is read, so that a snapshot that sees a change is inside its suspension.
	defer c.swarm.FreezeMembership()()
	now := time.Now()
	members := c.swarm.ListMembers()
	livePeers := ListLivePeers(members, nil)
	point.Time, point.LivePeers = c.clock.ToSimulated(now).Seconds(), len(livePeers)
	wholeNetwork := oracle.NewNetwork(livePeers)
	return c.forEachNode(func(n *managedNode) (err error) {
		c.mutex.Lock()
		network, unreachableHosts := wholeNetwork, n.unreachableHosts
		c.mutex.Unlock()
		if len(unreachableHosts) > 0 {
			network = oracle.NewNetwork(ListLivePeers(members, unreachableHosts))
		}
		point.Nodes[n.index].InOutage = len(livePeers) == 0
		point.Nodes[n.index].Coverage, err = n.oracle.Judge(now, network, func(queries []oracle.Query) ([]bool, error) {
			held, err := ReadRecords(ctx, c.swarm, n.peerID, queries)
			if err != nil {
				return nil, err
			}
			// A batch peer deletes a removed key, so the oracle must know the removes that overlapped the read.
			return held, n.collectCalls(ctx)
		})
		return err
	})
}

// buildTimeline returns the membership from one detection window before start until now.
func (c *coordinator) buildTimeline(start time.Time) *oracle.Timeline {
	var peers []oracle.PeerHistory
	for _, member := range c.swarm.ListLiveSince(start.Add(-oracle.GetDetectionWindow(c.clock.Compress(c.scenario.GetGrace())))) {
		peers = append(peers, oracle.PeerHistory{Peer: toOraclePeer(member.Member), LivenessChanges: member.Changes})
	}
	return oracle.NewTimeline(peers)
}

func toOraclePeer(member swarm.Member) oracle.Peer {
	return oracle.Peer{Index: int(member.Index), ID: member.ID, NeverStores: member.NeverStores}
}

// ListLivePeers returns the live members that are not on one of unreachableHosts.
func ListLivePeers(members []swarm.Member, unreachableHosts []string) (peers []oracle.Peer) {
	for _, member := range members {
		if member.Live && (len(unreachableHosts) == 0 || !slices.Contains(unreachableHosts, member.Addr[0].Value())) {
			peers = append(peers, toOraclePeer(member))
		}
	}
	return peers
}

// ReadRecords groups the queries by peer, and returns the answers in the original order.
func ReadRecords(ctx context.Context, peers *swarm.Swarm, nodeID peer.ID, queries []oracle.Query) ([]bool, error) {
	var groups []swarm.RecordQuery
	groupIndexes := make(map[int]int)
	for _, query := range queries {
		index, found := groupIndexes[query.PeerIndex]
		if !found {
			index, groupIndexes[query.PeerIndex] = len(groups), len(groups)
			groups = append(groups, swarm.RecordQuery{Peer: swarm.PeerIndex(query.PeerIndex), Node: nodeID})
		}
		groups[index].Keys = append(groups[index].Keys, query.Key)
	}
	answers, err := peers.ReadRecords(ctx, groups)
	if err != nil {
		return nil, err
	}
	held := make([]bool, len(queries))
	for queryIndex, query := range queries {
		index := groupIndexes[query.PeerIndex]
		held[queryIndex], answers[index] = answers[index][0], answers[index][1:]
	}
	return held, nil
}
