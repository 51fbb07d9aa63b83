package cli

import (
	"context"
	"io"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/app/httpapi"
)

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// runWithStreams runs the program in this process, and copies its standard output to output as well.
func runWithStreams(ctx context.Context, stdin io.Reader, output io.Writer, args ...string) commandResult {
	return runWithLog(ctx, stdin, output, &lockedBuffer{}, args...)
}

// lockedBuffer is text that can be read while a command writes it.
type lockedBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func runWithLog(ctx context.Context, stdin io.Reader, output io.Writer, stderr *lockedBuffer, args ...string) commandResult {
	var stdout strings.Builder
	root := newRootCommand(vfs.Default, daemon.DialMember)
	root.SetIn(stdin)
	root.SetOut(io.MultiWriter(&stdout, output))
	root.SetErr(stderr)
	exitCode := executeCommand(ctx, root, args)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

func runCommand(t *testing.T, stdin string, args ...string) commandResult {
	return runWithStreams(t.Context(), strings.NewReader(stdin), io.Discard, args...)
}

// requireResult checks the exit code, and that one of the output streams contains each expected text.
func requireResult(t *testing.T, result commandResult, expectedExitCode int, expectedTexts ...string) {
	t.Helper()
	require.Equal(t, expectedExitCode, result.exitCode, result.stderr)
	for _, expected := range expectedTexts {
		require.Contains(t, result.stdout+result.stderr, expected)
	}
}

// serveFakeNode serves node and makes it the default node of the test's commands.
func serveFakeNode(t *testing.T, node httpapi.Node) *httptest.Server {
	server := httptest.NewServer(httpapi.NewHandler(node, httpapi.Config{Token: "secret", Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(server.Close)
	t.Setenv("KEYSWEEP_API", server.URL)
	t.Setenv("KEYSWEEP_API_TOKEN", "secret")
	return server
}

func writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestUsageErrorsNameTheirCause(t *testing.T) {
	serveFakeNode(t, &apitest.Node{})
	for commandLine, expected := range map[string]string{
		"provid":                 "Did you mean this?",
		"provide --bogus":        "unknown flag: --bogus",
		"provide missing.txt":    `neither a file nor a key: no such file or directory; invalid key: "missing.txt"`,
		"provide .":              ". is a directory",
		"status hello":           `"hello" is not a CID`,
		"verify --sample 0":      "--sample is 0",
		"verify --sample 5 -":    "--sample cannot be combined with arguments",
		"keys --api ftp://":      `--api: address "ftp://" must be HOST:PORT`,
		"keys --api=":            "--api: has 0 addresses",
		"keys --api-token wrong": "set --api-token",
		"backup":                 "keysweep backup --help",
	} {
		requireResult(t, runCommand(t, "", strings.Fields(commandLine)...), exitUsage, expected)
	}
}

func TestStoppedNodeIsUnavailable(t *testing.T) {
	server := serveFakeNode(t, &apitest.Node{})
	server.Close()
	for _, name := range []string{"provide", "remove", "sync", "keys", "verify", "stats"} {
		requireResult(t, runCommand(t, "bafkqaaa\n", name), exitUnavailable, server.URL, "set --api")
	}
}

func TestVersionIsPrinted(t *testing.T) {
	requireResult(t, runCommand(t, "", "--version"), 0, "keysweep version "+GetVersion())
}
