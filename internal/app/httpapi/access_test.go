package httpapi

import (
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

func TestTokenProtectsEveryRouteWithData(t *testing.T) {
	server := startServer(t, &apitest.Node{}, "secret")
	key := apitest.NewKeys(1)[0].B58String()
	for _, route := range []string{
		"POST /v1/provide", "POST /v1/remove", "POST /v1/sync?allow_empty=true", "POST /v1/backup?directory=/backup",
		"POST /v1/verify/" + key, "GET /v1/keys", "GET /v1/keys/" + key, "GET /v1/sample?count=1", "GET /v1/stats",
		"GET /v1/regions", "GET /metrics", "GET /debug/pprof/heap", "GET /debug/pprof/trace?seconds=0.01",
	} {
		require.Equal(t, 401, server.sendRequest(route, nil).code, route)
		require.Equal(t, 401, server.sendRequest(route, nil, "Authorization: Bearer secre").code, route)
		require.Equal(t, 200, server.sendRequest(route, nil, "Authorization: Bearer secret", "Host: node.example").code, route)
	}
	for _, route := range []string{"GET /healthz", "GET /", "GET /page/status.js"} {
		require.Equal(t, 200, server.sendRequest(route, nil).code, route)
	}
}

func TestBrowserRequestsFromOtherSitesAreRefused(t *testing.T) {
	node := &apitest.Node{}
	server, keys := startServer(t, node, ""), apitest.NewKeys(1)
	for _, headers := range [][]string{
		{"Origin: https://other.example"},
		{"Origin: null"},
		{"Origin: http://127.0.0.1:1"},
		{"Sec-Fetch-Site: same-site"},
		{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Mode: navigate"},
		{"Host: rebound.example", "Origin: http://rebound.example", "Sec-Fetch-Site: same-origin"},
		{"Host: 127.0.0.1.rebound.example"},
		{"Host: [::ffff:127.0.0.1]:5301"},
		{"Host: [::ffff:7f00:1]:5301"},
	} {
		require.Equal(t, 403, server.sendRequest("POST /v1/provide", newBody(keys), headers...).code, headers)
		require.Equal(t, 403, server.sendRequest("GET /v1/keys", nil, headers...).code, headers)
	}
	require.Empty(t, node.GetSavedKeys())

	for _, header := range []string{"Origin: " + server.URL, "Sec-Fetch-Site: none", "Host: localhost:8080", "Host: [::1]"} {
		require.Equal(t, 200, server.sendRequest("GET /v1/keys", nil, header).code, header)
	}
	require.Equal(t, 200, server.sendRequest("GET /", nil, "Sec-Fetch-Site: cross-site", "Sec-Fetch-Mode: navigate").code)
}

func TestReadTokenChangesNothing(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(1)
	node.UpdateKeys(keys, nil)
	server := testServer{httptest.NewServer(NewHandler(node, Config{Token: "secret", ReadToken: "reader", Logger: slog.New(slog.DiscardHandler)})), t}
	defer server.Close()
	for expectedCode, routes := range map[int][]string{
		200: {"GET /metrics", "GET /v1/stats", "GET /v1/keys", "GET /v1/regions", "POST /v1/verify/" + keys[0].B58String()},
		403: {"POST /v1/provide", "POST /v1/remove", "POST /v1/sync?allow_empty=true", "POST /v1/backup?directory=/backup", "GET /debug/pprof/heap"},
	} {
		for _, route := range routes {
			require.Equal(t, expectedCode, server.sendRequest(route, newBody(keys), "Authorization: Bearer reader").code, route)
		}
	}
	require.Equal(t, keys, node.GetSavedKeys())
	require.Equal(t, 401, startServer(t, node, "secret").sendRequest("GET /v1/stats", nil, "Authorization: Bearer ").code)
}

func TestReadinessNeedsPeerAndAddress(t *testing.T) {
	online, addrs := node.NetworkStats{Online: true}, []string{"/dns4/gateway.invalid/tcp/443/tls/http"}
	for _, test := range []struct {
		stats        node.Stats
		expectedCode int
		expectedText string
	}{
		{node.Stats{Addrs: addrs}, 503, "no peer"},
		{node.Stats{Network: online}, 503, "no address"},
		{node.Stats{Network: online, Addrs: addrs, BindingLimit: node.LimitDisk}, 200, "ok"},
	} {
		server := startServer(t, &apitest.Node{BaseStats: test.stats}, "secret")
		requireResponse(t, server.sendRequest("GET /readyz", nil), test.expectedCode, test.expectedText)
	}
}

func TestAddTokenRemovesAndListsNothing(t *testing.T) {
	keys := apitest.NewKeys(2)
	config := Config{Token: "secret", AddToken: "adder", Logger: slog.New(slog.DiscardHandler)}
	server := testServer{httptest.NewServer(NewHandler(apitest.StartAnnouncer(t, nil), config)), t}
	defer server.Close()
	const header = "Authorization: Bearer adder"
	for _, route := range []string{"POST /v1/provide", "POST /v1/dataset?name=a", "POST /v1/findable", "GET /v1/stats"} {
		require.Equal(t, 200, server.sendRequest(route, newBody(keys[:1]), header).code, route)
	}
	for _, route := range []string{
		"POST /v1/remove", "POST /v1/sync", "POST /v1/sync/start?id=a", "POST /v1/deny", "POST /v1/allow", "PUT /v1/dataset?name=a", "DELETE /v1/dataset?name=a",
		"POST /v1/resume", "POST /v1/resend-all", "POST /v1/backup?directory=/backup", "GET /v1/keys", "GET /v1/datasets", "GET /debug/pprof/heap",
	} {
		requireResponse(t, server.sendRequest(route, newBody(keys[1:]), header), 403, "can only add keys")
	}
	require.Equal(t, apitest.FormatLines(keys[:1]), server.sendRequest("GET /v1/keys", nil, "Authorization: Bearer secret").body)
}
