package httpapi

import (
	"bufio"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestInterruptedHTTP10ListingEndsWithReset(t *testing.T) {
	const keyCount = 3000
	for _, failingIndex := range []int{keyCount - 1, keyCount} {
		listedCount := 0
		node := &apitest.Node{Intercept: func(string) error {
			if listedCount++; listedCount > failingIndex {
				return syscall.EIO
			}
			return nil
		}}
		node.UpdateKeys(apitest.NewKeys(keyCount), nil)
		handler := NewHandler(node, Config{Logger: slog.New(slog.DiscardHandler)})
		connection := serveOverTCP(t, handler, "GET /v1/keys HTTP/1.0\r\nHost: localhost\r\n\r\n")
		var body []byte
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err == nil {
			body, err = io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
		}
		require.NoError(t, connection.Close())
		if failingIndex < keyCount {
			require.ErrorIs(t, err, syscall.ECONNRESET)
		} else {
			require.NoError(t, err)
			require.Equal(t, keyCount, strings.Count(string(body), "\n"))
		}
	}
}

func TestPlainSyncBehindBufferingProxyUndoesNoProvide(t *testing.T) {
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(2)
	handler, hasArrived := NewHandler(node, Config{Logger: slog.New(slog.DiscardHandler)}), make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		close(hasArrived)
		if body, err := io.ReadAll(r.Body); err == nil {
			r.Body = io.NopCloser(strings.NewReader(string(body)))
			handler.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	body, bodyWriter := io.Pipe()
	go func() {
		_, err := io.WriteString(bodyWriter, apitest.FormatLines(keys[:1]))
		<-hasArrived
		bodyWriter.CloseWithError(errors.Join(err, node.Provide(t.Context(), keys[1])))
	}()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, proxy.URL+"/v1/sync", body)
	require.NoError(t, err)
	response, err := proxy.Client().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	var violation error
	if node.Stats().Keys != 2 {
		violation = errors.New("the sync removed a key that was provided while the proxy buffered its input")
	}
	expectfail.Check(t, "CALL-3", violation)
}

func TestPlainSyncThroughAVisibleProxyIsRefusedAfterARecentProvide(t *testing.T) {
	announcer, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(2)
	server := startServer(t, announcer, "")
	const proxyHeader = "X-Forwarded-For: 127.0.0.1"
	sendSync := func(route string, headers ...string) testResponse {
		return server.sendRequest(route, strings.NewReader(apitest.FormatLines(keys[:1])), headers...)
	}
	require.Equal(t, 200, sendSync("POST /v1/sync", proxyHeader).code)
	require.Equal(t, 200, server.sendRequest("POST /v1/provide", newBody(keys[1:])).code)

	requireResponse(t, sendSync("POST /v1/sync", proxyHeader), 409, "/v1/sync/start")
	connection := serveOverTCP(t, server.Config.Handler, "POST /v1/sync HTTP/1.0\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n\n")
	defer connection.Close()
	statusLine, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, statusLine, "409")
	requireResponse(t, sendSync("POST /v1/sync/dry-run", proxyHeader), 200, `"removed":1`)
	require.EqualValues(t, 2, announcer.Stats().Keys)

	requireResponse(t, sendSync("POST /v1/sync?trust_proxy=true", proxyHeader), 200, `"removed":1`)
	require.Equal(t, 200, sendSync("POST /v1/sync").code)
}
