package keystore

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// runWithStore runs test in virtual time on a store that holds the first 500 skewed keys.
func runWithStore(t *testing.T, test func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte)) {
	keys := getSkewedKeys()
	synctest.Test(t, func(t *testing.T) {
		disk := newFaultyDisk(vfs.NewCrashableMem())
		store := openStore(t, disk, tinyLimits)
		putInBatches(t, store, keys[:500], 50)
		synctest.Wait()
		test(t, disk, store, keys)
	})
}

// putUntilError saves keys from index 500 on until a call fails, and returns the index of that call's first key.
func putUntilError(t *testing.T, store *Store, keys [][]byte) (int, error) {
	for savedCount := 500; ; savedCount += 20 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := store.Put(ctx, keys[savedCount:savedCount+20])
		cancel()
		if err != nil {
			return savedCount, err
		}
	}
}

func TestWriteErrorsKeepScanWorkingAndClearByThemselves(t *testing.T) {
	for _, pattern := range []string{"/data", ".wal", ".sst", "MANIFEST", tableDirectory, filterDirectory} {
		t.Run(pattern, func(t *testing.T) {
			runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
				disk.failOperations(func(operation errorfs.Op) bool {
					return isWrite(operation) && strings.Contains(operation.Path, pattern)
				})
				savedCount, err := putUntilError(t, store, keys)
				require.ErrorIs(t, err, syscall.ENOSPC)
				time.Sleep(5 * retryDelay)
				require.NotZero(t, store.Usage().DiskErrors)
				requireKeys(t, store, keys[:savedCount])

				disk.clearFaults()
				time.Sleep(3 * retryDelay)
				require.False(t, store.Usage().Overloaded)
				putInBatches(t, store, keys[:savedCount+500], 100)
				requireKeys(t, openStore(t, disk.cutPower(0, 0), tinyLimits), keys[:savedCount+500])
			})
		})
	}
}

func TestFailedDeleteIsNotReplayedOverLaterPut(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		disk.failOperations(func(operation errorfs.Op) bool { return isSync(operation) && filepath.Ext(operation.Path) == ".wal" })
		require.Error(t, store.Delete(t.Context(), keys[:1]))
		disk.clearFaults()
		require.NoError(t, store.Put(t.Context(), keys[:1]))
		requireKeys(t, openStore(t, disk.cutPower(100, 0), tinyLimits), keys[:500])
	})
}

func TestNearlyFullDiskRefusesPutAndAcceptsDelete(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		disk.freeBytes.Store(uint64(tinyLimits.bufferBytes))
		require.ErrorIs(t, store.Put(t.Context(), keys[500:501]), ErrOverloaded)
		require.True(t, store.Usage().Overloaded)
		for batch := range slices.Chunk(keys[100:500], 50) {
			require.NoError(t, store.Delete(t.Context(), batch))
		}
		requireKeys(t, store, keys[:100])

		disk.clearFaults()
		time.Sleep(2 * retryDelay)
		require.False(t, store.Usage().Overloaded)
	})
}

func TestOpenOnFullDiskServesScans(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Close())
		disk.failOperations(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWrite })
		store = openStore(t, disk, tinyLimits)
		require.ErrorIs(t, store.Put(t.Context(), keys[500:501]), syscall.ENOSPC)
		requireKeys(t, store, keys[:500])

		disk.clearFaults()
		time.Sleep(3 * retryDelay)
		putInBatches(t, store, keys[:1000], 100)
		requireKeys(t, store, keys[:1000])
	})
}

func TestPutWaitsWhileFlushesAreSlow(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		resume := make(chan struct{})
		disk.failOperations(func(operation errorfs.Op) bool {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, filterDirectory) {
				<-resume
			}
			return false
		})
		savedCount, err := putUntilError(t, store, keys)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Less(t, store.view.Load().BufferedBytes, 2*tinyLimits.bufferBytes)
		close(resume)
		synctest.Wait()
		requireKeys(t, store, keys[:savedCount])
		require.NoError(t, store.Put(t.Context(), keys[:savedCount+1]))
	})
}

func TestCreationSurvivesPowerLossAtEveryStep(t *testing.T) {
	for step, created := int64(0), false; !created; step++ {
		disk := newFaultyDisk(vfs.NewCrashableMem())
		var operationCount atomic.Int64
		disk.failOperations(func(operation errorfs.Op) bool { return isWrite(operation) && operationCount.Add(1) > step })
		store, err := Open(testPath, Options{FS: disk})
		if created = err == nil; created {
			require.NoError(t, store.Close())
		}
		store = openStore(t, disk.cutPower(50, uint64(step)), limits{})
		require.NoError(t, store.Put(t.Context(), makeKeys(0, 1)))
		require.NoError(t, store.Close())
	}
}

// flipBytes inverts the byte at offset in every file of d that has the extension and is long enough.
func flipBytes(t *testing.T, d durable.Directory, extension string, offset int) {
	names, err := d.FS.List(d.Path)
	require.NoError(t, err)
	for _, name := range names {
		content, err := d.ReadFile(name)
		require.NoError(t, err)
		if filepath.Ext(name) == extension && offset < len(content) {
			content[offset] ^= 0xff
			require.NoError(t, d.WriteFile(name, content))
		}
	}
}

