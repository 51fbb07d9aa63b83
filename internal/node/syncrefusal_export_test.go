package node

import (
	"time"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// GetRefusal returns the refusal that Stats reports as the binding limit of an online node.
func GetRefusal(n *Node) *capacity.Refusal {
	return n.admission.GetRefusal(n.measureLoad(), time.Now())
}

// IsOffline reports whether admission treats the node as offline.
func IsOffline(n *Node) bool { return n.measureLoad().IsOffline }
