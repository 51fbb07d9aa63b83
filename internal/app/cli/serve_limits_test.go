package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNodeWithoutTheLeaseReloadsAtOnce(t *testing.T) {
	setServeEnvironment(t)
	unavailable := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	t.Cleanup(unavailable.Close)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "test")
	}
	path := writeFile(t, "config.yaml", "")
	node := startNode(t, "--config", path, "--bucket", unavailable.URL+"/test/node", "--identity-file", t.TempDir()+"/identity")
	reloadSettings(t, node.log, path, "max-connections: 0", "reload failed")
	reloadSettings(t, node.log, path, "max-connections: 64", "settings reloaded")
	_, body := node.sendRequest(t, "PUT /v1/limits", `{"max_dial_rate": "600/min"}`)
	require.JSONEq(t, `{"max_connections":64,"max_dial_rate":10,"max_bandwidth":0}`, body)
}

// sendRequest returns the status code and the body of the response to a route such as "GET /metrics".
func (n runningNode) sendRequest(t *testing.T, route, body string) (int, string) {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, n.api+path, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestAPIChangesLimitsUntilAReload(t *testing.T) {
	setServeEnvironment(t)
	path := writeFile(t, "config.yaml", "max-dial-rate: 50")
	node := startNode(t, "--config", path)
	const expectedLimits = `{"max_connections":64,"max_dial_rate":50,"max_bandwidth":25000000}`
	code, body := node.sendRequest(t, "PUT /v1/limits", `{"max_bandwidth": "200Mbit", "max_connections": 64}`)
	require.Equal(t, http.StatusOK, code, body)
	require.JSONEq(t, expectedLimits, body)
	for _, invalid := range []string{
		``, `{}`, `null`, `{"max_bandwidth": null}`, `{"max_bandwidth": "1M"}`, `{"max_bandwidth": -1}`, `{"max_bandwidth": 1, "max_connections": 0}`,
		`{"max_connections": 1.5}`, `{"max_dial_rate": true}`, `{"max-bandwidth": 1}`, `{"max_bandwidth": 1} {}`,
	} {
		code, _ := node.sendRequest(t, "PUT /v1/limits", invalid)
		require.Equal(t, http.StatusBadRequest, code, invalid)
	}
	_, body = node.sendRequest(t, "GET /v1/limits", "")
	require.JSONEq(t, expectedLimits, body)
	waitForMetrics := func(expected ...string) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			_, metrics := node.sendRequest(t, "GET /metrics", "")
			require.Subset(collector, strings.Split(metrics, "\n"), expected)
		}, time.Minute, 20*time.Millisecond)
	}
	waitForMetrics("keysweep_max_bytes_per_second 2.5e+07", "keysweep_max_connections 64")

	reloadSettings(t, node.log, path, "max-bandwidth: 1000", "settings reloaded")
	waitForMetrics("keysweep_max_bytes_per_second 1000")
}
