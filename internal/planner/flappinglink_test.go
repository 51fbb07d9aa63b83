package planner_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

// checkReportAfterOutages provides a key before each of 20 outages, and returns an error if a key is wrongly reported as findable 10 s after the last.
func checkReportAfterOutages(t *testing.T, maxSessions int, offlineTime, onlineTime time.Duration) error {
	m := startModel(t, 80)
	m.limits.MaxSessions = maxSessions
	m.provideKeys(m.generatePositions(20))
	m.runFor(time.Minute)
	require.NoError(t, m.checkFindable(m.keys))
	for range 20 {
		m.provideKeys(m.generatePositions(1))
		m.runOffline(offlineTime)
		m.runFor(onlineTime)
	}
	m.runFor(10 * time.Second)
	if err := m.checkFindable(m.listReportedKeys()); err != nil {
		return fmt.Errorf("reported as findable at offlineTime %v and onlineTime %v: %w", offlineTime, onlineTime, err)
	}
	return nil
}

func TestLinkThatKeepsFlappingMakesNoKeyFindable(t *testing.T) {
	require.NoError(t, checkReportAfterOutages(t, 8, 0, 600*time.Millisecond))
	// Only some periods show the bug, and any change to the retries' timing can change which.
	var violation error
	for _, maxSessions := range []int{8, 32} {
		for _, offlineTime := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond} {
			for _, onlineTime := range []time.Duration{100 * time.Millisecond, 350 * time.Millisecond, 600 * time.Millisecond} {
				violation = errors.Join(violation, checkReportAfterOutages(t, maxSessions, offlineTime, onlineTime))
			}
		}
	}
	expectfail.Check(t, "PLAN-36", violation)
}
