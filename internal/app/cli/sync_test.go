package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

func TestSyncRemovesKeysOnlyForCompleteOrAllowedInput(t *testing.T) {
	keys := apitest.NewKeys(1200)
	for _, test := range []struct{ input, flag, expected string }{
		{"\n", "--allow-empty", "added 0, removed 1,100, unchanged 0"},
		{strings.Repeat(apitest.FormatLines(keys[:10]), 200), "--allow-shrink", "added 0, removed 1,090, unchanged 10"},
		{apitest.FormatLines(keys[200:]) + "bafkreia", "--allow-truncated", "added 100, removed 200, unchanged 900"},
	} {
		node := apitest.StartAnnouncer(t, nil)
		require.NoError(t, node.Provide(t.Context(), keys[:1100]...))
		server := serveFakeNode(t, node)
		requireResult(t, runCommand(t, test.input, "sync"), exitUsage, "nothing was removed", test.flag)
		server.Close() // Waits for the handler.

		serveFakeNode(t, node)
		requireResult(t, runCommand(t, test.input, "sync", "--dry-run", test.flag), 0, "dry run: would add")
		require.EqualValues(t, 1100, node.Stats().Keys)
		requireResult(t, runCommand(t, test.input, "sync", test.flag), 0, test.expected)
	}
}

func TestInterruptedSyncRemovesNothing(t *testing.T) {
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(2000)
	require.NoError(t, node.Provide(t.Context(), keys...))
	server := serveFakeNode(t, node)
	ctx, interrupt := context.WithCancel(t.Context())
	stdin, stdinWriter := io.Pipe()
	result := make(chan commandResult)
	go func() { result <- runWithStreams(ctx, stdin, io.Discard, "sync") }()
	_, err := io.WriteString(stdinWriter, apitest.FormatLines(keys[:1500]))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return node.Stats().Sync.Phase != "" }, time.Minute, time.Millisecond)
	requireResult(t, runCommand(t, "bafkqaaa", "sync"), exitFailure, "another sync is in progress")

	// Ctrl-C also ends the producer, which closes the pipe between two lines.
	interrupt()
	require.NoError(t, stdinWriter.Close())
	requireResult(t, <-result, exitInterrupted)
	server.Close()
	require.EqualValues(t, len(keys), node.Stats().Keys)
}

func TestSyncRefusesOutputOfFailedKeysCommand(t *testing.T) {
	callCount := 0
	node := &apitest.Node{Intercept: func(string) error {
		if callCount++; callCount == 9 {
			return errors.New("disk error")
		}
		return nil
	}}
	node.UpdateKeys(apitest.NewKeys(10), nil)
	server := serveFakeNode(t, node)
	listing := runCommand(t, "", "keys")
	requireResult(t, listing, exitUnavailable)
	requireResult(t, runCommand(t, listing.stdout, "sync"), exitUsage, "line 9", "this list is incomplete")
	server.Close()
	require.Len(t, node.GetSavedKeys(), 10)
}

func TestSyncWithIdleInputFailsWhenConnectionCloses(t *testing.T) {
	started, handler := make(chan struct{}), newNodeHandler(&apitest.Node{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/sync/input" {
			close(started)
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	stdin, stdinWriter := io.Pipe()
	defer stdinWriter.Close()
	go func() {
		<-started
		server.CloseClientConnections()
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	requireResult(t, runWithStreams(ctx, stdin, io.Discard, "sync", "--api", server.URL), exitUnavailable, "no complete response")
}

func TestSyncRefusesOneEmptyFileAmongOthers(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(3)
	node.UpdateKeys(keys, nil)
	serveFakeNode(t, node)
	complete, empty := writeFile(t, "a.txt", apitest.FormatLines(keys[:2])), writeFile(t, "b.txt", "")
	requireResult(t, runCommand(t, "", "sync", complete, empty), exitUsage, "b.txt: the input has no keys", "--allow-empty")
	requireResult(t, runCommand(t, "", "sync", complete, empty, "--allow-empty"), 0, "removed 1,")
}

func TestListingOfDamagedNodeIsMarkedIncomplete(t *testing.T) {
	announcer := &apitest.Node{BaseStats: node.Stats{Damage: []node.Damage{{Positions: "1a2b0000-1a2bffff"}}}}
	announcer.UpdateKeys(apitest.NewKeys(10), nil)
	serveFakeNode(t, announcer)
	listing := runCommand(t, "", "keys")
	requireResult(t, listing, exitUnavailable, ": the disk has lost keys in the range 1a2b0000-1a2bffff", apitest.FormatLines(apitest.NewKeys(1)))
	requireResult(t, runCommand(t, listing.stdout, "sync"), exitUsage, "line 11", "this list is incomplete")
}

func TestSyncSendsTextToANodeThatDoesNotAcceptPackedInput(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(3)
	handler := newNodeHandler(node)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/sync/start":
			handler.ServeHTTP(httptest.NewRecorder(), r)
			_, _ = io.WriteString(w, "{}")
		case r.URL.Query().Has("packed"):
			w.WriteHeader(http.StatusBadRequest)
		default:
			handler.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	result := runCommand(t, "", "sync", "--api", server.URL, keys[0].B58String(), keys[1].B58String(), keys[2].B58String())
	requireResult(t, result, 0, "added 3")
	require.Len(t, node.GetSavedKeys(), len(keys))
}
