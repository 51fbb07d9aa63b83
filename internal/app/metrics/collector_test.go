package metrics

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func scrapeStats(t *testing.T, stats node.Stats) string {
	registry := prometheus.NewRegistry()
	registry.MustRegister(NewCollector(func() node.Stats { return stats }, "v1.2.3"))
	response := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(t, http.StatusOK, response.Code, response.Body)
	return response.Body.String()
}

func TestCollectorExportsStats(t *testing.T) {
	for expected, stats := range map[string]node.Stats{
		`keysweep_build_info{version="v1.2.3"} 1`:                     {},
		`keysweep_identity_info{peer_id="12D3"} 1`:                    {PeerID: "12D3"},
		`keysweep_estimated_coverage_ratio 0`:                         {EstimatedCoverage: 0},
		`keysweep_catch_up_seconds -1`:                                {CatchUpSeconds: -1},
		`keysweep_binding_limit{limit="record-loss"} 0`:               {},
		`keysweep_binding_limit{limit="record-loss"} 1`:               {BindingLimit: node.LimitRecordLoss},
		`keysweep_binding_limit{limit="not-in-list"} 1`:               {BindingLimit: "not-in-list"},
		`keysweep_retrieval_warnings{code="unusable-gateway-addr"} 2`: newCompleteStats(),
		`keysweep_damaged_ranges 2`:                                   {Damage: make([]node.Damage, 2)},
		`keysweep_sync_running 1`:                                     {Sync: node.SyncStats{Phase: "reading"}},
	} {
		require.Contains(t, strings.Split(scrapeStats(t, stats), "\n"), expected)
	}
}

func TestUnknownCoverageHasNoSeries(t *testing.T) {
	require.NotContains(t, scrapeStats(t, node.Stats{EstimatedCoverage: -1}), "coverage")
}

// visitScalars calls visit for each number and boolean in the struct value. It allocates nil pointers to structs.
func visitScalars(value reflect.Value, path string, visit func(path string, field reflect.Value)) {
	switch {
	case value.Kind() == reflect.Pointer && value.Type().Elem().Kind() == reflect.Struct:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		visitScalars(value.Elem(), path, visit)
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				visitScalars(fieldValue, path+"."+field.Name, visit)
			}
		}
	case value.CanInt() || value.CanUint() || value.CanFloat() || value.Kind() == reflect.Bool:
		visit(path, value)
	}
}

// newCompleteStats returns stats in which no optional part is nil.
func newCompleteStats() (stats node.Stats) {
	visitScalars(reflect.ValueOf(&stats), "Stats", func(string, reflect.Value) {})
	stats.Retrieval.Warnings = []node.RetrievalWarning{{Code: "unusable-gateway-addr"}, {Code: "unusable-gateway-addr"}}
	stats.Retrieval.Gateways = []node.GatewayStats{{}}
	return stats
}

func TestEveryNumberInStatsHasMetric(t *testing.T) {
	// Prometheus derives a rate from keysweep_records_total.
	const derivedPath = "Stats.Network.RecordsPerSecond"
	stats := newCompleteStats()
	baseline := scrapeStats(t, stats)
	visitScalars(reflect.ValueOf(&stats), "Stats", func(path string, field reflect.Value) {
		if field.Kind() == reflect.Bool {
			field.SetBool(true)
		} else {
			field.Set(reflect.ValueOf(7).Convert(field.Type()))
		}
		assert.True(t, path == derivedPath || scrapeStats(t, stats) != baseline, "%s changes no metric", path)
		field.SetZero()
	})
	problems, err := promlint.New(strings.NewReader(baseline)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestAlertRulesUseExistingMetrics(t *testing.T) {
	pluginSource, err := os.ReadFile("../../../kubo/metrics.go")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("a downloaded module has no kubo directory")
	}
	require.NoError(t, err)
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	require.NoError(t, err)
	pattern := regexp.MustCompile(`keysweep_\w+`)
	exported := pattern.FindAllString(scrapeStats(t, newCompleteStats())+scrapeStats(t, node.Stats{})+string(pluginSource), -1)
	used := pattern.FindAllString(string(rules), -1)
	require.NotEmpty(t, used)
	require.Subset(t, exported, used)
}
