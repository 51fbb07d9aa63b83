package httpapi

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

func TestMetricsReflectStats(t *testing.T) {
	stats := node.Stats{BindingLimit: node.LimitBandwidth, Totals: node.TotalStats{RefusedKeys: 7}}
	server := startServer(t, &apitest.Node{BaseStats: stats}, "")
	server.sendRequest("POST /v1/provide", newBody(apitest.NewKeys(3)))
	exposition := server.sendRequest("GET /metrics", nil).body
	require.Subset(t, strings.Split(exposition, "\n"), []string{
		`keysweep_keys 3`,
		`keysweep_refused_keys_total 7`,
		`keysweep_binding_limit{limit="bandwidth"} 1`,
		`keysweep_binding_limit{limit="disk"} 0`,
		`keysweep_http_request_duration_seconds_count{code="200",route="POST /v1/provide"} 1`,
	})
	problems, err := promlint.New(strings.NewReader(exposition)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
}
