package replica

import (
	"archive/zip"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// loadReleased returns a bucket that commit 8a274e8 wrote, and the disk of its crashed owner. That owner saved keys 0 to 24,
// three of them in a dataset, denied key 0, took two snapshots, wrote a ledger entry, and removed keys 1 to 4 in the last entry.
func loadReleased(t *testing.T) (*buckettest.Memory, linkLockedFS) {
	archive, err := zip.OpenReader("testdata/8a274e8.zip")
	require.NoError(t, err)
	defer archive.Close()
	objects, disk := &buckettest.Memory{}, newDisk(t)
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
		if name, isObject := strings.CutPrefix(file.Name, "bucket/"); isObject {
			require.NoError(t, objects.Create(t.Context(), name, content))
		} else {
			directory := durable.Directory{FS: disk, Path: path.Dir("/" + name)}
			require.NoError(t, directory.Create())
			require.NoError(t, directory.WriteFile(path.Base(name), content))
		}
	}
	return objects, disk
}

func TestReleasedBucketRestoresWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, releasedDisk := loadReleased(t)
		for _, disk := range []linkLockedFS{newDisk(t), releasedDisk} {
			owner := startProcess(t, newConfig(objects, disk))
			store := owner.waitUntilOwner(t).store
			for number := range 25 {
				_, isSaved, err := store.Get(newKey(number))
				require.NoError(t, err)
				require.Equal(t, number >= 5, isSaved, "key %d", number)
			}
			require.EqualValues(t, 1, store.Usage().DeniedKeys)
			require.EqualValues(t, 1, store.Usage().Datasets)
			state := map[string]string{}
			require.NoError(t, store.ReadState(func(name string, value []byte) error {
				state[name] = string(value)
				return nil
			}))
			require.Equal(t, "value", state["ledger"])
			require.Empty(t, listKeptKeystores(disk))
			owner.stop()
		}
	})
}

func TestDivergedReleasedDiskIsKeptAndSkipsNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, releasedDisk := loadReleased(t)
		require.NoError(t, objects.Delete(t.Context(), []string{slices.Max(listObjects(t, objects, logObjects))}))
		other := startProcess(t, newConfig(objects, newDisk(t)))
		require.NoError(t, other.waitUntilOwner(t).store.Put(t.Context(), newKeys(100, 6)))
		other.stop()
		requireKeyCount(t, startProcess(t, newConfig(objects, releasedDisk)), 30)
		require.Len(t, listKeptKeystores(releasedDisk), 1)
	})
}
