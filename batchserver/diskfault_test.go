package batchserver

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/batch"
)

func TestStoreOpensOnFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, stored, refused := newFixture(t), generateKeys(0, 10), generateKeys(10, 10)
		require.NoError(t, f.announceKeys(testProvider, stored))
		var hasSpace atomic.Bool
		f.openDisk(t, errorfs.Wrap(f.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !hasSpace.Load() && operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		})))
		f.store.workers.Go(f.store.runRecovery)
		for range 2 {
			require.Equal(t, stored, f.listServedKeys(t, testProvider, stored))
			requireRefusal(t, f.announceKeys(testProvider, refused), batch.ReasonRetryLater, "unavailable")
			time.Sleep(2 * reopenDelay)
		}

		hasSpace.Store(true)
		time.Sleep(2 * reopenDelay)
		require.NoError(t, f.announceKeys(testProvider, refused))
		require.EqualValues(t, 20, f.Usage().Records)
	})
}
