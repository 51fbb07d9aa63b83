package tables

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pebbleFormat = pebble.FormatTableFormatV6
	// MaxSublevels is the depth of level 0 at which a partition's flushes should wait for its compaction.
	MaxSublevels = 14
	// DefaultBaseLevelBytes is the largest size of the level into which level 0 is compacted.
	DefaultBaseLevelBytes = 2 << 30
)

// newPebbleOptions returns the options of a database that is written only by
// ingestion, and so uses neither Pebble's WAL nor its memtables.
func newPebbleOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS:                  fs,
		FormatMajorVersion:  pebbleFormat,
		CacheSize:           16 << 20,
		DisableWAL:          true,
		MemTableSize:        64 << 10,
		DisableTableStats:   true,
		MaxManifestFileSize: 1 << 20,
		MaxOpenFiles:        4000,
		// Pebble compacts level 0 at half this many sublevels. Its file count is a multiple of the partition count and means nothing.
		L0CompactionThreshold:      10,
		L0StopWritesThreshold:      2 * MaxSublevels,
		L0CompactionFileThreshold:  1 << 20,
		TargetFileSizes:            [7]int64{8 << 20, 8 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20},
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(2, runtime.GOMAXPROCS(0)/2), 4) },
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector {
			return sstable.NewBlockIntervalCollector(sequenceProperty, sequenceMapper{}, nil)
		}},
	}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      8 << 10,
		IndexBlockSize: 4 << 10,
		Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	// The kernel's own readahead can be 16 MiB at once, behind which a commit's fsync waits.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	options.Experimental.L0CompactionConcurrency = 6
	// A row is rewritten about half this many times in each level, and a lookup or scan reads each level.
	options.Experimental.LevelMultiplier = 4
	options.Experimental.ReadSamplingMultiplier = -1
	// No table spans two partitions, so a compaction rewrites one partition's rows only.
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		if len(start) == 0 {
			return pebble.SpanPolicy{}, nil, nil
		}
		return pebble.SpanPolicy{}, []byte{start[0] + 1}, nil
	}
	options.EnsureDefaults()
	return options
}
