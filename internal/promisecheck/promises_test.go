//go:build promisecheck

package promisecheck

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

const (
	defaultTTL = 48 * time.Hour
	// maxIngestLatency is the target for a key under continuous ingest, at the default interval.
	maxIngestLatency = 10 * time.Minute
)

// injectFaults kills, stops or pauses the daemon every few seconds, and replaces a server each time.
func injectFaults(d *daemon, n *dhtNetwork, faultCount int) {
	random := rand.New(rand.NewPCG(2, 1))
	for index := range faultCount {
		time.Sleep(time.Duration(500+random.IntN(5000)) * time.Millisecond)
		switch n.replaceServer(random); index % 4 {
		case 0:
			d.pause(3 * time.Second)
		case 1:
			d.stop(syscall.SIGTERM)
			d.start()
		default:
			d.stop(syscall.SIGKILL)
			d.start()
		}
	}
}

// waitUntilFindable checks P2 for a sample of saved by deadline, and P6 until then.
func waitUntilFindable(t *testing.T, d *daemon, n *dhtNetwork, saved []cid.Cid, deadline time.Time, grace time.Duration) {
	sample, start, truthfulAt := sampleKeys(saved), time.Now(), time.Now()
	require.NotEmpty(t, sample)
	for ; ; time.Sleep(time.Second) {
		estimate, checkedAt := d.getStats().EstimatedCoverage, time.Now()
		share := float64(n.countFindable(d.id, sample)) / float64(len(sample))
		if estimate <= share+0.01+3*math.Sqrt(max(share*(1-share), estimate*(1-estimate))/float64(len(sample))) {
			truthfulAt = checkedAt
		}
		require.Less(t, checkedAt.Sub(truthfulAt), grace, "P6: estimated_coverage is %.3f, and the findable share %.3f", estimate, share)
		if share == 1 {
			t.Logf("all of %d sampled keys were findable after %v", len(sample), time.Since(start).Round(time.Second))
			return
		}
		require.True(t, checkedAt.Before(deadline), "P2: the findable share is %.3f, and estimated_coverage %.3f", share, estimate)
	}
}

func TestPromisesHoldThroughFaultsAtAShortInterval(t *testing.T) {
	t.Parallel()
	// The servers' TTL is just above interval + grace, so that a late renewal shows.
	const interval, grace, recordTTL, maxConnections = 110 * time.Second, 10 * time.Second, 125 * time.Second, 16
	n := startNetwork(t, 50, recordTTL, false)
	d := startDaemon(t, n, "--interval", interval.String(), "--max-connections", fmt.Sprint(maxConnections))
	getPeakSockets := d.watchSockets()
	stopClients := startClients(d, load{"/v1/provide", 1, 20 * time.Millisecond}, load{"/v1/provide", 300, time.Second}, load{"/v1/provide?priority=true", 10, 200 * time.Millisecond})
	injectFaults(d, n, 12)
	batches, recoveredAt := stopClients(), time.Now()
	saved, refusedCount := checkHistory(t, d, n, batches)
	require.Zero(t, refusedCount, "P5")
	waitUntilFindable(t, d, n, saved, recoveredAt.Add(interval+grace), grace)

	// By the end, every record from before the last fault has expired.
	for random := rand.New(rand.NewPCG(3, 1)); time.Since(recoveredAt) < recordTTL+2*grace; time.Sleep(grace / 2) {
		n.replaceServer(random)
		sample := sampleKeys(saved)
		require.Equal(t, len(sample), n.countFindable(d.id, sample), "P2, %v after the last fault", time.Since(recoveredAt))
	}
	checkHistory(t, d, n, batches)
	peak := getPeakSockets()
	t.Logf("peak of %d sockets", peak)
	require.True(t, peak > 0 && peak <= maxConnections, "P4: %d sockets", peak)
}

// startGateway serves the generated blocks, and returns its address.
func startGateway(t *testing.T) (multiaddr.Multiaddr, string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		key, err := cid.Parse(path.Base(r.URL.Path))
		if content, isFound := blocks.Load(key); err == nil && isFound {
			_, _ = w.Write(content.([]byte)) // The client checks what it gets.
		}
	}))
	t.Cleanup(server.Close)
	return multiaddr.StringCast(fmt.Sprintf("/ip4/127.0.0.1/tcp/%d/http", server.Listener.Addr().(*net.TCPAddr).Port)), server.URL
}

func TestPromisesHoldThroughFaultsAtDefaultSettings(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 50, defaultTTL, true)
	gatewayAddr, gatewayURL := startGateway(t)
	d := startDaemon(t, n, "--announce-addr", gatewayAddr.String())
	saved := checkLoadThroughFaults(t, d, n, load{"/v1/provide", 1, 10 * time.Millisecond}, load{"/v1/provide", 500, time.Second})

	client := n.joinNetwork(dht.ModeClient)
	for _, key := range sampleKeys(saved)[:50] {
		provider := <-client.FindProvidersAsync(t.Context(), key, 1)
		require.Equal(t, d.id, provider.ID, "P7: %s", key)
		require.True(t, slices.ContainsFunc(provider.Addrs, gatewayAddr.Equal), "P7: the addresses are %v", provider.Addrs)
		response, err := httpClient.Get(gatewayURL + "/ipfs/" + key.String())
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		actual, err := key.Prefix().Sum(content)
		require.True(t, err == nil && bytes.Equal(actual.Hash(), key.Hash()), "P7: the block of %s", key)
	}
}

