package keystore

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

var _ transport.Snapshot = (*Snapshot)(nil)

func TestOpenRefusesLockedDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "keystore")
	store, err := Open(path, Options{})
	require.NoError(t, err)
	_, err = Open(path, Options{})
	require.ErrorContains(t, err, "another process may be using")
	require.NoError(t, store.Close())
	store, err = Open(path, Options{})
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

func TestChangesReportOnlyEffectiveWrites(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), limits{}), makeKeys(0, 1)
	prefix16 := keyspace.Locate(keys[0]).Prefix16()
	require.Empty(t, store.Changed())

	require.NoError(t, store.Put(t.Context(), keys))
	<-store.Changed()
	require.Equal(t, Changes{Sequence: 1, Prefixes: []Prefix16Summary{{prefix16, 1, 1}}}, store.TakeChanges())

	require.NoError(t, store.Put(t.Context(), keys))
	require.NoError(t, store.Delete(t.Context(), makeKeys(1, 1)))
	require.Empty(t, store.Changed())
	require.Equal(t, Changes{Sequence: 1}, store.TakeChanges())

	require.NoError(t, store.Delete(t.Context(), keys))
	<-store.Changed()
	require.Equal(t, Changes{Sequence: 2, Prefixes: []Prefix16Summary{{prefix16, 0, 1}}, Removed: true}, store.TakeChanges())

	require.NoError(t, store.Put(t.Context(), makeKeys(0, 2)))
	restored := store.TakeChanges().Restored
	require.Equal(t, []Deletion{{keyspace.Locate(keys[0]), 1, 2}}, restored)
}

func TestPutWithInvalidKeySavesNothing(t *testing.T) {
	store := openStore(t, vfs.NewMem(), limits{})
	require.ErrorContains(t, store.Put(t.Context(), [][]byte{makeKey(0), {}}), "key has 0 bytes")
	require.ErrorContains(t, store.Put(t.Context(), [][]byte{makeKey(0), make([]byte, 128)}), "key has 128 bytes")
	requireKeys(t, store, nil)
}

func TestConcurrentPutsShareAnFsync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFaultyDisk(vfs.NewCrashableMem())
		store := openStore(t, disk, limits{})
		require.NoError(t, store.Put(t.Context(), makeKeys(0, 1)))
		var syncCount, markerSyncCount atomic.Int64
		disk.failOperations(func(operation errorfs.Op) bool {
			if isSync(operation) && strings.HasSuffix(operation.Path, "/COMMIT") {
				markerSyncCount.Add(1)
			} else if isSync(operation) {
				syncCount.Add(1)
				time.Sleep(time.Millisecond)
			}
			return false
		})
		putInBatches(t, store, makeKeys(1, 10), 1)
		require.EqualValues(t, 10, syncCount.Swap(0))
		require.EqualValues(t, 10, markerSyncCount.Swap(0))

		var callers errgroup.Group
		for _, key := range makeKeys(11, 100) {
			callers.Go(func() error { return store.Put(t.Context(), [][]byte{key}) })
		}
		synctest.Wait()
		requireKeys(t, store, makeKeys(0, 11)) // an unsynced commit is invisible
		require.NoError(t, callers.Wait())
		require.LessOrEqual(t, syncCount.Load(), int64(2))
		requireKeys(t, store, makeKeys(0, 111))
		require.Equal(t, syncCount.Load(), markerSyncCount.Load())
	})
}

func TestGroupAppliesOverlappingCallsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFaultyDisk(vfs.NewCrashableMem())
		store := openStore(t, disk, limits{})
		var callers errgroup.Group
		queueCall := func(write func(context.Context, [][]byte) error, first, count int) {
			callers.Go(func() error { return write(t.Context(), makeKeys(first, count)) })
			synctest.Wait()
		}
		store.commitLock.acquire()
		queueCall(store.Put, 0, 20)
		queueCall(store.Put, 10, 20)
		queueCall(store.Delete, 0, 15)
		queueCall(store.Put, 5, 30)
		queueCall(store.Put, 30, maxCombinedKeys+1)
		queueCall(store.Put, maxCombinedKeys, 40)
		queueCall(store.Put, maxCombinedKeys, 50)
		store.commitLock.release()
		require.NoError(t, callers.Wait())
		require.EqualValues(t, 1, store.TakeChanges().Sequence)
		expected := makeKeys(5, maxCombinedKeys+45)
		requireKeys(t, store, expected)
		requireKeys(t, openStore(t, disk.cutPower(0, 0), limits{}), expected)
	})
}

