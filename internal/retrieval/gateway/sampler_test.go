package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
)

func TestSamplerReportsEachGateway(t *testing.T) {
	complete, wrong, indexedByCID := gatewaytest.Start(t), gatewaytest.Start(t), gatewaytest.Start(t)
	var keys []multihash.Multihash
	for _, content := range []string{"a", "b", "c"} {
		key := complete.AddBlock([]byte(content))
		keys = append(keys, key.Hash())
		indexedByCID.SetHandler(key, func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, cid.NewCidV0(key.Hash()).String()) {
				w.WriteHeader(http.StatusNotFound)
			}
			_, _ = w.Write([]byte(content))
		})
	}
	sampler := NewSampler(SamplerConfig{
		Addrs: []multiaddr.Multiaddr{complete.Addr, wrong.Addr, indexedByCID.Addr}, Period: time.Millisecond,
		SampleKeys: func(context.Context, int) ([]multihash.Multihash, error) { return keys, nil },
	})
	runRound := func() []SampleStats {
		ctx, cancel := context.WithCancel(t.Context())
		sampler.Run(ctx, cancel)
		return sampler.GetStats()
	}

	stats := runRound()
	for index, expectedFailures := range []uint64{0, 3, 0} {
		require.EqualValues(t, 3, stats[index].Fetches)
		require.Equal(t, expectedFailures, stats[index].Failures)
		require.Equal(t, expectedFailures > 0, stats[index].IsFailing)
	}
	require.ErrorContains(t, stats[1].LastError, "404")
	require.EqualValues(t, 3, complete.RequestCount.Load())

	wrong.AddBlock([]byte("a"))
	wrong.AddBlock([]byte("b"))
	stats = runRound()
	require.False(t, stats[1].IsFailing)
	require.EqualValues(t, 4, stats[1].Failures)
}
