package replica

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

func TestOwnerWithBadSectorYieldsAndRestoresItself(t *testing.T) {
	for _, isTransient := range []bool{false, true} {
		runWithOwner(t, fmt.Sprint("isTransient=", isTransient), func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
			putIntoTables(t, seeder)
			var isFailing atomic.Bool
			var restoreCount atomic.Int64
			fs := errorfs.Wrap(seeder.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpRename && operation.Path == "/data/keystore" {
					restoreCount.Add(1)
					isFailing.Store(false)
				}
				isTable := strings.HasPrefix(operation.Path, "/data/keystore/") && strings.HasSuffix(operation.Path, ".sst")
				if isFailing.Load() && isTable && operation.Kind == errorfs.OpFileReadAt && operation.Offset > 4<<10 && operation.Offset < 12<<10 {
					return syscall.EIO
				}
				return nil
			}))
			node := New(newConfig(objects, fs))
			// scanAsOwner returns the error of the lease after an announcer's scan of all keys.
			scanAsOwner := func(hasBadSector bool) (keyCount int, leaseErr error) {
				owner, err := node.Acquire(t.Context())
				require.NoError(t, err)
				defer owner.Close()
				store := owner.GetStore()
				defer store.Close()
				isFailing.Store(hasBadSector)
				err = store.ScanUpTo(keyspace.FullRange(), 0, store.GetLastCommit(), func() {}, func(page keystore.Batch) bool { keyCount += page.Len(); return true })
				require.Equal(t, hasBadSector, err != nil, "%v", err)
				return keyCount, owner.CheckLease()
			}
			_, err := scanAsOwner(true)
			require.ErrorIs(t, err, keystore.ErrNotOwner)
			isFailing.Store(!isTransient)
			keyCount, err := scanAsOwner(false)
			require.NoError(t, err)
			require.Equal(t, 510, keyCount)
			require.Equal(t, isTransient, restoreCount.Load() == 0)
		})
	}
}
