package keystore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

const (
	testPath         = "/data/keystore"
	firstSegmentName = "0000000000000001.wal"
)

// wholeLayout is that of a store without a scope.
var wholeLayout base.Layout

// tinyLimits makes a few hundred keys cause flushes, segment rotation, eviction and sort files.
var tinyLimits = limits{bufferBytes: 8 << 10, cacheBytes: 16 << 10, pageKeys: 8, syncBatchKeys: 8, sortBytes: 16 << 10}

func openStore(t testing.TB, fs vfs.FS, storeLimits limits) *Store {
	t.Helper()
	store, err := Open(testPath, Options{FS: fs, limits: storeLimits})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// makeKey returns the sha2-256 multihash of index.
func makeKey(index int) []byte {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	return append([]byte{0x12, 0x20}, digest[:]...)
}

func makeKeys(first, count int) [][]byte {
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = makeKey(first + index)
	}
	return keys
}

// getSkewedKeys returns identity multihashes of 10 to 80 bytes: four pairs that
// share a position, then 4,000 keys in the first two partitions and the last one.
var getSkewedKeys = sync.OnceValue(func() [][]byte {
	var colliding, skewed [][]byte
	seen := map[keyspace.Position][]byte{}
	for index := uint64(0); len(colliding) < 8 || len(skewed) < 4000; index++ {
		key := make([]byte, 10+index%71)
		key[1] = byte(len(key) - 2)
		binary.BigEndian.PutUint64(key[2:], index)
		position := keyspace.Locate(key)
		if partition := wholeLayout.LocatePartition(position); partition < 2 || partition == base.PartitionCount-1 {
			skewed = append(skewed, key)
		} else if earlier := seen[position]; earlier != nil {
			colliding = append(colliding, earlier, key)
		} else {
			seen[position] = key
		}
	}
	return slices.Concat(colliding[:8], skewed[:4000])
})

type savedKey struct {
	Position keyspace.Position
	Key      string
	Sequence Sequence
}

func compareSavedKeys(a, b savedKey) int {
	return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Key, b.Key))
}

func scanKeys(t testing.TB, store *Store, keyRange keyspace.Range, after Sequence) (keys []savedKey) {
	t.Helper()
	require.NoError(t, store.Scan(keyRange, after, func(page Batch) bool {
		require.NotZero(t, page.Len())
		for index := range page.Len() {
			keys = append(keys, savedKey{page.Position(index), string(page.Key(index)), page.Sequence(index)})
		}
		return true
	}))
	return keys
}

// requireKeys checks that store holds exactly expected, which has no repeats.
func requireKeys(t testing.TB, store *Store, expected [][]byte) {
	t.Helper()
	expectedSet, actualSet := map[string]int{}, map[string]int{}
	for _, key := range expected {
		expectedSet[string(key)]++
	}
	for _, saved := range scanKeys(t, store, keyspace.FullRange(), 0) {
		actualSet[saved.Key]++
	}
	require.Equal(t, len(expectedSet), len(actualSet), "key count")
	require.Equal(t, expectedSet, actualSet)
	require.EqualValues(t, len(expected), store.Usage().Keys)
}

func putInBatches(t testing.TB, store *Store, keys [][]byte, batchSize int) {
	t.Helper()
	for batch := range slices.Chunk(keys, batchSize) {
		require.NoError(t, store.Put(t.Context(), batch))
	}
}

// streamKeys yields keys in one reused buffer.
func streamKeys(keys [][]byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var buffer []byte
		for _, key := range keys {
			if buffer = append(buffer[:0], key...); !yield(buffer, nil) {
				return
			}
		}
	}
}

// syncKeys plans and applies a sync without guards.
func syncKeys(ctx context.Context, store *Store, keys iter.Seq2[[]byte, error], admit func(context.Context, int, reconcile.Result) error) (reconcile.Result, error) {
	plan, err := store.Reconciler().Plan(ctx, keys, reconcile.Attempt{})
	if err != nil {
		return reconcile.Result{}, err
	}
	defer plan.Close()
	return plan.Apply(ctx, reconcile.ApplyOptions{Admit: admit})
}

// faultyDisk is a crashable in-memory file system with injectable errors and free space.
type faultyDisk struct {
	vfs.FS
	memory    *vfs.MemFS
	inject    atomic.Pointer[func(errorfs.Op) error]
	freeBytes atomic.Uint64
}

// linkMutex keeps MemFS.Link, which takes a read lock twice, from deadlocking with MemFS.CrashClone.
var linkMutex sync.Mutex

type linkSafeFS struct{ *vfs.MemFS }

func (fs linkSafeFS) Link(oldName, newName string) error {
	linkMutex.Lock()
	defer linkMutex.Unlock()
	return fs.MemFS.Link(oldName, newName)
}

func newFaultyDisk(memory *vfs.MemFS) *faultyDisk {
	disk := &faultyDisk{memory: memory}
	disk.FS = errorfs.Wrap(linkSafeFS{memory}, errorfs.InjectorFunc(func(operation errorfs.Op) error { return (*disk.inject.Load())(operation) }))
	disk.clearFaults()
	return disk
}

func (d *faultyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes.Load(), TotalBytes: 1 << 40}, nil
}

// failOperations makes the operations that matches accepts return ENOSPC.
func (d *faultyDisk) failOperations(matches func(errorfs.Op) bool) {
	inject := func(operation errorfs.Op) error {
		if matches(operation) {
			return syscall.ENOSPC
		}
		return nil
	}
	d.inject.Store(&inject)
}

func (d *faultyDisk) clearFaults() {
	d.failOperations(func(errorfs.Op) bool { return false })
	d.freeBytes.Store(1 << 40)
}

// cutPower returns the disk as a power loss would leave it, with keptPercent of the unsynced data.
func (d *faultyDisk) cutPower(keptPercent int, seed uint64) *faultyDisk {
	linkMutex.Lock()
	defer linkMutex.Unlock()
	return newFaultyDisk(d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

func isWrite(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite }

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

// readTree returns the content of every file below path.
func readTree(t testing.TB, fs vfs.FS, path string) map[string]string {
	files, parent := map[string]string{}, durable.Directory{FS: fs, Path: path}
	names, err := fs.List(path)
	require.NoError(t, err)
	for _, name := range names {
		info, err := fs.Stat(parent.Join(name))
		require.NoError(t, err)
		if info.IsDir() {
			maps.Copy(files, readTree(t, fs, parent.Join(name)))
			continue
		}
		content, err := parent.ReadFile(name)
		require.NoError(t, err)
		files[parent.Join(name)] = string(content)
	}
	return files
}

// flipBit changes one bit of a file in place.
func flipBit(t testing.TB, fs vfs.FS, path string, bitOffset int) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := make([]byte, 1)
	_, readErr := file.ReadAt(content, int64(bitOffset/8))
	content[0] ^= 1 << (bitOffset % 8)
	_, writeErr := file.WriteAt(content, int64(bitOffset/8))
	require.NoError(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
}
