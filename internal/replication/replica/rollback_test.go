package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// countKeysDetached opens a disk without its bucket, and makes no commit.
func countKeysDetached(t *testing.T, fs linkLockedFS) int64 {
	store, err := openKeystore(fs, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	return store.Usage().Keys
}

// commitTwice saves and removes the absent key number.
func commitTwice(t *testing.T, owner *testProcess, number int) {
	require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(number, 1)))
	require.NoError(t, owner.waitUntilOwner(t).store.Delete(t.Context(), newKeys(number, 1)))
}

// deleteLaterObjects deletes the objects that are not among earlierNames.
func deleteLaterObjects(t *testing.T, objects *buckettest.Memory, earlierNames []string) {
	require.NoError(t, objects.Delete(t.Context(), slices.DeleteFunc(listObjects(t, objects, ""), func(name string) bool { return slices.Contains(earlierNames, name) })))
}

func TestOlderBucketReplacesNoCommit(t *testing.T) {
	for _, diskState := range []string{"intact", "detached", "corrupt"} {
		for _, bucketState := range []string{"unchanged", "diverged", "pruned"} {
			runWithOwner(t, fmt.Sprintf("%s disk, %s bucket", diskState, bucketState), func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
				time.Sleep(DefaultLease + time.Second)
				earlier := objects.Clone()
				require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 5)))
				if diskState == "corrupt" {
					// The stop brings the checkpoint up to the last commit.
					owner.stop()
				}
				fs := owner.crash()
				if bucketState != "unchanged" {
					other := startProcess(t, newConfig(earlier, newDisk(t)))
					if commitTwice(t, other, 100); bucketState == "pruned" {
						time.Sleep(5 * time.Minute)
					}
					other.stop()
				}
				switch diskState {
				case "detached":
					countKeysDetached(t, fs)
				case "corrupt":
					require.NoError(t, flipBit(fs, listSegments(fs)[0], 30))
				}
				expectedNames := listObjects(t, earlier, "")
				startProcess(t, newConfig(earlier, fs)).requireRefusal(t, "reseed")
				require.Equal(t, expectedNames, listObjects(t, earlier, ""))
				if diskState == "corrupt" {
					require.NoError(t, flipBit(fs, listSegments(fs)[0], 30))
				}
				require.EqualValues(t, 15, countKeysDetached(t, fs))
			})
		}
	}
}

func TestRollbackUnderRunningNodes(t *testing.T) {
	runWithOwner(t, "a standby does not claim after a gap", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		standby, earlierNames := startProcess(t, newConfig(objects, newDisk(t))), listObjects(t, objects, "")
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 5)))
		time.Sleep(2500 * time.Millisecond)
		owner.crash()
		deleteLaterObjects(t, objects, earlierNames)
		standby.requireRefusal(t, "which the disk has")
		require.EqualValues(t, 15, countKeysDetached(t, standby.fs))
	})
	runWithOwner(t, "the owner uploads what the bucket has lost", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		seeder.stop()
		config := newConfig(objects, seeder.fs)
		config.limits = defaultLimits
		owner := startProcess(t, config)
		store, earlierNames := owner.waitUntilOwner(t).store, listObjects(t, objects, "")
		require.NoError(t, store.Put(t.Context(), newKeys(10, 5)))
		deleteLaterObjects(t, objects, earlierNames)
		require.NoError(t, store.Put(t.Context(), newKeys(15, 5)))
		time.Sleep(2 * DefaultLease)
		owner.crash()
		requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 20)
	})
}

func TestDisksAfterReseed(t *testing.T) {
	reseed := func(t *testing.T, objects *buckettest.Memory, fs linkLockedFS) {
		_, err := New(newConfig(objects, fs)).Reseed(t.Context())
		require.NoError(t, err)
	}
	runWithOwner(t, "a copy from the outage catches up unless it has its own commits", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		owner.stop()
		putDetached(t, owner.fs, newKeys(10, 1))
		unchanged, forked := owner.fs.copySynced(), owner.fs.copySynced()
		putDetached(t, owner.fs, newKeys(11, 1))
		putDetached(t, forked, newKeys(12, 1))
		reseed(t, objects, owner.fs)
		startProcess(t, newConfig(objects, forked)).requireRefusal(t, "which the disk made without it")
		requireKeyCount(t, startProcess(t, newConfig(objects, unchanged)), 12)
		require.Empty(t, listKeptKeystores(unchanged))
	})
	runWithOwner(t, "a disk with dropped commits is kept", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		older := owner.fs.copySynced()
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 5)))
		owner.stop()
		putDetached(t, older, newKeys(20, 1))
		reseed(t, objects, older)
		requireKeyCount(t, startProcess(t, newConfig(objects, owner.fs)), 11)
		require.Len(t, listKeptKeystores(owner.fs), 1)
	})
	runWithOwner(t, "a damaged ledger is restored", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		time.Sleep(DefaultLease)
		owner.stop()
		reseed(t, objects, owner.fs)
		require.NoError(t, flipBit(owner.fs, "/data/keystore/state.wal", 40))
		requireKeyCount(t, startProcess(t, newConfig(objects, owner.fs)), 10)
	})
}

func TestLeaseNamesTheTermOfEachCommit(t *testing.T) {
	runWithOwner(t, "after a failover", func(t *testing.T, objects *buckettest.Memory, first *testProcess) {
		firstTerm := first.waitUntilOwner(t).GetLease().FindTerm(1)
		require.NotZero(t, firstTerm)
		first.stop()
		second := startProcess(t, newConfig(objects, newDisk(t))).waitUntilOwner(t)
		require.NoError(t, second.store.Put(t.Context(), newKeys(10, 1)))
		require.Equal(t, firstTerm, second.GetLease().FindTerm(1))
		require.NotContains(t, []uint64{0, firstTerm}, second.GetLease().FindTerm(2))
	})
}
