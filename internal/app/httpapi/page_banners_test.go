//go:build browser

package httpapi

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

// listLowContrastText evaluates to the visible texts whose WCAG contrast ratio is under 4.5 in either colour scheme.
const listLowContrastText = `["light", "dark"].flatMap(scheme => {
	document.documentElement.style.colorScheme = scheme;
	const parseColor = text => text.match(/[\d.]+/g).map(Number);
	const getLuminance = color => [0.2126, 0.7152, 0.0722].reduce((sum, weight, i) =>
		sum + weight * (color[i] <= 10 ? color[i] / 3295 : ((color[i] / 255 + 0.055) / 1.055) ** 2.4), 0.05);
	const getBackground = e => (color => color[3] === 0 ? getBackground(e.parentElement) : color)(parseColor(getComputedStyle(e).backgroundColor));
	const getOpacity = e => e ? getComputedStyle(e).opacity * getOpacity(e.parentElement) : 1;
	return [...document.body.querySelectorAll("*")].filter(e => {
		if (!e.checkVisibility() || ![...e.childNodes].some(node => node.data?.trim())) return false;
		const background = getBackground(e), opacity = getOpacity(e);
		const text = parseColor(getComputedStyle(e).color).map((value, i) => opacity * value + (1 - opacity) * background[i]);
		return Math.abs(Math.log(getLuminance(text) / getLuminance(background))) < Math.log(4.5);
	}).map(e => scheme + ": " + e.textContent);
})`

// requireLegible checks the contrast of all text, and that the page does not scroll sideways.
func requireLegible(tab context.Context, t *testing.T) {
	t.Helper()
	waitForValue(tab, t, listLowContrastText, "")
	waitForValue(tab, t, `document.documentElement.scrollWidth - document.documentElement.clientWidth`, "0")
}

func openNarrowPage(t *testing.T, url string) context.Context {
	tab := openPage(t, url)
	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(320, 640)))
	return tab
}

// newLargeStats returns the stats of a healthy node, with the longest values of a real one.
func newLargeStats() node.Stats {
	return node.Stats{
		PeerID: "12D3KooW" + strings.Repeat("m", 44), KeepingUp: true, Keys: 9_999_999, CapacityKeys: -1, EstimatedCoverage: 0.9999,
		Addrs:     []string{"/ip4/192.0.2.1/udp/4001/quic-v1/webtransport/certhash/" + strings.Repeat("u", 47)},
		Backlog:   node.BacklogStats{Records: 9_999_999},
		Retrieval: &node.RetrievalStats{},
		Network:   node.NetworkStats{Connections: 10_000, MaxConnections: 10_000, MaxConnectionsSource: "config", RecordsPerSecond: 7_900_000},
	}
}

// limitBanners has a pattern of the cause and the remedy for each key of LIMITS in banners.js.
var limitBanners = map[node.Limit]string{
	node.LimitOffline:      "No peer answers. Check --bootstrap",
	node.LimitAddress:      "no address to announce. Set --announce-addr",
	node.LimitDisk:         "The disk is full.* Free space",
	node.LimitBandwidth:    "too low. Raise --max-bandwidth",
	node.LimitDialRate:     "wait for dials. Raise --max-dial-rate",
	node.LimitConnections:  "wait for connections. Raise --max-connections",
	node.LimitThroughput:   "too slow. Check the use of the CPU",
	node.LimitMissingShard: "A shard of the cluster has no reachable owner",
	node.LimitStandby:      "does not hold its bucket's lease",
	node.LimitStale:        "is stale, and announces nothing",
	node.LimitUnverified:   "is the current one. Check --bootstrap",
	"first-sync":           "until its first sync .* read Last sync",
	"unsaved-keys":         "wait for a sync. Run ipfs routing reprovide",
	node.LimitPeerRecords:  "as many records .* --select entities",
	node.LimitRecordLoss:   "Peers drop records .* Set --record-ttl",
}

type bannerCase struct {
	editStats func(*node.Stats)
	pattern   string
}

