//go:build promisecheck

package promisecheck

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/stretchr/testify/require"
)

func TestPromisesHoldThroughFaultsOnQUICAtALongInterval(t *testing.T) {
	t.Parallel()
	n := (&dhtNetwork{t: t, recordTTL: defaultTTL, usesQUIC: true}).startServers(40)
	d := startDaemon(t, n, "--listen", "/ip4/127.0.0.1/udp/0/quic-v1", "--interval", "44h", "--max-dial-rate", "600/min", "--max-bandwidth", "8Mbit")
	checkLoadThroughFaults(t, d, n, load{"/v1/provide", 1, 50 * time.Millisecond}, load{"/v1/provide", 300, time.Second})

	client := n.joinNetwork(dht.ModeClient)
	provider, err := client.FindPeer(t.Context(), d.id)
	require.NoError(t, err, "P7")
	require.NoError(t, client.Host().Connect(t.Context(), provider), "P7")
}

func TestPromisesHoldWhileLimitsAreReloaded(t *testing.T) {
	t.Parallel()
	const lowCap = 8
	configPath := filepath.Join(t.TempDir(), "config.yaml")
	writeConfig := func(maxConnections int, maxBandwidth string) {
		require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, "max-connections: %d\nmax-bandwidth: %s\n", maxConnections, maxBandwidth), 0o600))
	}
	writeConfig(64, "1MB")
	n := startNetwork(t, 40, defaultTTL, true)
	d := startDaemon(t, n, "--config", configPath)
	reloadLimits := func(maxConnections int, maxBandwidth string) {
		writeConfig(maxConnections, maxBandwidth)
		require.NoError(t, d.command.Process.Signal(syscall.SIGHUP))
		time.Sleep(10 * time.Second)
	}
	stopClients := startClients(d, load{"/v1/provide", 1, 50 * time.Millisecond}, load{"/v1/provide", 200, time.Second})
	reloadLimits(1, "20kB")
	reloadLimits(512, "0")
	reloadLimits(lowCap, "1MB")
	getPeakSockets := d.watchSockets()
	// An invalid file leaves the previous limits in effect.
	reloadLimits(512, "invalid")
	batches := stopClients()
	saved, refusedCount := checkHistory(t, d, n, batches)
	require.Zero(t, refusedCount, "P5")
	waitUntilFindable(t, d, n, saved, time.Now().Add(maxIngestLatency), maxIngestLatency)
	checkHistory(t, d, n, batches)
	peak := getPeakSockets()
	require.True(t, peak > 0 && peak <= lowCap, "P4: %d sockets", peak)
}

func TestKeysReportedAsFindableAreFindableThroughCrashes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 60, defaultTTL, false)
	d := startDaemon(t, n, "--max-bandwidth", "60kB")
	keys := generateKeys(rand.New(rand.NewPCG(5, 1)), 1500)
	d.requireSuccess(http.MethodPost, "/v1/provide", keys...)
	sample, checkCount := sampleKeys(keys), 0
	waitUntil(t, maxIngestLatency, "every key to be reported as findable", func() bool {
		if checkCount++; checkCount%8 == 0 && checkCount <= 32 {
			d.stop(syscall.SIGKILL)
			d.start()
		}
		var reported struct{ Findable int }
		require.NoError(t, json.Unmarshal(d.requireSuccess(http.MethodPost, "/v1/findable", sample...), &reported))
		require.LessOrEqual(t, reported.Findable, n.countFindable(d.id, sample), "check %d", checkCount)
		return reported.Findable == len(sample)
	})
	t.Logf("%d checks", checkCount)
}
