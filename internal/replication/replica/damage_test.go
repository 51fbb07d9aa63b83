package replica

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// flipBit changes a file in place, as a failing disk does.
func flipBit(fs linkLockedFS, path string, offset int64) error {
	if _, err := fs.Stat(path); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	value := make([]byte, 1)
	if _, err = file.ReadAt(value, offset); err == nil {
		_, err = file.WriteAt([]byte{value[0] ^ 1}, offset)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func listPaths(fs linkLockedFS, directory, substring string) (paths []string) {
	names, _ := fs.List(directory) // An absent directory has no files.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, substring) {
			paths = append(paths, fs.PathJoin(directory, name))
		}
	}
	return paths
}

func listSegments(fs linkLockedFS) []string { return listPaths(fs, "/data/keystore/log", ".wal") }

func listKeptKeystores(fs linkLockedFS) []string { return listPaths(fs, dataDirectory, "keystore.") }

func replaceObject(t *testing.T, objects *buckettest.Memory, name string, change func(content []byte) []byte) {
	content, err := objects.Get(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, objects.Delete(t.Context(), []string{name}))
	require.NoError(t, objects.Create(t.Context(), name, change(content)))
}

// damageSnapshot flips a bit in the CHECKPOINT of the snapshot name. With updatesDigest the damage is as old as the upload.
func damageSnapshot(t *testing.T, objects *buckettest.Memory, name string, updatesDigest bool) {
	var damaged snapshot
	require.NoError(t, (&client{bucket: objects}).getLatestJSON(t.Context(), name, &damaged))
	part := damaged.Files[slices.IndexFunc(damaged.Files, func(file snapshotFile) bool { return file.Path == "CHECKPOINT" })].Chunks[0]
	prefix, _, _ := strings.Cut(name, snapshotObjects)
	replaceObject(t, objects, prefix+chunkObjects+part.Name, func(content []byte) []byte {
		if content[20] ^= 1; updatesDigest {
			replaceObject(t, objects, name, func(encoded []byte) []byte {
				return bytes.ReplaceAll(encoded, []byte(part.SHA256), []byte(computeDigest(content)))
			})
		}
		return content
	})
}

// putUntilSnapshot saves the key number, and waits for the next snapshot.
func putUntilSnapshot(t *testing.T, objects *buckettest.Memory, owner *testProcess, number int) {
	before := listObjects(t, objects, snapshotObjects)
	require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(number, 1)))
	require.Eventually(t, func() bool { return !slices.Equal(before, listObjects(t, objects, snapshotObjects)) }, time.Hour, 1300*time.Millisecond)
}

func TestSnapshotsOfDamagedDisk(t *testing.T) {
	runWithOwner(t, "a damaged log is not uploaded", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.NoError(t, flipBit(owner.fs, listSegments(owner.fs)[0], 30))
		for number := 10; number < 13; number++ {
			putUntilSnapshot(t, objects, owner, number)
		}
		owner.stop()
		requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 13)
	})
	runWithOwner(t, "damage during the upload voids the snapshot", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		seeder.stop()
		result := make(chan error, 1)
		damageExport := sync.OnceFunc(func() { result <- flipBit(seeder.fs, listPaths(seeder.fs, "/data/snapshot.tmp/log", ".wal")[0], 30) })
		owner := startProcess(t, newConfig(pausingBucket{objects, chunkObjects, damageExport}, seeder.fs))
		require.NoError(t, <-result)
		time.Sleep(time.Second)
		require.Len(t, listObjects(t, objects, snapshotObjects), 1)
		putUntilSnapshot(t, objects, owner, 10)
	})
}

