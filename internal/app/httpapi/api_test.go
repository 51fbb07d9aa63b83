package httpapi

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const curlContentType = "Content-Type: application/x-www-form-urlencoded"

type testServer struct {
	*httptest.Server
	t *testing.T
}

type testResponse struct {
	code   int
	header http.Header
	body   string
	// err is the error of the request or of reading the body.
	err error
}

func startServer(t *testing.T, node Node, token string) testServer {
	server := httptest.NewServer(NewHandler(node, Config{Token: token, Version: "test", Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(server.Close)
	return testServer{server, t}
}

// sendRequest takes a route such as "GET /v1/keys", and headers such as "Host: example.org".
func (s testServer) sendRequest(route string, body io.Reader, headers ...string) testResponse {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.URL+path, body)
	if err != nil {
		return testResponse{err: err}
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	request.Host = request.Header.Get("Host")
	response, err := s.Client().Do(request)
	if err != nil {
		return testResponse{err: err}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return testResponse{response.StatusCode, response.Header, string(content), err}
}

func requireResponse(t *testing.T, response testResponse, expectedCode int, expectedText string) {
	t.Helper()
	require.NoError(t, response.err)
	require.Equal(t, expectedCode, response.code, response.body)
	require.Contains(t, response.body, expectedText)
}

func newBody(keys []multihash.Multihash) io.Reader {
	return strings.NewReader(apitest.FormatLines(keys))
}

func TestProvideListAndRemove(t *testing.T) {
	server, keys := startServer(t, &apitest.Node{}, ""), apitest.NewKeys(2)
	requireResponse(t, server.sendRequest("POST /v1/provide", newBody(keys), curlContentType), 200, `{"keys":2,"added":2,"unchanged":0,"skipped":0`)
	requireResponse(t, server.sendRequest("POST /v1/remove", strings.NewReader(keys[0].B58String())), 200, `{"keys":1,"removed":1,"absent":0`)
	requireResponse(t, server.sendRequest("POST /v1/provide", nil), 200, `{"keys":0,`)

	require.Equal(t, apitest.FormatLines(keys[1:]), server.sendRequest("GET /v1/keys", nil).body)
	require.Equal(t, apitest.FormatLines(keys[1:]), server.sendRequest("GET /v1/sample?count=5", nil).body)
	base64CID := cid.NewCidV1(cid.DagProtobuf, keys[1]).Encode(multibase.MustNewEncoder(multibase.Base64))
	require.Contains(t, base64CID, "/")
	requireResponse(t, server.sendRequest("GET /v1/keys/"+url.PathEscape(base64CID), nil), 200, `"saved":true`)
	requireResponse(t, server.sendRequest("GET /v1/keys/"+keys[0].B58String(), nil), 200, `"saved":false`)
	requireResponse(t, server.sendRequest("POST /v1/verify/"+keys[1].B58String(), nil), 200, `"holders":20`)
}

// The handler and the node both reuse the key lists of bulk provides.
func TestBulkRequestsHaveNoKeysOfEarlierOnes(t *testing.T) {
	server, keys := startServer(t, apitest.StartAnnouncer(t, nil), ""), apitest.NewKeys(5500)
	requireResponse(t, server.sendRequest("POST /v1/provide", newBody(keys[:4000])), 200, `{"keys":4000,"added":4000,"unchanged":0`)
	requireResponse(t, server.sendRequest("POST /v1/remove", newBody(keys[:1200])), 200, `{"keys":1200,"removed":1200,"absent":0`)
	requireResponse(t, server.sendRequest("POST /v1/provide", newBody(keys[4000:])), 200, `{"keys":1500,"added":1500,"unchanged":0`)
	require.Equal(t, slices.Sorted(strings.Lines(apitest.FormatLines(keys[1200:]))), slices.Sorted(strings.Lines(server.sendRequest("GET /v1/keys", nil).body)))
}

func TestInvalidLineIsNamedAndNothingIsSaved(t *testing.T) {
	node := &apitest.Node{}
	body := strings.NewReader(apitest.FormatLines(apitest.NewKeys(2)) + "\n<b>\n")
	requireResponse(t, startServer(t, node, "").sendRequest("POST /v1/provide", body), 400, "line 4: invalid key")
	require.Empty(t, node.GetSavedKeys())
}

func TestErrorNamesNewlinesStrippedByCurl(t *testing.T) {
	server := startServer(t, &apitest.Node{}, "")
	for _, keyCount := range []int{2, 200} {
		lines := apitest.FormatLines(apitest.NewKeys(keyCount))
		stripped := strings.NewReader(strings.ReplaceAll(lines, "\n", ""))
		requireResponse(t, server.sendRequest("POST /v1/provide", stripped, curlContentType), 400, "--data-binary")
		truncated := strings.NewReader(lines + "bafkreia")
		requireResponse(t, server.sendRequest("POST /v1/provide", truncated, curlContentType), 400, `may be truncated",`)
	}
}

func TestInvalidParametersAreNamed(t *testing.T) {
	server := startServer(t, &apitest.Node{}, "")
	for route, expected := range map[string]string{
		"GET /v1/keys/hello":                  "hello",
		"POST /v1/sync?dry-run=true":          "unknown parameter",
		"POST /v1/sync?dry_run":               "must be true or false",
		"POST /v1/sync?dry_run=true;a":        "invalid query",
		"POST /v1/sync/dry-run?dry_run=false": "unknown parameter",
		"POST /v1/remove?dry_run=true":        "unknown parameter",
		"POST /v1/provide?priority=high":      "must be true or false",
		"GET /v1/sample":                      "parameter count",
		"GET /v1/sample?count=100001":         "between 1 and 100000",
		"POST /v1/backup?directory=backup":    "must be an absolute path",
	} {
		requireResponse(t, server.sendRequest(route, nil), 400, expected)
	}
}

func TestNodeErrorsMapToStatusCodes(t *testing.T) {
	for expectedCode, cause := range map[int]error{429: node.ErrOverloaded, 503: node.ErrClosed, 500: errors.New("disk error")} {
		announcer := &apitest.Node{Intercept: func(string) error { return fmt.Errorf("save keys: %w", cause) }}
		response := startServer(t, announcer, "").sendRequest("POST /v1/provide", newBody(apitest.NewKeys(1)))
		requireResponse(t, response, expectedCode, cause.Error())
		require.Equal(t, expectedCode == 429, response.header.Get("Retry-After") == "1")
	}
}

func TestFailedKeyStreamIsNeverComplete(t *testing.T) {
	for _, keysBeforeError := range []int{0, 1, 2000} {
		remaining := keysBeforeError
		node := &apitest.Node{Intercept: func(string) error {
			if remaining--; remaining < 0 {
				return errors.New("disk error")
			}
			return nil
		}}
		node.UpdateKeys(apitest.NewKeys(3000), nil)
		response := startServer(t, node, "").sendRequest("GET /v1/keys", nil)
		if keysBeforeError == 0 {
			requireResponse(t, response, 500, "disk error")
			continue
		}
		require.ErrorIs(t, response.err, io.ErrUnexpectedEOF)
		require.Contains(t, response.body, "error: this list is incomplete")
	}
}

func TestRefusalsHaveDistinctCodes(t *testing.T) {
	for _, test := range []struct {
		cause                            error
		expectedStatus                   int
		expectedCode, expectedRetryAfter string
	}{
		{node.ErrBacklog, 429, "backlog", "1"},
		{node.ErrCapacity, 429, "capacity", "60"},
		{node.ErrDiskFull, 429, "disk-full", "60"},
		{node.ErrSyncInProgress, 409, "sync-in-progress", ""},
	} {
		announcer := &apitest.Node{Intercept: func(string) error { return fmt.Errorf("save keys: %w", test.cause) }}
		response := startServer(t, announcer, "").sendRequest("POST /v1/sync", newBody(apitest.NewKeys(1)))
		requireResponse(t, response, test.expectedStatus, `"code":"`+test.expectedCode+`"`)
		require.Equal(t, test.expectedRetryAfter, response.header.Get("Retry-After"))
		require.Equal(t, test.cause, ErrorResponse{Code: test.expectedCode}.GetCause())
	}
}

func TestSyncGuardsCountRemovalsInsteadOfLines(t *testing.T) {
	keys, node := apitest.NewKeys(6000), apitest.StartAnnouncer(t, nil)
	server, saved := startServer(t, node, ""), keys[:3000]
	for _, test := range []struct {
		input                            []multihash.Multihash
		query                            string
		expectedCode, expectedSavedCount int
		expectedText                     string
	}{
		{nil, "", 422, 3000, "allow_empty=true"},
		{nil, "?allow_shrink=true", 422, 3000, "would remove all 3000"},
		{nil, "?allow_empty=true", 200, 0, `"removed":3000`},
		{slices.Repeat(keys[:300], 12), "", 422, 3000, "would remove 2700 of the 3000"},
		{keys[3000:], "", 422, 3000, "allow_shrink=true"},
		{keys[:1499], "", 422, 3000, `"code":"sync-shrink"`},
		{keys[:1499], "?allow_shrink=true", 200, 1499, `"removed":1501`},
		{keys[:1500], "", 200, 1500, `"removed":1500`},
		{keys[1000:3001], "?dry_run=true", 200, 3000, `"added":1,"removed":1000,"unchanged":2000`},
		{keys[1000:3001], "/dry-run", 200, 3000, `"added":1,"removed":1000,"unchanged":2000`},
	} {
		_, err := node.Sync(t.Context(), keyinput.NewStream(saved...))
		require.NoError(t, err)
		requireResponse(t, server.sendRequest("POST /v1/sync"+test.query, newBody(test.input)), test.expectedCode, test.expectedText)
		require.EqualValues(t, test.expectedSavedCount, node.Stats().Keys, test.query)
	}
}

func TestBodyMayBeTable(t *testing.T) {
	body := strings.NewReader("name,cid\na," + apitest.FormatLines(apitest.NewKeys(1)))
	response := startServer(t, &apitest.Node{}, "").sendRequest("POST /v1/provide", body)
	requireResponse(t, response, 200, `"added":1`)
	require.Equal(t, "1", response.header.Get(ignoredLinesHeader))
}

func TestVerifyDoesNotSendIdentityContentToPeers(t *testing.T) {
	response := startServer(t, apitest.StartAnnouncer(t, nil), "").sendRequest("POST /v1/verify/bafkqablimvwgy3y", nil)
	requireResponse(t, response, 400, "identity multihash")
}
