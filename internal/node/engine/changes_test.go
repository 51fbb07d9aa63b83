package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/backlog"
)

// A resend deletes and saves each key in one commit, so no 16-bit prefix's count changes.
func TestDeletionsCancelNoAdditionsInTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		network.addrs = nil
		keys := saveKeys(t, config, "key", 10_000)
		// A header without watermarks releases all keys, and without an address none is released later.
		header := `{"interval":79200000000000,"self":"` + config.Planner.Self.String() + `","protocol":"/ipfs/kad/1.0.0"}`
		require.NoError(t, config.Checkpoints.WriteState(map[string][]byte{"header": []byte(header)}))
		e := startEngine(t, config)
		require.Zero(t, e.GetLoad().NewRecords)

		_, err := getStore(config).Resend(t.Context(), keys)
		require.NoError(t, err)
		synctest.Wait()
		require.EqualValues(t, 21*len(keys), e.GetLoad().NewRecords)
	})
}

func TestRemovedKeysLeaveThePriorityLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, _ := newConfig(t)
		e, keys := startEngine(t, config), saveKeys(t, config, "key", 100)
		e.Prioritize(keys, true)
		time.Sleep(time.Second)
		require.Equal(t, backlog.MaxLaneKeys-100, e.GetLoad().FreePriorityQueueSlots)

		require.NoError(t, getStore(config).Delete(t.Context(), keys[:60]))
		time.Sleep(time.Second)
		require.Equal(t, backlog.MaxLaneKeys-40, e.GetLoad().FreePriorityQueueSlots)
	})
}
