package node

import "time"

// holderReviewsPerGrace is how often reviewHolders decides, at most once a second.
const holderReviewsPerGrace = 240

// reviewHolders gives the primary network the holder count on which admission counts, until n is closed.
func (n *Node) reviewHolders() {
	ticker := time.NewTicker(max(n.config.Grace()/holderReviewsPerGrace, time.Second))
	defer ticker.Stop()
	for {
		select {
		case <-n.lifetime.Done():
			return
		case <-ticker.C:
		}
		primary, shouldReduce := n.overlays.getPrimary(), n.admission.ShouldReduceHolders()
		for _, network := range n.overlays {
			network.engine.ReducesHolders.Store(shouldReduce && network.engine == primary.engine)
		}
	}
}
