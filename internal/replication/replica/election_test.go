package replica

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

func writeOwnership(t *testing.T, config Config, state string) {
	require.NoError(t, config.Directory.WriteFile("ownership", base.EncodeRecord([]byte(state), 0)))
}

func TestEmptyDiskWaitsForSeeding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, fs := &buckettest.Memory{}, newDisk(t)
		putDetached(t, fs, newKeys(0, 10))
		interrupted := startProcess(t, newConfig(pausingBucket{objects, chunkObjects, func() { time.Sleep(2 * time.Second) }}, fs))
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
		writeOwnership(t, config, `{"peer_id":"peer","version":7}`)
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

func TestOwnerWithFailingDiskGivesUpLease(t *testing.T) {
	for index, failure := range []error{syscall.EIO, syscall.ENOSPC, syscall.EIO, syscall.ENOSPC} {
		failingKind := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite}[index/2]
		synctest.Test(t, func(t *testing.T) {
			var isFailing atomic.Bool
			fs := errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == failingKind && !strings.Contains(operation.Path, "tables") {
					return failure
				}
				return nil
			}))
			owner, err := New(newConfig(&buckettest.Memory{}, fs)).Acquire(t.Context())
			require.NoError(t, err)
			defer owner.Close()
			store := owner.GetStore()
			defer store.Close()
			isFailing.Store(true)
			time.Sleep(DefaultLease)
			require.Equal(t, errors.Is(failure, syscall.EIO), owner.CheckLease() != nil, "%v in operations of kind %d", failure, failingKind)
		})
	}
}

// readOnlyLogBucket fails each write of an entry.
type readOnlyLogBucket struct{ bucket.Bucket }

func (b readOnlyLogBucket) Create(ctx context.Context, name string, content []byte) error {
	if strings.Contains(name, logObjects) {
		return errDisconnected
	}
	return b.Bucket.Create(ctx, name, content)
}

func TestNodeThatCannotClaimStaysWaiting(t *testing.T) {
	runWithOwner(t, "until another node claims", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		owner.stop()
		waiting := startProcess(t, newConfig(readOnlyLogBucket{objects}, newDisk(t)))
		for range 10 {
			time.Sleep(470 * time.Millisecond)
			require.Equal(t, RoleWaiting, waiting.GetStatus().Role)
		}
		startProcess(t, newConfig(objects, owner.fs))
		time.Sleep(DefaultLease)
		require.Equal(t, RoleStandby, waiting.GetStatus().Role)
	})
}

func TestOwnerWithFullDiskRegainsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		node := New(newConfig(&buckettest.Memory{}, errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpCreate && !strings.Contains(operation.Path, "tables") {
				return syscall.ENOSPC
			}
			return nil
		}))))
		ctx, cancel := context.WithTimeout(t.Context(), 2*DefaultLease)
		defer cancel()
		owner, err := node.Acquire(ctx)
		require.NoError(t, err)
		store := owner.GetStore()
		require.NoError(t, errors.Join(store.WriteState(nil), store.Close()))
		isFull.Store(true)
		owner.abort(errLeaseExpired)
		owner.Close()
		owner, err = node.Acquire(ctx)
		require.NoError(t, err)
		owner.Close()
	})
}
