//go:build minio

package localcluster_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/test"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/failover"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

// The tests of this file measure. They check the answers, and no speed.
var (
	ingestDuration = flag.Duration("ingest-duration", 0, "duration of each load of TestMinIOIngest and TestMinIODatasets; 0 skips them")
	memberCount    = flag.Int("members", 3, "members of a measurement")
	memberCores    = flag.String("member-cores", "", "GOMAXPROCS of each of those members")
	smallCallRate  = flag.Float64("small-call-rate", 40_000, "keys a second that TestMinIOIngest offers in calls of 100")
	datasetCallers = flag.Int("dataset-callers", 2000, "concurrent calls of TestMinIODatasets")
	splitKeyCount  = flag.Int("split-keys", 0, "keys before the split of TestMinIOSplit; 0 skips it")
	profilePrefix  = flag.String("member-profile", "", "prefix of the files for a member's CPU profile of each load, or its heap profiles of TestMinIOBulkLoad")
	lossRate       = flag.Float64("loss-call-rate", 0, "keys a second that TestMinIOLoss offers in calls of 100; 0 skips it")
	bulkKeyCount   = flag.Int64("bulk-keys", 0, "keys of TestMinIOBulkLoad; 0 skips it")
	fileCount      = flag.Int("files", 0, "CAR files of 20 blocks in TestMinIOCommands, whose other inputs have as many keys as all files; 0 skips it")
)

// TestMinIOIngest has a client for each member.
func TestMinIOIngest(t *testing.T) {
	if *ingestDuration == 0 {
		t.Skip("set -ingest-duration")
	}
	c, rate := startMeasuredCluster(t), *smallCallRate/float64(*memberCount)
	t.Logf("idle: %v", c.measureLoad("idle", *ingestDuration/2))
	for loadIndex, options := range []failover.Options{{Callers: int(rate / 80), KeysPerCall: 100, KeysPerSecond: rate}, {Callers: 4, KeysPerCall: 20_000}} {
		ctx, cancel := context.WithTimeout(t.Context(), *ingestDuration)
		results := make([]failover.Result, len(c.Members))
		var clients sync.WaitGroup
		for index, member := range c.Members {
			client, err := apiclient.New(member.APIAddress, apiToken)
			require.NoError(t, err)
			options := options
			options.Client, options.Seed = client, uint64(loadIndex*len(c.Members)+index)
			clients.Go(func() {
				results[index], err = failover.Run(t.Context(), options, ctx.Done())
				assert.NoError(t, err)
			})
		}
		usage := c.measureLoad(fmt.Sprint("calls-", options.KeysPerCall), *ingestDuration)
		clients.Wait()
		cancel()
		var total failover.Result
		for _, result := range results {
			require.Empty(t, result.Violations)
			total.AcknowledgedKeys, total.KeysPerSecond, total.FailedCalls = total.AcknowledgedKeys+result.AcknowledgedKeys, total.KeysPerSecond+result.KeysPerSecond, total.FailedCalls+result.FailedCalls
			total.MedianMilliseconds, total.P99Milliseconds = max(total.MedianMilliseconds, result.MedianMilliseconds), max(total.P99Milliseconds, result.P99Milliseconds)
		}
		t.Logf("calls of %d: %.0f keys/s, %d failed, the worst client's p50 %.0f ms and p99 %.0f ms, %.1f µs of the members' CPU a key; %v", options.KeysPerCall, total.KeysPerSecond, total.FailedCalls,
			total.MedianMilliseconds, total.P99Milliseconds, 1e6*usage.cores/total.KeysPerSecond, usage)
	}
}

