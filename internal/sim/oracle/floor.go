package oracle

import "time"

// judgeFloor checks that a key that was saved throughout the last interval plus grace
// reached quorum peers in that time, each of which was then among its closest.
func (o *Oracle) judgeFloor(now time.Time, key *trackedKey, quorum int, coverage *Coverage) {
	windowStart := now.Add(-o.interval - o.grace)
	if key.state.Since.After(windowStart) {
		return
	}
	reachedCount := 0
	for _, delivery := range key.deliveries {
		if !delivery.lastAmongClosestAt.Before(windowStart) {
			reachedCount++
		}
	}
	coverage.FloorChecks++
	if reachedCount < quorum {
		coverage.BelowFloor++
	}
}
