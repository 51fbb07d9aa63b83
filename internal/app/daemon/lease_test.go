package daemon

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestNoReadIsAnsweredWithoutLease(t *testing.T) {
	var leaseErr error
	handler := requireLease(func() error { return leaseErr }, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/expire" {
			leaseErr = node.ErrNotOwner
		}
	}), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	getStatus := func(method, path string) int {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(method, path, nil))
		return response.Code
	}
	require.Equal(t, http.StatusOK, getStatus(http.MethodGet, "/v1/denials"))
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { getStatus(http.MethodGet, "/expire") })
	require.Equal(t, http.StatusServiceUnavailable, getStatus(http.MethodGet, "/v1/denials"))
	require.Equal(t, http.StatusServiceUnavailable, getStatus(http.MethodPost, "/v1/sync/dry-run"))
}
