//go:build browser

package httpapi

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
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

// waitForText waits until the element with the id is visible and its text matches the regular expression pattern.
func waitForText(tab context.Context, t *testing.T, id, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		actual, err := chromedp.Run(tab, chromedp.Evaluate[string](fmt.Sprintf(`(e => e.checkVisibility() ? e.textContent : "(hidden)")(document.getElementById(%q))`, id)))
		require.NoError(t, err)
		require.Regexp(t, pattern, actual, id)
	}, 30*time.Second, 20*time.Millisecond)
}

// changingNode is a node whose stats and regions the test replaces while the page polls.
type changingNode struct {
	*apitest.Node
	stats   atomic.Pointer[node.Stats]
	regions atomic.Pointer[[]node.RegionStats]
}

func newChangingNode(stats node.Stats, regions ...node.RegionStats) *changingNode {
	node := &changingNode{Node: &apitest.Node{}}
	node.stats.Store(&stats)
	node.regions.Store(&regions)
	return node
}

func (n *changingNode) Stats() node.Stats { return *n.stats.Load() }

func (n *changingNode) Regions() []node.RegionStats { return *n.regions.Load() }

// newOverloadedNode returns a node with 4,096 regions in the lower half of the keyspace and one in the upper half.
func newOverloadedNode() *apitest.Node {
	var regions []node.RegionStats
	for i := range 4096 {
		regions = append(regions, node.RegionStats{Prefix: fmt.Sprintf("%013b", i), Peers: 30, Keys: 1000, Coverage: 1, AgeSeconds: float64(i)})
	}
	regions[1].Overdue, regions[2].Coverage = true, 0.5
	return &apitest.Node{
		RegionStats: append(regions, node.RegionStats{Prefix: "1", Peers: 25, Coverage: 1}),
		BaseStats: node.Stats{
			Addrs: []string{markupAddress}, IntervalSeconds: 4096, CapacityKeys: -1, Datasets: 3, DeniedKeys: 1,
			BindingLimit: node.LimitBandwidth, CatchUpSeconds: 600, EstimatedCoverage: 0.999999,
			Backlog: node.BacklogStats{Records: 12_345},
			Sweep:   node.SweepStats{Position: 0.25 + 1.0/64, Regions: 4097, OverdueRegions: 1},
			Network: node.NetworkStats{Connections: 40, MaxConnections: 512, ChurnPerHour: 0.05},
		},
	}
}

