package node

import (
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// GetRefusal returns the refusal that Stats reports as the binding limit of an online node.
func GetRefusal(n *Node) *capacity.Refusal {
	return n.admission.GetStatus().Refusal
}

// IsOffline reports whether admission treats the node as offline.
func IsOffline(n *Node) bool { return n.measureLoad().IsOffline }
