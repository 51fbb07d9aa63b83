package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// slowBucket transfers 2,000 bytes a second in each request.
type slowBucket struct{ bucket.Bucket }

func (b slowBucket) Create(ctx context.Context, name string, content []byte) error {
	if !sleep(ctx, time.Duration(len(content))*time.Second/2000) {
		return ctx.Err()
	}
	return b.Bucket.Create(ctx, name, content)
}

func (b slowBucket) Get(ctx context.Context, name string) ([]byte, error) {
	content, err := b.Bucket.Get(ctx, name)
	if !sleep(ctx, time.Duration(len(content))*time.Second/2000) {
		return nil, ctx.Err()
	}
	return content, err
}

func TestSeedingAndRestoreEndOnSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, fs := slowBucket{&buckettest.Memory{}}, newDisk(t)
		putDetached(t, fs, newKeys(0, 10_000))
		for _, disk := range []linkLockedFS{fs, newDisk(t)} {
			config := newConfig(objects, disk)
			config.limits = defaultLimits
			owner := startProcess(t, config)
			requireKeyCount(t, owner, 10_000)
			owner.stop()
		}
	})
}

// lockingBucket never completes an upload of over 256 KiB, and then blocks reads of its object for 30 s, as MinIO does.
type lockingBucket struct {
	bucket.Bucket
	lockedName *atomic.Pointer[string]
}

func (b lockingBucket) Create(ctx context.Context, name string, content []byte) error {
	if len(content) <= 256<<10 {
		return b.Bucket.Create(ctx, name, content)
	}
	if b.lockedName.Swap(&name) == nil {
		time.AfterFunc(30*time.Second, func() { b.lockedName.Store(nil) })
	}
	<-ctx.Done()
	return ctx.Err()
}

func (b lockingBucket) Get(ctx context.Context, name string) ([]byte, error) {
	for locked := b.lockedName.Load(); locked != nil && *locked == name; locked = b.lockedName.Load() {
		if !sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return b.Bucket.Get(ctx, name)
}

// stagingBucket never completes a staged upload of over 256 KiB, which blocks no other request.
type stagingBucket struct{ bucket.Bucket }

func (b stagingBucket) CreateStaged(ctx context.Context, name string, content []byte) error {
	if len(content) <= 256<<10 {
		return b.Create(ctx, name, content)
	}
	<-ctx.Done()
	return ctx.Err()
}

// checkFailoverDuringUpload returns an error if a partition during the upload of a commit delays the failover.
func checkFailoverDuringUpload(t *testing.T, objects bucket.Bucket) error {
	owner := startProcess(t, newConfig(objects, newDisk(t)))
	store, standby, startedAt := owner.waitUntilOwner(t).store, startProcess(t, newConfig(objects, newDisk(t))), time.Now()
	time.AfterFunc(time.Second, func() { owner.isDisconnected.Store(true) })
	require.Error(t, store.Put(t.Context(), newKeys(0, 10_000)))
	requireKeyCount(t, standby, 0)
	if elapsed := time.Since(startedAt); elapsed > DefaultLease+2*time.Second {
		return fmt.Errorf("the failover took %v at a lease of %v", elapsed, DefaultLease)
	}
	return nil
}

func TestInterruptedUploadDoesNotDelayFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, checkFailoverDuringUpload(t, stagingBucket{lockingBucket{&buckettest.Memory{}, new(atomic.Pointer[string])}}))
	})
}

func TestInterruptedUnstagedUploadDoesNotDelayFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectfail.Check(t, "BUCKET-13", checkFailoverDuringUpload(t, lockingBucket{&buckettest.Memory{}, new(atomic.Pointer[string])}))
	})
}

// stallingBucket is a lockingBucket whose uploads of over 1 KiB stall once isStalling is set. A staged one blocks no name.
type stallingBucket struct {
	lockingBucket
	isStalling *atomic.Bool
}

func (b stallingBucket) Create(ctx context.Context, name string, content []byte) error {
	if b.isStalling.Load() && len(content) > 1<<10 {
		content = make([]byte, 1<<20)
	}
	return b.lockingBucket.Create(ctx, name, content)
}

func (b stallingBucket) CreateStaged(ctx context.Context, name string, content []byte) error {
	if b.isStalling.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.Create(ctx, name, content)
}

func TestInterruptedSmallCommitOfAShardDoesNotDelayFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := stallingBucket{lockingBucket{&buckettest.Memory{}, new(atomic.Pointer[string])}, new(atomic.Bool)}
		config := newConfig(objects, newDisk(t))
		config.Store.MinCommitInterval = 200 * time.Millisecond
		owner := startProcess(t, config)
		store := owner.waitUntilOwner(t).store
		standby := startProcess(t, newConfig(objects, newDisk(t)))
		time.Sleep(time.Second)
		startedAt := time.Now()
		objects.isStalling.Store(true)
		time.AfterFunc(time.Second, func() { owner.isDisconnected.Store(true) })
		require.Error(t, store.Put(t.Context(), newKeys(0, 100)))
		requireKeyCount(t, standby, 0)
		require.LessOrEqual(t, time.Since(startedAt), DefaultLease+2*time.Second)
	})
}

// overwritingBucket ignores the condition of a staged write.
type overwritingBucket struct{ bucket.Bucket }

func (b overwritingBucket) CreateStaged(ctx context.Context, name string, content []byte) error {
	return errors.Join(b.Delete(ctx, []string{name}), b.Create(ctx, name, content))
}

func TestUnconditionalStagedWritesAreNotUsed(t *testing.T) {
	objects := &buckettest.Memory{}
	c := &client{bucket: overwritingBucket{objects}}
	require.NoError(t, c.checkStore(t.Context()))
	require.Empty(t, listObjects(t, objects, "probes/"))
	require.NoError(t, c.createObject(t.Context(), "entry", []byte("claim")))
	require.ErrorIs(t, c.createObject(t.Context(), "entry", make([]byte, maxStagingThreshold+1)), bucket.ErrExists)
}

// readCountingBucket counts the bytes that it has returned. Each read of an entry takes a second.
type readCountingBucket struct {
	bucket.Bucket
	byteCount *atomic.Int64
}

func (b readCountingBucket) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, logObjects) {
		time.Sleep(time.Second)
	}
	content, err := b.Bucket.Get(ctx, name)
	b.byteCount.Add(int64(len(content)))
	return content, err
}

func TestStandbyReadsBoundedBytesAtOnce(t *testing.T) {
	runWithOwner(t, "large entries after small ones", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		for range 35 {
			commitTwice(t, owner, 10)
		}
		for index := range 30 {
			require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10+500*index, 500)))
		}
		owner.stop()
		byteCount := new(atomic.Int64)
		config := newConfig(readCountingBucket{objects, byteCount}, newDisk(t))
		config.limits.applyBytes = 100_000
		standby := startProcess(t, config)
		for range 200 {
			time.Sleep(300 * time.Millisecond)
			require.LessOrEqual(t, byteCount.Swap(0), int64(config.limits.applyBytes))
		}
		requireKeyCount(t, standby, 15_010)
	})
}
