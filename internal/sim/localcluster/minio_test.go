//go:build minio

package localcluster_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/failover"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

const (
	// maxFailoverTime is that of C2, and maxMovePause that of C3.
	maxFailoverTime = 20 * time.Second
	maxMovePause    = 3 * time.Second
	maxSplitPause   = 10 * time.Second
	skewedKeyCount  = 20_000
)

var (
	roundCount  = flag.Int("rounds", 1, "repetitions of the faults")
	faultList   = flag.String("faults", "stop,pause,wipe-two", "some of stop, drain, kill, pause, wipe-two, bucket-outage, cut-off, kill-in-move, split and kill-in-split")
	bucketDelay = flag.Duration("bucket-delay", 30*time.Millisecond, "added to each request to MinIO")
	minIOParent = flag.String("minio-directory", "", "directory for MinIO's data; by default that of the members")
	shardCount  = flag.Int("shards", 16, "shards at the start of any test; each fault with a split doubles them")
)

// startMinIO returns MinIO behind a proxy.
func startMinIO(t *testing.T) *localcluster.BucketProxy {
	ports, err := child.ChoosePorts("127.0.0.1", 1)
	require.NoError(t, err)
	address, bucket := net.JoinHostPort("127.0.0.1", fmt.Sprint(ports[0])), localcluster.Bucket{}
	bucket.AccessKey, bucket.SecretKey = "keysweep-test", "keysweep-test-secret"
	directory, err := os.MkdirTemp(*minIOParent, "minio")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	server := exec.Command("minio", "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), directory)
	server.Env = append(os.Environ(), "MINIO_ROOT_USER="+bucket.AccessKey, "MINIO_ROOT_PASSWORD="+bucket.SecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(bucket.AccessKey, bucket.SecretKey, "")})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.MakeBucket(t.Context(), "test", minio.MakeBucketOptions{}) == nil }, waitTimeout, 100*time.Millisecond)

	bucket.URL = "http://" + address + "/test/cluster"
	proxy, err := localcluster.StartBucketProxy(bucket, localcluster.BucketLink{Latency: *bucketDelay})
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	return proxy
}

// startRecordingPeer returns the --bootstrap flag of an unmodified DHT server, and what that receives.
func startRecordingPeer(t *testing.T) (string, *failover.RecordLog) {
	host, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	require.NoError(t, err)
	t.Cleanup(func() { host.Close() })
	records := &failover.RecordLog{AnnounceTimeout: waitTimeout, MaxStreamDuration: 20 * time.Second}
	server, err := dht.New(host, dht.Mode(dht.ModeServer), dht.OnRequestHook(records.ObserveRequest))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	return fmt.Sprintf("--bootstrap=%s/p2p/%s", host.Addrs()[0], host.ID()), records
}

// skewedLoad provides, removes and reads shared keys, a few of which get most calls, and records every call.
type skewedLoad struct {
	t         *testing.T
	keys      []multihash.Multihash
	startedAt time.Time

	mutex sync.Mutex
	calls [skewedKeyCount][]keyCall
	// writes has the confirmed writes of the callers that list all members.
	writes                 []keyCall
	callCount, failedCount int
}

// runCaller makes one call at a time until stop is closed. A client with several addresses must not fail.
func (l *skewedLoad) runCaller(client *apiclient.Client, seed uint64, stop <-chan struct{}) {
	random := rand.New(rand.NewPCG(seed, 0))
	popularity := rand.NewZipf(random, 1.05, 4, skewedKeyCount-1)
	for {
		select {
		case <-stop:
			return
		case <-time.After(10 * time.Millisecond):
		}
		call, indices, keys := keyCall{isRead: random.IntN(2) == 0, isSaved: random.IntN(2) == 0}, []uint64{}, []multihash.Multihash{}
		for len(keys) == 0 || !call.isRead && random.IntN(20) > 0 {
			indices = append(indices, popularity.Uint64())
			keys = append(keys, l.keys[indices[len(keys)]])
		}
		call.start = time.Since(l.startedAt)
		err := l.sendCall(client, &call, keys)
		call.end, call.isConfirmed = time.Since(l.startedAt), err == nil && !call.isRead
		if errors.Is(err, apiclient.ErrNoResponse) && !apiclient.IsDialError(err) {
			call.end = never
		}
		if client.HasReplicas() {
			assert.NoError(l.t, err)
		}
		l.record(call, indices, err, client.HasReplicas())
	}
}

func (l *skewedLoad) sendCall(client *apiclient.Client, call *keyCall, keys []multihash.Multihash) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), waitTimeout)
	defer cancel()
	if call.isRead {
		status, err := client.KeyStatus(ctx, keys[0])
		call.isSaved = status.Saved
		return err
	} else if call.isSaved {
		return client.Provide(ctx, keys)
	}
	_, err := client.RemoveKeys(ctx, keys)
	return err
}

