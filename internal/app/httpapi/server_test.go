package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

const (
	testConnectionLimit = 300
	tokenHeader         = "Host: localhost\r\nAuthorization: Bearer secret\r\n"
)

// pipeServer is the real server on in-memory connections without buffers, so that it runs in virtual time.
type pipeServer struct {
	net.Listener
	t         *testing.T
	pending   chan net.Conn
	closeOnce sync.Once
	openCount atomic.Int32
}

type countedConn struct {
	net.Conn
	countClose func()
}

func (c *countedConn) Close() error {
	c.countClose()
	return c.Conn.Close()
}

func (s *pipeServer) Accept() (net.Conn, error) {
	connection, isOpen := <-s.pending
	if !isOpen {
		return nil, net.ErrClosed
	}
	s.openCount.Add(1)
	return &countedConn{connection, sync.OnceFunc(func() { s.openCount.Add(-1) })}, nil
}

func (s *pipeServer) Close() error {
	s.closeOnce.Do(func() { close(s.pending) })
	return nil
}

func runWithPipeServer(t *testing.T, node Node, test func(*testing.T, *pipeServer)) {
	synctest.Test(t, func(t *testing.T) {
		server, logger := &pipeServer{t: t, pending: make(chan net.Conn)}, slog.New(slog.DiscardHandler)
		ctx, stop := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() {
			handler := NewHandler(node, Config{Token: "secret", ReadToken: "reader", Logger: logger})
			assert.NoError(t, serveConnections(ctx, newBoundedListener(server, testConnectionLimit), handler, logger))
		})
		defer time.Sleep(time.Minute) // Lets the goroutines of closed connections end.
		defer group.Wait()
		defer stop()
		test(t, server)
	})
}

// sendText opens a connection, and writes text to it in the background.
func (s *pipeServer) sendText(text string) net.Conn {
	client, server := net.Pipe()
	s.pending <- server
	go func() { _, _ = io.WriteString(client, text) }()
	synctest.Wait()
	return client
}

// postKeys sends a request with keyCount keys, of which the last missingBytes are outstanding.
func (s *pipeServer) postKeys(path string, keyCount, missingBytes int) net.Conn {
	body := strings.Repeat("bafkqaaa\n", keyCount)
	return s.sendText(fmt.Sprintf("POST %s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s", path, tokenHeader, len(body)+missingBytes, body))
}

func (s *pipeServer) readStatus(connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	return response.StatusCode
}

// trickleBytes keeps an upload from its idle timeout.
func trickleBytes(connection net.Conn) {
	for err := error(nil); err == nil; _, err = connection.Write([]byte{'\n'}) {
		time.Sleep(time.Second)
	}
}

func TestUnfinishedRequestsWithoutTokenAreEvicted(t *testing.T) {
	for _, text := range []string{
		"", "GET /v1/stats HTTP/1.1\r\nHost: local", "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n",
		"POST /v1/provide HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n",
	} {
		runWithPipeServer(t, &apitest.Node{}, func(t *testing.T, server *pipeServer) {
			start, upload := time.Now(), server.postKeys("/v1/provide", 1, 1)
			for range 2 * testConnectionLimit {
				server.sendText(text)
				require.LessOrEqual(t, int(server.openCount.Load()), testConnectionLimit)
			}
			require.Equal(t, 200, server.readStatus(server.postKeys("/v1/remove", 1, 0)))
			_, err := upload.Write([]byte{'\n'})
			require.NoError(t, err)
			require.Equal(t, 200, server.readStatus(upload))
			require.Zero(t, time.Since(start))

			time.Sleep(time.Minute)
			require.EqualValues(t, 2, server.openCount.Load(), "only the idle authorized connections remain")
		})
	}
}

