package failover

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/node"
)

// faultyNode acknowledges some calls without applying them, and calls stop after 40 provides.
type faultyNode struct {
	*node.Node
	lostOperation string
	provideCount  atomic.Int64
	stop          func()
}

func (n *faultyNode) ProvideKeys(ctx context.Context, keys []multihash.Multihash, options keysweep.ProvideOptions) (keysweep.ProvideResult, error) {
	if count := n.provideCount.Add(1); count == 40 {
		if n.stop(); n.lostOperation == "provide" {
			return keysweep.ProvideResult{}, nil
		}
	}
	return n.Node.ProvideKeys(ctx, keys, options)
}

func (n *faultyNode) RemoveKeys(ctx context.Context, keys []multihash.Multihash) (keysweep.RemoveResult, error) {
	if n.lostOperation == "remove" {
		return keysweep.RemoveResult{}, nil
	}
	return n.Node.RemoveKeys(ctx, keys)
}

func TestCheckFindsLostCalls(t *testing.T) {
	for _, lostOperation := range []string{"", "provide", "remove"} {
		stop := make(chan struct{})
		node := &faultyNode{Node: apitest.StartAnnouncer(t, nil), lostOperation: lostOperation, stop: sync.OnceFunc(func() { close(stop) })}
		server := httptest.NewServer(httpapi.NewHandler(node, httpapi.Config{Logger: slog.New(slog.DiscardHandler)}))
		defer server.Close()
		client, err := apiclient.New(server.URL, "")
		require.NoError(t, err)
		var history strings.Builder
		result, err := Run(t.Context(), Options{Client: client, Callers: 1, KeysPerCall: 3, History: &history}, stop)
		require.NoError(t, err)
		require.Contains(t, history.String(), `"operation":"remove"`)
		if lostOperation == "" {
			require.Empty(t, result.Violations)
		} else {
			require.Contains(t, strings.Join(result.Violations, "\n"), "its "+lostOperation+" was acknowledged")
		}
	}
}
