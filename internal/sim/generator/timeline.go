package generator

import (
	"fmt"
	"time"
)

// drawTraffic returns only open-loop streams, because a bulk load that the node rightly refuses would never finish.
func (g *generator) drawTraffic() []string {
	g.keyCount = g.archiveKeys
	streams := []string{fmt.Sprintf("name: archive, keys: %d, duration: %v, batch_sizes: [%d]", g.archiveKeys, g.drawDuration(time.Second, 4*time.Hour), g.archiveKeys/20)}
	addKeys := func(name string, keyCount int, fields string) {
		g.keyCount += keyCount
		if g.drawBool(0.2) {
			fields += fmt.Sprintf(", prefix: %q", g.drawPrefix(2, 6))
		}
		streams = append(streams, fmt.Sprintf("name: %s, keys: %d, %s", name, keyCount, fields))
	}
	if g.drawBool(0.7) {
		addKeys("uploads", g.drawCount(50, 3000), g.drawPeriod()+", batch_sizes: "+drawOne(g, "[1]", "[1, 10]", "[12]", "[1, 100]"))
	}
	if g.drawBool(0.3) {
		keyCount := g.drawCount(g.archiveKeys/10, g.archiveKeys)
		addKeys("burst", keyCount, fmt.Sprintf("start: %v, duration: %v, batch_sizes: [%d]",
			g.drawDuration(3*time.Hour, 40*time.Hour), g.drawDuration(time.Minute, time.Hour), keyCount/drawOne(g, 1, 10, 30)))
	}
	if g.drawBool(0.3) {
		streams = append(streams, fmt.Sprintf("name: deletions, operation: remove, from: archive, keys: %d, %s, batch_sizes: [1, 100]",
			g.drawCount(10, g.archiveKeys/2), g.drawPeriod()))
		if g.limit == limitBandwidth || g.limit == limitLink {
			// A slow link may admit only the start of the archive, which is then removed. An earlier call leaves keys to judge.
			g.keyCount += g.archiveKeys / 40
			streams[0] += ", start: 1s"
			streams = append(streams, fmt.Sprintf("name: retained, keys: %d, duration: 1s, batch_sizes: [%[1]d]", g.archiveKeys/40))
		}
	}
	// Restored keys have documented limits on a saturated link.
	if g.drawBool(0.3) && g.limit == limitNone && !g.hasSlowPeers {
		streams = append(streams, fmt.Sprintf("name: races, operation: mixed, from: archive, zipf: 1.1, keys: %d, %s, batch_sizes: [1, 5]",
			g.drawCount(100, 2000), g.drawPeriod()))
	}
	return streams
}

func (g *generator) drawPeriod() string {
	start := g.drawDuration(time.Minute, 20*time.Hour)
	return fmt.Sprintf("start: %v, duration: %v", start, min(g.duration-start, g.drawDuration(4*time.Hour, 100*time.Hour)))
}

func (g *generator) drawEvents() (events []string) {
	if g.drawBool(0.35) {
		// The fault ends early enough for P2 to apply again.
		events = append(events, fmt.Sprintf("at: %v, action: %s", g.drawDuration(time.Hour, 14*time.Hour), g.drawNodeFault()))
	}
	if g.drawBool(0.4) {
		events = append(events, fmt.Sprintf("at: %v, action: %s", g.drawDuration(4*time.Hour, 34*time.Hour), g.drawNetworkFault()))
	}
	return events
}

func (g *generator) drawNodeFault() string {
	duration := g.drawDuration(time.Minute, 8*time.Hour)
	return drawOne(g,
		fmt.Sprint("kill, duration: ", duration),
		fmt.Sprint("kill, ledger: delete, duration: ", duration),
		"kill, duration: 1m, repeat: 4, every: 97m",
		fmt.Sprint("stop, duration: ", duration),
		fmt.Sprint("pause, duration: ", duration),
		fmt.Sprint("offline, duration: ", duration),
		fmt.Sprint("disk_errors, duration: ", duration),
		fmt.Sprint("clock_jump, offset: ", drawOne(g, "", "-"), g.drawDuration(10*time.Minute, 60*time.Hour)),
	)
}

func (g *generator) drawNetworkFault() string {
	share, duration := g.drawLogUniform(0.1, 0.5), g.drawDuration(10*time.Minute, 12*time.Hour)
	return drawOne(g,
		fmt.Sprintf("join, share: %.2f", 2*share),
		fmt.Sprintf("depart, share: %.2f", share),
		fmt.Sprintf("partition, prefix: %q, duration: %v", g.drawPrefix(2, 4), duration),
		fmt.Sprintf("partition, share: %.2f, duration: %v", share, duration),
		fmt.Sprintf("partition, share: %.2f, duration: %v, stagger: %v", share, duration, duration/2),
		fmt.Sprintf("slow_peers, share: %.2f, duration: %v, record_latency: %v", share, duration, g.drawDuration(time.Millisecond, 200*time.Millisecond)),
		fmt.Sprint("churn, share: ", g.drawChurn()),
	)
}
