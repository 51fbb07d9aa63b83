package keystore

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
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

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

var damageSeedCount = flag.Int("damage-seeds", 2, "number of seeds of TestDamageIsNeverSilent")

// countDamagedKeys returns how many keys differ between store and expected, all of which must be in its reported damage.
func countDamagedKeys(t *testing.T, store *Store, expected [][]byte) int {
	t.Helper()
	differences := map[string]bool{}
	for _, key := range expected {
		differences[string(key)] = true
	}
	actual := scanKeys(t, store, keyspace.FullRange(), 0)
	require.EqualValues(t, len(actual), store.Usage().Keys)
	for _, saved := range actual {
		differences[saved.Key] = !differences[saved.Key]
	}
	maps.DeleteFunc(differences, func(_ string, differs bool) bool { return !differs })
	for key := range differences {
		position := keyspace.Locate([]byte(key))
		isReported := slices.ContainsFunc(store.ListDamage(), func(damage Damage) bool { return damage.First <= position && position <= damage.Last })
		require.True(t, isReported && store.Usage().Damaged, "position %d differs, and the damage is %v", position, store.ListDamage())
	}
	return len(differences)
}

func requireSyncHeals(t *testing.T, store *Store, expected [][]byte) {
	t.Helper()
	_, err := syncKeys(t.Context(), store, streamKeys(expected), nil)
	require.NoError(t, err)
	requireKeys(t, store, expected)
	require.False(t, store.Usage().Damaged)
}

// buildStoppedStore returns a cleanly stopped store with every kind of file, and its keys.
func buildStoppedStore(t *testing.T) (fs *vfs.MemFS, expected [][]byte) {
	fs, keys := vfs.NewCrashableMem(), getSkewedKeys()[8:]
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, fs, tinyLimits)
		for first := 0; first < 1000; first += 100 {
			require.NoError(t, store.Put(t.Context(), keys[first:][:100]))
			synctest.Wait()
			require.NoError(t, store.Delete(t.Context(), keys[first/10:][:10]))
			require.NoError(t, store.WriteState(map[string][]byte{"cursor": make([]byte, 30)}))
		}
		require.NoError(t, store.Put(t.Context(), keys[1000:1002]))
		require.NoError(t, store.Delete(t.Context(), keys[100:101]))
		synctest.Wait()
	})
	return fs, keys[101:1002]
}

func TestDamageIsNeverSilent(t *testing.T) {
	intact, expected := buildStoppedStore(t)
	damageEachFile(t, intact, expected)
}

func TestDamageToEarlierFormatIsNeverSilent(t *testing.T) {
	intact := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, intact, "testdata/format1", testPath)
	require.NoError(t, err)
	// Format 1 cannot tell a damaged end of its log from a torn write. A clean stop makes it format 2, with the same tables.
	synctest.Test(t, func(t *testing.T) { openStore(t, intact, manualLimits) })
	require.NotContains(t, readTree(t, intact, testPath), testPath+"/tables/MANIFEST")
	damageEachFile(t, intact, getSkewedKeys()[25:805])
}

func damageEachFile(t *testing.T, intact vfs.FS, expected [][]byte) {
	files := readTree(t, intact, testPath)
	for index, path := range slices.Sorted(maps.Keys(files)) {
		runCase := func(name string, damage func(*testing.T, durable.Directory)) {
			t.Run(strings.TrimPrefix(path, testPath+"/")+"/"+name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					fs := vfs.NewMem()
					_, err := vfs.Clone(intact, fs, testPath, testPath)
					require.NoError(t, err)
					damage(t, durable.Directory{FS: fs, Path: "/"})
					checkDamagedStore(t, fs, path, expected)
				})
			})
		}
		runCase("deleted", func(t *testing.T, root durable.Directory) { require.NoError(t, root.RemoveFile(path)) })
		for seed := range min(*damageSeedCount, len(files[path])) {
			bitOffset := rand.New(rand.NewPCG(uint64(seed), uint64(index))).IntN(8 * len(files[path]))
			runCase(fmt.Sprint("bit=", bitOffset), func(t *testing.T, root durable.Directory) { flipBit(t, root.FS, path, bitOffset) })
			runCase(fmt.Sprint("length=", bitOffset/8), func(t *testing.T, root durable.Directory) {
				require.NoError(t, root.WriteFile(path, []byte(files[path][:bitOffset/8])))
			})
		}
	}
}

// checkDamagedStore follows an operator from the start of a store whose file damagedPath is damaged to a healthy store.
func checkDamagedStore(t *testing.T, fs vfs.FS, damagedPath string, expected [][]byte) {
	before, options := readTree(t, fs, testPath), Options{FS: fs, limits: tinyLimits}
	store, err := Open(testPath, options)
	if err == nil {
		require.NoError(t, store.Close())
	} else {
		require.True(t, maps.Equal(before, readTree(t, fs, testPath)), "a refused start changed a file: %v", err)
		require.ErrorIs(t, err, ErrCorrupt)
		if strings.HasSuffix(damagedPath, ".sst") || filepath.Dir(damagedPath) == testPath {
			require.ErrorContains(t, err, strings.TrimSuffix(filepath.Base(damagedPath), ".sst"))
		}
		result, err := Repair(t.Context(), testPath, options, false)
		require.NoError(t, err)
		require.Len(t, readTree(t, fs, result.OriginalPath), len(before))
	}
	store = openStore(t, fs, tinyLimits)
	if damagedCount := countDamagedKeys(t, store, expected); strings.HasSuffix(damagedPath, ".sst") || strings.Contains(damagedPath, "/log/") {
		require.Less(t, damagedCount, len(expected)/2)
	} else {
		require.Zero(t, damagedCount, "the file held no key")
	}
	requireSyncHeals(t, store, expected)
}

