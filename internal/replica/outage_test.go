package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/keystore"
)

func TestSyncDoesNotRestartAfterCallsWithoutTheBucket(t *testing.T) {
	runWithOwner(t, "reseed", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		startSync := func(p *testProcess, isRestart bool) error {
			plan, err := p.waitUntilOwner(t).store.PlanSyncAttempt(t.Context(), func(func([]byte, error) bool) {}, keystore.SyncAttempt{ID: "nightly", IsRestart: isRestart})
			if err == nil {
				plan.Close()
			}
			return err
		}
		require.NoError(t, startSync(owner, false))
		require.NoError(t, startSync(owner, true))
		owner.stop()
		putDetached(t, owner.fs, newKeys(10, 1))
		_, err := New(newConfig(objects, owner.fs)).Reseed(t.Context())
		require.NoError(t, err)
		for _, disk := range []linkLockedFS{owner.fs, newDisk(t)} {
			next := startProcess(t, newConfig(objects, disk))
			require.ErrorIs(t, startSync(next, true), keystore.ErrSyncStartLost)
			next.stop()
		}
	})
}
