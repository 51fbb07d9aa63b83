package keystore

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSharedWriteBufferIsBoundedWhileFlushesAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, callKeys, maxCallBytes = 16, 100, 100 * (16 + 80)
		budget, disk, keys := NewMemoryBudget(DefaultMemoryBytes/8192), newFaultyDisk(vfs.NewMem()), getSkewedKeys()[:1500]
		var stores []*Store
		for index := range storeCount {
			store, err := Open(fmt.Sprint("/", index), Options{FS: disk, Memory: budget})
			require.NoError(t, err)
			defer store.Close()
			stores = append(stores, store)
		}
		resume := make(chan struct{})
		disk.failOperations(func(operation errorfs.Op) bool {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				<-resume
			}
			return false
		})
		var callers sync.WaitGroup
		for _, store := range stores {
			callers.Go(func() {
				for first := 0; first < len(keys); first += callKeys {
					assert.NoError(t, store.Put(t.Context(), keys[first:][:callKeys]))
				}
			})
		}
		synctest.Wait()
		usedBytes, _ := budget.measureBuffers()
		close(resume)
		callers.Wait()
		// One store may have filled the whole buffer before the others took their shares.
		require.LessOrEqual(t, usedBytes, 2*budget.bufferBytes*3/2+storeCount*maxCallBytes)
		for _, store := range stores {
			requireKeys(t, store, keys)
		}
	})
}
