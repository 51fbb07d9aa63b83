package generator

import (
	"fmt"
	"time"
)

func (g *generator) drawNetwork() string {
	maxRTT := 300 * time.Millisecond
	if g.limit == limitConnections {
		maxRTT = 600 * time.Millisecond
	}
	rtt := g.drawDuration(20*time.Millisecond, maxRTT)
	var classes []string
	for range g.random.IntN(4) {
		classes = append(classes, g.drawClass(rtt))
	}
	return fmt.Sprintf("network:\n  peers: %d\n  churn: %g\n  undialable_share: %g\n  refusing_share: %g\n  batch_share: %g\n  rtt: {median: %v, sigma: 0.5}\n",
		g.peerCount, g.drawChurn(), drawOne(g, 0, 0.05, 0.1, 0.1, 0.25), drawOne(g, 0, 0.33, 1), drawOne(g, 0, 0, 0, 0, 0, 0, 0, 0.3), rtt) +
		formatList("  ", "classes", classes)
}

func (g *generator) drawChurn() float64 { return drawOne(g, 0, 0, 0.005, 0.02, 0.035, 0.05, 0.05) }

// drawClass returns a class of at most a third of the peers.
func (g *generator) drawClass(medianRTT time.Duration) string {
	share, faultyShare := g.drawLogUniform(0.03, 0.33), g.drawLogUniform(0.01, 0.08)
	switch g.random.IntN(10) {
	case 0:
		// A peer counts as live, so its handshake must fit in the dial timeout.
		return fmt.Sprintf("share: %.2f, slowdown: %.1f", share, min(10, time.Second.Seconds()/medianRTT.Seconds()))
	case 1, 2:
		g.hasSlowPeers = true
		recordsPerPeer := float64(g.archiveKeys) * min(1, 21/float64(g.peerCount))
		return fmt.Sprintf("share: %.2f, record_rate: %.1f", share, max(1, recordsPerPeer/g.drawLogUniform(10, 1800)))
	case 3:
		return fmt.Sprintf("share: %.2f, record_rate: %d, resets_streams: true", faultyShare, g.drawCount(200, 5000))
	case 4, 5:
		// The class adds at most 8% hourly churn.
		uptime := g.drawDuration(time.Hour, 12*time.Hour)
		return fmt.Sprintf("share: %.2f, uptime: %v, downtime: %v, loses_records: %t",
			min(share, 0.08*uptime.Hours()), uptime, g.drawDuration(5*time.Minute, 6*time.Hour), g.drawBool(0.5))
	case 6:
		return fmt.Sprintf("share: %.2f, prefix: %q", share, g.drawPrefix(2, 6))
	case 7:
		return fmt.Sprintf("share: %.2f, %s", share, drawOne(g, "trim_after: 20s", "trim_after: 2m", "connection_rate: 0.1"))
	default:
		return fmt.Sprintf("share: %.2f, %s", faultyShare, drawOne(g, "discards: true", "discard_share: 0.5", "never_reads: true", "false_routing: true"))
	}
}

func (g *generator) drawPrefix(minLength, maxLength int) string {
	return fmt.Sprintf("%064b", g.random.Uint64())[:g.drawCount(minLength, maxLength)]
}
