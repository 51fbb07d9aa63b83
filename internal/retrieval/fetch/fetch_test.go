package fetch

import (
	"net/http"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/test"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/retrieval/gateway"
	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
)

// Fetches over Bitswap are tested in package bitswapserver.

func startClient(t *testing.T, addr multiaddr.Multiaddr) *Client {
	client, err := NewClient(peer.AddrInfo{ID: test.RandPeerIDFatal(t), Addrs: []multiaddr.Multiaddr{addr}}, time.Minute, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func TestGatewayFailuresNameTheirCauseAndSpareOtherKeys(t *testing.T) {
	source := gatewaytest.Start(t)
	client := startClient(t, source.Addr)
	corrupt, redirected, failing := gatewaytest.ComputeKey([]byte{1}), gatewaytest.ComputeKey([]byte{2}), gatewaytest.ComputeKey([]byte{3})
	source.SetBody(corrupt, []byte("modified"))
	source.SetHandler(redirected, http.RedirectHandler("/elsewhere", http.StatusFound).ServeHTTP)
	source.SetHandler(failing, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	valid := source.AddBlock([]byte("content"))
	for key, expected := range map[cid.Cid]string{
		corrupt:                           gateway.ErrHashMismatch.Error(),
		redirected:                        "redirect",
		failing:                           "status 502",
		gatewaytest.ComputeKey([]byte{4}): "status 404",
	} {
		_, err := client.FetchBlock(t.Context(), key)
		require.ErrorContains(t, err, expected)
		size, err := client.FetchBlock(t.Context(), valid)
		require.NoError(t, err, "after %s", expected)
		require.Equal(t, 7, size)
	}
}

func TestGatewayThatKuboRejectsFails(t *testing.T) {
	source := gatewaytest.Start(t)
	key := source.AddBlock([]byte("content"))
	named := multiaddr.StringCast("/dns4/localhost").Encapsulate(source.Addr[1:])
	_, err := startClient(t, named).FetchBlock(t.Context(), key)
	require.ErrorContains(t, err, "not a TLS endpoint")

	source.SetHandler(cid.MustParse("bafkqaaa"), http.NotFound)
	_, err = startClient(t, source.Addr).FetchBlock(t.Context(), key)
	require.ErrorContains(t, err, "probe of /ipfs/bafkqaaa")
}
