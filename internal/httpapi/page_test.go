//go:build browser

package httpapi

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/apitest"
)

const markupAddress = `/dns4/<img id="injected">/tcp/1`

// openPage loads url in headless Chromium and returns the context of its tab.
func openPage(t *testing.T, url string) context.Context {
	path, err := exec.LookPath("chromium")
	require.NoError(t, err)
	// Without UserDataDir, chromedp creates a temporary profile.
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(path), chromedp.WindowSize(1280, 1100), chromedp.Flag("no-sandbox", os.Geteuid() == 0)}
	for _, name := range []string{
		"headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking", "disable-component-update", "disable-sync",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	tab, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
	return tab
}

// waitForValue waits until the JavaScript expression, converted to a string, equals expected.
func waitForValue(tab context.Context, t *testing.T, expression, expected string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		actual, err := chromedp.Run(tab, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(t, err)
		require.Equal(t, expected, actual, expression)
	}, 30*time.Second, 20*time.Millisecond)
}

func waitForText(tab context.Context, t *testing.T, id, expected string) {
	t.Helper()
	waitForValue(tab, t, fmt.Sprintf("(e => e.checkVisibility() && e.textContent)(document.getElementById(%q))", id), expected)
}

// newOverloadedNode returns a node with 4,096 regions in the lower half of the keyspace and one in the upper half.
func newOverloadedNode() *apitest.Node {
	var regions []keysweep.RegionStats
	for i := range 4096 {
		regions = append(regions, keysweep.RegionStats{Prefix: fmt.Sprintf("%013b", i), Peers: 30, Keys: 1000, Coverage: 1, AgeSeconds: float64(i)})
	}
	regions[1].Overdue, regions[2].Coverage = true, 0.5
	return &apitest.Node{
		RegionStats: append(regions, keysweep.RegionStats{Prefix: "1", Peers: 25, Coverage: 1}),
		BaseStats: keysweep.Stats{
			Addrs: []string{markupAddress}, IntervalSeconds: 4096, CapacityKeys: -1,
			BindingLimit: keysweep.LimitBandwidth, CatchUpSeconds: 600, EstimatedCoverage: 0.999999,
			Backlog: keysweep.BacklogStats{Records: 12_345},
			Sweep:   keysweep.SweepStats{Position: 0.25 + 1.0/64, Regions: 4097, OverdueRegions: 1},
			Network: keysweep.NetworkStats{Connections: 40, MaxConnections: 512, ChurnPerHour: 0.05},
		},
	}
}

func TestPageShowsStatsAndRegions(t *testing.T) {
	server := startServer(t, newOverloadedNode(), "")
	tab := openPage(t, server.URL)
	for id, expected := range map[string]string{
		"verdict-title":  "Not keeping up",
		"verdict-detail": "Limited by --max-bandwidth. Catches up in 10 min.",
		"coverage":       "99.99%",
		"backlog":        "12,345",
		"connections":    "40 / 512",
		"churn":          "5%",
		"addresses":      markupAddress,
	} {
		waitForText(tab, t, id, expected)
	}
	for expression, expected := range map[string]string{
		`[0, 1, 2, 4096].map(i => regions.children[i].dataset.state)`:                                  "findable,overdue,partial,empty",
		`new Set([0, 1, 2, 4095, 4096].map(i => getComputedStyle(regions.children[i]).fill)).size`:     "5",
		`["x", "y", "width", "height"].map(name => regions.lastChild.getAttribute(name))`:              "0%,50%,100%,50%",
		`["x", "y"].map(name => cursor.getAttribute(name))`:                                            "50%,25%",
		`[...new Set(performance.getEntriesByType("resource").map(({name}) => new URL(name).origin))]`: server.URL,
	} {
		waitForValue(tab, t, expression, expected)
	}
	waitForValue(tab, t, `regions.children[2].dispatchEvent(new PointerEvent("pointerenter"))`, "true")
	waitForValue(tab, t, `document.getElementById("region-detail").textContent.split(" · ", 4)`, "Region 0000000000010,1,000 keys,30 peers,50% findable")

	server.Close()
	waitForText(tab, t, "verdict-title", "Node unreachable")
}

func TestPageAsksForToken(t *testing.T) {
	tab := openPage(t, startServer(t, &apitest.Node{BaseStats: keysweep.Stats{KeepingUp: true}}, "secret").URL)
	waitForText(tab, t, "verdict-title", "Token required")
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#token", "sec\r")))
	waitForText(tab, t, "verdict-detail", "The node rejected this token.")
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#token", "ret\r")))
	waitForText(tab, t, "verdict-title", "Keeping up")
	waitForValue(tab, t, `token.checkVisibility()`, "false")
}
