// Package generator draws virtual-time scenarios from a seed, so that keysweep is tested on networks that nobody designed.
package generator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

// The resource that a scenario limits, named by its field in scenario.Nodes.
const (
	limitNone        = ""
	limitDials       = "max_dial_rate"
	limitConnections = "max_connections"
	limitBandwidth   = "max_bandwidth"
	limitLink        = "link_bandwidth"
)

// generator holds the draws on which several sections of one scenario depend.
type generator struct {
	random      *rand.Rand
	limit       string
	duration    time.Duration
	peerCount   int
	archiveKeys int
	// keyCount counts the new keys of all streams that have been drawn.
	keyCount     int
	hasSlowPeers bool
}

// Generate returns the scenario file of seed.
func Generate(seed uint64) ([]byte, error) {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0x67656e))}
	g.limit = drawOne(g, limitNone, limitNone, limitNone, limitDials, limitDials, limitConnections, limitBandwidth, limitLink)
	g.duration = g.drawDuration(48*time.Hour, 60*time.Hour)
	g.peerCount, g.archiveKeys = g.drawCount(30, 800), g.drawCount(300, 50_000)
	if g.drawBool(0.03) {
		g.peerCount = g.drawCount(4, 30)
	}
	content := fmt.Sprintf("description: Generated from seed %d\nmode: virtual\nseed: %[1]d\nduration: %v\n", seed, g.duration) +
		"oracle: {sample_keys: 600, snapshots_per_interval: 44, allow_exceptions: true}\n" + g.drawNetwork() +
		formatList("", "traffic", g.drawTraffic()) + formatList("", "events", g.drawEvents())
	if g.limit == limitNone {
		return []byte(content), nil
	}
	value, err := g.drawLimit(content)
	return fmt.Appendf(nil, "%snodes: {%s: %s}\n", content, g.limit, value), err
}

// drawLimit returns a value of g.limit near what the scenario file content needs.
func (g *generator) drawLimit(content string) (string, error) {
	s, err := scenario.Load(func(string) ([]byte, error) { return []byte(content), nil }, "generated", "nodes."+g.limit+"=1")
	if err != nil {
		return "", err
	}
	// At a limit of 1, the utilization is the needed amount.
	needed := utilization.ComputeSteady(s, 0, float64(g.keyCount))
	switch g.limit {
	case limitDials:
		const minDialsPerPeer = 3.5
		minRate := minDialsPerPeer * float64(g.peerCount) / (1 - s.Network.UndialableShare) / s.Interval.Seconds()
		return fmt.Sprintf("%.3g", g.drawLogUniform(minRate, 10*max(needed.Dials, 4*minRate))), nil
	case limitConnections:
		return fmt.Sprint(max(g.drawCount(1, 8), int(needed.Connections*g.drawLogUniform(0.3, 4)))), nil
	default:
		return fmt.Sprint(int(needed.Bytes * g.drawLogUniform(0.7, 30))), nil
	}
}

func formatList(indent, name string, items []string) string {
	if len(items) == 0 {
		return ""
	}
	start := "\n" + indent + "  - {"
	return indent + name + ":" + start + strings.Join(items, "}"+start) + "}\n"
}

func drawOne[T any](g *generator, options ...T) T { return options[g.random.IntN(len(options))] }

func (g *generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

func (g *generator) drawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, g.random.Float64())
}

func (g *generator) drawCount(low, high int) int {
	return int(math.Round(g.drawLogUniform(float64(low), float64(high))))
}

func (g *generator) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(g.drawLogUniform(float64(low), float64(high))).Round(min(low, time.Minute))
}
