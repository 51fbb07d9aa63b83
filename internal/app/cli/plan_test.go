package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/sizing"
	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/node"
)

const planGatewayAddr = "/dns4/gateway.example.org/tcp/443/tls/http"

func runPlan(t *testing.T, flags string) commandResult {
	return runCommand(t, "", strings.Fields("plan "+flags)...)
}

func computePlan(t *testing.T, flags string) (plan sizing.Plan) {
	result := runPlan(t, "--json "+flags)
	requireResult(t, result, 0)
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &plan))
	return plan
}

func TestPlanAgreesWithRunningNode(t *testing.T) {
	startHost := func(options ...libp2p.Option) host.Host {
		h, err := libp2p.New(append(options, libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))...)
		require.NoError(t, err)
		t.Cleanup(func() { h.Close() })
		return h
	}
	server, err := dht.New(startHost(), dht.Mode(dht.ModeServer))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	addrs := []string{planGatewayAddr, "/ip4/127.0.0.1/tcp/4001"}
	config := node.DefaultConfig()
	config.DataDir, config.Bootstrap, config.MaxBandwidth = t.TempDir(), []peer.AddrInfo{*host.InfoFromHost(server.Host())}, 1_000_000
	config.AnnounceAddrs, err = parseMultiaddrs(addrs)
	require.NoError(t, err)
	// The daemon's host names the gateway in identify too.
	addAliases := libp2p.AddrsFactory(func(own []multiaddr.Multiaddr) []multiaddr.Multiaddr {
		return append(httpaddr.ListAliases(config.AnnounceAddrs), own...)
	})
	announcer, err := node.Open(config, node.Options{Host: startHost(addAliases)})
	require.NoError(t, err)
	defer announcer.Close()
	require.Eventually(t, func() bool { return announcer.Stats().Network.LivePeers == 1 }, time.Minute, 10*time.Millisecond)

	plan := computePlan(t, "--keys 1 --peers 1 --churn 0 --max-bandwidth 1MB --announce-addr "+strings.Join(addrs, ","))
	require.InEpsilon(t, announcer.Stats().CapacityKeys, plan.CapacityKeys, 0.01)
}

// The expected values are those of docs/scale.md, per 22 hours.
func TestPlanAgreesWithTheSimulator(t *testing.T) {
	for flags, expected := range map[string]struct{ recordsPerKey, dialsPerPeer float64 }{
		"":                            {38.9, 56},
		"--interval 44h":              {30, 56},
		"--holders 19":                {34.1, 147},
		"--holders 19 --interval 44h": {25.5, 146},
	} {
		plan, periodCount := computePlan(t, "--keys 900M --peers 60k "+flags), 1+float64(strings.Count(flags, "44h"))
		require.InEpsilon(t, expected.recordsPerKey, plan.RecordsPerKey/periodCount, 0.1, flags)
		require.InEpsilon(t, expected.dialsPerPeer, plan.VisitsPerPeer/periodCount, 0.1, flags)
	}
	// In virtual/capacity-on-a-link, a node measures a capacity of 99,700 keys on 4,861 bytes/s.
	require.InEpsilon(t, 99_700*125e6/4861, computePlan(t, "--keys 1 --peers 60k --max-bandwidth 1Gbit").CapacityKeys, 0.1)
}

// The expected values are the hours until the keys of scenarios/first-announcement.yaml have their holders, on links in the same proportion.
func TestPlannedFirstAnnouncementAgreesWithTheSimulator(t *testing.T) {
	for bandwidth, expectedHours := range map[string]float64{"700Mbit": 6.6, "450Mbit": 11.8, "378Mbit": 14.5} {
		plan := computePlan(t, "--keys 900M --peers 60k --max-bandwidth "+bandwidth)
		require.InEpsilon(t, expectedHours, plan.FirstAnnouncementSeconds/3600, 0.1, bandwidth)
	}
}

func TestPlanRecommendsBandwidthJustUnderAlert(t *testing.T) {
	for _, flags := range []string{"--keys 1M", "--keys 900M --churn 0", "--keys 12.6G --nodes 14 --peers 60k", "--keys 5M --peers 30 --churn 20%", "--keys 1G --interval 44h"} {
		recommendation := regexp.MustCompile(`--max-bandwidth \S+`).FindString(runPlan(t, flags).stdout)
		plan := computePlan(t, flags+" "+recommendation)
		require.Equal(t, plan.RecommendedBandwidth, plan.MaxBandwidth, flags)
		require.InDelta(t, 0.72, float64(plan.Keys)/float64(plan.CapacityKeys), 0.04, flags)
	}
}

func TestPlanDividesWorkAmongNodes(t *testing.T) {
	node, fleet := computePlan(t, "--keys 900M --peers 60k"), computePlan(t, "--keys 12.6G --nodes 14 --peers 60k")
	require.Equal(t, node.RecommendedBandwidth, fleet.RecommendedBandwidth)
	require.InEpsilon(t, 315_000, node.PeerRecords, 1e-9)
	require.InEpsilon(t, 14*node.PeerRecordRate, fleet.PeerRecordRate, 1e-9)
	// Sweep and repair of the keys that are already out slow the load down.
	minSeconds := 900e6 * 21 * float64(node.RecordSize) / float64(node.MaxBandwidth)
	require.InDelta(t, 1.5, node.FirstAnnouncementSeconds/minSeconds, 0.4)
	require.Greater(t, computePlan(t, "--keys 900M --ingest 40000").MaxIngestRate, 40_000.0)
}

