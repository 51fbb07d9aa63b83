package batchserver

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// maxRecordsPerBlock is above the number of sha2-256 records in a block of 16 KiB.
const maxRecordsPerBlock = 400

// findTableBlock closes the store, and returns its only table with the offset of the block at percent of its size.
func (f *fixture) findTableBlock(t *testing.T, percent int) (name string, content []byte, offset int64) {
	require.NoError(t, f.store.database.Flush())
	require.NoError(t, f.store.Close())
	directory := f.store.directory
	names, err := directory.FS.List(directory.Path)
	require.NoError(t, err)
	name = names[slices.IndexFunc(names, pebbledb.IsTable)]
	content, err = directory.ReadFile(name)
	require.NoError(t, err)
	table, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	require.NoError(t, err)
	layout, err := table.Layout()
	require.NoError(t, err)
	require.NoError(t, table.Close())
	return name, content, int64(layout.Data[len(layout.Data)*percent/100].Offset)
}

// flipTableBit damages the only table at percent of its size, and reopens the store with recovery and inject.
func (f *fixture) flipTableBit(t *testing.T, percent int, inject errorfs.InjectorFunc) {
	name, content, offset := f.findTableBlock(t, percent)
	// At each read Pebble searches for the flipped bit from the start of its block.
	content[offset] ^= 1
	require.NoError(t, f.store.directory.WriteFile(name, content))
	f.reopenWithFaults(t, inject)
}

func (f *fixture) reopenWithFaults(t *testing.T, inject errorfs.InjectorFunc) {
	f.openDisk(t, errorfs.Wrap(f.config.FS, inject))
	f.store.workers.Go(f.store.runRecovery)
}

// readAllEntries makes the store find its damage, and waits for the recovery.
func (f *fixture) readAllEntries(t *testing.T) {
	require.Error(t, f.store.runOperation(func() error {
		return f.store.scanEntries(nil, nil, func(_, _ []byte) (bool, error) { return true, nil })
	}))
	time.Sleep(2 * reopenDelay)
	synctest.Wait()
}

func TestDamagedBlockLosesOnlyItsRecordsUntilTheRenewal(t *testing.T) {
	// The index is the first third of the table.
	for percent, maxLostCount := range map[int]int{10: 0, 70: maxRecordsPerBlock} {
		synctest.Test(t, func(t *testing.T) {
			f, keys := newFixture(t), generateKeys(0, 2000)
			require.NoError(t, f.announceKeys(testProvider, keys))
			f.advanceClock(testTTL * 3 / 4)
			require.NoError(t, f.renewKeys(keys))
			f.advanceClock(testTTL * 3 / 4)
			f.flipTableBit(t, percent, func(errorfs.Op) error { return nil })
			f.readAllEntries(t)
			f.checkConsistency(t)
			require.GreaterOrEqual(t, len(f.listServedKeys(t, testProvider, keys)), len(keys)-maxLostCount)

			require.NoError(t, f.renewKeys(keys))
			f.advanceClock(testTTL * 3 / 4)
			require.Equal(t, keys, f.listServedKeys(t, testProvider, keys))
			f.checkConsistency(t)
		})
	}
}

func TestBadSectorLosesOnlyItsRecordsUntilTheRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixture(t), generateKeys(0, 2000)
		require.NoError(t, f.announceKeys(testProvider, keys))
		name, _, offset := f.findTableBlock(t, 70)
		f.reopenWithFaults(t, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset == offset && strings.HasSuffix(operation.Path, name) {
				return syscall.EIO
			}
			return nil
		})
		f.readAllEntries(t)
		require.GreaterOrEqual(t, len(f.listServedKeys(t, testProvider, keys)), len(keys)-maxRecordsPerBlock)
		require.NoError(t, f.renewKeys(keys))
		require.Equal(t, keys, f.listServedKeys(t, testProvider, keys))
		f.checkConsistency(t)
	})
}

func TestSalvageSurvivesAFullDiskAndPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixture(t), generateKeys(0, 2000)
		require.NoError(t, f.announceKeys(testProvider, keys))
		disk := f.config.FS.(*vfs.MemFS)
		var hasSpace atomic.Bool
		var crashedDisks sync.Map
		f.flipTableBit(t, 70, func(operation errorfs.Op) error {
			if !hasSpace.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "salvage") {
				return syscall.ENOSPC
			}
			if hasSpace.Load() && slices.Contains([]errorfs.OpKind{errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll}, operation.Kind) {
				crashedDisks.Store(disk.CrashClone(vfs.CrashCloneCfg{}), true)
			}
			return nil
		})
		f.readAllEntries(t)
		require.NoError(t, f.announceKeys(testProvider, keys[:1]), "a failed salvage leaves the store writable")

		hasSpace.Store(true)
		time.Sleep(salvageRetryDelay)
		f.readAllEntries(t)
		require.NoError(t, f.renewKeys(keys))
		hasSpace.Store(false)
		for crashed := range crashedDisks.Range {
			f.openDisk(t, crashed.(vfs.FS))
			require.GreaterOrEqual(t, int(f.Usage().Records), len(keys)-maxRecordsPerBlock)
			require.Equal(t, keys[:10], f.listServedKeys(t, testProvider, keys[:10]))
		}
	})
}
