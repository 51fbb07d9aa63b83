package replica

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// startFollower returns a caught-up process that has policy.
func startFollower(t *testing.T, objects *buckettest.Memory, policy ClaimPolicy) *testProcess {
	p := startProcess(t, newConfig(objects, newDisk(t)))
	p.SetClaimPolicy(policy)
	time.Sleep(2 * time.Second)
	require.True(t, p.GetStatus().HasCaughtUp)
	return p
}

func TestReleasedLeaseGoesToTheWokenTarget(t *testing.T) {
	runWithOwner(t, "and not to the follower or back to the source", func(t *testing.T, objects *buckettest.Memory, source *testProcess) {
		startFollower(t, objects, ClaimOnExpiry)
		target := startFollower(t, objects, ClaimWhenFree)
		time.Sleep(300 * time.Millisecond)
		current, startedAt := source.waitUntilOwner(t), time.Now()
		require.NoError(t, current.store.Put(t.Context(), newKeys(10, 1)))
		source.SetClaimPolicy(ClaimOnExpiry)
		source.release()
		<-current.Done()
		target.Wake()
		requireKeyCount(t, target, 11)
		require.LessOrEqual(t, time.Since(startedAt), 100*time.Millisecond)
	})
}

func TestFollowerClaimsALeaseThatNoTargetTakes(t *testing.T) {
	for name, test := range map[string]struct {
		stopOwner          func(*testProcess)
		minDelay, maxDelay time.Duration
	}{
		"after a release": {(*testProcess).stop, DefaultLease / 3, DefaultLease/3 + 2*time.Second},
		"after a crash":   {func(p *testProcess) { p.crash() }, DefaultLease, DefaultLease + 2*time.Second},
	} {
		runWithOwner(t, name, func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
			startFollower(t, objects, ClaimNever)
			follower := startFollower(t, objects, ClaimOnExpiry)
			require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
			startedAt := time.Now()
			test.stopOwner(owner)
			requireKeyCount(t, follower, 11)
			require.WithinRange(t, time.Now(), startedAt.Add(test.minDelay), startedAt.Add(test.maxDelay))
		})
	}
}

func TestReplicaThatNeverClaimsSeedsNoBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &buckettest.Memory{}
		follower := New(newConfig(objects, newDisk(t)))
		follower.SetClaimPolicy(ClaimNever)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := follower.Acquire(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Empty(t, listObjects(t, objects, ""))
	})
}

func TestStandbyAppliesCommitsAndIsPromotedWithoutReopening(t *testing.T) {
	runWithOwner(t, "within one poll", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		var openCount atomic.Int64
		standby := New(newConfig(objects, errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpLock && strings.HasSuffix(operation.Path, "/keystore/LOCK") {
				openCount.Add(1)
			}
			return nil
		}))))
		promoted := make(chan *Owner)
		go func() {
			next, _ := standby.Acquire(t.Context())
			promoted <- next
		}()
		time.Sleep(2 * time.Second)
		require.Positive(t, openCount.Swap(0))
		for index := range 5 {
			require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10+index, 1)))
			time.Sleep(standby.getPollPeriod() + time.Millisecond)
			require.EqualValues(t, 11+index, standby.GetStatus().Keys)
		}
		owner.stop()
		next := <-promoted
		require.NoError(t, next.GetStore().Delete(t.Context(), newKeys(0, 1)))
		require.EqualValues(t, 14, next.GetStore().Usage().Keys)
		require.Zero(t, openCount.Load())
		require.NoError(t, next.Close())
	})
}

func TestFollowerOfABusyLogInADistantBucketCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &buckettest.Memory{}
		ownerConfig, followerConfig := newConfig(objects, newDisk(t)), newConfig(buckettest.Link{Target: objects, Intercept: func(_ context.Context, send func() error) error {
			time.Sleep(40 * time.Millisecond)
			return send()
		}}, newDisk(t))
		ownerConfig.limits, followerConfig.limits = defaultLimits, defaultLimits
		owner := startProcess(t, ownerConfig).waitUntilOwner(t)
		var follower *testProcess
		for number := range 300 {
			require.NoError(t, owner.store.Put(t.Context(), newKeys(number, 1)))
			if time.Sleep(200 * time.Millisecond); number == 100 {
				follower = startProcess(t, followerConfig)
			}
		}
		require.Less(t, time.Since(follower.GetStatus().CaughtUpAt), 3*time.Second)
	})
}
