package engine

import "time"

// throughputMeter estimates the most records per second that the node can
// deliver, from the periods in which a backlog waited without interruption.
type throughputMeter struct {
	period time.Duration
	// rate is the highest rate of any period since the estimate last expired, or 0.
	rate float64
	// evidence is the sum of the backlogged periods. The estimate stays valid for
	// as long again, so that a brief fault cannot make the node refuse keys for long.
	evidence  time.Duration
	expiresAt time.Time

	// The current period.
	startedAt   time.Time
	recordCount uint64
	backlogged  bool
}

// observe takes the current state and the total of acknowledged records, and returns the estimate or 0.
func (m *throughputMeter) observe(now time.Time, backlogged bool, recordCount uint64) float64 {
	elapsed := now.Sub(m.startedAt)
	if elapsed < m.period && backlogged == m.backlogged {
		return m.rate
	}
	if now.Sub(m.expiresAt) > m.evidence {
		m.evidence = 0
	}
	// A far longer period means that the process was paused.
	if m.backlogged && elapsed >= m.period && elapsed < 2*m.period {
		m.evidence += elapsed
		m.expiresAt = now.Add(m.evidence)
	}
	m.rate = max(m.rate, float64(max(1, recordCount-m.recordCount))/max(elapsed, m.period/4).Seconds())
	if now.After(m.expiresAt) {
		m.rate = 0
	}
	m.startedAt, m.recordCount, m.backlogged = now, recordCount, backlogged
	return m.rate
}