func TestPlanOfAClusterKeepsRoomForALostMember(t *testing.T) {
	const flags = " --peers 60k --max-bandwidth 1Gbit"
	single, cluster := computePlan(t, "--keys 1G"+flags), computePlan(t, "--keys 3.2G --members 3"+flags)
	require.Equal(t, []int{16, 6, 8}, []int{cluster.Cluster.Shards, cluster.Cluster.ShardsPerMember, cluster.Cluster.ShardsAfterLoss})
	require.EqualValues(t, 1.2e9, cluster.Keys)
	require.InEpsilon(t, 2*single.CapacityKeys, cluster.Cluster.CapacityKeys, 0.01)
	require.InEpsilon(t, single.NeededDialRate*6/16, cluster.NeededDialRate, 0.01)
	require.InEpsilon(t, 3.2*float64(single.DiskBytes), cluster.DiskBytes, 0.01, "a member follows as many keys as it owns")
	requireResult(t, runPlan(t, "--keys 6G --members 3"+flags), exitCheckFailed, "add --members")

	// A busy shard commits 13 million times in 30 days.
	busy := computePlan(t, "--keys 3.2G --members 3 --ingest 1000"+flags)
	require.InEpsilon(t, 16*12.96e6, busy.Cluster.MonthlyBucketWrites-cluster.Cluster.MonthlyBucketWrites, 0.01)
	require.InDelta(t, 16*(64.8+25.9), busy.Cluster.MonthlyBucketDollars-cluster.Cluster.MonthlyBucketDollars, 2)
}

func TestPlanWarnsIfReducedHoldersGainNothing(t *testing.T) {
	require.Equal(t, 19, computePlan(t, "--keys 900M --peers 60k --holders 19").Holders)
	requireResult(t, runPlan(t, "--keys 900M --peers 200k --holders 19"), 0, "21 holders", "--holders 19 has no effect")
	requireResult(t, runPlan(t, "--keys 1M --holders 19"), 0, "19 holders", "more bytes of handshakes")
}

func TestPlanReportsWhatDoesNotFit(t *testing.T) {
	requireResult(t, runPlan(t, "--keys 900M --max-bandwidth 100Mbit"), exitCheckFailed, "never completes", "keys exceed the capacity")
	requireResult(t, runPlan(t, "--keys 1M --ingest 40000 --max-bandwidth 100Mbit"), exitCheckFailed, "--ingest exceeds")
	requireResult(t, runPlan(t, "--keys 1M --peers 60k --max-dial-rate 10"), 0, "repair lags")
	capacityKeys := computePlan(t, "--keys 1 --max-bandwidth 1Gbit").CapacityKeys
	requireResult(t, runPlan(t, fmt.Sprint("--max-bandwidth 1Gbit --keys ", capacityKeys)), 0, "100% used", "KeysweepNearCapacity")
}

func TestPlanRefusesInvalidFlags(t *testing.T) {
	for flags, expected := range map[string]string{
		"":                                "--keys is required",
		"--keys 900m":                     "such as 5000, 60k, 900M",
		"--keys 1.5":                      "whole number",
		"--keys 1 --nodes 0":              "for --nodes",
		"--keys 1 --holders 20":           "--holders is 20",
		"--keys 1 --shards 4":             "--shards needs --members",
		"--keys 1 --members 2 --shards 6": "--shards is 6",
		"--keys 1 --members 2 --nodes 2":  "exclude each other",
		"--keys 1 --churn 0.05":           "percentage",
		"--keys 1 --churn NaN%":           "percentage",
		"--keys 1 --interval 0s":          "--interval is 0s",
		"--keys 1 --interval 47h":         "--record-ttl is 48h",
		"--keys 1 --ingest -1":            "--ingest is -1",
		"--keys 1 --max-dial-rate 0":      "--max-dial-rate is 0",
		"--keys 1 --max-bandwidth -1":     "--max-bandwidth is -1",
		"--keys 1 --announce-addr=":       "--announce-addr is empty",
		"--keys 1 --announce-addr http":   "--announce-addr:",
	} {
		requireResult(t, runPlan(t, flags), exitUsage, expected)
	}
}

func TestSizingTableStaysUnderAlert(t *testing.T) {
	page, err := os.ReadFile("../../../docs/operations.md")
	require.NoError(t, err)
	rows := regexp.MustCompile("(?m)^\\| ([0-9.]+[MG]) \\|[^|]+\\| `(\\S+bit)` ").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		plan := computePlan(t, "--announce-addr "+planGatewayAddr+" --keys "+row[1]+" --max-bandwidth "+row[2])
		require.Less(t, float64(plan.Keys)/float64(plan.CapacityKeys), sizing.AlertShare, row[0])
	}
}
