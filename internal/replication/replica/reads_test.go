package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// countedLink delays each request to objects, and counts them.
type countedLink struct {
	requestCount atomic.Int64

	mutex                   sync.Mutex
	runningCount, peakCount int
}

func (l *countedLink) addRunning(change int) (peakCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount += change
	l.peakCount = max(l.peakCount, l.runningCount)
	return l.peakCount
}

// newConfig returns that of a follower of a paced log.
func (l *countedLink) newConfig(t *testing.T, objects *buckettest.Memory) Config {
	config := newConfig(buckettest.Link{Target: objects, Intercept: func(_ context.Context, send func() error) error {
		l.requestCount.Add(1)
		l.addRunning(1)
		defer l.addRunning(-1)
		time.Sleep(30 * time.Millisecond)
		return send()
	}}, newDisk(t))
	config.limits, config.Store.MinCommitInterval = defaultLimits, 200*time.Millisecond
	return config
}

func startOwnerWithDefaultLimits(t *testing.T, objects *buckettest.Memory) *term {
	config := newConfig(objects, newDisk(t))
	config.limits = defaultLimits
	return startProcess(t, config).waitUntilOwner(t)
}

func TestFollowerOfAPacedLogReadsEachEntryOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitCount = 100
		objects, link := &buckettest.Memory{}, &countedLink{}
		owner := startOwnerWithDefaultLimits(t, objects)
		follower := startProcess(t, link.newConfig(t, objects))
		time.Sleep(time.Minute)
		link.requestCount.Store(0)
		for number := range commitCount {
			require.NoError(t, owner.store.Put(t.Context(), newKeys(number, 1)))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		require.EqualValues(t, commitCount, follower.GetStatus().Keys)
		require.Less(t, link.requestCount.Load(), int64(commitCount*3/2))
	})
}

func TestRestoresOfAProcessShareABoundOnTheirReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const followerCount, commitCount = 4, 250
		objects, link, permits := &buckettest.Memory{}, &countedLink{}, NewCatchUpReads()
		owner := startOwnerWithDefaultLimits(t, objects)
		for number := range commitCount {
			require.NoError(t, owner.store.Put(t.Context(), newKeys(number, 1)))
		}
		var followers []*testProcess
		for range followerCount {
			config := link.newConfig(t, objects)
			config.CatchUpReads = permits
			follower := startProcess(t, config)
			follower.SetClaimPolicy(ClaimNever)
			followers = append(followers, follower)
		}
		time.Sleep(time.Minute)
		for _, follower := range followers {
			require.EqualValues(t, commitCount, follower.GetStatus().Keys)
		}
		require.LessOrEqual(t, link.addRunning(0), 2*maxReadWindow+followerCount)
	})
}
