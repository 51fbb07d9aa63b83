package keystore

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// breakSector fails the reads of path that start up to one block before offset, until a repair moves the store.
func breakSector(disk *faultyDisk, path string, offset int) {
	var isMoved atomic.Bool
	inject := func(operation errorfs.Op) error {
		isMoved.CompareAndSwap(false, operation.Kind == errorfs.OpRename && operation.Path == testPath)
		distance := int64(offset) - operation.Offset
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt && 0 <= distance && distance < 8<<10
		if isRead && operation.Path == path && !isMoved.Load() {
			return syscall.EIO
		}
		return nil
	}
	disk.inject.Store(&inject)
}

func breakSectorOfKey(t *testing.T, disk *faultyDisk, key []byte) {
	paths, files := listTablesWith(t, disk, string(key[2:]))
	breakSector(disk, paths[0], strings.Index(files[paths[0]], string(key[2:])))
}

func listAnnouncedKeys(t *testing.T, store *Store, after Sequence) keySet {
	announced := keySet{}
	require.NoError(t, store.ScanUpTo(keyspace.FullRange(), after, math.MaxUint64, func() {}, func(page Batch) bool {
		for index := range page.Len() {
			announced[string(page.Key(index))] = true
		}
		return true
	}))
	return announced
}

func TestAnnouncingSkipsBadSectorAndResendsItsKeys(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		unreadable, buffered := selectPartition(keys, 1)[250], selectPartition(keys, 1)[251:252]
		require.NoError(t, errors.Join(store.Put(t.Context(), keys), store.Delete(t.Context(), buffered)))
		flushAllPartitions(t, store)
		require.NoError(t, errors.Join(store.Put(t.Context(), buffered), store.Close()))
		breakSectorOfKey(t, disk, unreadable)

		store = openStore(t, disk, manualLimits)
		announced := listAnnouncedKeys(t, store, 0)
		skipped := newKeySet(keys).subtract(announced)
		require.True(t, skipped[string(unreadable)] && announced[string(buffered[0])] && store.Usage().Damaged)
		require.LessOrEqual(t, len(skipped), 220)
		snapshot, err := store.Snapshot()
		require.NoError(t, err)
		renewed := keySet{}
		err = snapshot.ScanKeys(keyspace.FullRange(), func(_ keyspace.Position, key []byte) bool { renewed[string(key)] = true; return true })
		for key := range skipped {
			position := keyspace.Locate([]byte(key))
			require.True(t, snapshot.HasOmittedKeys(keyspace.Range{First: position, Last: position}))
		}
		require.False(t, snapshot.HasOmittedKeys(wholeLayout.GetRange(base.Partition(0))) || snapshot.HasOmittedKeys(wholeLayout.GetRange(base.Partition(2))))
		require.NoError(t, errors.Join(err, snapshot.Close()))
		require.Equal(t, announced, renewed)
		require.ErrorIs(t, store.Scan(keyspace.FullRange(), 0, func(Batch) bool { return true }), syscall.EIO, "a listing must not skip keys")
		require.NoError(t, store.Close())

		store = openStore(t, disk, manualLimits)
		lastCommit := store.GetLastCommit()
		go store.RunCleanup(t.Context())
		time.Sleep(time.Minute)
		require.Equal(t, lastCommit, store.GetLastCommit())
		disk.clearFaults()
		time.Sleep(2 * time.Minute)
		require.Empty(t, skipped.subtract(listAnnouncedKeys(t, store, lastCommit)))
		requireKeys(t, store, keys)
		require.False(t, store.Usage().Damaged)
	})
}

func countTables(store *Store, index base.Partition) int {
	return len(slices.DeleteFunc(store.tables.ListFiles(), func(file tables.File) bool { return !strings.Contains(file.Name, fmt.Sprintf("-%02x-", index)) }))
}

