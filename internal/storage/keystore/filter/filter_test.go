package filter

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/durable"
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

func TestPrefetchReadsWholeFilter(t *testing.T) {
	var offsets []int64
	directory := durable.Directory{Path: "/", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		offsets = append(offsets, operation.Offset)
		return nil
	}))}
	filters, info := NewSet(directory, func() {}), Info{Size: 5 * prefetchSize / 2}
	defer filters.Close()
	require.NoError(t, directory.WriteFile(formatFilterName(3, 1), make([]byte, info.Size)))
	filters.Open(3, 1, info)
	offsets = nil
	filters.Prefetch(t.Context())
	require.Equal(t, []int64{0, prefetchSize, 2 * prefetchSize}, offsets)
}