func TestRestoreFromDamagedSnapshots(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, objects *buckettest.Memory, name string){
		"a damaged keystore": func(t *testing.T, objects *buckettest.Memory, name string) { damageSnapshot(t, objects, name, true) },
		"a damaged chunk":    func(t *testing.T, objects *buckettest.Memory, name string) { damageSnapshot(t, objects, name, false) },
		"a damaged file list": func(t *testing.T, objects *buckettest.Memory, name string) {
			replaceObject(t, objects, name, func(content []byte) []byte { return content[1:] })
		},
	} {
		runWithOwner(t, name, func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
			putUntilSnapshot(t, objects, owner, 10)
			putUntilSnapshot(t, objects, owner, 11)
			owner.stop()
			snapshots := listObjects(t, objects, snapshotObjects)
			damage(t, objects, snapshots[1])
			requireKeyCount(t, startProcess(t, newConfig(objects.Clone(), newDisk(t))), 12)

			damage(t, objects, snapshots[0])
			waiting := startProcess(t, newConfig(objects, newDisk(t)))
			time.Sleep(10500 * time.Millisecond)
			require.Contains(t, waiting.GetStatus().Error, "no snapshot is intact")
			require.Empty(t, listKeptKeystores(waiting.fs))
		})
	}
	runWithOwner(t, "the original stays until the log has replaced its commits", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		commitName := slices.Max(listObjects(t, objects, logObjects))
		owner.stop()
		countKeysDetached(t, owner.fs)
		flipFirstBit := func(content []byte) []byte { return append([]byte{content[0] ^ 1}, content[1:]...) }
		replaceObject(t, objects, commitName, flipFirstBit)
		restored := startProcess(t, newConfig(objects, owner.fs))
		time.Sleep(10500 * time.Millisecond)
		require.Len(t, listKeptKeystores(owner.fs), 1)
		replaceObject(t, objects, commitName, flipFirstBit)
		requireKeyCount(t, restored, 11)
		require.Empty(t, listKeptKeystores(owner.fs))
	})
}

func TestDamagedOwnerConfirmsNothing(t *testing.T) {
	runWithOwner(t, "a remove of a lost key", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 60_000)))
		// A backup moves the commits of a damaged log to the tables.
		require.NoError(t, flipBit(owner.fs, listSegments(owner.fs)[0], 30))
		require.NoError(t, owner.waitUntilOwner(t).store.Backup(t.Context(), "/backup"))
		owner.stop()
		damageLargestTable(t, owner.fs)
		owner = startProcess(t, newConfig(objects, owner.fs))
		damaged := owner.waitUntilOwner(t)
		_ = damaged.store.Scan(keyspace.FullRange(), 0, func(keystore.Batch) bool { return true })
		require.NotEmpty(t, damaged.store.ListDamage())
		lostKeys := slices.DeleteFunc(newKeys(0, 60_010), func(key []byte) bool {
			_, isSaved, _ := damaged.store.Get(key)
			return isSaved
		})
		require.NotEmpty(t, lostKeys)
		require.Error(t, damaged.store.Delete(t.Context(), lostKeys[:1]))
		require.ErrorIs(t, damaged.CheckLease(), keystore.ErrNotOwner)
		requireKeyCount(t, owner, 60_010)
	})
}

func TestStandbyReadsDamagedLedgerAgain(t *testing.T) {
	for name, keyCount := range map[string]int{"at its next commit": 1, "at the failover": 0} {
		runWithOwner(t, name, func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
			store, standby := owner.waitUntilOwner(t).store, startProcess(t, newConfig(objects, newDisk(t)))
			require.NoError(t, store.WriteState(map[string][]byte{"ledger": []byte("value")}))
			time.Sleep(testLimits.applyDelay + DefaultLease)
			require.NoError(t, flipBit(standby.fs, "/data/keystore/state.wal", 30))
			require.NoError(t, store.Put(t.Context(), newKeys(10, keyCount)))
			owner.stop()
			value, err := standby.waitUntilOwner(t).store.ReadStateEntry("ledger")
			require.NoError(t, err)
			require.Equal(t, "value", string(value))
		})
	}
}
