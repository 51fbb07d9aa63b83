package replica

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// fillDisk returns a view of fs that has no space for a new file.
func fillDisk(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && !strings.Contains(operation.Path, "tables") {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestNewProcessOnFullDiskTakesLease(t *testing.T) {
	runWithOwner(t, "more often than it has spare segments", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		time.Sleep(time.Minute)
		seeder.stop()
		// The full disk lacks the commit of another machine.
		other := startProcess(t, newConfig(objects, newDisk(t)))
		require.NoError(t, other.waitUntilOwner(t).store.Delete(t.Context(), newKeys(0, 1)))
		fs := seeder.fs
		other.crash()
		for removedCount := 1; removedCount < 7; removedCount++ {
			node := New(newConfig(objects, fillDisk(fs)))
			ctx, cancel := context.WithTimeout(t.Context(), 3*DefaultLease)
			owner, err := node.Acquire(ctx)
			cancel()
			require.NoError(t, err, node.GetStatus().Error)
			store := owner.GetStore()
			keyCount, err := store.Usage().Keys, store.Delete(t.Context(), newKeys(removedCount, 1))
			fs = fs.copySynced()
			err = errors.Join(err, store.Close())
			owner.Close()
			require.NoError(t, err)
			require.EqualValues(t, 10-removedCount, keyCount)
		}
		// The disk's terms are those of the bucket, so it continues the log once it has space.
		requireKeyCount(t, startProcess(t, newConfig(objects, fs)), 3)
		require.Empty(t, listKeptKeystores(fs))
	})
}

func TestStandbyWithFullDiskLeavesLeaseToAnother(t *testing.T) {
	runWithOwner(t, "that starts later", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		time.Sleep(time.Minute)
		seeder.stop()
		full := New(newConfig(objects, fillDisk(seeder.fs)))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			owner, err := full.Acquire(ctx)
			if err == nil {
				owner.Close()
			}
			result <- err
		}()
		time.Sleep(DefaultLease / 2)
		config := newConfig(objects, newDisk(t))
		config.limits = defaultLimits
		require.NoError(t, startProcess(t, config).waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		require.ErrorIs(t, <-result, context.DeadlineExceeded)
		require.Equal(t, RoleWaiting, full.GetStatus().Role)
		require.Contains(t, full.GetStatus().Error, syscall.ENOSPC.Error())
		_, commit, err := keystore.ReadReplication(seeder.fs, "/data/keystore")
		require.NoError(t, err)
		require.EqualValues(t, 1, commit, "a standby must keep its spare segments")
	})
}

func TestOwnerThatClaimedOnFullDiskYieldsToStandbyWithSpace(t *testing.T) {
	runWithOwner(t, "but not to a full one", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		time.Sleep(time.Minute)
		seeder.stop()
		otherFull := New(newConfig(objects, fillDisk(seeder.fs.copySynced())))
		owner, err := New(newConfig(objects, fillDisk(seeder.fs))).Acquire(t.Context())
		require.NoError(t, err)
		defer owner.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*DefaultLease)
		defer cancel()
		_, err = otherFull.Acquire(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, owner.CheckLease())

		requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 10)
		require.ErrorIs(t, owner.CheckLease(), keystore.ErrNotOwner)
	})
}

func TestFullPairFailsOverMoreOftenThanItHasReservedSegments(t *testing.T) {
	runWithOwner(t, "one removal in each term", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		standby := startProcess(t, newConfig(objects, newDisk(t)))
		require.NoError(t, seeder.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 10)))
		time.Sleep(2 * time.Minute)
		standby.stop()
		seeder.stop()
		disks := [2]vfs.FS{fillDisk(seeder.fs), fillDisk(standby.fs)}
		for index := range 12 {
			node := New(newConfig(objects, disks[index%2]))
			ctx, cancel := context.WithTimeout(t.Context(), 3*DefaultLease)
			owner, err := node.Acquire(ctx)
			cancel()
			require.NoError(t, err, "term %d: %s", index, node.GetStatus().Error)
			store := owner.GetStore()
			keyCount := store.Usage().Keys
			err = errors.Join(store.Delete(t.Context(), newKeys(index, 1)), store.Close())
			owner.Close()
			require.NoError(t, err)
			require.EqualValues(t, 20-index, keyCount)
		}
	})
}