// TestMinIOLoss kills a member under calls that do not wait for each other.
func TestMinIOLoss(t *testing.T) {
	if *lossRate == 0 {
		t.Skip("set -loss-call-rate")
	}
	c, stop := startMeasuredCluster(t), make(chan struct{})
	results := make([]failover.Result, 2*len(c.Members))
	var clients sync.WaitGroup
	for index := range results {
		client, err := apiclient.NewFailover(c.ListAPIAddresses(), apiToken)
		require.NoError(t, err)
		rate := *lossRate / float64(len(results))
		options := failover.Options{Client: client, Seed: uint64(index), Callers: int(rate / 100 * maxFailoverTime.Seconds()), KeysPerCall: 100, KeysPerSecond: rate, ProbesAllKeys: true}
		clients.Go(func() {
			results[index], err = failover.Run(t.Context(), options, stop)
			assert.NoError(t, err)
		})
	}
	time.Sleep(3 * time.Second)
	lostAt := time.Now()
	c.Members[0].Terminate(os.Kill)
	ownerTime := c.waitForOwners(c.Members[1], c.Members[:1], lostAt)
	time.Sleep(2 * time.Second)
	close(stop)
	clients.Wait()
	var longestCall float64
	var failedCount int
	for _, result := range results {
		require.Empty(t, result.Violations)
		longestCall, failedCount = max(longestCall, result.MaxMilliseconds), failedCount+result.FailedCalls
	}
	t.Logf("loss at %.0f keys/s: owners after %v, the longest call %.0f ms, %d failed", *lossRate, ownerTime, longestCall, failedCount)
}

// TestMinIOBulkLoad reports the members' memory after each quarter of a load. No peer is reachable, so it excludes the memory of transfers.
func TestMinIOBulkLoad(t *testing.T) {
	if *bulkKeyCount == 0 {
		t.Skip("set -bulk-keys")
	}
	ports, err := child.ChoosePorts("127.0.0.1", 1)
	require.NoError(t, err)
	unreachable := fmt.Sprint("--bootstrap=/ip4/127.0.0.1/tcp/", ports[0], "/p2p/", test.RandPeerIDFatal(t))
	c, stop, startedAt := startMeasuredCluster(t, unreachable), make(chan struct{}), time.Now()
	var clients sync.WaitGroup
	defer clients.Wait()
	defer close(stop)
	var client *apiclient.Client
	for index, member := range c.Members {
		var err error
		client, err = apiclient.New(member.APIAddress, apiToken)
		require.NoError(t, err)
		options := failover.Options{Client: client, Seed: uint64(index), Callers: 16, KeysPerCall: 50_000}
		clients.Go(func() {
			result, err := failover.Run(t.Context(), options, stop)
			assert.NoError(t, err)
			assert.Empty(t, result.Violations)
			t.Logf("%d calls failed, p99 %.0f ms", result.FailedCalls, result.P99Milliseconds)
		})
	}
	var peakBytes float64
	for quarter := int64(1); quarter <= 4; time.Sleep(time.Second) {
		stats, err := client.Stats(t.Context())
		require.NoError(t, err)
		if peakBytes = max(peakBytes, slices.Max(c.readMetric("process_resident_memory_bytes"))); stats.Keys >= quarter**bulkKeyCount/4 {
			t.Logf("%d keys after %v: peak RSS %.0f MiB, heap %.0f MiB, %.0f descriptors", stats.Keys, time.Since(startedAt).Round(time.Second),
				peakBytes/(1<<20), slices.Max(c.readMetric("go_memstats_heap_inuse_bytes"))/(1<<20), slices.Max(c.readMetric("process_open_fds")))
			c.saveProfile(fmt.Sprint("heap-", quarter), "heap")
			quarter++
		}
	}
}

// TestMinIOCommands times the commands of CAR files, datasets and denylists. The members follow a list of as many hashed rules as there are keys.
func TestMinIOCommands(t *testing.T) {
	if *fileCount == 0 {
		t.Skip("set -files")
	}
	keyCount, directory, listPath := 20**fileCount, t.TempDir(), filepath.Join(t.TempDir(), "list.deny")
	// The blocks are zeros, so a file whose last CID also ends in one would pass for an unfinished download.
	keys := slices.DeleteFunc(apitest.NewKeys(5*keyCount), func(key multihash.Multihash) bool { return key[len(key)-1] == 0 })
	parts := slices.Collect(slices.Chunk(keys, keyCount))
	require.NoError(t, os.WriteFile(listPath, []byte(formatHashedRules(parts[0]...)), 0o600))
	for number := range *fileCount {
		apitest.WriteCAR(t, filepath.Join(directory, fmt.Sprint(number, ".car")), parts[1][20*number:][:20], 10, true)
	}
	c := startMeasuredCluster(t, "--denylist="+listPath)
	timeCommand := func(input string, arguments ...string) string {
		startedAt := time.Now()
		output := c.runCommand(0, input, arguments...)
		t.Logf("%v: %v", arguments, time.Since(startedAt).Round(10*time.Millisecond))
		return output
	}
	require.Contains(t, timeCommand("", "dataset", "sync", directory), " 0 unchanged")
	require.Contains(t, timeCommand("", "dataset", "sync", directory), " 0 written")
	require.Equal(t, *fileCount, strings.Count(timeCommand("", "dataset", "list", "--json"), "\n"))
	timeCommand(apitest.FormatLines(parts[2]), "dataset", "add", "large", "-")
	require.Equal(t, keyCount, strings.Count(timeCommand("", "dataset", "keys", "large"), "\n"))
	timeCommand("", "dataset", "status", "--wait=2m", "large")
	require.Contains(t, timeCommand("", "status", keyinput.FormatKey(parts[2][0])), "large")
	timeCommand(apitest.FormatLines(parts[3]), "provide")
	timeCommand(apitest.FormatLines(parts[3]), "deny")
	timeCommand("", "dataset", "remove", "large")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	timeCommand("", "dataset", "sync", "--allow-empty", "--allow-shrink", directory)
	require.Empty(t, c.runCommand(0, "", "keys"))
}

