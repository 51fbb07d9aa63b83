package httpapi

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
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
	body := "QmYwAP\n" + strings.Repeat("\n", 16<<20)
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
