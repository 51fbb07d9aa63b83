package httpapi

import (
	"io"
	"net/http"

	"github.com/keysweep/keysweep/internal/node"
)

func handleLiveness(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") }

// handleReadiness succeeds if the node can announce. Overload and a full disk do not
// fail it, because a load balancer would then withhold the removes that resolve them.
func (s *server) handleReadiness(w http.ResponseWriter, r *http.Request) {
	switch stats := s.node.Stats(); {
	case stats.BindingLimit == node.LimitStandby:
		http.Error(w, "not ready: the node does not hold the bucket's lease", http.StatusServiceUnavailable)
	case stats.Stale != nil:
		http.Error(w, "not ready: the node is stale", http.StatusServiceUnavailable)
	case stats.BindingLimit == node.LimitUnverified:
		http.Error(w, "not ready: the node has not read its witness", http.StatusServiceUnavailable)
	case !stats.Network.Online:
		http.Error(w, "not ready: no peer answers", http.StatusServiceUnavailable)
	case len(stats.Addrs) == 0:
		http.Error(w, "not ready: no address to announce", http.StatusServiceUnavailable)
	default:
		handleLiveness(w, r)
	}
}