func TestConcurrentCallersReadTheirOwnWrites(t *testing.T) {
	store := openStore(t, vfs.NewMem(), tinyLimits)
	shared := getSkewedKeys()[:200]
	var callers errgroup.Group
	for own := range slices.Chunk(getSkewedKeys()[200:280], 10) {
		callers.Go(func() error {
			for round := range 40 {
				deleting := round%2 == 1
				if err := store.Put(t.Context(), shared[5*round:5*round+5]); err != nil {
					return err
				}
				if _, err := store.committer.writeKeys(t.Context(), own, &catalog.Request{Operation: map[bool]catalog.Operation{true: catalog.DeleteKeys}[deleting]}); err != nil {
					return err
				}
				for _, key := range own {
					position, isVisible := keyspace.Locate(key), false
					err := store.Scan(keyspace.NewPrefix(position, 10).Range(), 0, func(page Batch) bool {
						_, isVisible = page.keys.FindLatest(position, key)
						return !isVisible
					})
					if err != nil {
						return err
					} else if isVisible == deleting {
						return fmt.Errorf("round %d: key %x has visibility %t", round, key, isVisible)
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
	requireKeys(t, store, shared)
	require.LessOrEqual(t, store.reader.cache.lru.size, tinyLimits.cacheBytes)
}

// openFlushedStore returns a reopened store whose keys are in tables, and a counter of reads from those.
func openFlushedStore(t *testing.T, keys [][]byte) (*Store, *atomic.Int64) {
	storeLimits := defaultLimits
	storeLimits.bufferBytes = 32 << 10
	disk := newFaultyDisk(vfs.NewCrashableMem())
	store := openStore(t, disk, storeLimits)
	putInBatches(t, store, keys, len(keys)-1)
	time.Sleep(2 * settleDelay)
	require.NoError(t, store.Close())
	store, readCount := openStore(t, disk, storeLimits), new(atomic.Int64)
	synctest.Wait()
	disk.failOperations(func(operation errorfs.Op) bool {
		if operation.Kind == errorfs.OpFileReadAt && filepath.Ext(operation.Path) == ".sst" {
			readCount.Add(1)
		}
		return false
	})
	return store, readCount
}

func TestNewKeysDoNotReadOldTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, readCount := openFlushedStore(t, getSkewedKeys()[:3900])
		require.NoError(t, store.Put(t.Context(), getSkewedKeys()[3900:4000]))
		require.Len(t, scanKeys(t, store, keyspace.FullRange(), 1), 101)
		newKeyReads := readCount.Swap(0)
		require.Len(t, scanKeys(t, store, keyspace.FullRange(), 0), 4000)
		require.Less(t, 3*newKeyReads, readCount.Load())
	})
}

func TestScanYieldsBetweenSparsePages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// One flush puts the old and the new keys in the same blocks.
		keys, storeLimits := makeLastPartitionKeys(2000), manualLimits
		storeLimits.pageKeys = tinyLimits.pageKeys
		store := openStore(t, vfs.NewMem(), storeLimits)
		putInBatches(t, store, keys, 1990)
		flushAllPartitions(t, store)

		yieldCount, keyCount := 0, 0
		require.NoError(t, store.ScanUpTo(keyspace.FullRange(), 1, 2, func() { yieldCount++ }, func(page Batch) bool {
			keyCount += page.Len()
			return true
		}))
		require.Equal(t, 10, keyCount)
		require.Positive(t, yieldCount)
	})
}

func TestScansShareDecodedPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := openFlushedStore(t, getSkewedKeys()[:3000])
		var firstKeys [2][]byte
		for index := range firstKeys {
			require.NoError(t, store.Scan(keyspace.FullRange(), 0, func(page Batch) bool {
				firstKeys[index] = page.Key(0)
				return false
			}))
		}
		require.Same(t, &firstKeys[0][0], &firstKeys[1][0])
	})
}

func TestPutAndDeleteCyclesDoNotGrowTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, keys := openStore(t, vfs.NewMem(), tinyLimits), getSkewedKeys()[8:]
		require.NoError(t, store.Put(t.Context(), keys))
		var sizes []int64
		for range 5 {
			require.NoError(t, store.Delete(t.Context(), keys))
			require.NoError(t, store.Put(t.Context(), keys))
			time.Sleep(2 * settleDelay)
			sizes = append(sizes, store.Usage().DiskBytes)
		}
		require.Less(t, slices.Max(sizes), sizes[0]*5/4)
		require.NoError(t, store.Delete(t.Context(), keys))
		time.Sleep(2 * settleDelay)
		require.Less(t, store.Usage().DiskBytes, sizes[0]/4)
	})
}

func TestStateSurvivesErrorsAndPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, expected := newFaultyDisk(vfs.NewCrashableMem()), map[string]string{}
		store := openStore(t, disk, tinyLimits)
		for round := range 60 {
			added, deleted := fmt.Sprint("peer/\xff\xff", round%11), fmt.Sprint("peer/\xff\xff", (round+5)%11)
			entries := map[string][]byte{added: make([]byte, round%4), deleted: nil}
			if round%7 == 0 {
				disk.failOperations(isSync)
				require.Error(t, store.WriteState(entries))
				disk.clearFaults()
				time.Sleep(3 * retryDelay)
			}
			require.NoError(t, store.WriteState(entries))
			expected[added] = string(entries[added])
			delete(expected, deleted)
			if round%5 == 0 {
				disk = disk.cutPower(0, 0)
				store = openStore(t, disk, tinyLimits)
			}
			require.Equal(t, expected, readState(t, store))
		}
	})
}

