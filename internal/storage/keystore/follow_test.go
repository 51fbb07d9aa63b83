package keystore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// recordingReplicator keeps the records of commits, and counts all writes that a commit causes.
type recordingReplicator struct {
	mutex      sync.Mutex
	records    [][]byte
	writeCount int
}

func (r *recordingReplicator) ReplicateCommit(record []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writeCount++; record != nil {
		r.records = append(r.records, bytes.Clone(record))
	}
	return nil
}

func (*recordingReplicator) ReplicateState(map[string][]byte) (map[string][]byte, error) {
	return nil, nil
}

func (*recordingReplicator) Abort(error) {}

func (r *recordingReplicator) takeRecords() (records [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records, r.records = r.records, nil
	return records
}

func openReplicatedStore(t *testing.T, fs vfs.FS, minCommitInterval time.Duration) (*Store, *recordingReplicator) {
	replicator := &recordingReplicator{}
	store, err := Open(testPath, Options{FS: fs, Replicator: replicator, MinCommitInterval: minCommitInterval, limits: tinyLimits})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store, replicator
}

// describeContent returns what readers see of store.
func describeContent(t *testing.T, store *Store) (content []any) {
	usage := store.Usage()
	content = []any{store.GetLastCommit(), usage.Keys, usage.Datasets, usage.DeniedKeys, scanKeys(t, store, keyspace.FullRange(), 0)}
	for dataset, err := range store.Catalog().ListDatasets() {
		require.NoError(t, err)
		content = append(content, dataset)
	}
	for denial, err := range store.Catalog().ListDenials() {
		require.NoError(t, err)
		content = append(content, denial)
	}
	return content
}

func makeRandomCall(t *testing.T, store *Store, random *rand.Rand) {
	ctx, keys, name := t.Context(), makeKeys(random.IntN(300), 1+random.IntN(20)), fmt.Sprint("dataset ", random.IntN(3))
	var err error
	switch random.IntN(8) {
	case 0:
		_, err = store.Catalog().Deny(ctx, keys[:1], catalog.DenialOptions{DeniedAt: time.Unix(1000, 0)})
	case 1:
		_, err = store.Catalog().Allow(ctx, keys, catalog.DenialOptions{})
	case 2:
		_, err = store.Catalog().PutDataset(ctx, name, streamKeys(keys), catalog.DatasetOptions{Replace: random.IntN(2) == 0})
	case 3:
		if _, err = store.Catalog().RemoveDataset(ctx, name); errors.Is(err, catalog.ErrNoDataset) {
			err = nil
		}
	case 4:
		err = store.Delete(ctx, keys)
	default:
		err = store.Put(ctx, keys)
	}
	require.NoError(t, err)
}

// The two stores take turns as the owner without being reopened, so each call rests on the state that ApplyCommits has built.
func TestFollowerEqualsItsOwner(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, disks := rand.New(rand.NewPCG(seed, 0)), [2]*faultyDisk{newFaultyDisk(vfs.NewCrashableMem()), newFaultyDisk(vfs.NewCrashableMem())}
			var stores [2]*Store
			var replicators [2]*recordingReplicator
			for index := range stores {
				stores[index], replicators[index] = openReplicatedStore(t, disks[index], 0)
			}
			reference := openStore(t, vfs.NewMem(), tinyLimits)
			referenceRandom := rand.New(rand.NewPCG(seed, 0))
			for term, callCount := range []int{3, 20, 1, 2 * maxAppendedRecords, 10, 10} {
				owner, follower := stores[term%2], stores[1-term%2]
				for range callCount {
					makeRandomCall(t, owner, random)
					makeRandomCall(t, reference, referenceRandom)
				}
				require.NoError(t, follower.ApplyCommits(replicators[term%2].takeRecords(), false))
				require.NoError(t, follower.WaitForFlushes(t.Context()))
				expected := describeContent(t, owner)
				require.ElementsMatch(t, expected, describeContent(t, follower))
				require.Equal(t, reference.Usage().Keys, follower.Usage().Keys)
				restarted, _ := openReplicatedStore(t, disks[1-term%2].cutPower(0, seed), 0)
				require.ElementsMatch(t, expected, describeContent(t, restarted))
			}
		})
	}
}

func TestRecordOfAnotherCommitIsNotApplied(t *testing.T) {
	owner, replicator := openReplicatedStore(t, vfs.NewMem(), 0)
	putInBatches(t, owner, makeKeys(0, 3), 1)
	records := replicator.takeRecords()
	follower, _ := openReplicatedStore(t, vfs.NewMem(), 0)
	require.ErrorContains(t, follower.ApplyCommits([][]byte{records[0], records[2]}, false), "not that of commit 2")
	requireKeys(t, follower, makeKeys(0, 1))
}

func TestCallsShareCommitsAtTheMinimumInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, callerCount, callsPerCaller = 200 * time.Millisecond, 10, 10
		store, replicator := openReplicatedStore(t, vfs.NewMem(), interval)
		startedAt := time.Now()
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				for index := range callsPerCaller {
					// Every other call changes nothing, and costs a write too.
					assert.NoError(t, store.Put(t.Context(), makeKeys(caller*callsPerCaller+index/2, 1)))
				}
			})
		}
		callers.Wait()
		require.LessOrEqual(t, replicator.writeCount, 1+int(time.Since(startedAt)/interval))
		require.Less(t, time.Since(startedAt), 2*callsPerCaller*interval)
	})
}

// lateTimerContext has passed its deadline, but its timer has not fired yet, as after a pause of the process.
type lateTimerContext struct{ context.Context }

func (lateTimerContext) Deadline() (time.Time, bool) { return time.Now().Add(-time.Millisecond), true }

func TestWriteAfterItsDeadlineDoesNotUndoALaterCall(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), tinyLimits), makeKeys(0, 1)
	require.NoError(t, store.Put(t.Context(), keys))
	require.NoError(t, store.Delete(t.Context(), keys))
	require.ErrorIs(t, store.Put(lateTimerContext{t.Context()}, keys), context.DeadlineExceeded)
	requireKeys(t, store, nil)
}
