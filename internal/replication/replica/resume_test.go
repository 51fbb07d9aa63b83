package replica

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// slowChunkBucket uploads chunks as slowBucket does, and all other objects at once.
type slowChunkBucket struct{ bucket.Bucket }

func (b slowChunkBucket) Create(ctx context.Context, name string, content []byte) error {
	if strings.Contains(name, chunkObjects) {
		return slowBucket(b).Create(ctx, name, content)
	}
	return b.Bucket.Create(ctx, name, content)
}

func TestSnapshotEndsAlthoughEachTermIsShorterThanItsUpload(t *testing.T) {
	runWithOwner(t, "4 minutes of upload in terms of 1 minute", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		require.NoError(t, seeder.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 12_000)))
		seeder.stop()
		first := listObjects(t, objects, snapshotObjects)
		runFailovers(t, slowChunkBucket{objects}, seeder.fs, 14, time.Minute, func(int, *term) {})
		require.NotContains(t, listObjects(t, objects, snapshotObjects), first[0], "two snapshots must have ended")
		require.NoError(t, checkRestorable(t.Context(), objects))
		requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 12_010)
	})
}

func TestFullSnapshotReusesNoChunkOfAnInterruptedUpload(t *testing.T) {
	runWithOwner(t, "after damage to all chunks", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		require.NoError(t, seeder.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 6000)))
		seeder.stop()
		publishedCount := len(listObjects(t, objects, chunkObjects))
		runFailovers(t, slowChunkBucket{objects}, seeder.fs, 1, 80*time.Second, func(int, *term) {})
		chunks := listObjects(t, objects, chunkObjects)
		require.Greater(t, len(chunks), publishedCount+10)
		require.Len(t, listObjects(t, objects, snapshotObjects), 1)
		require.NoError(t, objects.Delete(t.Context(), chunks))
		for _, name := range chunks {
			require.NoError(t, objects.Create(t.Context(), name, []byte("damaged")))
		}

		owner := startProcess(t, newConfig(objects, seeder.fs))
		owner.needsFullSnapshot.Store(true)
		owner.waitUntilOwner(t)
		time.Sleep(DefaultLease)
		owner.stop()
		requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 6010)
	})
}
