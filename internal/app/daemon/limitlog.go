package daemon

import (
	"context"
	"log/slog"
	"time"

	"github.com/keysweep/keysweep/internal/node"
)

// limitCheckPeriod is also the time that a new node has to reach a peer before the first warning.
const limitCheckPeriod = 5 * time.Second

// logLimitChanges logs each change of the node's binding limit until ctx ends.
func logLimitChanges(ctx context.Context, getStats func() node.Stats, logger *slog.Logger) {
	var loggedLimit node.Limit
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(limitCheckPeriod):
		}
		limit := getStats().BindingLimit
		switch limit {
		case loggedLimit:
		case node.LimitNone:
			logger.Info("node is keeping up")
		case node.LimitOffline:
			logger.Warn("no peer answers, or only a few: check --bootstrap and --protocol; --log-level debug logs each failure", "binding_limit", limit)
		default:
			logger.Warn("node is not keeping up", "binding_limit", limit)
		}
		loggedLimit = limit
	}
}
