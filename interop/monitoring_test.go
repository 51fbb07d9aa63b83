//go:build deploy

package interop

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	alertsPath     = "../deploy/alerts.yaml"
	alertTestsPath = "testdata/alert-tests.yaml"
	dashboardPath  = "../deploy/grafana-dashboard.json"
)

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// prometheusServer is a Prometheus process that evaluates the shipped alert rules every second.
type prometheusServer struct {
	t           *testing.T
	apiURL      string
	targetsPath string
}

func startPrometheus(t *testing.T) *prometheusServer {
	directory := t.TempDir()
	rulesPath, err := filepath.Abs(alertsPath)
	require.NoError(t, err)
	server := &prometheusServer{t: t, targetsPath: filepath.Join(directory, "targets.json")}
	configPath := filepath.Join(directory, "prometheus.yaml")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: keysweep, file_sd_configs: [{files: [%q], refresh_interval: 1s}]}]
`, rulesPath, server.targetsPath), 0o600))
	command := newCommand(t.Context(), "prometheus", "--config.file", configPath, "--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", "127.0.0.1:0")
	_, ready := startProcess(t, command, `(?s)msg="Listening on".*? address=(\S+).*Server is ready`)
	server.apiURL = "http://" + ready[0] + "/api/v1/"
	return server
}

// setTargets scrapes each URL of targets, with its map key as the instance label.
func (p *prometheusServer) setTargets(targets map[string]string) {
	var groups []any
	for instance, rawURL := range targets {
		target, err := url.Parse(rawURL)
		require.NoError(p.t, err)
		groups = append(groups, map[string]any{"targets": []string{target.Host}, "labels": map[string]string{"instance": instance, "__metrics_path__": target.Path}})
	}
	content, err := json.Marshal(groups)
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(p.targetsPath, content, 0o600))
}

// fetchData decodes the "data" member of the API's response into data.
func (p *prometheusServer) fetchData(t require.TestingT, path string, data any) {
	response, err := http.Get(p.apiURL + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", path, body)
	require.NoError(t, json.Unmarshal(body, &struct{ Data any }{data}))
}

func (p *prometheusServer) waitForSeries(expression string) {
	p.t.Helper()
	waitUntil(p.t, func(c *assert.CollectT) {
		var data struct{ Result []any }
		p.fetchData(c, "query?query="+url.QueryEscape(expression), &data)
		require.NotEmpty(c, data.Result, expression)
	})
}

// waitForAlerts waits until every rule evaluates without an error, and exactly the expected alerts are pending or firing.
func (p *prometheusServer) waitForAlerts(expected ...string) {
	p.t.Helper()
	waitUntil(p.t, func(c *assert.CollectT) {
		var data struct {
			Groups []struct {
				Rules []struct{ Name, Health, State string }
			}
		}
		p.fetchData(c, "rules", &data)
		require.NotEmpty(c, data.Groups)
		var active []string
		for _, group := range data.Groups {
			for _, rule := range group.Rules {
				require.Equal(c, "ok", rule.Health, rule.Name)
				if rule.State != "inactive" {
					active = append(active, rule.Name)
				}
			}
		}
		require.ElementsMatch(c, expected, active)
	})
}

// listDashboardQueries returns the dashboard's expressions with Grafana's variables filled in.
func listDashboardQueries(t *testing.T, instance string) (expressions []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, dashboardPath)), &dashboard))
	variables := strings.NewReplacer("$instance", instance, "$__rate_interval", "5m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expressions = append(expressions, variables.Replace(target.Expr))
		}
	}
	require.NotEmpty(t, expressions)
	return expressions
}

func TestMonitoringAlertRulesPassUnitTests(t *testing.T) {
	t.Parallel()
	output, err := newCommand(t.Context(), "promtool", "test", "rules", alertTestsPath).CombinedOutput()
	require.NoError(t, err, string(output))
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile(t, alertsPath), -1) {
		require.True(t, strings.Contains(readFile(t, alertTestsPath), `alertname="`+match[1]+`"`), "no test expects %s to fire", match[1])
	}
}

func TestMonitoringFollowsRealNode(t *testing.T) {
	t.Parallel()
	prometheus, server := startPrometheus(t), startServer(t, wanProtocol)
	gateway := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(gateway.Close)
	gatewayPort := strconv.Itoa(gateway.Listener.Addr().(*net.TCPAddr).Port)
	flags := []string{"--max-bandwidth", "1000000", "--announce-addr", "/ip4/127.0.0.1/tcp/" + gatewayPort + "/http"}
	node := startDaemon(t, server.serverAddr, wanProtocol, flags...)
	prometheus.setTargets(map[string]string{"archive-a": node.api + "/metrics"})
	node.provideKeys(generateKeys(t, 100, multihash.SHA2_256)...)
	prometheus.waitForSeries("keysweep_keys == 100 and keysweep_estimated_coverage_ratio > 0.99")
	for _, expression := range listDashboardQueries(t, "archive-a") {
		prometheus.waitForSeries(expression)
	}
	prometheus.waitForAlerts()

	// The same instance returns with an empty data directory.
	node = startDaemon(t, server.serverAddr, wanProtocol, flags...)
	prometheus.setTargets(map[string]string{"archive-a": node.api + "/metrics"})
	prometheus.waitForAlerts("KeysweepPeerIDChanged", "KeysweepKeysCollapsed")
	prometheus.waitForSeries(fmt.Sprintf(`ALERTS{alertstate="firing",peer_id=%q}`, node.id))
}