// noticeBanners has a case for each key of NOTICES in banners.js.
var noticeBanners = map[string]bannerCase{
	"damage": {
		func(s *node.Stats) { s.Damage = []node.Damage{{Positions: "00-ff", Cause: markupAddress}, {}} },
		"Keystore damaged .* 2 ranges, starting with 00-ff: " + markupAddress + ". Run keysweep sync",
	},
	"connection-cap": {
		func(s *node.Stats) { s.Network.MaxConnectionsSource = "host-resource-manager" },
		"Connection cap lowered .* 10,000 connections. Raise .* resource manager",
	},
	"bucket": {func(s *node.Stats) { s.Replication = &node.ReplicationStats{Error: "get " + markupAddress} }, "Bucket unavailable Get " + markupAddress},
	"cluster-bucket": {
		func(s *node.Stats) { s.Cluster = &node.ClusterStats{BucketError: "get " + markupAddress} },
		"Bucket unavailable Get " + markupAddress + ". The cluster announces 0 shards .* force-announce",
	},
	"cluster-member": {func(s *node.Stats) { s.Cluster = &node.ClusterStats{FailingCopies: 1} }, "A member fails .* Check the network and the disk"},
	"stale":          {func(s *node.Stats) { s.Stale = &node.Staleness{Message: "run " + markupAddress} }, "Stale Run " + markupAddress},
	"retrieval": {
		func(s *node.Stats) {
			s.Retrieval = &node.RetrievalStats{Warnings: []node.RetrievalWarning{{Message: "first"}, {Message: "second"}}}
		},
		`Not retrievable First\.\s*Not retrievable Second\.`,
	},
	"hash-mismatch": {
		func(s *node.Stats) {
			s.Retrieval = &node.RetrievalStats{Bitswap: &node.BitswapStats{HashMismatches: 1}}
		},
		"Corrupt blocks .* 1 block with the wrong hash. Run keysweep verify --fetch",
	},
	"unroutable": {func(s *node.Stats) { s.Network.UnroutablePeers = 3 }, "Peers without a route .* 3 peers. Give the machine"},
	"empty":      {func(s *node.Stats) { s.Keys = 0 }, "No keys .* Run keysweep provide"},
	"sync": {
		func(s *node.Stats) {
			s.Sync = node.SyncStats{Phase: "adding", PhaseProgress: 0.4, ListedKeys: 1500}
		},
		"Sync running 1,500 keys read; adding, 40% done",
	},
}

func newLimitCase(limit node.Limit, editStats func(*node.Stats), pattern string) bannerCase {
	return bannerCase{func(s *node.Stats) {
		s.KeepingUp, s.BindingLimit = false, limit
		editStats(s)
	}, "^\\s*Not keeping up .*" + pattern}
}

func listBannerCases() map[string]bannerCase {
	cases := map[string]bannerCase{
		"keeping up":      {func(s *node.Stats) { s.CatchUpSeconds = -1 }, `^\s*Keeping up [^.]*\.\s*$`},
		"catching up":     newLimitCase(node.LimitBandwidth, func(s *node.Stats) { s.CatchUpSeconds = 600 }, "Catches up in 10 min"),
		"not catching up": newLimitCase(node.LimitBandwidth, func(s *node.Stats) { s.CatchUpSeconds = -1 }, "The node is not catching up"),
		"over capacity":   newLimitCase(node.LimitBandwidth, func(s *node.Stats) { s.CapacityKeys, s.CatchUpSeconds = 5, 600 }, "capacity of 5 keys. Raise"),
		"open files": newLimitCase(node.LimitConnections, func(s *node.Stats) { s.Network.MaxConnectionsSource = "open-files" },
			"wait for connections. Raise the open-file limit"),
		"Kubo damage": {func(s *node.Stats) { s.Retrieval, s.Damage = nil, make([]node.Damage, 1) }, "Keystore damaged .* Run ipfs routing reprovide"},
		"standby role": {func(s *node.Stats) {
			s.KeepingUp, s.BindingLimit, s.Replication = false, node.LimitStandby, &node.ReplicationStats{Role: "restoring", LagSeconds: 3}
		}, "Not the owner .* role is restoring, and it is 3 s behind. Call the owner"},
		"unknown limit": newLimitCase("future", func(*node.Stats) {}, "The binding limit is future. Run keysweep stats"),
	}
	for limit, pattern := range limitBanners {
		cases["limit "+string(limit)] = newLimitCase(limit, func(*node.Stats) {}, pattern)
	}
	for limit, pattern := range map[node.Limit]string{
		node.LimitOffline: "ipfs swarm peers", node.LimitAddress: "Addresses.Announce", node.LimitBandwidth: "Config.MaxBandwidth",
		node.LimitDialRate: "Config.MaxDialRate", node.LimitConnections: "Config.MaxConnections", node.LimitRecordLoss: "Provide.DHT.Interval",
		node.LimitPeerRecords: "Config.MaxRecordsPerPeer",
	} {
		cases["Kubo "+string(limit)] = newLimitCase(limit, func(s *node.Stats) { s.Retrieval = nil }, pattern)
	}
	maps.Copy(cases, noticeBanners)
	return cases
}

