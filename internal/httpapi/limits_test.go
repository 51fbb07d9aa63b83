package httpapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/apitest"
)

// sendRawPost writes a whole request and half-closes the connection before it reads the response.
func (s testServer) sendRawPost(path string, contentLength int, body string) string {
	connection, err := net.DialTCP("tcp", nil, s.Listener.Addr().(*net.TCPAddr))
	require.NoError(s.t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, contentLength, body)
	require.NoError(s.t, err)
	require.NoError(s.t, connection.CloseWrite())
	response, err := io.ReadAll(connection)
	require.NoError(s.t, err)
	return string(response)
}

func TestOversizedRequestSavesNothing(t *testing.T) {
	t.Parallel()
	node := &apitest.Node{}
	server := startServer(t, node, "")
	require.Contains(t, server.sendRawPost("/v1/provide", maxBatchBytes+1, ""), "413 Request Entity Too Large")
	body := strings.NewReader(strings.Repeat("bafkqaaa\n", maxBatchKeys+1))
	requireResponse(t, server.sendRequest("POST /v1/provide", body), 413, "limit of 1048576 keys or 128 MiB")
	require.Empty(t, node.GetSavedKeys())
}

func TestErrorReachesClientThatReadsAfterItsUpload(t *testing.T) {
	body := "hello\n" + strings.Repeat("\n", 16<<20)
	require.Contains(t, startServer(t, &apitest.Node{}, "").sendRawPost("/v1/provide", len(body), body), "line 1: invalid key")
}

func TestInterruptedUploadChangesNothing(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(3)
	node.UpdateKeys(keys[:2], nil)
	server, body := startServer(t, node, ""), apitest.FormatLines(keys[1:])
	for _, path := range []string{"/v1/provide", "/v1/remove", "/v1/sync"} {
		require.Contains(t, server.sendRawPost(path, len(body)+1, body), `{"error":`)
		require.ElementsMatch(t, keys[:2], node.GetSavedKeys())
	}
}

// deadlineRecorder is a ResponseRecorder that accepts read deadlines.
type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetReadDeadline(time.Time) error { return nil }

func TestLargeRequestsQueueWithoutBlockingOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		blocked, unblock := context.WithCancel(t.Context())
		node := &apitest.Node{Intercept: func(string) error {
			callCount.Add(1)
			<-blocked.Done()
			return nil
		}}
		handler := NewHandler(node, Config{Logger: slog.New(slog.DiscardHandler)})
		codes := make(chan int, 100)
		sendRequest := func(method, path string, keyCount int) {
			recorder := deadlineRecorder{httptest.NewRecorder()}
			handler.ServeHTTP(recorder, httptest.NewRequest(method, "http://localhost"+path, newBody(apitest.NewKeys(keyCount))))
			codes <- recorder.Code
		}
		tier := newBatchTiers()[2]
		for range cap(tier.limit) + 1 {
			go sendRequest(http.MethodPost, "/v1/provide", tier.keyCount+1)
		}
		synctest.Wait()
		require.EqualValues(t, cap(tier.limit), callCount.Load())

		go sendRequest(http.MethodPost, "/v1/provide", 100)
		synctest.Wait()
		require.EqualValues(t, cap(tier.limit)+1, callCount.Load())
		for _, path := range []string{"/v1/stats", "/metrics", "/healthz"} {
			sendRequest(http.MethodGet, path, 0)
			require.Equal(t, 200, <-codes)
		}
		require.Equal(t, 429, <-codes, "the queued request times out")

		go sendRequest(http.MethodPost, "/v1/provide", tier.keyCount+1)
		unblock()
		for range cap(tier.limit) + 2 {
			require.Equal(t, 200, <-codes)
		}
	})
}

func TestStalledUploadTimesOut(t *testing.T) {
	readErr := make(chan error, 1)
	server := testServer{httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(idleTimeoutReader{r.Body, http.NewResponseController(w), time.Millisecond})
		readErr <- err
	})), t}
	defer server.Close()
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	go server.sendRequest("POST /", body)
	require.ErrorIs(t, <-readErr, os.ErrDeadlineExceeded)
}