func (l *skewedLoad) record(call keyCall, indices []uint64, err error, hasReplicas bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.callCount++; err != nil {
		l.failedCount++
	}
	if call.isConfirmed && hasReplicas {
		l.writes = append(l.writes, call)
	}
	for _, index := range indices {
		if err == nil || !call.isRead {
			l.calls[index] = append(l.calls[index], call)
		}
	}
}

// findLongestWrite returns the longest time for which a confirmed write has waited since from. It first lets the writes in progress end.
func (l *skewedLoad) findLongestWrite(from time.Time) (longest time.Duration) {
	time.Sleep(2 * time.Second)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, write := range l.writes {
		longest = max(longest, write.end-max(write.start, from.Sub(l.startedAt)))
	}
	return longest.Round(10 * time.Millisecond)
}

// check adds the cluster's listing as a last read of each key, and checks all reads.
func (l *skewedLoad) check(client *apiclient.Client) {
	listed, start := map[string]bool{}, time.Since(l.startedAt)
	for key, err := range client.Keys(l.t.Context()) {
		require.NoError(l.t, err)
		listed[string(key)] = true
	}
	var determinedCount int
	for index, key := range l.keys {
		violations, count := findViolations(append(l.calls[index], keyCall{start: start, end: time.Since(l.startedAt), isRead: true, isSaved: listed[string(key)]}))
		require.Empty(l.t, violations, "key %d", index)
		if len(l.calls[index]) > 0 {
			determinedCount += count
		}
	}
	l.t.Logf("skewed load: %d calls, %d failed at a single address, %d reads with only one valid result", l.callCount, l.failedCount, determinedCount)
	require.Greater(l.t, determinedCount, 1000)
}

// runCatalogCaller replaces a dataset, denies one of its keys and reads both back, until stop is closed. No call may fail.
func runCatalogCaller(t *testing.T, client *apiclient.Client, stop <-chan struct{}) {
	ctx, pool := t.Context(), apitest.NewKeys(skewedKeyCount + 100)[skewedKeyCount:]
	for round := 0; ; round++ {
		select {
		case <-stop:
			t.Logf("datasets and denials: %d rounds", round)
			return
		default:
		}
		keys := pool[round*7%80:][:20]
		_, putErr := client.PutDatasetKeys(ctx, "name", keys, node.DatasetOptions{Replace: true})
		_, denyErr := client.Deny(ctx, keys[:1])
		counts, countErr := client.CountFindable(ctx, pool)
		_, allowErr := client.Allow(ctx, keys[:1])
		if !assert.NoError(t, errors.Join(putErr, denyErr, countErr, allowErr)) || !assert.EqualValues(t, len(keys)-1, counts.Findable+counts.Pending, "round %d", round) {
			return
		}
	}
}

// waitForOwners returns the time from lostAt until member reaches an owner of every shard again.
func (c *testCluster) waitForOwners(member *localcluster.Member, lost []*localcluster.Member, lostAt time.Time) time.Duration {
	client, err := apiclient.New(member.APIAddress, apiToken)
	require.NoError(c.t, err)
	require.Eventually(c.t, func() bool {
		status, err := client.GetClusterStatus(c.t.Context())
		for _, shard := range status.Shards {
			status.Ready = status.Ready && !slices.ContainsFunc(lost, func(m *localcluster.Member) bool { return m.Address == shard.Owner })
		}
		return err == nil && status.Ready
	}, waitTimeout, 100*time.Millisecond)
	return time.Since(lostAt).Round(10 * time.Millisecond)
}

// cutOff drops the packets of the other members' calls to member. It changes the firewall, so it needs a network namespace that has only loopback.
func cutOff(t *testing.T, member *localcluster.Member) (restore func()) {
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }), "run the test under unshare -n")
	changeRules := func(rules string) {
		output, err := exec.Command("nft", rules).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	_, port, _ := net.SplitHostPort(member.Address)
	changeRules("add table inet cut; add chain inet cut input { type filter hook input priority 0; }; add rule inet cut input tcp dport " + port + " drop")
	return func() { changeRules("delete table inet cut") }
}

