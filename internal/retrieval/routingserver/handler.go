// Package routingserver answers the provider requests of the delegated routing API (/routing/v1) from the saved keys.
package routingserver

import (
	"context"
	"errors"
	"math"
	"net/http"

	"github.com/ipfs/boxo/routing/http/server"
	"github.com/ipfs/boxo/routing/http/types"
	"github.com/ipfs/boxo/routing/http/types/iter"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
)

// cacheControl replaces boxo's, which lets a cache serve a denied key for 48 hours.
const cacheControl = "public, max-age=15"

// errUnavailable tells a client nothing about the state of the node.
var errUnavailable = errors.New("the provider cannot answer now")

// Config configures NewHandler.
type Config struct {
	Provider peer.ID
	// GetAddrs returns the addresses that the provider's records carry.
	GetAddrs func() []multiaddr.Multiaddr
	// IsSaved is false for a denied key.
	IsSaved func(context.Context, multihash.Multihash) (bool, error)
	// MaxRequestRate is the requests a second of all clients together. It must be positive.
	MaxRequestRate float64
}

// NewHandler returns a read-only handler that pages of any origin may call.
func NewHandler(config Config) http.Handler {
	routes := server.Handler(router{config: config}, server.WithPrometheusRegistry(prometheus.NewRegistry()))
	limiter := rate.NewLimiter(rate.Limit(config.MaxRequestRate), int(math.Ceil(config.MaxRequestRate)))
	mux := http.NewServeMux()
	mux.HandleFunc("GET /routing/v1/providers/{cid}", func(w http.ResponseWriter, r *http.Request) {
		if !limiter.Allow() {
			w.Header().Set("Retry-After", "1")
			http.Error(w, "the request rate exceeds this server's limit", http.StatusTooManyRequests)
			return
		}
		routes.ServeHTTP(cacheWriter{w}, r)
	})
	mux.HandleFunc("OPTIONS /routing/v1/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Headers", "*")
		w.WriteHeader(http.StatusNoContent)
	})
	mux.HandleFunc("/routing/v1/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this server implements only GET /routing/v1/providers/{cid}", http.StatusNotImplemented)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		mux.ServeHTTP(w, r)
	})
}

// cacheWriter sets cacheControl on a response that boxo has marked as cacheable.
type cacheWriter struct{ http.ResponseWriter }

func (w cacheWriter) replaceHeader() {
	if w.Header().Get("Cache-Control") != "" {
		w.Header().Set("Cache-Control", cacheControl)
	}
}

func (w cacheWriter) WriteHeader(status int) {
	w.replaceHeader()
	w.ResponseWriter.WriteHeader(status)
}

func (w cacheWriter) Write(content []byte) (int, error) {
	w.replaceHeader()
	return w.ResponseWriter.Write(content)
}

// Flush does nothing, because a response has at most one record. boxo's middleware requires it.
func (cacheWriter) Flush() {}

type router struct {
	// DelegatedRouter is nil. NewHandler routes no request to its other methods.
	server.DelegatedRouter
	config Config
}

func (r router) FindProviders(ctx context.Context, block cid.Cid, _ int) (iter.ResultIter[types.Record], error) {
	isSaved, err := r.config.IsSaved(ctx, block.Hash())
	if err != nil {
		return nil, errUnavailable
	}
	var records []types.Record
	if isSaved {
		records = append(records, r.buildRecord())
	}
	return iter.ToResultIter(iter.FromSlice(records)), nil
}

func (r router) buildRecord() *types.PeerRecord {
	addrs := r.config.GetAddrs()
	record := &types.PeerRecord{Schema: types.SchemaPeer, ID: &r.config.Provider}
	for _, addr := range addrs {
		record.Addrs = append(record.Addrs, types.Multiaddr{Multiaddr: addr})
	}
	gatewayCount := len(httpaddr.Select(addrs))
	if gatewayCount > 0 {
		record.Protocols = append(record.Protocols, multicodec.TransportIpfsGatewayHttp.String())
	}
	if gatewayCount < len(addrs) {
		record.Protocols = append(record.Protocols, multicodec.TransportBitswap.String())
	}
	return record
}