func TestMinIODatasets(t *testing.T) {
	if *ingestDuration == 0 {
		t.Skip("set -ingest-duration")
	}
	const keysPerDataset = 20
	c, ctx := startMeasuredCluster(t), t.Context()
	var writtenCount atomic.Int64
	var mutex sync.Mutex
	var latencies []time.Duration
	var callers sync.WaitGroup
	startedAt := time.Now()
	for caller := range *datasetCallers {
		client, err := apiclient.New(c.Members[caller%len(c.Members)].APIAddress, apiToken)
		require.NoError(t, err)
		callers.Go(func() {
			for time.Since(startedAt) < *ingestDuration {
				name, keys, calledAt := fmt.Sprint("archive/", writtenCount.Add(1), ".car"), make([]multihash.Multihash, keysPerDataset), time.Now()
				for index := range keys {
					keys[index], _ = multihash.Sum(fmt.Append(nil, name, index), multihash.SHA2_256, -1)
				}
				result, err := client.PutDatasetKeys(ctx, name, keys, node.DatasetOptions{Replace: true, Version: "1"})
				if !assert.NoError(t, err) || !assert.EqualValues(t, keysPerDataset, result.Keys) {
					return
				}
				mutex.Lock()
				latencies = append(latencies, time.Since(calledAt))
				mutex.Unlock()
			}
		})
	}
	usage := c.measureLoad("datasets", *ingestDuration)
	callers.Wait()
	slices.Sort(latencies)
	t.Logf("%.0f datasets/s, p50 %v, p99 %v, %v of the members' CPU for each; %v", float64(len(latencies))/time.Since(startedAt).Seconds(),
		latencies[len(latencies)/2], latencies[len(latencies)*99/100], c.measureCPUTime()/time.Duration(len(latencies)), usage)
	listedAt := time.Now()
	require.Equal(t, len(latencies), strings.Count(c.runCommand(0, "", "dataset", "list", "--json"), "\n"))
	t.Logf("%d listed in %v", len(latencies), time.Since(listedAt))
	require.Equal(t, keysPerDataset*len(latencies), strings.Count(c.runCommand(0, "", "keys"), "\n"))
}

// TestMinIOSplit splits each shard into eight, under 2,000 new keys a second.
func TestMinIOSplit(t *testing.T) {
	if *splitKeyCount == 0 {
		t.Skip("set -split-keys")
	}
	c, ctx := startMeasuredCluster(t), t.Context()
	client, err := apiclient.NewFailover(c.ListAPIAddresses(), apiToken)
	require.NoError(t, err)
	keys := apitest.NewKeys(*splitKeyCount)
	c.runCommand(0, apitest.FormatLines(keys), "provide")
	waitForRecords := func() (stats node.Stats) {
		require.Eventually(t, func() bool {
			stats, err = client.Stats(ctx)
			return err == nil && stats.KeepingUp && stats.Backlog.Peers == 0 && stats.EstimatedCoverage > 0.9999
		}, 10*waitTimeout, time.Second)
		return stats
	}
	waitForRecords()

	stop, results := make(chan struct{}), make(chan failover.Result)
	go func() {
		result, err := failover.Run(ctx, failover.Options{Client: client, Callers: 200, KeysPerCall: 100, KeysPerSecond: 2000, ProbesAllKeys: true}, stop)
		assert.NoError(t, err)
		results <- result
	}()
	startedAt, cpuTime := time.Now(), c.measureCPUTime()
	c.runCommand(0, "", "cluster", "split", fmt.Sprint("--shards=", 8**shardCount))
	t.Logf("split after %v and %v of the members' CPU", time.Since(startedAt), c.measureCPUTime()-cpuTime)
	// The totals of a shard start again when it moves, which first takes a restore.
	stats, err := client.Stats(ctx)
	require.NoError(t, err)
	t.Logf("%d records since the split", stats.Totals.Records)
	c.waitUntilSettled()
	t.Logf("settled after %v", time.Since(startedAt))
	close(stop)
	result := <-results
	t.Logf("%+v, and %d records since the moves", result, waitForRecords().Totals.Records)
	require.Empty(t, result.Violations)
	require.Zero(t, result.FailedCalls)
	for batch := range slices.Chunk(keys, 100_000) {
		counts, err := client.CountFindable(ctx, batch)
		require.NoError(t, err)
		require.EqualValues(t, len(batch), counts.Findable)
	}
}