func TestMinIOKeepsThePromisesWhileMembersFail(t *testing.T) {
	bucket := startMinIO(t)
	bootstrap, records := startRecordingPeer(t)
	c := startCluster(t, bucket.Bucket, 3, bootstrap, "--providers="+localcluster.FormatProviders(t.TempDir(), *shardCount, nil, "main"))
	newClient := func() *apiclient.Client {
		client, err := apiclient.NewFailover(c.ListAPIAddresses(), apiToken)
		require.NoError(t, err)
		return client
	}
	load, stop := &skewedLoad{t: t, keys: apitest.NewKeys(skewedKeyCount), startedAt: time.Now()}, make(chan struct{})
	var callers sync.WaitGroup
	stopLoad := sync.OnceFunc(func() {
		close(stop)
		callers.Wait()
	})
	defer stopLoad()
	for caller := range 18 {
		client := newClient()
		if caller < 6 {
			client, _ = apiclient.New(c.Members[caller%3].APIAddress, apiToken)
		}
		callers.Go(func() { load.runCaller(client, uint64(caller), stop) })
	}
	callers.Go(func() {
		result, err := failover.Run(t.Context(), failover.Options{Client: newClient(), Callers: 8, KeysPerCall: 100, KeysPerSecond: 500, ProbesAllKeys: true, Records: records}, stop)
		t.Logf("new keys: %+v", result)
		assert.NoError(t, err)
		assert.Empty(t, result.Violations)
		assert.Zero(t, result.FailedCalls)
	})

	callers.Go(func() { runCatalogCaller(t, newClient(), stop) })

	faults, currentShardCount := strings.Split(*faultList, ","), *shardCount
	for index, fault := range slices.Repeat(faults, *roundCount) {
		// Each round starts at another member.
		first := index + index/len(faults)
		member, other, survivor, startedAt := c.Members[first%3], c.Members[(first+1)%3], c.Members[(first+2)%3], time.Now()
		var failoverTime time.Duration
		switch fault {
		case "drain":
			c.runCommand(0, "", "cluster", "drain", member.Address)
			fallthrough
		case "stop":
			require.True(t, member.Terminate(syscall.SIGTERM))
		case "kill":
			member.Terminate(os.Kill)
			failoverTime = c.waitForOwners(survivor, []*localcluster.Member{member}, startedAt)
		case "pause":
			require.NoError(t, member.Signal(syscall.SIGSTOP))
			failoverTime = c.waitForOwners(survivor, []*localcluster.Member{member}, startedAt)
			time.Sleep(2 * time.Second)
			require.NoError(t, member.Signal(syscall.SIGCONT))
		case "wipe-two":
			for _, lost := range []*localcluster.Member{member, other} {
				lost.Terminate(os.Kill)
				require.NoError(t, os.RemoveAll(lost.DataDirectory))
			}
			t.Logf("%s: owners after %v", fault, c.waitForOwners(survivor, []*localcluster.Member{member, other}, startedAt))
		case "bucket-outage":
			bucket.SetLink(localcluster.BucketLink{Latency: *bucketDelay, IsDown: true})
			time.Sleep(16 * time.Second)
			bucket.SetLink(localcluster.BucketLink{Latency: *bucketDelay})
		case "cut-off":
			restore := cutOff(t, member)
			failoverTime = c.waitForOwners(survivor, []*localcluster.Member{member}, startedAt)
			restore()
		case "kill-in-move":
			require.NoError(t, newClient().DrainMember(t.Context(), member.Address))
			time.Sleep(rand.N(3 * time.Second))
			[]*localcluster.Member{member, other}[rand.N(2)].Terminate(os.Kill)
			if member.IsRunning() {
				require.True(t, member.Terminate(syscall.SIGTERM))
			}
		case "split":
			currentShardCount *= 2
			c.runCommand(0, "", "cluster", "split", fmt.Sprint("--shards=", currentShardCount))
		case "kill-in-split":
			currentShardCount *= 2
			_, err := newClient().SplitShards(t.Context(), currentShardCount)
			require.NoError(t, err)
			time.Sleep(rand.N(4 * time.Second))
			member.Terminate(os.Kill)
			time.Sleep(rand.N(20 * time.Second))
		default:
			t.Fatalf("unknown fault %q", fault)
		}
		for _, stopped := range c.Members {
			if !stopped.IsRunning() {
				require.NoError(t, c.Start(t.Context(), stopped))
			}
		}
		require.Len(t, c.waitUntilSettled().Shards, currentShardCount)
		longestWrite := load.findLongestWrite(startedAt)
		t.Logf("%s: failover %v, longest write %v, settled after %v", fault, failoverTime, longestWrite, time.Since(startedAt).Round(time.Second))
		assert.LessOrEqual(t, failoverTime, maxFailoverTime, fault)
		switch fault {
		case "stop", "drain":
			assert.LessOrEqual(t, longestWrite, maxMovePause, fault)
		case "split":
			assert.LessOrEqual(t, longestWrite, maxSplitPause, fault)
		}
	}
	stopLoad()
	load.check(newClient())
}
