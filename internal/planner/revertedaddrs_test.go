package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestAddrsRevertedAfterACrashAreSent(t *testing.T) {
	revertAddrs := func(isCleanStop bool) error {
		m := startModel(t, 14)
		restartWithAddrs := func(digest uint64) error {
			m.addrsDigest, m.counts["records"] = digest, 0
			m.start()
			m.runFor(5 * time.Minute)
			if recordCount := m.counts["records"]; recordCount < len(m.peers) {
				return fmt.Errorf("%d records with the changed addresses were sent to %d peers", recordCount, len(m.peers))
			}
			return nil
		}
		m.provideKeys(m.generatePositions(10))
		m.runFor(time.Minute)
		m.saveCheckpoint()
		originalDigest := m.addrsDigest
		require.NoError(t, restartWithAddrs(originalDigest+2))
		if isCleanStop {
			m.saveCheckpoint()
		}
		return restartWithAddrs(originalDigest)
	}
	require.NoError(t, revertAddrs(true))
	expectfail.Check(t, "PLAN-22", revertAddrs(false))
}
