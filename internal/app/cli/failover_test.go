package cli

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// replicaNode is a node with the role of a bucket's replica.
type replicaNode struct {
	*node.Node
	isOwner func() bool
}

func (n replicaNode) Stats() node.Stats {
	stats := n.Node.Stats()
	if stats.Replication = (&node.ReplicationStats{}); n.isOwner() {
		stats.Replication.Role = node.RoleOwner
	}
	return stats
}

func newNodeHandler(node httpapi.Node) http.Handler {
	return httpapi.NewHandler(node, httpapi.Config{Logger: slog.New(slog.DiscardHandler)})
}

// requestFault serves the request during which the owner fails. handler is that of the owner.
type requestFault func(w http.ResponseWriter, r *http.Request, handler http.Handler)

// serveFailingPair serves node as two replicas behind proxies, and returns their --api flag. The owner fails at its first request for path.
func serveFailingPair(t *testing.T, node *node.Node, path string, fault requestFault) string {
	var hasFailed atomic.Bool
	handler := newNodeHandler(replicaNode{node, func() bool { return true }})
	owner := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == path && hasFailed.CompareAndSwap(false, true):
			fault(w, r, handler)
		case hasFailed.Load():
			w.WriteHeader(http.StatusBadGateway)
		default:
			handler.ServeHTTP(w, r)
		}
	}))
	standby := httptest.NewServer(newNodeHandler(replicaNode{node, hasFailed.Load}))
	t.Cleanup(owner.Close)
	t.Cleanup(standby.Close)
	return "--api=" + owner.URL + "," + standby.URL
}

func dropRequest(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.WriteHeader(http.StatusBadGateway)
}

func dropResponse(_ http.ResponseWriter, r *http.Request, handler http.Handler) {
	handler.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// truncateResponse ends the response regularly after half of its lines, as a proxy does that speaks HTTP/1.0 to a node that dies.
func truncateResponse(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, r)
	maps.Copy(w.Header(), response.Header())
	lines := slices.Collect(strings.Lines(response.Body.String()))
	_, _ = io.WriteString(w, strings.Join(lines[:len(lines)/2], ""))
}

func requireNodeKeys(t *testing.T, node *node.Node, expected []multihash.Multihash) {
	t.Helper()
	saved, err := keyinput.CollectKeys(node.Keys(t.Context()))
	require.NoError(t, err)
	require.Equal(t, slices.Sorted(strings.Lines(apitest.FormatLines(expected))), slices.Sorted(strings.Lines(apitest.FormatLines(saved))))
}

func TestSyncBehindBufferingProxyUndoesNoCall(t *testing.T) {
	t.Parallel()
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(4)
	require.NoError(t, node.Provide(t.Context(), keys[:3]...))
	handler := newNodeHandler(node)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			r.Body = io.NopCloser(bytes.NewReader(body))
			handler.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	stdin, stdinWriter := io.Pipe()
	defer stdinWriter.Close()
	result := make(chan commandResult, 1)
	go func() { result <- runWithStreams(t.Context(), stdin, io.Discard, "sync", "--api", proxy.URL) }()
	_, err := io.WriteString(stdinWriter, apitest.FormatLines(keys[:2]))
	require.NoError(t, err)
	require.NoError(t, node.Provide(t.Context(), keys[2:]...))
	require.NoError(t, node.Remove(t.Context(), keys[0]))
	require.NoError(t, stdinWriter.Close())
	requireResult(t, <-result, 0)
	requireNodeKeys(t, node, keys[1:])
}

func TestUploadIsRepeatedOnlyFromUnchangedFiles(t *testing.T) {
	t.Parallel()
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(10)
	list := apitest.FormatLines(keys)
	path := writeFile(t, "cids.txt", list)
	requireResult(t, runCommand(t, "", "dataset", "replace", serveFailingPair(t, node, "/v1/dataset", dropRequest), path, path), 0, "starting again", "has 10 keys")

	// The dataset's name is a file, and the input is a pipe.
	api := serveFailingPair(t, node, "/v1/dataset", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		panic(http.ErrAbortHandler)
	})
	requireResult(t, runCommand(t, list, "dataset", "replace", "--allow-empty", api, path), exitUnavailable)

	api = serveFailingPair(t, node, "/v1/dataset", func(w http.ResponseWriter, r *http.Request, handler http.Handler) {
		dropRequest(w, r, handler)
		assert.NoError(t, os.Truncate(path, int64(len(list)/2)))
	})
	requireResult(t, runCommand(t, "", "dataset", "replace", api, path, path), exitUnavailable)
	requireNodeKeys(t, node, keys)
}

