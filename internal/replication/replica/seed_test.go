package replica

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

func TestKeystoreBehindItsWitnessDoesNotSeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newDisk(t)
		putDetached(t, fs, newKeys(0, 10))
		config := newConfig(&buckettest.Memory{}, fs)
		writeOwnership(t, config, `{"peer_id":"peer","commit":2}`)
		startProcess(t, config).requireRefusal(t, "stale")
	})
}

func TestReseed(t *testing.T) {
	runWithOwner(t, "refuses a former owner", func(t *testing.T, objects *buckettest.Memory, former *testProcess) {
		former.stop()
		last := startProcess(t, newConfig(objects, newDisk(t)))
		require.NoError(t, last.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		last.stop()
		_, err := New(newConfig(objects, former.fs)).Reseed(t.Context())
		require.ErrorContains(t, err, "also commits 2 to 2")
		requireKeyCount(t, startProcess(t, newConfig(objects, former.fs)), 11)
	})
	runWithOwner(t, "refuses a copy that lacks one commit of its own term", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		commitTwice(t, owner, 10)
		older := owner.fs.copySynced()
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		owner.stop()
		_, err := New(newConfig(objects, older)).Reseed(t.Context())
		require.ErrorContains(t, err, "also commits 4 to 4")
	})
	interruptReseed := func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		owner.stop()
		ctx, cancel := context.WithCancel(t.Context())
		link := buckettest.Link{Target: pausingBucket{objects, chunkObjects, cancel}, Intercept: func(ctx context.Context, send func() error) error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return send()
		}}
		_, err := New(newConfig(link, owner.fs)).Reseed(ctx)
		require.ErrorIs(t, err, context.Canceled)
	}
	runWithOwner(t, "leaves the bucket and the disk usable after a failure", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		interruptReseed(t, objects, owner)
		requireKeyCount(t, startProcess(t, newConfig(objects, owner.fs)), 10)
	})
	runWithOwner(t, "deletes the objects of a failed one", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.NoError(t, objects.Create(t.Context(), "data/foreign/log/0000000000000001", nil))
		interruptReseed(t, objects, owner)
		_, err := New(newConfig(objects, owner.fs)).Reseed(t.Context())
		require.NoError(t, err)
		require.Len(t, listObjects(t, objects, "log/0000000000000001"), 3)
		require.Len(t, listObjects(t, objects, "foreign"), 1)
	})
}