func TestOpenRefusesDamagedStore(t *testing.T) {
	for name, test := range map[string]struct {
		damage   func(t *testing.T, root durable.Directory) error
		expected string
	}{
		"newer format": {func(_ *testing.T, root durable.Directory) error {
			return root.WriteFile(formatFile, []byte("keysweep keystore format 4\n"))
		}, "format version 4 is newer than version 3"},
		"invalid format": {func(_ *testing.T, root durable.Directory) error { return root.WriteFile(formatFile, []byte("other")) }, `FORMAT holds "other"`},
		"missing format": {func(_ *testing.T, root durable.Directory) error { return root.RemoveFile(formatFile) }, "FORMAT is missing"},
		"missing segment": {func(_ *testing.T, root durable.Directory) error {
			return root.Child(logDirectory).RemoveFile(firstSegmentName)
		}, firstSegmentName + " is missing"},
		"missing tables": {func(_ *testing.T, root durable.Directory) error { return root.FS.RemoveAll(root.Join(tableDirectory)) }, `tables" does not exist`},
		"damaged record": {func(t *testing.T, root durable.Directory) error {
			flipBytes(t, root.Child(logDirectory), ".wal", 68)
			return nil
		}, "commit 2 is missing or damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, vfs.NewMem(), limits{})
			putInBatches(t, store, makeKeys(0, 3), 1)
			require.NoError(t, store.Close())
			require.NoError(t, test.damage(t, store.root))
			_, err := Open(testPath, Options{FS: store.root.FS})
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestDamagedOrMissingFiltersChangeNoResult(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Close())
		for offset := range 200 {
			flipBytes(t, store.root.Child(filterDirectory), ".fp", offset)
		}
		for _, keyCount := range []int{1000, 1500} {
			store = openStore(t, disk, tinyLimits)
			putInBatches(t, store, slices.Concat(keys[:keyCount], keys[:keyCount]), 100)
			requireKeys(t, store, keys[:keyCount])
			require.NoError(t, errors.Join(store.Close(), disk.RemoveAll(store.root.Child(filterDirectory).Path)))
		}
	})
}

// failOpensAfter makes all opens of files after the first allowedCount fail as they do at the limit on open files.
func failOpensAfter(disk *faultyDisk, allowedCount int64) (hasFailed func() bool) {
	var openCount atomic.Int64
	inject := func(operation errorfs.Op) error {
		opensFile := slices.Contains([]errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpCreate, errorfs.OpList}, operation.Kind)
		if opensFile && openCount.Add(1) > allowedCount {
			return syscall.EMFILE
		}
		return nil
	}
	disk.inject.Store(&inject)
	return func() bool { return openCount.Load() > allowedCount }
}

func TestLimitOnOpenFilesIsNamedAndIsNoDamage(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		failOpensAfter(disk, 0)
		savedCount, err := putUntilError(t, store, keys)
		require.ErrorContains(t, err, "ulimit")
		require.Error(t, store.VerifyTables(t.Context()))
		requireKeys(t, store, keys[:savedCount])
		disk.clearFaults()
		require.NoError(t, store.Close())
		for allowedCount, isComplete := int64(0), false; !isComplete; allowedCount++ {
			limited := disk.cutPower(100, 0)
			hasFailed := failOpensAfter(limited, allowedCount)
			if store, err := Open(testPath, Options{FS: limited, limits: manualLimits}); err == nil {
				isComplete = !hasFailed()
				require.NoError(t, store.Close())
			} else {
				require.ErrorContains(t, err, "ulimit")
				require.NotErrorIs(t, err, ErrCorrupt)
			}
			failOpensAfter(limited, allowedCount)
			result, _ := Repair(t.Context(), testPath, Options{FS: limited, limits: manualLimits}, false)
			require.NoError(t, result.Cause)
			limited.clearFaults()
			store := openStore(t, limited, manualLimits)
			requireKeys(t, store, keys[:savedCount])
			require.Empty(t, store.ListDamage())
			require.NoError(t, store.Close())
		}
	})
}

func TestStoreWithMoreFilesThanDescriptorsKeepsItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, keys, storeLimits := newFaultyDisk(vfs.NewCrashableMem()), getSkewedKeys()[:1500], tinyLimits
		storeLimits.openFileCount = 2
		store := openStore(t, disk, storeLimits)
		putInBatches(t, store, keys, 50)
		require.NoError(t, store.Delete(t.Context(), keys[:500]))
		synctest.Wait()
		var openCount atomic.Int64
		disk.failOperations(func(operation errorfs.Op) bool {
			if operation.Kind == errorfs.OpOpen {
				openCount.Add(1)
			}
			return false
		})
		requireNoDuplicates(t, store, keys[500:])
		require.Positive(t, openCount.Load(), "no file was evicted")
		require.Zero(t, store.Usage().DiskErrors)
		requireNoDuplicates(t, openStore(t, disk.cutPower(0, 0), storeLimits), keys[500:])
	})
}