func TestRepeatedDatasetRemovalReportsTheWholeCommand(t *testing.T) {
	t.Parallel()
	announcer := apitest.StartAnnouncer(t, nil)
	_, err := announcer.PutDataset(t.Context(), "maps", keyinput.NewStream(apitest.NewKeys(3)...), node.DatasetOptions{})
	require.NoError(t, err)
	requireResult(t, runCommand(t, "", "dataset", "remove", serveFailingPair(t, announcer, "/v1/dataset", dropResponse), "maps"), 0, "removed maps", "the counts may omit")
	requireResult(t, runCommand(t, "", "dataset", "remove", serveFailingPair(t, announcer, "/v1/dataset", dropResponse), "maps"), exitCheckFailed)
}

func TestInterruptedListingFailsOrIsCompleted(t *testing.T) {
	t.Parallel()
	announcer, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(20)
	for _, key := range keys {
		_, err := announcer.PutDataset(t.Context(), key.String(), keyinput.NewStream(key), node.DatasetOptions{})
		require.NoError(t, err)
	}
	_, err := announcer.Deny(t.Context(), keys[:10])
	require.NoError(t, err)
	handler := newNodeHandler(announcer)
	direct := httptest.NewServer(handler)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { truncateResponse(w, r, handler) }))
	t.Cleanup(direct.Close)
	t.Cleanup(proxy.Close)
	for path, command := range map[string]string{"/v1/keys": "keys", "/v1/datasets": "dataset list", "/v1/denials": "denials --json"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			runListing := func(api string) commandResult { return runCommand(t, "", append(strings.Fields(command), api)...) }
			requireResult(t, runListing("--api="+proxy.URL), exitUnavailable, "ended before its end marker")

			result := runListing(serveFailingPair(t, announcer, path, func(w http.ResponseWriter, r *http.Request, handler http.Handler) {
				truncateResponse(w, r, handler)
				assert.NoError(t, http.NewResponseController(w).Flush())
				<-r.Context().Done() // The owner is paused.
			}))
			requireResult(t, result, 0)
			require.ElementsMatch(t, strings.Split(runListing("--api="+direct.URL).stdout, "\n"), strings.Split(result.stdout, "\n"))
		})
	}
}

func TestInterruptedBatchIsReportedAsPossiblyApplied(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		interrupt()
		<-r.Context().Done()
	}))
	defer server.Close()
	result := runWithStreams(ctx, strings.NewReader("bafkqaaa\n"), io.Discard, "remove", "--api", server.URL)
	requireResult(t, result, exitInterrupted, "removed 0 keys", "may also have applied this request of 1 key")
}

func TestProxyErrorOfOneReplicaDoesNotFailCommands(t *testing.T) {
	t.Parallel()
	api := serveFailingPair(t, apitest.StartAnnouncer(t, nil), "/v1/provide", dropRequest)
	// The first command gets 502 for its request, and the second for its search of the owner.
	for range 2 {
		requireResult(t, runCommand(t, apitest.FormatLines(apitest.NewKeys(1)), "provide", api), 0, "provided 1 key")
	}
	ownerAPI, _, _ := strings.Cut(api, ",")
	requireResult(t, runCommand(t, "", "keys", ownerAPI), exitUnavailable, "HTTP 502")
}

func TestDirectorySyncRepeatsStreamedFile(t *testing.T) {
	t.Parallel()
	node, directory := apitest.StartAnnouncer(t, nil), t.TempDir()
	apitest.WriteCAR(t, filepath.Join(directory, "large.car"), apitest.NewKeys(maxBufferedKeys+1), 1, false)
	requireResult(t, runCommand(t, "", "dataset", "sync", serveFailingPair(t, node, "/v1/dataset", dropRequest), directory), 0, "starting again", "1 written")
	require.EqualValues(t, maxBufferedKeys+1, node.Stats().Keys)
}

func TestQueuedDatasetWriteIsRetriedOnlyFromFiles(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	handler, list := newNodeHandler(apitest.StartAnnouncer(t, nil)), apitest.FormatLines(apitest.NewKeys(3))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1) > 2 {
			handler.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	requireResult(t, runCommand(t, list, "dataset", "add", "--api", server.URL, "maps"), exitUnavailable)
	requireResult(t, runCommand(t, "", "dataset", "add", "--api", server.URL, "maps", writeFile(t, "cids.txt", list)), 0, "has 3 keys")
}

func TestSyncNamesTheRouteThatTheNodeLacks(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	requireResult(t, runCommand(t, "bafkqaaa\n", "sync", "--api", server.URL), exitFailure, "upgrade it")
}
