package metrics

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
)

func scrapeStats(t *testing.T, stats keysweep.Stats) string {
	registry := prometheus.NewRegistry()
	registry.MustRegister(NewCollector(func() keysweep.Stats { return stats }, "v1.2.3"))
	response := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(t, http.StatusOK, response.Code, response.Body)
	return response.Body.String()
}

func TestCollectorExportsStats(t *testing.T) {
	for expected, stats := range map[string]keysweep.Stats{
		`keysweep_build_info{version="v1.2.3"} 1`:       {},
		`keysweep_identity_info{peer_id="12D3"} 1`:      {PeerID: "12D3"},
		`keysweep_estimated_coverage_ratio 0`:           {EstimatedCoverage: 0},
		`keysweep_catch_up_seconds -1`:                  {CatchUpSeconds: -1},
		`keysweep_binding_limit{limit="record-loss"} 0`: {},
		`keysweep_binding_limit{limit="record-loss"} 1`: {BindingLimit: keysweep.LimitRecordLoss},
		`keysweep_binding_limit{limit="not-in-list"} 1`: {BindingLimit: "not-in-list"},
		`keysweep_damaged_ranges 2`:                     {Damage: make([]keysweep.Damage, 2)},
		`keysweep_sync_running 1`:                       {Sync: keysweep.SyncStats{Phase: "reading"}},
	} {
		require.Contains(t, strings.Split(scrapeStats(t, stats), "\n"), expected)
	}
}

func TestUnknownCoverageHasNoSeries(t *testing.T) {
	require.NotContains(t, scrapeStats(t, keysweep.Stats{EstimatedCoverage: -1}), "coverage")
}

func TestShippedQueriesUseExistingMetrics(t *testing.T) {
	exposition := scrapeStats(t, keysweep.Stats{})
	for _, path := range []string{"../../deploy/alerts.yaml"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`keysweep_\w+`).FindAllString(string(content), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.Contains(t, exposition, "# TYPE "+name+" ", path)
		}
	}
}
