package httpapi

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	nodemetrics "github.com/keysweep/keysweep/internal/app/metrics"
)

type metrics struct {
	handler          http.Handler
	requestDurations *prometheus.HistogramVec
}

func newMetrics(node Node, version string) metrics {
	requestDurations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keysweep_http_request_duration_seconds",
		Help: "Duration of API requests.",
	}, []string{"route", "code"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		requestDurations,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		nodemetrics.NewCollector(node.Stats, version),
	)
	return metrics{promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), requestDurations}
}

func (m metrics) instrumentRoute(route string, next http.Handler) http.Handler {
	return promhttp.InstrumentHandlerDuration(m.requestDurations.MustCurryWith(prometheus.Labels{"route": route}), next)
}