// measuredCluster is a cluster with the proxy of its bucket.
type measuredCluster struct {
	*testCluster
	proxy *localcluster.BucketProxy
}

func startMeasuredCluster(t *testing.T, arguments ...string) measuredCluster {
	proxy := startMinIO(t)
	if !slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--bootstrap=") }) {
		arguments = append(arguments, startLookupPeer(t))
	}
	t.Setenv("GOMAXPROCS", *memberCores)
	providers := "--providers=" + localcluster.FormatProviders(t.TempDir(), *shardCount, nil, "main")
	return measuredCluster{startCluster(t, proxy.Bucket, *memberCount, append(arguments, providers)...), proxy}
}

// resourceUsage is what all members use during a load. The requests to the bucket are rates per second.
type resourceUsage struct{ cores, writes, reads, lists, maxResidentBytes float64 }

func (u resourceUsage) String() string {
	return fmt.Sprintf("%.1f cores, at most %.0f MiB a member, bucket: %.0f writes/s, %.0f reads/s, %.0f lists/s", u.cores, u.maxResidentBytes/(1<<20), u.writes, u.reads, u.lists)
}

// measureLoad returns the usage during the next duration. name ends the name of the profile.
func (c measuredCluster) measureLoad(name string, duration time.Duration) (usage resourceUsage) {
	cpuTime, before, startedAt := c.measureCPUTime(), c.proxy.GetRequestCounts(), time.Now()
	c.saveProfile(name, fmt.Sprint("profile?seconds=", int(duration.Seconds())))
	time.Sleep(duration - time.Since(startedAt))
	after, seconds := c.proxy.GetRequestCounts(), time.Since(startedAt).Seconds()
	return resourceUsage{
		cores: (c.measureCPUTime() - cpuTime).Seconds() / seconds, maxResidentBytes: slices.Max(c.readMetric("process_resident_memory_bytes")),
		writes: float64(after.Writes-before.Writes) / seconds, reads: float64(after.Reads-before.Reads) / seconds, lists: float64(after.Lists-before.Lists) / seconds,
	}
}

// saveProfile writes the first member's response to /debug/pprof/request to a file, if -member-profile is set.
func (c *testCluster) saveProfile(name, request string) {
	if *profilePrefix != "" {
		_, profile := c.sendRequest(http.MethodGet, c.Members[0].APIAddress, "/debug/pprof/"+request, apiToken, "")
		require.NoError(c.t, os.WriteFile(*profilePrefix+name+".pprof", []byte(profile), 0o600))
	}
}

// measureCPUTime returns the CPU time of all members since their start.
func (c *testCluster) measureCPUTime() (total time.Duration) {
	for _, seconds := range c.readMetric("process_cpu_seconds_total") {
		total += time.Duration(seconds * float64(time.Second))
	}
	return total
}

// readMetric returns each member's value of a metric without labels.
func (c *testCluster) readMetric(name string) []float64 {
	values := make([]float64, len(c.Members))
	var requests sync.WaitGroup
	for index, member := range c.Members {
		requests.Go(func() {
			_, metrics := c.sendRequest(http.MethodGet, member.APIAddress, "/metrics", apiToken, "")
			_, value, _ := strings.Cut(metrics, "\n"+name+" ")
			_, err := fmt.Sscan(value, &values[index])
			assert.NoError(c.t, err)
		})
	}
	requests.Wait()
	return values
}
