package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

func TestOnlyPipedUploadAsksForLongWait(t *testing.T) {
	handler, headers, keys := newNodeHandler(apitest.StartAnnouncer(t, nil)), make(chan string, 2), apitest.NewKeys(1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/dataset" {
			headers <- r.Header.Get(httpapi.LongWaitHeader)
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	requireResult(t, runCommand(t, apitest.FormatLines(keys), "dataset", "add", "--api", server.URL, "a"), 0)
	require.Equal(t, "true", <-headers)
	requireResult(t, runCommand(t, "", "dataset", "add", "--api", server.URL, "a", keyinput.FormatKey(keys[0])), 0)
	require.Empty(t, <-headers)
}
