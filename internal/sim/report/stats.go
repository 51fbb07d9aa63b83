package report

import (
	"fmt"
	"math"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

const (
	// The estimated coverage may exceed the oracle's by coverageTolerance plus toleratedStandardErrors.
	coverageTolerance       = 0.01
	toleratedStandardErrors = 3
	// maxUnfindableShare is the share of due keys that may be unfindable on a node that reports keeping_up.
	maxUnfindableShare = 0.01
)

// Claims is the part of a node's stats that P6 covers.
type Claims struct {
	// EstimatedCoverage is negative if it is unknown.
	EstimatedCoverage  float64 `json:"estimated_coverage"`
	KeepingUp          bool    `json:"keeping_up"`
	BindingLimit       string  `json:"binding_limit"`
	Online             bool    `json:"online"`
	FailedPeers        int     `json:"failed_peers"`
	ChurnPerHour       float64 `json:"churn_per_hour"`
	CapacityKeys       int64   `json:"capacity_keys"`
	HasNoKeys          bool    `json:"has_no_keys"`
	MaxLockHoldSeconds float64 `json:"max_lock_hold_seconds"`
}

// checkStats checks P6 for one node. grace is in simulated seconds.
func (r *Report) checkStats(nodeIndex int, grace float64) (result history.Result) {
	for _, rule := range []struct {
		describeError func(NodePoint) string
		// allowedDuration is how long the error may last.
		allowedDuration float64
	}{
		{describeOverestimate, grace}, {describeFalseKeepingUp, grace}, {describeFalseOffline, grace}, {describeUnknownCoverage, 0},
	} {
		errorStart := math.Inf(1)
		for _, point := range r.Series {
			var description string
			if node := point.Nodes[nodeIndex]; node.Claims != nil && node.Coverage.Holders.CountKeys() > 0 {
				result.Checks++
				description = rule.describeError(node)
			}
			if description == "" {
				errorStart = math.Inf(1)
				continue
			}
			if errorStart = min(errorStart, point.Time); point.Time-errorStart >= rule.allowedDuration {
				result.AddViolations(1, "from %s to %s: %s", formatTime(errorStart), formatTime(point.Time), description)
			}
		}
	}
	return result
}

func describeOverestimate(node NodePoint) string {
	estimate, share := node.Claims.EstimatedCoverage, node.Coverage.GetFindableShare()
	variance := max(share*(1-share), estimate*(1-estimate)) / float64(node.Coverage.Holders.CountKeys())
	if estimate <= share+coverageTolerance+toleratedStandardErrors*math.Sqrt(variance) {
		return ""
	}
	return fmt.Sprintf("estimated_coverage is %.3f, and the findable share %.3f", estimate, share)
}

func describeFalseKeepingUp(node NodePoint) string {
	share := divideCounts(node.Coverage.NotFindable, node.Coverage.DueHolders.CountKeys())
	if !node.Claims.KeepingUp || share <= maxUnfindableShare {
		return ""
	}
	return fmt.Sprintf("keeping_up is true, and %.1f%% of the due keys are not findable", 100*share)
}

// lacksRequiredCoverage reports whether the coverage is unknown although the node can reach and probe its peers.
func (n NodePoint) lacksRequiredCoverage() bool {
	return n.Claims.EstimatedCoverage < 0 && !n.InOutage && max(n.Utilization.Dials, n.Utilization.Connections) <= utilization.Overloaded
}

// explainsUnknownCoverage reports whether the node claims a state without coverage. The oracle may see its start or end a moment later.
func (c *Claims) explainsUnknownCoverage() bool { return !c.Online || c.HasNoKeys }

func describeFalseOffline(node NodePoint) string {
	if !node.Claims.explainsUnknownCoverage() || !node.lacksRequiredCoverage() {
		return ""
	}
	return "estimated_coverage is unknown for lack of peers or keys, although the node has both"
}

func describeUnknownCoverage(node NodePoint) string {
	if node.Claims.explainsUnknownCoverage() || !node.lacksRequiredCoverage() {
		return ""
	}
	return fmt.Sprintf("estimated_coverage is unknown at a utilization of %.2f for dials and %.2f for connections", node.Utilization.Dials, node.Utilization.Connections)
}

// isBehind reports whether over maxUnfindableShare of the saved keys are due and not findable, or late.
func (n *NodePoint) isBehind() bool {
	return divideCounts(n.Coverage.Late+n.Coverage.NotFindable, n.Coverage.Holders.CountKeys()) > maxUnfindableShare
}

// isHealthy reports whether every saved key is findable, no fault is recent, and the node's limits leave room.
func (n *NodePoint) isHealthy() bool {
	hasFault := n.InOutage || n.Suspended || n.FloorSuspended
	return n.Coverage.Holders.CountKeys() > 0 && n.Coverage.Pending+n.Coverage.NotFindable == 0 && !hasFault && n.Utilization.GetMax() < utilization.MustAdmit
}
