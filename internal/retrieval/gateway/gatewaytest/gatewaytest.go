// Package gatewaytest is a trustless HTTP gateway on loopback, for tests.
package gatewaytest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

// Gateway serves raw blocks over plain HTTP.
type Gateway struct {
	Addr multiaddr.Multiaddr
	// RequestCount counts all requests.
	RequestCount atomic.Int64
	// handlers maps a multihash, as a string, to its http.HandlerFunc.
	handlers sync.Map
}

// Start returns a gateway that has only the empty block, and stops at the end of the test.
func Start(t testing.TB) *Gateway {
	g := &Gateway{}
	server := httptest.NewServer(g)
	t.Cleanup(server.Close)
	addr, err := manet.FromNetAddr(server.Listener.Addr())
	require.NoError(t, err)
	g.Addr = addr.Encapsulate(multiaddr.StringCast("/http"))
	g.SetBody(cid.MustParse("bafkqaaa"), nil)
	return g
}

// ComputeKey returns the raw CIDv1 of data.
func ComputeKey(data []byte) cid.Cid {
	hash, _ := multihash.Sum(data, multihash.SHA2_256, -1) // Fails only for an unknown hash function.
	return cid.NewCidV1(cid.Raw, hash)
}

// AddBlock serves data under its hash.
func (g *Gateway) AddBlock(data []byte) cid.Cid {
	key := ComputeKey(data)
	g.SetBody(key, data)
	return key
}

// SetBody serves body for key, whatever its hash.
func (g *Gateway) SetBody(key cid.Cid, body []byte) {
	g.SetHandler(key, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) })
}

// SetHandler makes handler answer the requests for key.
func (g *Gateway) SetHandler(key cid.Cid, handler http.HandlerFunc) {
	g.handlers.Store(string(key.Hash()), handler)
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.RequestCount.Add(1)
	w.Header().Set("Access-Control-Allow-Origin", "*")
	key, err := cid.Decode(strings.TrimPrefix(r.URL.Path, "/ipfs/"))
	if err != nil || r.URL.Query().Get("format") != "raw" {
		http.Error(w, "expected /ipfs/CID?format=raw", http.StatusBadRequest)
	} else if handler, found := g.handlers.Load(string(key.Hash())); found {
		handler.(http.HandlerFunc)(w, r)
	} else {
		http.NotFound(w, r)
	}
}
