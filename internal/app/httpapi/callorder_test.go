package httpapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// datasetNode serves the dataset writes of a keystore, which unlike a whole node runs in virtual time.
type datasetNode struct {
	apitest.Node
	CatalogNode
	store *keystore.Store
	// admit may be nil.
	admit func(context.Context) error
}

func (n *datasetNode) openStore(t *testing.T) {
	var err error
	n.store, err = keystore.Open("/keystore", keystore.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.store.Close()) })
}

func (n *datasetNode) PutDataset(ctx context.Context, name string, keys keyinput.Stream, requested node.DatasetOptions) (node.DatasetResult, error) {
	options := catalog.DatasetOptions{Replace: requested.Replace}
	if n.admit != nil {
		options.Admit = func(int) error { return n.admit(ctx) }
	}
	_, err := n.store.Catalog().PutDataset(ctx, name, func(yield func([]byte, error) bool) {
		for key, err := range keys {
			if !yield(key, err) {
				return
			}
		}
	}, options)
	return node.DatasetResult{}, err
}

func (n *datasetNode) RemoveDataset(ctx context.Context, name string) (node.DatasetResult, error) {
	_, err := n.store.Catalog().RemoveDataset(ctx, name)
	return node.DatasetResult{}, err
}

// serveOverTCP runs the real server on a socket, and returns a connection to it on which text was sent.
func serveOverTCP(t *testing.T, handler http.Handler, text string) *net.TCPConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- Serve(t.Context(), listener, handler, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	_, err = io.WriteString(connection, text)
	require.NoError(t, err)
	return connection
}

func formatRequest(route, token, body string, missingBytes int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", route, token, len(body)+missingBytes, body)
}

func TestCompleteRequestOfDisconnectedClientIsNotApplied(t *testing.T) {
	node, isClosed, isServed := &apitest.Node{}, make(chan struct{}), make(chan struct{})
	handler := NewHandler(node, Config{Logger: slog.New(slog.DiscardHandler)})
	connection := serveOverTCP(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer close(isServed)
		// The handler has started, and reads the body only after the client has left.
		r.Body = io.NopCloser(io.MultiReader(readerFunc(func([]byte) (int, error) {
			isClosed <- struct{}{}
			<-isClosed
			assert.Eventually(t, func() bool { return checkConnection(r) != nil }, 10*time.Second, time.Millisecond)
			return 0, io.EOF
		}), r.Body))
		handler.ServeHTTP(w, r)
	}), formatRequest("POST /v1/provide", "", "bafkqaaa\n", 0))
	<-isClosed
	require.NoError(t, connection.Close())
	close(isClosed)
	<-isServed
	require.Empty(t, node.GetSavedKeys())
}

func TestHalfClosedClientCanReadStats(t *testing.T) {
	handler := NewHandler(&apitest.Node{}, Config{Logger: slog.New(slog.DiscardHandler)})
	connection := serveOverTCP(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		<-r.Context().Done() // The FIN has arrived.
		handler.ServeHTTP(w, r)
	}), formatRequest("GET /v1/stats", "", "", 0))
	defer connection.Close()
	require.NoError(t, connection.CloseWrite())
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "200 OK")
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestWaitingUploadEndsWhenItsClientDisconnects(t *testing.T) {
	contexts := make(chan context.Context, 1)
	node := &datasetNode{admit: func(ctx context.Context) error {
		contexts <- ctx
		<-ctx.Done()
		return ctx.Err()
	}}
	node.openStore(t)
	handler := NewHandler(node, Config{Logger: slog.New(slog.DiscardHandler)})
	connection := serveOverTCP(t, handler, formatRequest("POST /v1/dataset?name=a", "", strings.Repeat("bafkqaaa\n", 5000), 1))
	ctx := <-contexts
	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool { return ctx.Err() != nil }, 10*time.Second, time.Millisecond)
}

func TestStalledDatasetUploadsYieldToOtherCalls(t *testing.T) {
	for _, stalledCount := range []int{1, maxDatasetUploads} {
		node := &datasetNode{}
		runWithPipeServer(t, node, func(t *testing.T, server *pipeServer) {
			node.openStore(t)
			statuses := make(chan int, stalledCount)
			for index := range stalledCount {
				stalled := server.postKeys(fmt.Sprint("/v1/dataset?name=", index), 1, 1)
				go func() { statuses <- server.readStatus(stalled) }()
			}
			// This upload waits for the name if stalledCount is 1, and otherwise for a permit.
			start, route := time.Now(), "PUT /v1/dataset?name=0"
			if stalledCount > 1 {
				route = "PUT /v1/dataset?name=other"
			}
			require.Equal(t, 200, server.readStatus(server.sendText(formatRequest(route, "secret", "bafkqaaa\n", 0))))
			// Evictions end once a permit is free, so any of the uploads may be the only one.
			require.Equal(t, 400, <-statuses)
			require.Less(t, time.Since(start), queueTimeout)
			for range stalledCount - 1 {
				require.Equal(t, 400, <-statuses)
			}
		})
	}
}

