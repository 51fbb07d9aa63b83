package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// checkRestorable fails unless the latest snapshot and the one before it have all their chunks, and the log since then.
func checkRestorable(ctx context.Context, objects *buckettest.Memory) error {
	r := New(newConfig(objects.Clone(), nil))
	h, err := r.readHistory(ctx)
	if err != nil {
		return err
	}
	latest, err := r.readSnapshot(ctx, h)
	var older snapshot
	if err == nil && latest.LogStart > 0 {
		err = r.client.getListedJSON(ctx, h.getObjectName(snapshotObjects, latest.LogStart), &older)
	}
	checker := uploader{Replica: r, history: h}
	if err := errors.Join(err, checker.checkChunks(ctx, latest), checker.checkChunks(ctx, older)); err != nil {
		return err
	}
	first := max(latest.LogStart, 1)
	indexes, err := r.listIndexes(ctx, h, logObjects, first-1)
	if err == nil && (len(indexes) == 0 || indexes[len(indexes)-1] != first+uint64(len(indexes)-1)) {
		return fmt.Errorf("the log since entry %d has only %v", first, indexes)
	}
	return err
}

// delayingBucket applies some deletions and writes of snapshots up to 3 minutes late, even if their caller has left, and loses their replies.
type delayingBucket struct {
	*buckettest.Memory
	afterDelete func()
	requests    sync.WaitGroup

	mutex  sync.Mutex
	random *rand.Rand
}

func (b *delayingBucket) sendRequest(request func() error) error {
	b.mutex.Lock()
	isDelayed, delay := b.random.IntN(3) == 0, time.Duration(b.random.Int64N(int64(3*time.Minute)))
	b.mutex.Unlock()
	if !isDelayed {
		return request()
	}
	b.requests.Go(func() {
		time.Sleep(delay)
		_ = request() // The reply is lost.
	})
	return bucket.ErrRejected
}

func (b *delayingBucket) Create(ctx context.Context, name string, content []byte) error {
	if !strings.Contains(name, snapshotObjects) {
		return b.Memory.Create(ctx, name, content)
	}
	return b.sendRequest(func() error { return b.Memory.Create(ctx, name, content) })
}

func (b *delayingBucket) Delete(ctx context.Context, names []string) error {
	if strings.HasPrefix(names[0], "probes/") {
		return b.Memory.Delete(ctx, names)
	}
	return b.sendRequest(func() error {
		defer b.afterDelete()
		return b.Memory.Delete(ctx, names)
	})
}

// runFailovers gives the lease to each of two disks in turn for termDuration, and calls runTerm at the start of each term.
func runFailovers(t *testing.T, objects bucket.Bucket, first linkLockedFS, termCount int, termDuration time.Duration, runTerm func(index int, current *term)) {
	disks := [2]linkLockedFS{first, newDisk(t)}
	for index := range termCount {
		owner := startProcess(t, newConfig(objects, disks[index%2]))
		runTerm(index, owner.waitUntilOwner(t))
		time.Sleep(termDuration)
		owner.stop()
	}
}

func TestPruningKeepsWhatARestoreNeeds(t *testing.T) {
	for seed := range uint64(2) {
		runWithOwner(t, fmt.Sprint("seed=", seed), func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
			seeder.stop()
			delaying := &delayingBucket{Memory: objects, random: rand.New(rand.NewPCG(seed, 0))}
			delaying.afterDelete = func() { assert.NoError(t, checkRestorable(t.Context(), objects)) }
			defer delaying.requests.Wait()
			const termCount, keysPerTerm = 10, 100
			runFailovers(t, delaying, seeder.fs, termCount, 100*time.Second, func(index int, current *term) {
				require.NoError(t, current.store.Put(t.Context(), newKeys(10+index*keysPerTerm, keysPerTerm)))
			})
			delaying.requests.Wait()
			snapshots := listObjects(t, objects, snapshotObjects)
			require.NotContains(t, snapshots[0], fmt.Sprintf("%016x", 1), "the first snapshot must have been pruned")
			require.NoError(t, objects.Delete(t.Context(), snapshots[len(snapshots)-1:]))
			requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 10+termCount*keysPerTerm)
		})
	}
}
