package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// The other writer knows only the peer ID, which the bucket names.
func TestWriterWithoutTheIdentityCannotAddKeys(t *testing.T) {
	runWithOwner(t, "after a stop", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		owner.stop()
		writer := startProcess(t, newConfig(objects, newDisk(t)))
		require.NoError(t, writer.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		writer.stop()
		_, isSaved, err := startProcess(t, newConfig(objects, owner.fs)).waitUntilOwner(t).store.Get(newKey(10))
		require.NoError(t, err)
		var violation error
		if isSaved {
			violation = errors.New("the node has saved the other writer's key")
		}
		expectfail.Check(t, "KB26", violation)
	})
}