func TestBadSectorDoesNotStopFlushes(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Put(t.Context(), keys[:1200]))
		flushAllPartitions(t, store)
		require.NoError(t, store.Put(t.Context(), keys[1200:1220]))
		flushAndClose(t, store)
		breakSectorOfKey(t, disk, selectPartition(keys[1200:1220], 1)[0])
		// A fault that starts after Open can also cover the partition's header.
		fault := disk.inject.Load()
		disk.clearFaults()
		store = openStore(t, disk, manualLimits)
		disk.inject.Store(fault)
		for batch := range slices.Chunk(keys[1220:], 10) {
			require.NoError(t, store.Put(t.Context(), batch))
			flushAllPartitions(t, store)
			require.Zero(t, store.view.Load().BufferedBytes)
		}
		require.False(t, store.Usage().Overloaded)
		require.Less(t, countTables(store, 0), 14)

		disk.clearFaults()
		time.Sleep(2 * time.Hour)
		require.NoError(t, store.Delete(t.Context(), keys[:1]))
		time.Sleep(time.Second)
		require.Less(t, countTables(store, 1), 14)
		requireKeys(t, store, keys[1:])
	})
}

func TestRepairFixesBadSectorInAnyFile(t *testing.T) {
	for _, name := range []string{formatFile, stateFile, checkpointName, "MANIFEST", "denials", "ledger"} {
		t.Run(name, func(t *testing.T) {
			runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
				keys, denied := selectPartition(keys, 1), makeKeys(1_000_000, 1)
				_, err := store.Catalog().Deny(t.Context(), denied, catalog.DenialOptions{DeniedAt: time.Now()})
				require.NoError(t, errors.Join(err, store.Put(t.Context(), keys), store.WriteState(map[string][]byte{"cursor": makeKey(2_000_000)}), store.Close()))
				store = openStore(t, disk, manualLimits)
				require.NoError(t, store.WriteState(map[string][]byte{"other": {}}))
				flushAndClose(t, store)
				switch name {
				case "denials":
					breakSectorOfKey(t, disk, denied[0])
					store = openStore(t, disk, manualLimits)
					require.NoError(t, errors.Join(store.Put(t.Context(), denied), store.Close()), "one copy of the denials suffices")
				case "ledger":
					breakSectorOfKey(t, disk, makeKey(2_000_000))
				case "MANIFEST":
					names, err := disk.List(store.root.Join(tableDirectory))
					require.NoError(t, err)
					oldest := slices.Min(slices.DeleteFunc(names, func(file string) bool { return !strings.HasPrefix(file, name) }))
					breakSector(disk, store.root.Child(tableDirectory).Join(oldest), 0)
				default:
					breakSector(disk, store.root.Join(name), 0)
				}
				store = repairStore(t, disk, false)
				readState(t, store)
				require.NoError(t, errors.Join(store.Catalog().FinishRemovals(t.Context()), store.Delete(t.Context(), keys[:1])))
				flushAllPartitions(t, store)
				requireKeys(t, store, keys[1:])
				requireDenials(t, store, denied)
			})
		})
	}
}

func TestRepairTellsFlippedFormatFromNewerOne(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, errors.Join(store.Put(t.Context(), keys), store.root.WriteFile(formatFile, []byte("keysweep keystore format 7\n"))))
		repaired := repairStore(t, disk.cutPower(100, 0), false)
		requireKeys(t, repaired, keys)
		require.Empty(t, repaired.ListDamage())

		require.NoError(t, errors.Join(store.checkpoint.update(func(next *checkpoint) { next.Format = 7 }), store.Close()))
		_, err := Repair(t.Context(), testPath, Options{FS: disk}, false)
		require.ErrorContains(t, err, "upgrade keysweep")
	})
}

func TestRepairFailsIfStoreCannotWrite(t *testing.T) {
	runWithManualFlushes(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, errors.Join(store.Put(t.Context(), keys), store.Close()))
		disk.failOperations(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWrite })
		_, err := Repair(t.Context(), testPath, Options{FS: disk}, false)
		require.ErrorIs(t, err, syscall.ENOSPC)
	})
}
