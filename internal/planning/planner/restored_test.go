package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestExpiredRestoredKeysDoNotDelayThoseThatAreStillFindable(t *testing.T) {
	for _, removeTime := range []time.Duration{24 * time.Hour, 28 * time.Hour} {
		t.Run(fmt.Sprint(removeTime), func(t *testing.T) {
			t.Parallel()
			m := newModel(t)
			m.limits.MaxSessions, m.recordTime = 8, 500*time.Millisecond
			m.addPeers(t, 100)
			m.start()
			m.provideKeys(m.generatePositions(10_000))
			m.runFor(removeTime)
			removed := m.removeKeys(1)
			m.runFor(36 * time.Hour)
			m.provideKeys(m.generatePositions(10_000))
			m.runFor(time.Minute)
			findable := slices.DeleteFunc(m.provideKeys(removed), func(key modelKey) bool {
				return m.countMinHolders([]modelKey{key}, m.now) < keyspace.FindableCount
			})
			require.Greater(t, len(findable), len(removed)/3)
			m.runFor(m.config.Grace)
			require.GreaterOrEqual(t, m.countMinHolders(findable, m.now), keyspace.FindableCount)
		})
	}
}