func requireExportedKeys[K ~string, V any](tab context.Context, t *testing.T, name string, expected map[K]V) {
	expression := fmt.Sprintf(`import("./page/banners.js").then(module => Object.keys(module.%s))`, name)
	keys, err := chromedp.Run(tab, chromedp.Evaluate[[]K](expression, chromedp.EvalAwaitPromise))
	require.NoError(t, err)
	require.ElementsMatch(t, keys, slices.Collect(maps.Keys(expected)), "every key of %s needs a case", name)
}

func TestPageShowsEveryBanner(t *testing.T) {
	announcer := newChangingNode(newLargeStats())
	url := startServer(t, announcer, "").URL
	tab := openNarrowPage(t, url)
	requireExportedKeys(tab, t, "LIMITS", limitBanners)
	requireExportedKeys(tab, t, "NOTICES", noticeBanners)
	for name, testCase := range listBannerCases() {
		t.Run(name, func(t *testing.T) {
			stats := newLargeStats()
			testCase.editStats(&stats)
			announcer.stats.Store(&stats)
			require.NoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
			waitForText(tab, t, "banners", testCase.pattern)
			waitForValue(tab, t, `dashboard.checkVisibility()`, strconv.FormatBool(stats.BindingLimit != node.LimitStandby))
			requireLegible(tab, t)
		})
	}
}

func TestPageExplainsFailuresAndRecovers(t *testing.T) {
	stats := newLargeStats()
	stats.Network.UnroutablePeers = 1
	nodeHandler := NewHandler(newChangingNode(stats), Config{Logger: slog.New(slog.DiscardHandler)})
	var currentHandler atomic.Value
	currentHandler.Store(http.HandlerFunc(nodeHandler.ServeHTTP))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { currentHandler.Load().(http.HandlerFunc)(w, r) }))
	t.Cleanup(server.Close)
	tab := openNarrowPage(t, server.URL)
	waitForText(tab, t, "banners", "Keeping up")

	for pattern, handler := range map[string]http.HandlerFunc{
		"Node unreachable The connection to the node failed. Check that the node runs": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"Node unreachable The node did not answer within 10 s":                         func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"Node unreachable The response is HTTP 502 without JSON":                       func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		"Token required": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "{}", http.StatusUnauthorized) },
	} {
		currentHandler.Store(handler)
		waitForText(tab, t, "banners", pattern)
		waitForValue(tab, t, `banners.children.length`, "1")
		waitForText(tab, t, "data-age", `^The figures below are [1-9]\d* (s|min) old`)
		requireLegible(tab, t)
	}
	currentHandler.Store(http.HandlerFunc(nodeHandler.ServeHTTP))
	waitForText(tab, t, "banners", "(?s)Keeping up .*Peers without a route")
	waitForText(tab, t, "data-age", `^\(hidden\)$`)
}
