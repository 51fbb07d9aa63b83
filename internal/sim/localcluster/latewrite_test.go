package localcluster_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

// A member holds a provide, the command succeeds through another, and a remove is confirmed. Only then does the first member go on.
func TestAProvideThatAMemberHeldDoesNotUndoALaterRemove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startBucket(t), 2, startLookupPeer(t), "--providers="+localcluster.FormatProviders(t.TempDir(), 2, nil, "main"))
	var held atomic.Pointer[http.Request]
	var proxyAddresses []string
	for _, member := range c.Members {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: member.APIAddress})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			request := &http.Request{Method: r.Method, URL: &url.URL{Scheme: "http", Host: member.APIAddress, Path: r.URL.Path}, Header: r.Header.Clone()}
			if r.URL.Path == "/v1/provide" && held.CompareAndSwap(nil, request) {
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		proxyAddresses = append(proxyAddresses, server.URL)
	}
	lines := apitest.FormatLines(apitest.NewKeys(1))
	c.runCommand(0, lines, "provide", "--api", strings.Join(proxyAddresses, ","))
	c.runCommand(0, lines, "remove")
	deliver := func() int {
		request := held.Load()
		request.Body = io.NopCloser(strings.NewReader(lines))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusTooManyRequests, deliver())
	require.Empty(t, c.runCommand(0, "", "keys"))

	held.Load().Header.Del(deadline.Header)
	require.Equal(t, http.StatusOK, deliver())
	require.Equal(t, lines, c.runCommand(0, "", "keys"))
}
