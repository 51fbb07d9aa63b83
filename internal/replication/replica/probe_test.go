package replica

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// rateLimitedBucket allows one write attempt a second to each name, as R2 does.
type rateLimitedBucket struct {
	bucket.Bucket
	writtenAt map[string]time.Time
}

func (b rateLimitedBucket) Create(ctx context.Context, name string, content []byte) error {
	previous := b.writtenAt[name]
	if b.writtenAt[name] = time.Now(); time.Since(previous) < time.Second {
		return bucket.ErrThrottled
	}
	return b.Bucket.Create(ctx, name, content)
}

func (b rateLimitedBucket) CreateStaged(ctx context.Context, name string, content []byte) error {
	return b.Create(ctx, name, content)
}

func TestProbePassesAtOneWritePerNameAndSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &client{bucket: rateLimitedBucket{&buckettest.Memory{}, map[string]time.Time{}}}
		require.NoError(t, c.checkStore(t.Context()))
		require.NotNil(t, c.stager)
	})
}

// listingBucket replaces the listings of a bucket.
type listingBucket struct {
	bucket.Bucket
	list func(names []string, after string) ([]string, error)
}

func (b listingBucket) String() string { return "the test store" }

func (b listingBucket) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	names, _ := b.Bucket.List(ctx, prefix, "", limit)
	return b.list(names, after)
}

func TestStoreWithWrongListingsIsRefusedByName(t *testing.T) {
	for name, list := range map[string]func([]string, string) ([]string, error){
		"no start-after":        func(names []string, _ string) ([]string, error) { return names, nil },
		"eventually consistent": func([]string, string) ([]string, error) { return nil, nil },
		"rejected":              func([]string, string) ([]string, error) { return nil, bucket.ErrRejected },
		"unordered": func(names []string, after string) ([]string, error) {
			slices.Reverse(names)
			return slices.DeleteFunc(names, func(name string) bool { return name <= after }), nil
		},
	} {
		objects := &buckettest.Memory{}
		err := (&client{bucket: listingBucket{objects, list}}).checkStore(t.Context())
		require.ErrorIs(t, err, ErrRefused, name)
		require.ErrorContains(t, err, "the test store", name)
		require.Empty(t, listObjects(t, objects, ""), name)
	}
}

type undeletableBucket struct{ bucket.Bucket }

func (undeletableBucket) Delete(context.Context, []string) error { return errDisconnected }

func TestFailingProbesLeaveNoGrowingSetOfObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &buckettest.Memory{}
		c := &client{bucket: undeletableBucket{objects}}
		for range 10 {
			require.ErrorIs(t, c.checkStore(t.Context()), errDisconnected)
		}
		require.Len(t, listObjects(t, objects, ""), 2)
	})
}

// distantBucket takes latency for each write request.
type distantBucket struct {
	bucket.Bucket
	latency time.Duration
}

func (b distantBucket) Create(ctx context.Context, name string, content []byte) error {
	time.Sleep(b.latency)
	return b.Bucket.Create(ctx, name, content)
}

func (b distantBucket) CreateStaged(ctx context.Context, name string, content []byte) error {
	time.Sleep((requestsPerStagedWrite - 1) * b.latency)
	return b.Create(ctx, name, content)
}

func TestStagingThresholdFollowsTheWriteLatency(t *testing.T) {
	for _, test := range []struct {
		latency                time.Duration
		size, expectedRequests int
	}{
		{2 * time.Millisecond, 200 << 10, 1}, {2 * time.Millisecond, 300 << 10, 3},
		{100 * time.Millisecond, 3 << 20, 1}, {time.Second, 5 << 20, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &client{bucket: distantBucket{&buckettest.Memory{}, test.latency}}
			require.NoError(t, c.checkStore(t.Context()))
			for index := range 10 {
				startedAt := time.Now()
				require.NoError(t, c.createObject(t.Context(), fmt.Sprint(index), make([]byte, test.size)))
				require.EqualValues(t, test.expectedRequests, time.Since(startedAt)/test.latency, "%+v", test)
			}
		})
	}
}

func TestStatusHasTheKeyCountDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &buckettest.Memory{}
		owner := startProcess(t, newConfig(objects, newDisk(t)))
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(0, 7)))
		owner.isDisconnected.Store(true)
		time.Sleep(2 * DefaultLease)
		require.Equal(t, RoleWaiting, owner.GetStatus().Role)
		require.EqualValues(t, 7, owner.GetStatus().Keys)
		owner.stop()

		for name, intercept := range map[string]func(context.Context, func() error) error{
			"refused": func(context.Context, func() error) error { return errDisconnected },
			"dropped": func(ctx context.Context, _ func() error) error { <-ctx.Done(); return ctx.Err() },
		} {
			restarted := startProcess(t, newConfig(buckettest.Link{Target: objects, Intercept: intercept}, owner.fs))
			time.Sleep(DefaultLease / 3)
			require.EqualValues(t, 7, restarted.GetStatus().Keys, name)
			restarted.stop()
		}
	})
}
