package kubo

import (
	"sync"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/fx"

	"github.com/keysweep/keysweep/internal/app/metrics"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

var (
	providesDesc    = prometheus.NewDesc("provider_provides_total", "Keys announced or renewed: acknowledged records divided by the holders of a key.", []string{"dht"}, nil)
	unsavedKeysDesc = prometheus.NewDesc("keysweep_unsaved_keys", "Keys that were refused and that no sync has saved yet, repeats included.", nil, nil)
	syncFailedDesc  = prometheus.NewDesc("keysweep_strategy_sync_failed", "1 if the last sync with Provide.Strategy failed.", nil, nil)
)

// exportedProvider is the provider that Kubo's endpoint describes. Kubo serves the default
// registry, from which a collector without fixed descriptors cannot be removed.
var exportedProvider atomic.Pointer[providerCollector]

var registerCollector = sync.OnceValue(func() error { return prometheus.Register(exportedCollector{}) })

// exportMetrics adds the metrics of active to Kubo's endpoint while the node runs.
func exportMetrics(lifecycle fx.Lifecycle, active *dhtProvider) error {
	collector := &providerCollector{provider: active, provides: provideCounter{}}
	lifecycle.Append(fx.StartStopHook(func() { exportedProvider.Store(collector) }, func() { exportedProvider.CompareAndSwap(collector, nil) }))
	return registerCollector()
}

type exportedCollector struct{}

func (exportedCollector) Describe(chan<- *prometheus.Desc) {}

func (exportedCollector) Collect(output chan<- prometheus.Metric) {
	if collector := exportedProvider.Load(); collector != nil {
		collector.collectMetrics(output)
	}
}

// providerCollector exports the daemon's metrics, those of the strategy's sync, and that of Kubo's own provider.
type providerCollector struct {
	provider *dhtProvider
	// mutex orders the scrapes, so that provides sees the record counts in ascending order.
	mutex    sync.Mutex
	provides provideCounter
}

func (c *providerCollector) collectMetrics(output chan<- prometheus.Metric) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := c.provider.getStats()
	metrics.NewCollector(func() node.Stats { return stats.Stats }, buildVersion).Collect(output)

	output <- prometheus.MustNewConstMetric(unsavedKeysDesc, prometheus.GaugeValue, float64(stats.StrategySync.UnsavedKeys))
	syncFailed := 0.0
	if stats.StrategySync.Error != "" {
		syncFailed = 1
	}
	output <- prometheus.MustNewConstMetric(syncFailedDesc, prometheus.GaugeValue, syncFailed)

	network := "wan"
	if stats.Protocol == lanProtocol {
		network = "lan"
	}
	output <- prometheus.MustNewConstMetric(providesDesc, prometheus.CounterValue, c.provides.update(stats.Protocol, stats.Stats), network)
}

// provideCounter converts each network's record count into a count of keys that never decreases.
type provideCounter map[protocol.ID]provideCount

type provideCount struct {
	recordCount uint64
	keyCount    float64
}

func (c provideCounter) update(network protocol.ID, stats node.Stats) (keyCount float64) {
	count := c[network]
	if stats.Totals.Records > count.recordCount {
		holderCount := min(max(stats.Network.LivePeers, 1), capacity.DefaultHolderCount)
		count = provideCount{stats.Totals.Records, count.keyCount + float64(stats.Totals.Records-count.recordCount)/float64(holderCount)}
		c[network] = count
	}
	return count.keyCount
}
