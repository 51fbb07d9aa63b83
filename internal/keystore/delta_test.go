package keystore

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDeltaFindsExactlyItsHashes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2 * searchRadius, 2*searchRadius + 1, maxDeltaKeys} {
		// The masks make the hashes uniform, clustered at the lowest value, and clustered at the highest.
		for _, mask := range [][2]uint64{{math.MaxUint64, 0}, {1<<40 - 1, 0}, {math.MaxUint64, 1<<64 - 1<<40}} {
			hashes := make([]uint64, count)
			for index := range hashes {
				hashes[index] = random.Uint64()&mask[0] | mask[1] | 1
			}
			slices.Sort(hashes[:count/3])
			slices.Sort(hashes[count/3:])
			delta := filterDelta{baseCommit: 3}.addHashes(hashes[:count/3]).addHashes(hashes[count/3:])
			require.Equal(t, delta, decodeDelta(delta.encodeRecord(7), 7))
			require.Equal(t, -1, slices.IndexFunc(hashes, func(hash uint64) bool { return !delta.containsHash(hash) || delta.containsHash(hash-1) }))
		}
	}
}

// putUntilDelta saves keys of the last shard until its filter has a delta, and returns them.
func putUntilDelta(t *testing.T, store *Store) [][]byte {
	keys := makeLastShardKeys(1000)
	for count := 1; count <= len(keys); count++ {
		require.NoError(t, store.Put(t.Context(), keys[count-1:count]))
		if synctest.Wait(); len(store.filters.files[shardCount-1].delta.hashes) > 0 {
			return keys[:count]
		}
	}
	require.FailNow(t, "no flush wrote a delta")
	return nil
}

func TestKeysOfDeltaAreFoundAfterRestart(t *testing.T) {
	for name, test := range map[string]struct {
		damage    func(t *testing.T, filters directory, baseName, deltaName string) error
		hasFilter bool
	}{
		"intact":        {func(*testing.T, directory, string, string) error { return nil }, true},
		"missing delta": {func(_ *testing.T, filters directory, _, deltaName string) error { return filters.removeFile(deltaName) }, false},
		"missing base":  {func(_ *testing.T, filters directory, baseName, _ string) error { return filters.removeFile(baseName) }, false},
		"damaged delta": {func(t *testing.T, filters directory, _, _ string) error {
			flipBytes(t, filters, ".delta", logHeaderSize+hashSize)
			return nil
		}, false},
		"base of another size": {func(_ *testing.T, filters directory, baseName, _ string) error {
			empty := make(bloomFilter, 1000*filterBlockSize)
			empty.writeChecksums()
			return filters.writeFile(baseName, empty)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, smallBuffer := newFaultyDisk(vfs.NewCrashableMem()), tinyLimits
				smallBuffer.bufferBytes = 1 << 10
				store := openStore(t, disk, smallBuffer)
				keys := putUntilDelta(t, store)
				names := store.filters.files[shardCount-1].names
				disk = disk.cutPower(0, 0)
				require.NoError(t, test.damage(t, directory{disk, store.filters.directory.path}, names[0], names[1]))

				store = openStore(t, disk, smallBuffer)
				synctest.Wait()
				require.Equal(t, test.hasFilter, store.filters.files[shardCount-1].file != nil)
				sequence := store.view.Load().sequence
				require.NoError(t, store.Put(t.Context(), keys))
				require.Equal(t, sequence, store.view.Load().sequence, "every key is saved, so the Put must make no commit")
				requireKeys(t, store, keys)
			})
		})
	}
}

func TestFullDeltaMovesIntoBloomFilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		smallBuffer := tinyLimits
		smallBuffer.bufferBytes = 1 << 10
		store, keys := openStore(t, vfs.NewMem(), smallBuffer), makeLastShardKeys(1000)
		putUntilDelta(t, store)
		firstBase := store.filters.files[shardCount-1].delta.baseCommit
		putInBatches(t, store, slices.Concat(keys, keys), 5)
		synctest.Wait()
		current := store.filters.files[shardCount-1]
		require.Greater(t, current.delta.baseCommit, firstBase)
		require.LessOrEqual(t, len(current.delta.hashes), computeDeltaCapacity(current.Size))
		names, err := store.root.fs.List(store.filters.directory.path)
		require.NoError(t, err)
		require.Subset(t, current.names, names)
		requireKeys(t, store, keys)
	})
}
