package fingerprint

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// fixture is the first partition of a store, with a list of keys for its tables.
type fixture struct {
	*Set
	t           *testing.T
	random      *rand.Rand
	directory   durable.Directory
	filterLimit int64
	stop        func()
	commit      base.Sequence

	readCount, rebuildCount atomic.Int64
	mutex                   sync.Mutex
	saved                   memtable.SortedRun
}

func newFixture(t *testing.T, filterLimit int64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 2)), filterLimit: filterLimit, stop: func() {}}
	f.directory = durable.Directory{Path: "/filters", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			f.readCount.Add(1)
		}
		return nil
	}))}
	f.open()
	f.startMaintenance()
	t.Cleanup(func() { f.stop() })
	return f
}

func (f *fixture) open() {
	f.stop()
	f.Set = NewSet(Config{
		Directory: f.directory, Yield: func() {}, GetFilterLimit: func() int64 { return f.filterLimit * base.PartitionCount },
		ScanKeys: func(_ base.Partition, visit func(memtable.SortedRun) error) error {
			f.rebuildCount.Add(1)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return visit(f.saved)
		},
	})
	f.Reset(0, f.commit, int64(f.saved.Len()))
	require.NoError(f.t, f.OpenFiles())
	f.stop = f.Close
}

func (f *fixture) startMaintenance() {
	require.NoError(f.t, f.RemoveOrphans())
	ctx, cancel := context.WithCancel(context.Background())
	var maintainer sync.WaitGroup
	maintainer.Go(func() { f.Maintain(ctx, func(err error) { f.t.Error(err) }) })
	f.stop = func() { cancel(); maintainer.Wait(); f.Close() }
	synctest.Wait()
}

// drawKeys returns new keys whose positions are below positionCount.
func (f *fixture) drawKeys(count int, positionCount uint32) (keys memtable.SortedRun) {
	for range count {
		keys.AppendKey(memtable.NewEntry(keyspace.Position(f.random.Uint32N(positionCount)), 1, false), binary.BigEndian.AppendUint64([]byte{0x12, 8}, f.random.Uint64()))
	}
	return keys.SortDistinct()
}

func (f *fixture) flushKeys(keys memtable.SortedRun) {
	written, err := f.WriteFlush(0, f.commit, f.commit+2, keys)
	require.NoError(f.t, err)
	f.mutex.Lock()
	f.commit, f.saved = f.commit+2, memtable.MergeRuns(f.saved, keys)
	f.mutex.Unlock()
	f.AddFlush(written, int64(f.saved.Len()))
}

func (f *fixture) requireSavedKeysFound() {
	f.t.Helper()
	require.True(f.t, slices.Equal(listIndexes(f.saved.Len()), f.FindCandidates(0, f.saved)), "a saved key is excluded")
}

// measureNewKeys returns the share of new keys that are candidates, and the reads for each, in calls of one key.
func (f *fixture) measureNewKeys() (candidateShare, readCount float64) {
	const keyCount = 2000
	keys, candidateCount := f.drawKeys(keyCount, 1<<25), 0
	f.readCount.Store(0)
	for index := range keyCount {
		candidateCount += len(f.FindCandidates(0, keys.Slice(index, index+1)))
	}
	return float64(candidateCount) / keyCount, float64(f.readCount.Load()) / keyCount
}

func TestSavedKeysAreFoundAndNewKeysCostFewReads(t *testing.T) {
	for name, test := range map[string]struct {
		filterLimit  int64
		maxReadCount float64
	}{"all in the filter": {1 << 20, 0.3}, "the newest in the filter": {4 << 10, 1.3}, "all in the coarse filter": {32 << 10, 0.8}, "no memory": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, test.filterLimit)
				for round := range 60 {
					// Some flushes are empty, and some crowd a few positions.
					f.flushKeys(f.drawKeys(round%5*1000, 1<<25>>(round%3/2*20)))
					f.requireSavedKeysFound()
					f.measureNewKeys()
					if round%2 == 1 {
						synctest.Wait()
					}
				}
				candidateShare, readCount := f.measureNewKeys()
				require.Less(t, candidateShare, 0.005)
				require.LessOrEqual(t, readCount, test.maxReadCount)
				require.LessOrEqual(t, f.GetFilterBytes(), test.filterLimit+8)
				names, err := f.directory.FS.List(f.directory.Path)
				require.NoError(t, err)
				require.ElementsMatch(t, f.ListNames(), names)
				require.Less(t, len(names), 10)

				f.open()
				f.requireSavedKeysFound()
				require.Zero(t, f.rebuildCount.Load())
				require.Less(t, f.GetDiskBytes(), int64(3*f.saved.Len()))
			})
		})
	}
}

func TestBulkLookupSharesReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		f.flushKeys(f.drawKeys(200_000, 1<<25))
		f.open()
		f.readCount.Store(0)
		f.FindCandidates(0, f.drawKeys(2000, 1<<25))
		require.Less(t, f.readCount.Load(), int64(20))
	})
}

func TestDamageNeverExcludesSavedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1<<20)
		for round := range 200 {
			f.flushKeys(f.drawKeys(50+2000/(round+1), 1<<25))
			synctest.Wait()
			names := f.ListNames()
			f.stop()
			name := names[f.random.IntN(len(names))]
			content, err := f.directory.ReadFile(name)
			require.NoError(t, err)
			switch offset := f.random.IntN(len(content)); round % 5 {
			case 0:
				content[offset] ^= 1 << (round % 8)
			case 1:
				content = content[:offset]
			case 2:
				clear(content[offset/blockSize*blockSize:][:min(blockSize, len(content)-offset)])
			case 3: // A block is written to the wrong offset.
				copy(content[min(blockSize, len(content)):], content[:min(blockSize, len(content))])
			case 4: // The file has the content of another one.
				content, err = f.directory.ReadFile(names[0])
				require.NoError(t, err)
			}
			require.NoError(t, f.directory.WriteFile(name, content))
			f.open()
			for index := round % 7; index < f.saved.Len(); index += 7 {
				require.Len(t, f.FindCandidates(0, f.saved.Slice(index, index+1)), 1)
			}
			f.requireSavedKeysFound()
			f.startMaintenance()
			f.requireSavedKeysFound()
			require.Less(t, len(f.FindCandidates(0, f.drawKeys(100, 1<<25))), 3, "the files must be rebuilt")
		}
		require.Greater(t, f.rebuildCount.Load(), int64(150))
	})
}

func TestValuesOfDeletedKeysAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		deleted := f.drawKeys(5000, 1<<25)
		f.flushKeys(deleted)
		synctest.Wait()
		f.saved = memtable.SortedRun{}
		f.flushKeys(f.drawKeys(100, 1<<25))
		synctest.Wait()
		f.requireSavedKeysFound()
		require.Empty(t, f.FindCandidates(0, deleted))
	})
}
