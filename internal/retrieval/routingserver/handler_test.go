package routingserver

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/boxo/routing/http/client"
	"github.com/ipfs/boxo/routing/http/types"
	"github.com/ipfs/boxo/routing/http/types/iter"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/test"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

var (
	savedCID    = blocks.NewBlock([]byte("saved")).Cid()
	absentCID   = blocks.NewBlock([]byte("absent")).Cid()
	gatewayAddr = multiaddr.StringCast("/dns4/gateway.example.org/tcp/443/tls/http")
)

func newConfig(t *testing.T) Config {
	return Config{
		Provider: test.RandPeerIDFatal(t), MaxRequestRate: 10,
		GetAddrs: func() []multiaddr.Multiaddr { return []multiaddr.Multiaddr{gatewayAddr} },
		IsSaved: func(_ context.Context, key multihash.Multihash) (bool, error) {
			return bytes.Equal(key, savedCID.Hash()), nil
		},
	}
}

func TestClientGetsTheGatewayOfASavedKeyOnly(t *testing.T) {
	config := newConfig(t)
	server := httptest.NewServer(NewHandler(config))
	defer server.Close()
	routingClient, err := client.New(server.URL, client.WithProtocolFilter([]string{"transport-ipfs-gateway-http"}))
	require.NoError(t, err)
	findProviders := func(block cid.Cid) []types.Record {
		results, err := routingClient.FindProviders(t.Context(), block)
		require.NoError(t, err)
		records, err := iter.ReadAllResults(results)
		require.NoError(t, err)
		return records
	}
	require.Empty(t, findProviders(absentCID))
	records := findProviders(cid.NewCidV1(cid.Raw, savedCID.Hash()))
	require.Len(t, records, 1)
	record := records[0].(*types.PeerRecord)
	require.Equal(t, config.Provider, *record.ID)
	require.Equal(t, []types.Multiaddr{{Multiaddr: gatewayAddr}}, record.Addrs)
}

func TestHandlerIsReadOnlyAndRateLimited(t *testing.T) {
	config := newConfig(t)
	synctest.Test(t, func(t *testing.T) {
		handler, path := NewHandler(config), "/routing/v1/providers/"+savedCID.String()
		sendRequest := func(method, path string) *http.Response {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(method, path, nil))
			require.Equal(t, "*", response.Header().Get("Access-Control-Allow-Origin"))
			return response.Result()
		}
		getStatus := func(method, path string) int {
			response := sendRequest(method, path)
			defer response.Body.Close()
			return response.StatusCode
		}
		require.Equal(t, http.StatusNotImplemented, getStatus(http.MethodPut, "/routing/v1/providers/"))
		require.Equal(t, http.StatusNotImplemented, getStatus(http.MethodGet, "/routing/v1/peers/"+config.Provider.String()))
		require.Equal(t, http.StatusNotFound, getStatus(http.MethodGet, "/v1/keys"))
		for range 10 {
			require.Equal(t, http.StatusOK, getStatus(http.MethodGet, path))
		}
		require.Equal(t, http.StatusTooManyRequests, getStatus(http.MethodGet, path))
		time.Sleep(time.Second)
		response := sendRequest(http.MethodGet, path)
		defer response.Body.Close()
		require.Equal(t, cacheControl, response.Header.Get("Cache-Control"))
	})
}
