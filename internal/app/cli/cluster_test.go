package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func TestAPartialWriteIsRepeatedAndCountedOnce(t *testing.T) {
	responses := make(chan func(http.ResponseWriter), 3)
	for _, response := range []struct {
		status int
		body   string
	}{
		{http.StatusTooManyRequests, `{"error":"backlog","code":"backlog","applied_keys":4,"changed_keys":3}`},
		{http.StatusServiceUnavailable, `{"error":"partial","code":"partial","applied_keys":6,"changed_keys":2}`},
		{http.StatusOK, `{"keys":10,"added":4,"unchanged":6}`},
	} {
		responses <- func(w http.ResponseWriter) {
			w.WriteHeader(response.status)
			_, _ = io.WriteString(w, response.body)
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { (<-responses)(w) }))
	defer server.Close()
	requireResult(t, runCommand(t, apitest.FormatLines(apitest.NewKeys(10)), "provide", "--api", server.URL), 0, "provided 10 keys (9 new, 1 already saved)")
}

func TestInvalidClusterSettingsAreRefused(t *testing.T) {
	setServeEnvironment(t)
	const cluster, main = "cluster: http://127.0.0.1:1/bucket\n", "providers: [{name: main, identity-file: main.key}]\n"
	for content, expected := range map[string]string{
		main:                                "requires --cluster",
		cluster:                             `requires "providers"`,
		cluster + main + "weight: 0":        "must be a positive number",
		cluster + main + "identity-file: a": "does not apply with --cluster",
		cluster + main + "member-addr: 0.0.0.0:1":                                         "that the other members can dial",
		cluster + "providers: main":                                                       "expected a list",
		cluster + "providers: [{name: main}]":                                             "identity-file is required",
		cluster + "providers: [{name: ../a, identity-file: a}]":                           "lower-case letters",
		cluster + "providers: [{name: a, identity-file: a, shard: 4}]":                    "field shard not found",
		cluster + "providers: [{name: a, identity-file: a, shards: 0}]":                   "a power of two",
		cluster + "providers: [{name: a, identity-file: a, announce-addr: [a]}]":          "announce-addr",
		cluster + "providers: [{name: a, identity-file: a}, {name: a, identity-file: b}]": "already used",
	} {
		path := filepath.Join(t.TempDir(), "cluster.yaml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		requireResult(t, runCommand(t, "", "serve", "--config", path), exitUsage, expected)
	}
}