func readState(t *testing.T, store *Store) map[string]string {
	state := map[string]string{}
	require.NoError(t, store.ReadState(func(name string, value []byte) error {
		state[name] = string(value)
		return nil
	}))
	return state
}

func TestCallsAfterCloseReturnErrClosed(t *testing.T) {
	store := openStore(t, vfs.NewMem(), limits{})
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NoError(t, snapshot.Close())

	_, _, getErr := store.Get(makeKey(0))
	_, snapshotErr := store.Snapshot()
	_, syncErr := syncKeys(t.Context(), store, streamKeys(makeKeys(0, 1)), nil)
	for _, err := range []error{
		getErr, snapshotErr, syncErr,
		store.Put(t.Context(), makeKeys(0, 1)),
		store.Delete(t.Context(), makeKeys(0, 1)),
		store.Scan(keyspace.FullRange(), 0, nil),
		store.WriteState(map[string][]byte{"name": {}}),
		store.ReadState(nil),
		store.Backup(t.Context(), "/backup"),
	} {
		require.ErrorIs(t, err, ErrClosed)
	}
}

func TestBackupDuringWritesRestores(t *testing.T) {
	root, keys := t.TempDir(), getSkewedKeys()
	store, err := Open(filepath.Join(root, "keystore"), Options{limits: tinyLimits})
	require.NoError(t, err)
	putInBatches(t, store, keys[:400], 100)
	require.NoError(t, store.WriteState(map[string][]byte{"cursor": {'7'}}))

	ctx, cancel := context.WithCancel(t.Context())
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for batch := range slices.Chunk(keys[400:], 10) {
			if err = store.Put(t.Context(), batch); err != nil || ctx.Err() != nil {
				break
			}
		}
		return err
	})
	backupPath := filepath.Join(root, "backups", "keystore")
	require.NoError(t, store.Backup(t.Context(), backupPath))
	cancel()
	require.NoError(t, writer.Wait())
	require.ErrorContains(t, store.Backup(t.Context(), backupPath), "already exists")
	require.NoError(t, store.Delete(t.Context(), keys))
	require.NoError(t, store.Close())

	restored, err := Open(backupPath, Options{limits: tinyLimits})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"cursor": "7"}, readState(t, restored))
	keyCount := restored.Usage().Keys
	require.GreaterOrEqual(t, keyCount, int64(400))
	requireKeys(t, restored, keys[:keyCount])
	require.NoError(t, restored.Put(t.Context(), keys))
	requireKeys(t, restored, keys)
	require.NoError(t, restored.Close())
}

func TestSmallCommitsOverwriteLogPadding(t *testing.T) {
	disk, keys := newFaultyDisk(vfs.NewCrashableMem()), makeKeys(0, 100)
	store := openStore(t, disk, limits{})
	getSegmentSize := func(root durable.Directory) int64 {
		info, err := disk.Stat(root.Child(logDirectory).Join(firstSegmentName))
		require.NoError(t, err)
		return info.Size()
	}
	require.NoError(t, store.Put(t.Context(), keys[:1]))
	paddedSize := getSegmentSize(store.root)
	putInBatches(t, store, keys, 10)
	require.Equal(t, paddedSize, getSegmentSize(store.root))
	require.NoError(t, store.Backup(t.Context(), "/backup"))
	require.Equal(t, store.log.Size(), getSegmentSize(durable.Directory{FS: disk, Path: "/backup"}))
	requireKeys(t, openStore(t, disk.cutPower(0, 0), limits{}), keys)
}

func TestLargeRunsDetectRepeatedKeys(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), limits{}), getSkewedKeys()
	putInBatches(t, store, keys, 10)
	require.NotNil(t, store.view.Load().Partitions[0].Positions)
	sequence := store.TakeChanges().Sequence
	putInBatches(t, store, keys, 100)
	require.Equal(t, Changes{Sequence: sequence}, store.TakeChanges())
}

func TestSubscriptionsAreIndependent(t *testing.T) {
	store, keys := openStore(t, vfs.NewMem(), limits{}), makeKeys(0, 2)
	require.NoError(t, store.Put(t.Context(), keys))
	initial, second := store.TakeChanges(), store.Subscribe()
	<-second.Changed()
	require.Equal(t, initial, second.TakeChanges())
	require.NoError(t, store.Delete(t.Context(), keys[:1]))
	changes := store.TakeChanges()
	require.Len(t, changes.Prefixes, 1)
	<-second.Changed()
	require.Equal(t, changes, second.TakeChanges())
}

func TestGroupCountsEachAddedKeyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem(), limits{})
		var callers errgroup.Group
		var addedCounts [3]int
		store.commitLock.acquire()
		for index, keys := range [][][]byte{slices.Repeat(makeKeys(0, 7), 2), makeKeys(10, 20), makeKeys(20, 20)} {
			callers.Go(func() error {
				counts, err := store.PutAdmitted(t.Context(), keys, nil)
				addedCounts[index] = counts.Changed
				return err
			})
			synctest.Wait()
		}
		store.commitLock.release()
		require.NoError(t, callers.Wait())
		require.Equal(t, 7, addedCounts[0])
		require.Equal(t, 30, addedCounts[1]+addedCounts[2])
	})
}
