package cli

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func TestStatusReportsSavedAndUnsavedKeys(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(2)
	node.UpdateKeys(keys[:1], nil)
	serveFakeNode(t, node)
	saved, unsaved := keys[0].B58String(), keys[1].B58String()
	requireResult(t, runCommand(t, "", "status", saved), 0, saved+": saved, findable, 1 holder", "0110", "next slot", "test-holder")
	requireResult(t, runCommand(t, "", "status", saved, unsaved), exitCheckFailed, unsaved+": not saved")
	requireResult(t, runCommand(t, "", "status", "--json", saved), 0, `{"cid":"`+saved+`","saved":true`)
}

func TestVerifyReportsCoverage(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(263)
	serveFakeNode(t, node)
	requireResult(t, runCommand(t, "", "verify"), exitFailure, "no keys to verify")
	node.UpdateKeys(keys[:81], nil)
	requireResult(t, runCommand(t, "", "verify", "--sample=20"), 0,
		"20 of 20 keys findable: coverage 100% (95% confidence interval 83.88% to 100%)")
	requireResult(t, runCommand(t, "", "verify", keys[99].B58String()), exitCheckFailed, "not findable: "+keyinput.FormatKey(keys[99]))

	result := runCommand(t, apitest.FormatLines(keys), "verify", "--json", "-")
	requireResult(t, result, exitCheckFailed, "182 keys not findable")
	var report verifyReport
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &report))
	require.InDeltaSlice(t, []float64{0.2553, 0.3662}, report.ConfidenceInterval[:], 0.0001)
	require.InDelta(t, 20*81/263.0, report.MeanHolders, 1e-9)
	require.Zero(t, report.MinHolders)
	require.Len(t, report.Failures, 182)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[81:93]), "verify", "-"), exitCheckFailed, "not findable: 2 more")
}

func TestVerifyWarnsAboutIgnoredStandardInput(t *testing.T) {
	node := &apitest.Node{}
	node.UpdateKeys(apitest.NewKeys(1), nil)
	serveFakeNode(t, node)
	for path, expectsWarning := range map[string]bool{writeFile(t, "cids.txt", "bafkqaaa\n"): true, os.DevNull: false} {
		stdin, err := os.Open(path)
		require.NoError(t, err)
		result := runWithStreams(t.Context(), stdin, io.Discard, "verify")
		require.NoError(t, stdin.Close())
		requireResult(t, result, 0)
		require.Equal(t, expectsWarning, strings.Contains(result.stderr, "standard input is ignored"), path)
	}
}

func TestFirstLineOfStatsIsTheVerdict(t *testing.T) {
	for expected, stats := range map[string]node.Stats{
		"keeping up": {KeepingUp: true},
		"not keeping up: limited by --max-dial-rate; catches up in 1m30s": {
			BindingLimit: node.LimitDialRate, CatchUpSeconds: 90, CapacityKeys: -1,
		},
		"not keeping up: offline, no peer answers (check --bootstrap and --protocol); not catching up": {
			BindingLimit: node.LimitOffline, CatchUpSeconds: -1, CapacityKeys: -1,
		},
		"not keeping up: servers expire records before --record-ttl (lower it, and --interval, to the network's TTL)": {BindingLimit: node.LimitRecordLoss, CapacityKeys: -1},
		`not keeping up: the disk has lost data (run "keysweep sync" with the complete list of keys)`: {
			BindingLimit: node.LimitDisk, Damage: []node.Damage{{}}, CapacityKeys: -1,
		},
		"not keeping up: connections are limited by the open-file limit (raise ulimit -n)": {
			BindingLimit: node.LimitConnections, Network: node.NetworkStats{MaxConnectionsSource: "open-files"}, CapacityKeys: -1,
		},
		"not keeping up: limited by --max-bandwidth; cannot catch up, because the capacity is 5 keys": {
			BindingLimit: node.LimitBandwidth, CatchUpSeconds: 90, CapacityKeys: 5,
		},
	} {
		announcer := &apitest.Node{BaseStats: stats}
		announcer.UpdateKeys(apitest.NewKeys(10), nil)
		serveFakeNode(t, announcer)
		result := runCommand(t, "", "stats")
		requireResult(t, result, 0, "10 saved")
		require.Equal(t, expected, strings.Split(result.stdout, "\n")[0])
	}
}

func TestStatsReportsEveryNodeIfOneIsUnavailable(t *testing.T) {
	healthy, stopped := serveFakeNode(t, &apitest.Node{BaseStats: node.Stats{KeepingUp: true}}), serveFakeNode(t, &apitest.Node{})
	stopped.Close()
	requireResult(t, runCommand(t, "", "stats", stopped.URL, healthy.URL), exitUnavailable,
		"1 of 2 nodes keeping up; "+stopped.URL+" is unavailable", "\n"+healthy.URL)
	requireResult(t, runCommand(t, "", "stats", "--json", "--api", stopped.URL, "--api", healthy.URL), exitUnavailable,
		`{"node":"`+stopped.URL+`","error":`, `"keeping_up":true`)
}

func TestStatsWatchOutlivesTheNode(t *testing.T) {
	server := serveFakeNode(t, &apitest.Node{})
	ctx, interrupt := context.WithCancel(t.Context())
	output, outputWriter := io.Pipe()
	result := make(chan commandResult)
	go func() { result <- runWithStreams(ctx, nil, outputWriter, "stats", "--watch", "--json") }()
	var report nodeReport
	decoder := json.NewDecoder(output)
	require.NoError(t, decoder.Decode(&report))
	require.Empty(t, report.Error)
	server.Close()
	for report.Error == "" {
		require.NoError(t, decoder.Decode(&report))
	}
	interrupt()
	go func() { _, _ = io.Copy(io.Discard, output) }()
	requireResult(t, <-result, 0)
	require.NoError(t, output.Close())
}

func TestStatsShowsUnknownCoverage(t *testing.T) {
	serveFakeNode(t, &apitest.Node{BaseStats: node.Stats{EstimatedCoverage: -1}})
	requireResult(t, runCommand(t, "", "stats"), 0, " unknown\n")
}

func TestStatsFlagsNodesThatSharePeerID(t *testing.T) {
	var urls []string
	for index, peerID := range []string{"shared", "other", "shared"} {
		urls = append(urls, serveFakeNode(t, &apitest.Node{BaseStats: node.Stats{PeerID: peerID, StartedAt: time.Unix(int64(index), 0)}}).URL)
	}
	requireResult(t, runCommand(t, "", "stats", urls[0], urls[1], urls[2]), 0, "warning: "+urls[0]+" and "+urls[2]+" share the peer ID shared")
	requireResult(t, runCommand(t, "", "stats", "--json", urls[0], urls[2]), 0, `"shares_peer_id_with":["`+urls[2]+`"]`)
	require.NotContains(t, runCommand(t, "", "stats", urls[0], urls[1], urls[0]).stdout, "warning")
}

func TestStatusOfQueuedKeyGivesExpectedTime(t *testing.T) {
	report := keyReport{KeyStatus: node.KeyStatus{Saved: true}}
	require.Contains(t, report.String(), "expected   unknown")
	report.AnnounceAt = time.Now().Add(330 * time.Second)
	require.Regexp(t, `expected   .* minutes from now`, report.String())
}
