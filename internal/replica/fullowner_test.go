package replica

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestOwnerThatRemovedKeysOnFullDiskRegainsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		fs := errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpCreate && !strings.Contains(operation.Path, "tables") {
				return syscall.ENOSPC
			}
			return nil
		}))
		node := New(newConfig(&buckettest.Memory{}, fs))
		owner, err := node.Acquire(t.Context())
		require.NoError(t, err)
		store, err := openKeystore(fs, owner)
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), newKeys(0, 10)))
		require.NoError(t, store.WriteState(nil))
		synctest.Wait()
		isFull.Store(true)
		require.NoError(t, store.Delete(t.Context(), newKeys(0, 1)))
		require.NoError(t, store.Close())
		owner.Abort(errLeaseExpired)
		owner.Close()

		regainLease := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			next, err := node.Acquire(ctx)
			if err == nil {
				next.Close()
			}
			return err
		}
		expectfail.Check(t, "BUCKET-22", regainLease())
		require.Contains(t, node.GetStatus().Error, syscall.ENOSPC.Error())
		isFull.Store(false)
		require.NoError(t, regainLease())
	})
}