func TestPageShowsStatsAndRegions(t *testing.T) {
	server := startServer(t, newOverloadedNode(), "")
	tab := openPage(t, server.URL)
	for id, expected := range map[string]string{
		"coverage":    "99.99%",
		"backlog":     "12,345",
		"connections": "40 / 512",
		"catalog":     "3 datasets, 1 denied key",
		"churn":       "5%",
		"addresses":   markupAddress,
	} {
		waitForText(tab, t, id, "^"+regexp.QuoteMeta(expected)+"$")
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
	waitForValue(tab, t, `regions.children[2].dispatchEvent(new PointerEvent("pointermove"))`, "true")
	waitForText(tab, t, "region-detail", "^Region 0000000000010 · 1,000 keys · 30 peers · coverage 50% ")
}

func TestPageMapFollowsKeyboard(t *testing.T) {
	tab := openPage(t, startServer(t, newOverloadedNode(), "").URL)
	require.NoError(t, chromedp.Do(tab, chromedp.WaitVisible("#verify"), chromedp.Focus("#verify")))
	for _, step := range []struct{ key, expectedPrefix string }{
		{kb.Tab, "0000000000000"},
		{kb.ArrowLeft, "0000000000000"},
		{kb.ArrowRight, "0000000000001, overdue"},
		{kb.ArrowDown, "0000100000001"},
		{kb.End, "1"},
		{kb.ArrowDown, "1"},
		{kb.ArrowLeft, "0111111111111"},
		{kb.ArrowUp, "0111011111111"},
		{kb.Home, "0000000000000"},
	} {
		require.NoError(t, chromedp.Do(tab, chromedp.KeyEvent(step.key)))
		waitForText(tab, t, "region-detail", "^Region "+step.expectedPrefix+" · ")
		waitForValue(tab, t, `map.ariaValueText.split(" · ")[0]`, "Region "+step.expectedPrefix)
	}
}

func TestPageRefreshesRegionDetails(t *testing.T) {
	announcer := newChangingNode(node.Stats{EstimatedCoverage: -1}, node.RegionStats{Keys: 5})
	tab := openPage(t, startServer(t, announcer, "").URL)
	waitForText(tab, t, "coverage", "^unknown$")
	require.NoError(t, chromedp.Do(tab, chromedp.Click("#map")))
	waitForText(tab, t, "region-detail", `whole keyspace\) .* coverage 0%`)
	announcer.regions.Store(&[]node.RegionStats{{Prefix: "0", Keys: 2, Coverage: 1}, {Prefix: "1", Keys: 3, Coverage: -1}})
	waitForText(tab, t, "region-detail", "^Region 0 .* coverage 100%")
	require.NoError(t, chromedp.Do(tab, chromedp.KeyEvent(kb.End)))
	waitForText(tab, t, "region-detail", "^Region 1 .* coverage unknown")
}

func TestPageLooksUpCID(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(1)
	tab := openPage(t, startServer(t, node, "").URL)
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#cid", " "+keys[0].B58String()+"\r")))
	waitForText(tab, t, "lookup-result", "^Not announced")
	node.UpdateKeys(keys, nil)
	waitForText(tab, t, "lookup-result", "^Announced: 1 holder ")
	require.NoError(t, chromedp.Do(tab, chromedp.Click("#verify")))
	waitForText(tab, t, "verify-result", "^Findable: 20 of the 20 closest peers")

	waitForValue(tab, t, `cid.value = ""`, "")
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#cid", "<b>?#%\r")))
	waitForText(tab, t, "lookup-result", `^The lookup failed. HTTP 400: .*<b>\?#%`)
	waitForText(tab, t, "verify-result", "^$")
}

// fixedStatusNode reports one status for every key.
type fixedStatusNode struct {
	*apitest.Node
	status node.KeyStatus
}

func (n fixedStatusNode) KeyStatus(context.Context, multihash.Multihash) (node.KeyStatus, error) {
	return n.status, nil
}

func TestPageExplainsKeysThatAreNotAnnounced(t *testing.T) {
	getTime := func(year int) time.Time { return time.Date(year, time.June, 15, 0, 0, 0, 0, time.UTC) }
	tab := openPage(t, "about:blank")
	for pattern, status := range map[string]node.KeyStatus{
		"^Denied at .*2031.* expires by .*2032":             {Denial: node.Denial{DeniedAt: getTime(2031), RecordsExpireAt: getTime(2032)}},
		`^Saved, and not findable yet: 0 holders\.$`:        {Saved: true},
		"^Saved, and not findable yet.* Expected by .*2031": {Saved: true, AnnounceAt: getTime(2031)},
	} {
		url := startServer(t, fixedStatusNode{&apitest.Node{}, status}, "").URL
		require.NoError(t, chromedp.Do(tab, chromedp.Navigate(url), chromedp.SendKeys("#cid", apitest.NewKeys(1)[0].B58String()+"\r")))
		waitForText(tab, t, "lookup-result", pattern)
	}
}

func TestPageAsksForToken(t *testing.T) {
	const token = "pässwörd-ключ"
	tab := openPage(t, startServer(t, newChangingNode(node.Stats{KeepingUp: true, Keys: 1}), token).URL)
	waitForText(tab, t, "banners", "Token required The node has an API token. Enter its read-only")
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#token", "first\r")))
	waitForText(tab, t, "banners", `The node rejected this token\.`)
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#token", "second\r")))
	waitForText(tab, t, "banners", `The node rejected this token \(attempt 2\)`)
	require.NoError(t, chromedp.Do(tab, chromedp.SendKeys("#token", token+"\r")))
	waitForText(tab, t, "banners", "Keeping up")
	waitForValue(tab, t, `token.checkVisibility()`, "false")
}