func TestConnectionWaitsWhileAllAreInAuthorizedRequests(t *testing.T) {
	runWithPipeServer(t, &apitest.Node{}, func(t *testing.T, server *pipeServer) {
		first := server.postKeys("/v1/provide", 1, 1)
		for range testConnectionLimit - 1 {
			server.postKeys("/v1/provide", 1, 1)
		}
		start, waiting := time.Now(), server.postKeys("/v1/remove", 1, 0)
		_, err := first.Write([]byte{'\n'})
		require.NoError(t, err)
		require.Equal(t, 200, server.readStatus(first))
		require.Equal(t, 200, server.readStatus(waiting))
		require.Zero(t, time.Since(start))
	})
}

func TestSlowUploadsDoNotDelayLargeRemove(t *testing.T) {
	runWithPipeServer(t, &apitest.Node{}, func(t *testing.T, server *pipeServer) {
		for range 8 {
			go trickleBytes(server.postKeys("/v1/provide", 12_000, 1000))
		}
		start := time.Now()
		require.Equal(t, 200, server.readStatus(server.postKeys("/v1/remove", 50_000, 0)))
		require.Zero(t, time.Since(start))
	})
}

func TestSlowUploadThatHoldsTheBudgetIsEvicted(t *testing.T) {
	t.Parallel()
	runWithPipeServer(t, &apitest.Node{}, func(t *testing.T, server *pipeServer) {
		upload := server.postKeys("/v1/provide", maxBatchKeys, 1000)
		go trickleBytes(upload)
		start := time.Now()
		require.Equal(t, 200, server.readStatus(server.postKeys("/v1/remove", budgetStepKeys, 0)))
		require.Zero(t, time.Since(start), "a small request does not wait")
		remove := server.postKeys("/v1/remove", 50_000, 0)
		require.Equal(t, 429, server.readStatus(upload))
		require.Equal(t, 200, server.readStatus(remove))
	})
}

func TestKeyBudgetIsExceededOnlyByOldestRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newKeyBudget(2 * budgetStepKeys)
		oldest, second := &reservation{body: &bodyReader{}}, &reservation{body: &bodyReader{}}
		for _, holder := range []*reservation{oldest, second, oldest} {
			require.NoError(t, budget.reserveStep(t.Context(), holder))
		}
		require.ErrorIs(t, budget.reserveStep(t.Context(), second), errQueueTimeout)
		time.AfterFunc(time.Millisecond, func() { budget.releaseKeys(oldest) })
		require.NoError(t, budget.reserveStep(t.Context(), second))
		budget.releaseKeys(second)
		require.Equal(t, 2*budgetStepKeys, budget.freeKeys)
	})
}

func TestStalledUploadTimesOut(t *testing.T) {
	runWithPipeServer(t, &apitest.Node{}, func(t *testing.T, server *pipeServer) {
		start := time.Now()
		require.Equal(t, 400, server.readStatus(server.postKeys("/v1/provide", 1, 1)))
		require.Equal(t, batchIdleTimeout, time.Since(start))
	})
}

type sampleCountingNode struct {
	apitest.Node
	callCount atomic.Int32
}

func (n *sampleCountingNode) SampleKeys(ctx context.Context, count int) ([]multihash.Multihash, error) {
	n.callCount.Add(1)
	return n.Node.SampleKeys(ctx, count)
}

func TestUnreadResponsesAreBoundedInNumberAndTime(t *testing.T) {
	node := &sampleCountingNode{}
	node.UpdateKeys(apitest.NewKeys(1000), nil)
	runWithPipeServer(t, node, func(t *testing.T, server *pipeServer) {
		for range 200 {
			server.sendText("GET /v1/sample?count=100000 HTTP/1.1\r\n" + tokenHeader + "\r\n")
		}
		require.EqualValues(t, maxLargeResponses, node.callCount.Load())
		for _, path := range []string{"/v1/stats", "/v1/regions", "/metrics", "/", "/missing", "/debug/pprof/", "/v1/keys"} {
			server.sendText("GET " + path + " HTTP/1.1\r\n" + tokenHeader + "\r\n")
		}
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 1, server.openCount.Load(), "only the listing remains")
		time.Sleep(streamIdleTimeout)
		require.Zero(t, server.openCount.Load())
	})
}
