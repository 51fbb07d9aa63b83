package node

// AreTransfersLate reports whether the transfers of a take no turns.
func AreTransfersLate(n *Node) bool { return n.scheduler.AreTransfersLate() }

// IsBackgroundWorkYielding reports whether the background work of a waits for turns.
func IsBackgroundWorkYielding(n *Node) bool { return n.scheduler.IsActive() }
