package runner

import (
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const maxReportedViolations = 2000

// recordUnfindable keeps the unfindable keys of the snapshot that was just added to the series, and prints the first of each dip.
func (c *coordinator) recordUnfindable(point report.Point) {
	for _, n := range c.managedNodes {
		keys := n.oracle.ListUnfindable()
		if len(keys) > 0 && (len(n.unfindable) == 0 || len(n.unfindable[len(n.unfindable)-1]) == 0) {
			c.progress.Print(c.describeViolation(point, n, keys[0]))
		}
		n.unfindable = append(n.unfindable, keys)
	}
}

// listViolations describes the unfindable keys of the snapshots in which P2 applied. It must follow accountForFault.
func (c *coordinator) listViolations() (violations []report.Violation) {
	for pointIndex, point := range c.series {
		for nodeIndex, n := range c.managedNodes {
			for _, key := range n.unfindable[pointIndex] {
				if !point.Nodes[nodeIndex].Suspended && len(violations) < maxReportedViolations {
					violations = append(violations, c.describeViolation(point, n, key))
				}
			}
		}
	}
	return violations
}

func (c *coordinator) describeViolation(point report.Point, n *managedNode, key oracle.UnfindableKey) report.Violation {
	violation := report.Violation{
		Time: point.Time, Node: n.index, Stream: c.scenario.Traffic[key.Stream].Name, KademliaID: formatKademliaID(key.Key),
		SavedAt: c.clock.ToSimulated(key.SavedAt).Seconds(), FindableAt: c.toOptionalSeconds(key.FindableAt), Holders: key.HolderCount,
	}
	for _, peerIndex := range key.MissingPeers {
		member := c.swarm.GetMember(swarm.PeerIndex(peerIndex))
		violation.MissingPeers = append(violation.MissingPeers, report.MissingPeer{
			KademliaID: formatKademliaID([]byte(member.ID)), Address: member.Addr.String(), RTTRealSeconds: member.RTT.Seconds(),
			JoinedAt: c.toOptionalSeconds(member.JoinedAt), ReceivedAt: c.toOptionalSeconds(n.oracle.GetFirstReceipt(key.ID, peerIndex)),
		})
	}
	return violation
}

// toOptionalSeconds returns the simulated seconds of wall, or nil for the zero time.
func (c *coordinator) toOptionalSeconds(wall time.Time) *float64 {
	if wall.IsZero() {
		return nil
	}
	return new(c.clock.ToSimulated(wall).Seconds())
}

func formatKademliaID(key []byte) string { return fmt.Sprintf("%016x", swarm.Locate(key)) }