func TestSmallCallsStayWithinTheServersConnectionRate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 50, defaultTTL, true)
	d := startDaemon(t, n, "--max-connections", "16")
	stopClients := startClients(d, load{"/v1/provide", 1, 10 * time.Millisecond})
	for range 90 {
		time.Sleep(time.Second)
		require.Zero(t, d.getStats().Network.FailedPeers, "every server is healthy")
	}
	saved, _ := checkHistory(t, d, n, stopClients())
	t.Logf("%d dials", d.getStats().Totals.Dials)
	waitUntilFindable(t, d, n, saved, time.Now().Add(maxIngestLatency), maxIngestLatency)
}

func TestOverloadIsExplicit(t *testing.T) {
	t.Parallel()
	const interval, grace = 110 * time.Second, 10 * time.Second
	n := startNetwork(t, 40, defaultTTL, false)
	d := startDaemon(t, n, "--interval", interval.String(), "--max-bandwidth", "200000")
	stopClients := startClients(d, load{"/v1/provide", 300, 200 * time.Millisecond}, load{"/v1/provide", 5, 50 * time.Millisecond})
	time.Sleep(4 * grace)
	batches := stopClients()
	require.False(t, d.getStats().KeepingUp)
	saved, refusedCount := checkHistory(t, d, n, batches)
	require.Positive(t, refusedCount)
	require.Equal(t, refusedCount, d.getStats().Totals.RefusedKeys)
	waitUntilFindable(t, d, n, saved, time.Now().Add(interval+grace), grace)
}

func TestOldDiskAnnouncesNothing(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"backup", "copy", "identity only"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			random, n := rand.New(rand.NewPCG(4, 1)), startNetwork(t, 25, defaultTTL, true)
			d, oldDirectory := startDaemon(t, n), filepath.Join(t.TempDir(), "old")
			removed, current := generateKeys(random, 200), generateKeys(random, 200)
			d.requireSuccess(http.MethodPost, "/v1/provide", removed...)
			if kind == "backup" {
				d.requireSuccess(http.MethodPost, "/v1/backup?directory="+url.QueryEscape(oldDirectory))
			} else {
				d.stop(syscall.SIGTERM)
				copyDisk(t, d.dataDir, oldDirectory, kind == "identity only")
				d.start()
			}
			d.requireSuccess(http.MethodPost, "/v1/remove", removed...)
			removedAt := time.Now()
			d.requireSuccess(http.MethodPost, "/v1/provide", current...)
			waitUntilFindable(t, d, n, current, time.Now().Add(time.Minute), time.Minute)
			// The witness is published every 10 s.
			time.Sleep(25 * time.Second)
			d.stop(syscall.SIGKILL)
			time.Sleep(time.Second)

			// The newcomer lacks every key, whatever the old ledger says.
			n.addServer()
			recordCount := n.getRecordCount()
			d.dataDir = oldDirectory
			for range 2 {
				d.start()
				early := generateKeys(random, 1)
				status, body := d.sendRequest(http.MethodPost, "/v1/provide", early...)
				require.Equal(t, http.StatusServiceUnavailable, status, "P8: a provide right after the start got %s", body)
				waitUntil(t, time.Minute, "staleness", func() bool { return d.getStats().Stale != nil })
				status, _ = d.sendRequest(http.MethodPost, "/v1/provide", early...)
				require.Equal(t, http.StatusServiceUnavailable, status, "P8")
				require.False(t, d.getStats().KeepingUp, "P8")
				time.Sleep(5 * time.Second)
				d.stop(syscall.SIGKILL)
			}
			require.Equal(t, recordCount, n.getRecordCount(), "P8: a stale node sent records")

			d.start()
			current = append(current, generateKeys(random, 200)...)
			d.requireSuccess(http.MethodPost, "/v1/sync", current...)
			waitUntilFindable(t, d, n, current, time.Now().Add(3*time.Minute), 3*time.Minute)
			for _, key := range removed {
				require.False(t, n.getLastOpened(key).After(removedAt), "P3: %s", key)
			}
		})
	}
}

func copyDisk(t *testing.T, from, to string, isIdentityOnly bool) {
	identity, err := os.ReadFile(filepath.Join(from, "identity"))
	require.NoError(t, err)
	if !isIdentityOnly {
		require.NoError(t, os.CopyFS(to, os.DirFS(from)))
		require.NoError(t, os.Remove(filepath.Join(to, "identity")))
	}
	require.NoError(t, os.MkdirAll(to, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(to, "identity"), identity, 0o600))
}

// checkLoadThroughFaults checks the history of loads that run while faults are injected, and returns the saved keys.
func checkLoadThroughFaults(t *testing.T, d *daemon, n *dhtNetwork, loads ...load) []cid.Cid {
	stopClients := startClients(d, loads...)
	injectFaults(d, n, 8)
	batches := stopClients()
	saved, refusedCount := checkHistory(t, d, n, batches)
	require.Zero(t, refusedCount, "P5")
	waitUntilFindable(t, d, n, saved, time.Now().Add(maxIngestLatency), maxIngestLatency)
	checkHistory(t, d, n, batches)
	return saved
}
