package batchserver

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFullDiskRefusesRecordsUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		disk := vfs.NewCrashableMem()
		f := newFixture(t, func(config *Config) {
			config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			}))
		})
		f.store.workers.Go(f.store.runRecovery)
		stored, refused := generateKeys(0, 10), generateKeys(10, 10)
		require.NoError(t, f.announceKeys(testProvider, stored))

		isFull.Store(true)
		for range 3 {
			require.Error(t, f.announceKeys(testProvider, refused))
			providers, err := f.GetProviders(stored[0].key)
			require.NoError(t, err)
			require.Len(t, providers, 1)
			time.Sleep(reopenDelay)
		}

		isFull.Store(false)
		time.Sleep(2 * reopenDelay)
		require.EqualValues(t, 10, f.Usage().Records)
		require.NoError(t, f.announceKeys(testProvider, refused))
		f.openDisk(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		require.EqualValues(t, 20, f.Usage().Records)
	})
}
