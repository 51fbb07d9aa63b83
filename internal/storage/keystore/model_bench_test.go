package keystore

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

var modelKeyCount = flag.Float64("model-keys", 900e6, "keys of the store of which BenchmarkPartitionModel runs one partition")

// drawModelKeys returns keyCount new keys at random positions of the first partition.
func drawModelKeys(random *rand.Rand, keyCount int) (keys memtable.SortedRun) {
	key := append([]byte{0x12, 0x20}, make([]byte, 32)...)
	keys.Grow(keyCount, keyCount*len(key))
	for range keyCount {
		for offset := 2; offset < len(key); offset += 8 {
			binary.LittleEndian.PutUint64(key[offset:], random.Uint64())
		}
		keys.AppendKey(memtable.Entry{Position: keyspace.Position(random.Uint32N(1 << wholeLayout.GetOffsetBits()))}, key)
	}
	return keys.SortDistinct()
}

// measureProcess returns the CPU time of this process in nanoseconds, and the bytes that it has written to devices.
func measureProcess(b *testing.B) (cpuTime, writtenBytes float64) {
	process, err := procfs.Self()
	require.NoError(b, err)
	stat, err := process.Stat()
	require.NoError(b, err)
	transfers, err := process.IO()
	require.NoError(b, err)
	return stat.CPUTime() * 1e9, float64(transfers.WriteBytes)
}

func measureAllocatedBytes() float64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.TotalAlloc)
}

// unsyncedLogFS skips the syncs of the log. A real store shares each among all partitions.
type unsyncedLogFS struct{ vfs.FS }

func (fs unsyncedLogFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return unsyncedFile{file}, err
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) SyncData() error { return nil }

// BenchmarkPartitionModel loads one partition to the size that it has in a store of -model-keys keys, with the flushes that it has there.
func BenchmarkPartitionModel(b *testing.B) {
	// This is the partition's share of a call of about 70,000 keys.
	const callKeys = maxCombinedKeys + 32
	storeLimits := defaultLimits
	// The largest partition has twice the average of the write buffer.
	storeLimits.partitionBytes = 2*defaultBufferBytes/base.PartitionCount - callKeys*25
	for b.Loop() {
		store, err := Open(b.TempDir(), Options{FS: unsyncedLogFS{vfs.Default}, limits: storeLimits})
		require.NoError(b, err)
		random, callCount := rand.New(rand.NewPCG(1, 1)), int(*modelKeyCount)/base.PartitionCount/callKeys
		var longestWait time.Duration
		putCalls := func(callCount int, unit string) {
			startTime, startBytes := measureProcess(b)
			startGarbage := measureAllocatedBytes()
			for range callCount {
				require.NoError(b, store.committer.submitRequest(b.Context(), &request{lookup: lookup{keys: drawModelKeys(random, callKeys)}, Request: &catalog.Request{}}))
				start := time.Now()
				for store.view.Load().BufferedBytes > storeLimits.partitionBytes {
					time.Sleep(time.Millisecond)
				}
				longestWait = max(longestWait, time.Since(start))
			}
			endTime, endBytes := measureProcess(b)
			b.ReportMetric((measureAllocatedBytes()-startGarbage)/float64(callCount*callKeys), unit+"-allocated-B/key")
			b.ReportMetric((endTime-startTime)/float64(callCount*callKeys), unit+"-cpu-ns/key")
			b.ReportMetric((endBytes-startBytes)/float64(callCount*callKeys), unit+"-written-B/key")
		}
		putCalls(callCount*2/3, "early")
		putCalls(callCount-callCount*2/3, "last-third")
		b.ReportMetric(longestWait.Seconds(), "longest-flush-s")
		b.ReportMetric(float64(store.Usage().DiskBytes)/float64(callCount*callKeys), "disk-B/key")

		start, scannedCount := time.Now(), 0
		require.NoError(b, store.Scan(keyspace.FullRange(), 0, func(keys Batch) bool { scannedCount += keys.Len(); return true }))
		require.Equal(b, callCount*callKeys, scannedCount)
		b.ReportMetric(float64(time.Since(start))/float64(scannedCount), "scan-ns/key")
		// A call of 4,000 keys has this many in one partition.
		const partitionKeys, lookupCount = 4000 / base.PartitionCount, 2000
		var elapsed time.Duration
		for range lookupCount {
			keys, start := drawModelKeys(random, partitionKeys), time.Now()
			require.NoError(b, store.reader.lookUpKeys(b.Context(), store.view.Load(), &lookup{keys: keys}))
			elapsed += time.Since(start)
		}
		b.ReportMetric(float64(elapsed)/partitionKeys/lookupCount, "lookup-ns/key")
		require.NoError(b, store.Close())
	}
}
