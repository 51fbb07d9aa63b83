package keystore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// listFilterFiles returns the names of the filter files, in which a Bloom filter precedes its delta.
func listFilterFiles(t *testing.T, store *Store) []string {
	names, err := store.root.FS.List(store.root.Join(filterDirectory))
	require.NoError(t, err)
	return slices.Sorted(slices.Values(names))
}

// putUntilDelta saves keys of the last partition until its filter has a delta, and returns them.
func putUntilDelta(t *testing.T, store *Store) [][]byte {
	keys := makeLastPartitionKeys(1000)
	for count := 1; count <= len(keys); count++ {
		require.NoError(t, store.Put(t.Context(), keys[count-1:count]))
		if synctest.Wait(); len(listFilterFiles(t, store)) == 2 {
			return keys[:count]
		}
	}
	require.FailNow(t, "no flush wrote a delta")
	return nil
}

func TestKeysOfDeltaAreFoundAfterRestart(t *testing.T) {
	for name, test := range map[string]struct {
		damage    func(t *testing.T, filters durable.Directory, baseName, deltaName string) error
		hasFilter bool
	}{
		"intact": {func(*testing.T, durable.Directory, string, string) error { return nil }, true},
		"missing delta": {func(_ *testing.T, filters durable.Directory, _, deltaName string) error {
			return filters.RemoveFile(deltaName)
		}, false},
		"missing base": {func(_ *testing.T, filters durable.Directory, baseName, _ string) error {
			return filters.RemoveFile(baseName)
		}, false},
		"damaged delta": {func(t *testing.T, filters durable.Directory, _, _ string) error {
			flipBytes(t, filters, ".delta", base.RecordHeaderSize+8)
			return nil
		}, false},
		"base of another size": {func(_ *testing.T, filters durable.Directory, baseName, _ string) error {
			emptyBlock := binary.BigEndian.AppendUint32(make([]byte, 60), base.ComputeChecksum(make([]byte, 60)))
			return filters.WriteFile(baseName, bytes.Repeat(emptyBlock, 1000))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, smallBuffer := newFaultyDisk(vfs.NewCrashableMem()), tinyLimits
				smallBuffer.bufferBytes = 1 << 10
				store := openStore(t, disk, smallBuffer)
				keys := putUntilDelta(t, store)
				names := listFilterFiles(t, store)
				disk = disk.cutPower(0, 0)
				require.NoError(t, test.damage(t, durable.Directory{FS: disk, Path: store.root.Child(filterDirectory).Path}, names[0], names[1]))

				store = openStore(t, disk, smallBuffer)
				synctest.Wait()
				require.Equal(t, test.hasFilter, len(store.filters.FindCandidates(base.PartitionCount-1, 20, makeKey)) < 20)
				sequence := store.view.Load().Sequence
				require.NoError(t, store.Put(t.Context(), keys))
				require.Equal(t, sequence, store.view.Load().Sequence, "every key is saved, so the Put must make no commit")
				requireKeys(t, store, keys)
			})
		})
	}
}

func TestFullDeltaMovesIntoBloomFilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		smallBuffer := tinyLimits
		smallBuffer.bufferBytes = 1 << 10
		store, keys := openStore(t, vfs.NewMem(), smallBuffer), makeLastPartitionKeys(1000)
		putUntilDelta(t, store)
		firstBase := listFilterFiles(t, store)[0]
		putInBatches(t, store, slices.Concat(keys, keys), 5)
		synctest.Wait()
		names := listFilterFiles(t, store)
		require.Greater(t, names[0], firstBase)
		require.LessOrEqual(t, len(names), 2)
		bloomFilter, err := store.root.Child(filterDirectory).ReadFile(names[0])
		require.NoError(t, err)
		require.LessOrEqual(t, store.filters.Size(), int64(len(bloomFilter))*9/8, "a delta takes at most an eighth of its filter's size")
		requireKeys(t, store, keys)
	})
}