// damageLargestTable flips a bit among the keys of the largest table.
func damageLargestTable(t *testing.T, fs vfs.FS) {
	files := readTree(t, fs, fs.PathJoin(testPath, tableDirectory))
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(files)), func(a, b string) int { return len(files[a]) - len(files[b]) })
	flipBit(t, fs, largest, 8*len(files[largest])/2)
}

func TestDamagedBlockCostsOnlyItsKeys(t *testing.T) {
	const maxKeysPerBlock = 200
	keys := getSkewedKeys()[8:]
	for name, meetDamage := range map[string]func(*testing.T, *Store) [][]byte{
		"scan": func(*testing.T, *Store) [][]byte { return keys[:3000] },
		"lookup": func(t *testing.T, store *Store) [][]byte {
			require.NoError(t, store.Put(t.Context(), keys[:1000]))
			require.NotEmpty(t, store.ListDamage())
			return keys[:3000]
		},
		"compaction": func(t *testing.T, store *Store) [][]byte {
			putInBatches(t, store, keys[3000:], 20)
			require.Empty(t, store.ListDamage())
			// The new tables are a third of the damaged one, so the partition's next periodic merge includes it.
			time.Sleep(time.Hour)
			require.NotEmpty(t, store.ListDamage())
			require.False(t, store.Usage().Overloaded)
			return keys
		},
		"backup": func(t *testing.T, store *Store) [][]byte {
			require.ErrorContains(t, store.Backup(t.Context(), "/backup"), "checksum mismatch")
			synctest.Wait()
			require.NotEmpty(t, store.ListDamage())
			return keys[:3000]
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, store := openStoreWithDamagedBlock(t, keys[:3000])
				expected := meetDamage(t, store)
				lostCount := countDamagedKeys(t, store, expected)
				require.True(t, 0 < lostCount && lostCount <= maxKeysPerBlock, "%d keys are lost", lostCount)
				store = openStore(t, disk.cutPower(0, 0), tinyLimits)
				require.Equal(t, lostCount, countDamagedKeys(t, store, expected))
				requireSyncHeals(t, store, expected)
			})
		})
	}
}

func openStoreWithDamagedBlock(t *testing.T, keys [][]byte) (*faultyDisk, *Store) {
	disk := newFaultyDisk(vfs.NewCrashableMem())
	store := openStore(t, disk, tinyLimits)
	require.NoError(t, store.Put(t.Context(), keys))
	synctest.Wait()
	require.NoError(t, store.Close())
	damageLargestTable(t, disk)
	return disk, openStore(t, disk, tinyLimits)
}

func TestSyncThatFindsDamageHealsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, store := openStoreWithDamagedBlock(t, getSkewedKeys())
		requireSyncHeals(t, store, getSkewedKeys())
		require.NotZero(t, store.Usage().DiskErrors)
	})
}

func TestRepairSkipsBadSector(t *testing.T) {
	runWithStore(t, func(t *testing.T, disk *faultyDisk, store *Store, keys [][]byte) {
		require.NoError(t, store.Put(t.Context(), keys))
		synctest.Wait()
		require.NoError(t, store.Close())
		var isMoved atomic.Bool
		inject := func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRename && operation.Path == testPath {
				isMoved.Store(true)
			}
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset/8192 == 4 && !isMoved.Load() && strings.HasPrefix(operation.Path, testPath+"/") {
				return syscall.EIO
			}
			return nil
		}
		disk.inject.Store(&inject)
		store = openStore(t, disk, tinyLimits)
		require.ErrorIs(t, store.Scan(keyspace.FullRange(), 0, func(Batch) bool { return true }), syscall.EIO)
		require.True(t, store.Usage().Damaged)
		require.Empty(t, store.ListDamage(), "a running store drops no key for an error that may pass")
		require.NoError(t, store.Close())

		result, err := Repair(t.Context(), testPath, Options{FS: disk}, false)
		require.NoError(t, err)
		require.ErrorIs(t, result.Cause, syscall.EIO)
		require.Less(t, countDamagedKeys(t, openStore(t, disk, tinyLimits), keys), len(keys)/5)
	})
}

func TestRepairSurvivesPowerLossAtEveryStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damaged, keys := newFaultyDisk(vfs.NewCrashableMem()), makeLastPartitionKeys(3)
		store := openStore(t, damaged, limits{})
		require.NoError(t, errors.Join(store.Put(t.Context(), keys), store.Close(), store.root.RemoveFile(checkpointName), store.root.Sync()))
		for step, isRepaired := int64(0), false; !isRepaired; step++ {
			disk := damaged.cutPower(100, 0)
			var syncCount atomic.Int64
			disk.failOperations(func(operation errorfs.Op) bool {
				return isSync(operation) && syncCount.Add(1) > step || isWrite(operation) && syncCount.Load() > step
			})
			_, _ = Repair(t.Context(), testPath, Options{FS: disk}, false)
			isRepaired, disk = syncCount.Load() <= step, disk.cutPower(0, 0)
			if store, err := Open(testPath, Options{FS: disk}); err == nil {
				requireKeys(t, store, keys)
				require.NoError(t, store.Close())
			}
			_, err := Repair(t.Context(), testPath, Options{FS: disk}, true)
			require.NoError(t, err)
			store := openStore(t, disk, limits{})
			requireKeys(t, store, keys)
			require.Empty(t, store.ListDamage())
			require.NoError(t, store.Close())
		}
	})
}
