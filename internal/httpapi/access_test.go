package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/apitest"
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
