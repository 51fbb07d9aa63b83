package daemon

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestEachLimitChangeIsLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := []node.Limit{node.LimitNone, node.LimitOffline, node.LimitOffline, node.LimitDisk, node.LimitNone}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var output strings.Builder
		logLimitChanges(ctx, func() node.Stats {
			stats := node.Stats{BindingLimit: limits[0]}
			if limits = limits[1:]; len(limits) == 0 {
				cancel()
			}
			return stats
		}, slog.New(slog.NewTextHandler(&output, nil)))
		require.Regexp(t, `^.*WARN.*--bootstrap.*binding_limit=offline\n.*WARN.*binding_limit=disk\n.*INFO msg="node is keeping up"\n$`, output.String())
	})
}
