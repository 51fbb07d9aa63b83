package replica

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/keystore/base"
)

func TestEmptyDiskWaitsForSeeding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, fs := &buckettest.Memory{}, newDisk(t)
		putDetached(t, fs, newKeys(0, 10))
		interrupted := startProcess(t, newConfig(pausingBucket{objects, chunkObjects, func() { time.Sleep(time.Second) }}, fs))
		time.Sleep(500 * time.Millisecond)
		empty := startProcess(t, newConfig(objects, newDisk(t)))
		time.Sleep(time.Second)
		interrupted.stop()
		time.Sleep(10300 * time.Millisecond)
		require.Contains(t, empty.GetStatus().Error, "has started to seed")

		seeder := startProcess(t, newConfig(objects, fs))
		requireKeyCount(t, seeder, 10)
		seeder.stop()
		requireKeyCount(t, empty, 10)
	})
}

func TestStandbyWithLaterWitnessReplacesStaleOwner(t *testing.T) {
	runWithOwner(t, "after the lease", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		stale, older := owner.waitUntilOwner(t), startProcess(t, newConfig(objects, newDisk(t)))
		stale.SetStale(true)
		time.Sleep(3 * DefaultLease)
		require.NoError(t, stale.CheckLease())
		older.stop()

		config := newConfig(objects, newDisk(t))
		state, err := json.Marshal(map[string]any{"peer_id": config.PeerID, "version": 7})
		require.NoError(t, err)
		require.NoError(t, config.Directory.WriteFile("ownership", base.EncodeRecord(state, 0)))
		stale.SetStale(false)
		time.Sleep(DefaultLease)
		current := startProcess(t, config)
		time.Sleep(3 * DefaultLease)
		require.NoError(t, stale.CheckLease())

		stale.SetStale(true)
		current.waitUntilOwner(t)
		require.Error(t, stale.CheckLease())
	})
}
