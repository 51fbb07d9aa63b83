package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/member"
)

// ProviderParameter selects the provider of a request to a member of a cluster.
const ProviderParameter = "provider"

// ErrNoProvider is wrapped if a request names no provider of the cluster, although it has to. The response is 400.
var ErrNoProvider = errors.New("the request must name a provider")

// sharedPaths are those under /v1/ whose result is the same for every provider.
var sharedPaths = []string{"/v1/limits", "/v1/deny", "/v1/allow", "/v1/denials"}

// Cluster is the part of member.Member that the API serves.
type Cluster interface {
	GetStatus() member.ClusterStatus
	Drain(ctx context.Context, address string) error
	Split(ctx context.Context, provider string, shardCount int) error
	ForceAnnouncing(ctx context.Context) (shardCount int, err error)
}

type clusterServer struct {
	// server is that of the first provider. It serves what does not depend on one.
	*server
	cluster  Cluster
	names    []string
	handlers map[string]http.Handler
}

// NewClusterHandler is NewHandler for a member of a cluster. providers has at least one entry, by name.
func NewClusterHandler(cluster Cluster, providers map[string]Node, config Config) http.Handler {
	config.warnOfOpenAccess()
	c := &clusterServer{cluster: cluster, names: slices.Sorted(maps.Keys(providers)), handlers: map[string]http.Handler{}}
	c.server = newServer(providers[c.names[0]], config)
	for name, provider := range providers {
		s := newServer(provider, config)
		s.keyBudget, s.verifyLimit = c.keyBudget, c.verifyLimit
		c.handlers[name] = s.buildHandler()
	}
	mux := http.NewServeMux()
	for pattern, handler := range map[string]http.Handler{
		"GET /v1/cluster":                 c.requireAccess(c.reportErrors(newValueHandler(cluster.GetStatus))),
		"POST /v1/cluster/drain":          c.requireAccess(c.reportErrors(c.handleDrain)),
		"POST /v1/cluster/split":          c.requireAccess(c.reportErrors(c.handleSplit)),
		"POST /v1/cluster/force-announce": c.requireAccess(c.reportErrors(c.handleForceAnnounce)),
		"GET /readyz":                     http.HandlerFunc(c.handleClusterReadiness),
	} {
		mux.Handle(pattern, applyDeadlines(c.requireSameOrigin(handler)))
	}
	mux.HandleFunc("/", c.passToProvider)
	return mux
}

// passToProvider passes r to the handler of its provider, without that parameter and with the deadline and the call of its headers.
func (c *clusterServer) passToProvider(w http.ResponseWriter, r *http.Request) {
	deadline.Set(w.Header(), deadline.TimeHeader, time.Now())
	ctx := r.Context()
	name, query, err := c.selectProvider(r)
	if err == nil && r.Header.Get(deadline.Header) != "" {
		var expiresAt time.Time
		expiresAt, err = deadline.Get(r.Header, deadline.Header)
		ctx = deadline.Attach(ctx, expiresAt)
	}
	call, callErr := callid.ParseHeaders(r.Header)
	if ctx, err = callid.Attach(ctx, call), cmp.Or(err, callErr); err != nil {
		// The error names the providers, so it needs a token too.
		applyDeadlines(c.requireSameOrigin(c.reportErrors(func(w http.ResponseWriter, r *http.Request) error {
			if _, err := c.findRole(w, r); err != nil {
				return err
			}
			return statusError{err, http.StatusBadRequest}
		}))).ServeHTTP(w, r)
		return
	}
	r = r.Clone(ctx)
	r.URL.RawQuery = query
	c.handlers[name].ServeHTTP(w, r)
}

// selectProvider returns the name of the provider of r, and its other parameters as they are.
func (c *clusterServer) selectProvider(r *http.Request) (name, query string, err error) {
	query = strings.Join(slices.DeleteFunc(strings.Split(r.URL.RawQuery, "&"), func(parameter string) bool {
		return strings.HasPrefix(parameter, ProviderParameter+"=") && !strings.ContainsAny(parameter, "%;")
	}), "&")
	needsProvider := strings.HasPrefix(r.URL.Path, "/v1/") && !slices.Contains(sharedPaths, r.URL.Path) || r.URL.Path == "/metrics"
	switch names := r.URL.Query()[ProviderParameter]; {
	case len(names) == 1 && c.handlers[names[0]] != nil:
		return names[0], query, nil
	case len(names) == 0 && (len(c.names) == 1 || !needsProvider):
		return c.names[0], query, nil
	default:
		return "", "", fmt.Errorf("%w: parameter %s is %q, expected one of %q", ErrNoProvider, ProviderParameter, names, c.names)
	}
}

func (c *clusterServer) handleDrain(w http.ResponseWriter, r *http.Request) error {
	var address string
	if err := parseParameters(r, map[string]*string{"member": &address}, nil); err != nil {
		return err
	}
	if err := c.cluster.Drain(r.Context(), address); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, struct{}{})
}

// SplitResponse is the body of POST /v1/cluster/split.
type SplitResponse struct {
	Provider string `json:"provider"`
}

func (c *clusterServer) handleSplit(w http.ResponseWriter, r *http.Request) error {
	name, _, err := c.selectProvider(r)
	if err != nil {
		return err
	}
	var shards string
	if err := parseParameters(r, map[string]*string{ProviderParameter: new(string), "shards": &shards}, nil); err != nil {
		return err
	}
	shardCount, err := strconv.Atoi(shards)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "parameter shards is %q, expected a number", shards)
	} else if err := c.cluster.Split(r.Context(), name, shardCount); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, SplitResponse{name})
}

// ForceAnnounceResponse is the body of POST /v1/cluster/force-announce.
type ForceAnnounceResponse struct {
	Shards int `json:"shards"`
}

func (c *clusterServer) handleForceAnnounce(w http.ResponseWriter, r *http.Request) error {
	if err := parseParameters(r, nil, nil); err != nil {
		return err
	}
	shardCount, err := c.cluster.ForceAnnouncing(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, ForceAnnounceResponse{shardCount})
}

// handleClusterReadiness succeeds if the member reaches an owner of every shard. With settled=true, no shard may have to move or lack its follower.
func (c *clusterServer) handleClusterReadiness(w http.ResponseWriter, r *http.Request) {
	switch status := c.cluster.GetStatus(); {
	case !status.Ready:
		http.Error(w, "not ready: a shard has no reachable owner", http.StatusServiceUnavailable)
	case !status.Settled && r.URL.Query().Get("settled") == "true":
		http.Error(w, "not settled: a shard has to move, or lacks its follower", http.StatusServiceUnavailable)
	default:
		handleLiveness(w, r)
	}
}
