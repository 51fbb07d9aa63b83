package planner

import (
	"math"
	"time"
)

// minConcurrencyChange is the least change of the mean task count, as a logarithm, that shows its effect on throughput.
const minConcurrencyChange = 0.15

// maxGainExponent lets the smallest yielded share reach the default connection cap.
const maxGainExponent = 8

// peakRateDecay halves concurrencyGain.peakRate in about three periods.
const peakRateDecay = 0.8

// concurrencyGain finds out whether more concurrent transfers deliver more records.
// They do if each peer is the limit, and they do not if the node's link or CPU is.
type concurrencyGain struct {
	// exponent is the base-2 logarithm of the factor for a yielded share.
	exponent int
	// previous is the last period in which a share held transfers back.
	previous, current gainPeriod
	// saturatedShare is the share of the recent comparisons in which more transfers delivered no more.
	saturatedShare float64
	// peakRate is the most records per second of a period or a transfer. It decays, so that it follows a slower link.
	peakRate float64
}

type gainPeriod struct {
	length                   time.Duration
	taskSeconds, recordCount float64
}

// advance adds elapsed time with taskCount running transfers. After period it
// adjusts the exponent, which rises only while limited tells that a yielded share holds transfers back.
// It reports whether that period showed the node to be the limit.
func (g *concurrencyGain) advance(elapsed, period time.Duration, taskCount int, limited func() bool) (saturated bool) {
	g.current.length += elapsed
	g.current.taskSeconds += float64(taskCount) * elapsed.Seconds()
	if g.current.length < period {
		return false
	}
	previous, current := g.previous, g.current
	g.current = gainPeriod{}
	g.peakRate = max(peakRateDecay*g.peakRate, current.recordCount/current.length.Seconds())
	if !limited() {
		g.exponent = max(0, g.exponent-1)
		return false
	}
	g.previous = current
	lengthRatio := float64(previous.length) / float64(current.length)
	concurrencyChange := math.Log(lengthRatio * current.taskSeconds / previous.taskSeconds)
	throughputChange := math.Log(lengthRatio * (1 + current.recordCount) / (1 + previous.recordCount))
	if previous.length > 0 && math.Abs(concurrencyChange) > minConcurrencyChange {
		g.saturatedShare *= 7.0 / 8
		if saturated = throughputChange/concurrencyChange < 0.5; saturated {
			g.saturatedShare += 1.0 / 8
		}
	}
	if saturated {
		g.exponent = max(0, g.exponent-1)
	} else {
		g.exponent = min(g.exponent+1, maxGainExponent)
	}
	return saturated
}

// recordTransfer raises peakRate to the rate of one transfer, since a node with little work never shows its throughput over a whole period.
// The added second is in real time, and discounts the burst that a rate limiter allows.
func (g *concurrencyGain) recordTransfer(recordCount int, elapsed time.Duration) {
	g.peakRate = max(g.peakRate, float64(recordCount)/(elapsed+time.Second).Seconds())
}

// CountRecords reports that peers acknowledged recordCount more records.
func (p *Planner) CountRecords(recordCount uint64) {
	p.gain.current.recordCount += float64(recordCount)
}
