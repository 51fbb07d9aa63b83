package replica

import (
	"fmt"
	"path"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

func TestDiskOfKilledRepairIsRestoredUnlessItTookCalls(t *testing.T) {
	for _, damagesCheckpoint := range []bool{false, true} {
		runWithOwner(t, fmt.Sprint("damagesCheckpoint=", damagesCheckpoint), func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
			putIntoTables(t, owner)
			if damageLargestTable(t, owner.fs); damagesCheckpoint {
				require.NoError(t, flipBit(owner.fs, "/data/keystore/CHECKPOINT", 20))
			}
			// Each copy is the disk after a power loss just before a write of the checkpoint.
			var mutex sync.Mutex
			var copies []linkLockedFS
			fs := errorfs.Wrap(owner.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && path.Dir(operation.Path) == "/data/keystore" {
					mutex.Lock()
					defer mutex.Unlock()
					copies = append(copies, owner.fs.copySynced())
				}
				return nil
			}))
			_, err := keystore.Repair(t.Context(), "/data/keystore", keystore.Options{FS: fs}, true)
			require.NoError(t, err)
			require.NotEmpty(t, copies)

			changed := copies[len(copies)-1].copySynced()
			putDetached(t, changed, newKeys(90_000, 1))
			_, err = New(newConfig(objects, changed)).Acquire(t.Context())
			require.ErrorIs(t, err, ErrRefused)
			for _, killed := range copies {
				restarted := startProcess(t, newConfig(objects.Clone(), killed))
				requireKeyCount(t, restarted, 510)
				restarted.stop()
			}
		})
	}
}
