// Package httpapi serves a node over HTTP: the /v1 API, Prometheus metrics,
// pprof and the status page.
package httpapi

import (
	"context"
	"iter"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// Node is the part of node.Node that the API serves. Stats must not block.
type Node interface {
	ProvideKeys(ctx context.Context, keys []multihash.Multihash, options node.ProvideOptions) (node.ProvideResult, error)
	RemoveKeys(ctx context.Context, keys []multihash.Multihash) (node.RemoveResult, error)
	SyncKeys(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options node.SyncOptions) (node.SyncResult, error)
	Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error]
	SampleKeys(ctx context.Context, count int) ([]multihash.Multihash, error)
	KeyStatus(ctx context.Context, key multihash.Multihash) (node.KeyStatus, error)
	Verify(ctx context.Context, key multihash.Multihash) (node.Verification, error)
	Backup(ctx context.Context, directory string) error
	Stats() node.Stats
	Regions() []node.RegionStats
}

// Config configures the handler.
type Config struct {
	// Token is the bearer token that requests must carry. If it is empty, the handler answers only requests
	// addressed to a loopback host, and gives users other than the process's and root only stats and metrics.
	Token string
	// ReadToken, if Token is set too, is a second token for the requests that change nothing.
	ReadToken string
	// AddToken, if Token is set too, is a token that can only add keys.
	AddToken string
	// Limits, unless nil, is served as /v1/limits, also by a standby.
	Limits LimitStore
	// Version is the label of the keysweep_build_info metric.
	Version string
	// Logger receives server errors and the results of syncs and backups.
	Logger *slog.Logger
}

type server struct {
	node        Node
	config      Config
	keyBudget   perRole[*keyBudget]
	verifyLimit perRole[concurrencyLimit]
	backupMutex sync.Mutex
	keyWrites   writeClock
}

// handlerFunc is an HTTP handler that returns an error instead of writing an error response.
type handlerFunc func(http.ResponseWriter, *http.Request) error

// NewHandler returns the handler for every path that the daemon serves.
func NewHandler(announcer Node, config Config) http.Handler {
	config.warnOfOpenAccess()
	return newServer(announcer, config).buildHandler()
}

func newServer(announcer Node, config Config) *server {
	return &server{
		node:        announcer,
		config:      config,
		keyBudget:   perRole[*keyBudget]{newKeyBudget(maxBatchKeys), newKeyBudget(maxBatchKeys), newKeyBudget(maxReadOnlyBudgetKeys)},
		verifyLimit: newRoleLimits(maxConcurrentVerifications),
	}
}

func (s *server) buildHandler() http.Handler {
	announcer, config := s.node, s.config
	metrics := newMetrics(announcer, config.Version)
	syncs := &syncSessions{server: s, sessions: map[string]*syncSession{}}
	mux := http.NewServeMux()
	for pattern, handle := range s.addCatalogRoutes(map[string]handlerFunc{
		"POST /v1/provide":         s.keyWrites.recordCalls(s.handleProvide),
		"POST /v1/remove":          s.keyWrites.recordCalls(s.handleRemove),
		"POST /v1/sync":            s.newSyncHandler(node.SyncOptions{}),
		"POST /v1/sync/dry-run":    s.newSyncHandler(node.SyncOptions{DryRun: true}),
		"POST /v1/sync/start":      syncs.handleStart,
		"POST /v1/sync/renew":      syncs.handleRenew,
		"POST /v1/sync/input":      syncs.handleInput,
		"POST /v1/sync/cancel":     syncs.handleCancel,
		"POST /v1/resume":          s.handleResume,
		"POST /v1/findable":        s.handleCountFindable,
		"POST /v1/backup":          s.handleBackup,
		"POST /v1/verify/{cid...}": newKeyHandler(s.verifyKey),
		"GET /v1/keys":             newListingHandler(s.handleKeys),
		"GET /v1/keys/{cid...}":    newKeyHandler(announcer.KeyStatus),
		"GET /v1/sample":           limitConcurrency(maxLargeResponses, s.handleSample),
		"GET /v1/stats":            newValueHandler(announcer.Stats),
		"GET /v1/regions":          limitConcurrency(maxLargeResponses, newValueHandler(announcer.Regions)),
	}) {
		mux.Handle(pattern, metrics.instrumentRoute(pattern, s.requireAccess(s.reportErrors(s.refuseOnStandby(pattern, cancelOnDisconnect(handle))))))
	}
	if config.Limits != nil {
		mux.Handle("GET /v1/limits", s.requireAccess(s.reportErrors(s.handleGetLimits)))
		mux.Handle("PUT /v1/limits", s.requireAccess(s.reportErrors(s.handlePutLimits)))
	}
	mux.Handle("GET /metrics", s.requireAccess(metrics.handler))
	mux.Handle("GET /debug/pprof/", s.requireAccess(s.reportErrors(limitConcurrency(maxLargeResponses, handleProfile))))

	// These responses contain nothing private, so they need no token.
	mux.HandleFunc("GET /healthz", handleLiveness)
	mux.HandleFunc("GET /readyz", s.handleReadiness)
	registerPage(mux)
	return applyDeadlines(s.requireSameOrigin(mux))
}

func handleProfile(w http.ResponseWriter, r *http.Request) error {
	switch r.URL.Path {
	case "/debug/pprof/profile":
		pprof.Profile(w, r)
	case "/debug/pprof/trace":
		pprof.Trace(w, r)
	default:
		pprof.Index(w, r)
	}
	return nil
}
