package httpapi

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func TestSlowUploadsLeaveConnectionsForHealthChecksAndRemovals(t *testing.T) {
	runWithPipeServer(t, &apitest.Node{}, func(t *testing.T, server *pipeServer) {
		start := time.Now()
		for range testConnectionLimit {
			server.postKeys("/v1/provide", 1, 1)
		}
		require.Equal(t, 429, server.readStatus(server.postKeys("/v1/provide", 1, 0)))
		require.Equal(t, 200, server.readStatus(server.postKeys("/v1/remove", 1, 0)))
		for range testConnectionLimit / 4 {
			server.postKeys("/v1/remove", 1, 1)
			server.sendText(formatRequest("POST /v1/findable", "reader", "", 1))
		}
		for _, route := range []string{"GET /healthz", "GET /v1/stats", "GET /metrics"} {
			require.Equal(t, 200, server.readStatus(server.sendText(formatRequest(route, "reader", "", 0))), route)
		}
		require.Zero(t, time.Since(start))
	})
}

func TestBatchLimitCountsDecompressedBytes(t *testing.T) {
	t.Parallel()
	var mebibyte bytes.Buffer
	compressor := gzip.NewWriter(&mebibyte)
	_, err := compressor.Write([]byte(strings.Repeat(strings.Repeat(" ", 1023)+"\n", 1024)))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	body := bytes.NewReader(bytes.Repeat(mebibyte.Bytes(), maxBatchBytes>>20+1))
	requireResponse(t, startServer(t, &apitest.Node{}, "").sendRequest("POST /v1/provide", body), 413, "128 MiB")
}

func TestReadTokenDoesNotDelayTheOtherToken(t *testing.T) {
	t.Parallel()
	node := &apitest.Node{}
	node.UpdateKeys(apitest.NewKeys(1000), nil)
	runWithPipeServer(t, node, func(t *testing.T, server *pipeServer) {
		start := time.Now()
		server.sendText(formatRequest("POST /v1/findable", "reader", strings.Repeat("bafkqaaa\n", maxBatchKeys), 1))
		for range testConnectionLimit {
			server.sendText(formatRequest("GET /v1/keys", "reader", "", 0))
		}
		require.Equal(t, 200, server.readStatus(server.postKeys("/v1/provide", 5000, 0)))
		require.Equal(t, 200, server.readStatus(server.sendText(formatRequest("GET /v1/keys", "secret", "", 0))))
		require.Zero(t, time.Since(start))
	})
}
