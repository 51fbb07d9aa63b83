package keystore

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOpenDoesNotWaitForRemovalOfTemporaryFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const removalTime = time.Minute
		memory := vfs.NewMem()
		store := openStore(t, memory, tinyLimits)
		scratch := store.root.Child(scratchDirectory)
		require.NoError(t, scratch.Create())
		require.NoError(t, scratch.WriteFile("interrupted.sort", nil))
		require.NoError(t, store.Close())

		start := time.Now()
		store = openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemoveAll && strings.Contains(operation.Path, scratchDirectory) {
				time.Sleep(removalTime)
			}
			return nil
		})), tinyLimits)
		require.NoError(t, store.Put(t.Context(), makeKeys(0, 1)))
		require.Less(t, time.Since(start), removalTime)

		time.Sleep(2 * removalTime)
		names, err := memory.List(scratch.Path)
		require.NoError(t, err)
		require.Empty(t, names)
	})
}