func TestDatasetCallsBehindSlowUpload(t *testing.T) {
	node := &datasetNode{}
	runWithPipeServer(t, node, func(t *testing.T, server *pipeServer) {
		node.openStore(t)
		for index := range maxDatasetUploads {
			go trickleBytes(server.postKeys(fmt.Sprint("/v1/dataset?name=", index), 1, 1000))
		}
		for _, path := range []string{"/v1/dataset?name=0", "/v1/dataset?name=new"} {
			start := time.Now()
			require.Equal(t, 429, server.readStatus(server.postKeys(path, 1, 0)))
			waiting := server.postKeys(path, 1, 0)
			require.Equal(t, 200, server.readStatus(server.sendText(formatRequest("DELETE "+path, "secret", "", 0))))
			require.Equal(t, queueTimeout, time.Since(start), "the removal does not wait")
			require.Equal(t, 409, server.readStatus(waiting))
		}
	})
}

func TestStartedSyncLastsWhileItIsRenewed(t *testing.T) {
	runWithPipeServer(t, &apitest.Node{}, func(t *testing.T, server *pipeServer) {
		postStep := func(step string) int { return server.readStatus(server.postKeys("/v1/sync/"+step+"?id=a", 0, 0)) }
		require.Equal(t, 200, postStep("start"))
		for range 3 {
			time.Sleep(SyncRenewalTimeout - time.Second)
			require.Equal(t, 200, postStep("renew"))
		}
		require.Equal(t, 200, postStep("input"))
		require.Equal(t, 409, postStep("input"))

		require.Equal(t, []int{200, 200, 409}, []int{postStep("start"), postStep("cancel"), postStep("input")})
		require.Equal(t, 200, postStep("start"))
		time.Sleep(SyncRenewalTimeout + time.Second)
		require.Equal(t, 409, postStep("input"))
	})
}

func TestPausedAdditionNeitherDelaysNorYieldsToAnotherAddition(t *testing.T) {
	node := &datasetNode{}
	runWithPipeServer(t, node, func(t *testing.T, server *pipeServer) {
		node.openStore(t)
		start, paused := time.Now(), server.postKeys("/v1/dataset?name=a", 1, 1)
		synctest.Wait()
		require.Equal(t, 200, server.readStatus(server.postKeys("/v1/dataset?name=a", 1, 0)))
		require.Zero(t, time.Since(start))
		time.Sleep(2 * queueTimeout)
		_, err := io.WriteString(paused, "\n")
		require.NoError(t, err)
		require.Equal(t, 200, server.readStatus(paused))
	})
}

func TestUploadWithLongWaitHeaderOutlastsSlowReplacement(t *testing.T) {
	node := &datasetNode{}
	runWithPipeServer(t, node, func(t *testing.T, server *pipeServer) {
		node.openStore(t)
		const pauseCount = 10
		slow := server.sendText(formatRequest("PUT /v1/dataset?name=a", "secret", "bafkqaaa\n", pauseCount))
		synctest.Wait()
		addition := formatRequest("POST /v1/dataset?name=a", "secret", "bafkqaaa\n", 0)
		waiting := server.sendText(strings.Replace(addition, "\r\n", "\r\n"+LongWaitHeader+": true\r\n", 1))
		for range pauseCount {
			time.Sleep(batchIdleTimeout / 2)
			_, err := io.WriteString(slow, "\n")
			require.NoError(t, err)
		}
		require.Equal(t, 200, server.readStatus(slow))
		require.Equal(t, 200, server.readStatus(waiting))
	})
}

func TestPausedUploadIsNotAbortedBesideReplacement(t *testing.T) {
	node := &datasetNode{}
	runWithPipeServer(t, node, func(t *testing.T, server *pipeServer) {
		node.openStore(t)
		paused, statuses := server.postKeys("/v1/dataset?name=a", 1, 1), make(chan int, 1)
		go func() { statuses <- server.readStatus(paused) }()
		replacement := server.sendText(formatRequest("PUT /v1/dataset?name=a", "secret", "bafkqaaa\n", 0))
		time.Sleep((batchIdleTimeout + queueTimeout) / 2)
		_, _ = io.WriteString(paused, "\n") // An aborted upload has closed the connection.
		var violation error
		if status := <-statuses; status != 200 {
			violation = fmt.Errorf("the paused addition got status %d", status)
		}
		require.Equal(t, 200, server.readStatus(replacement))
		expectfail.Check(t, "CALL-19", violation)
	})
}
