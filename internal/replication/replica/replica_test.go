package replica

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// putDetached saves keys on a disk without its bucket.
func putDetached(t *testing.T, fs linkLockedFS, keys [][]byte) {
	store, err := openKeystore(fs, nil)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), keys))
	require.NoError(t, store.Close())
}

func requireKeyCount(t *testing.T, p *testProcess, expected int64) {
	t.Helper()
	require.Equal(t, expected, p.waitUntilOwner(t).store.Usage().Keys)
}

// runWithOwner runs test with a bucket that was seeded from a disk with 10 keys.
func runWithOwner(t *testing.T, name string, test func(t *testing.T, objects *buckettest.Memory, owner *testProcess)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			objects, fs := &buckettest.Memory{}, newDisk(t)
			putDetached(t, fs, newKeys(0, 10))
			owner := startProcess(t, newConfig(objects, fs))
			requireKeyCount(t, owner, 10)
			test(t, objects, owner)
		})
	})
}

func listObjects(t *testing.T, objects *buckettest.Memory, class string) []string {
	names, err := objects.List(t.Context(), "", "", 1<<30)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, class) })
}

// damageLargestTable flips a bit in the keystore's largest table.
func damageLargestTable(t *testing.T, fs linkLockedFS) {
	tables := durable.Directory{FS: fs, Path: "/data/keystore/tables"}
	names, err := fs.List(tables.Path)
	require.NoError(t, err)
	var largestName string
	var largest []byte
	for _, name := range names {
		if content, _ := tables.ReadFile(name); strings.HasSuffix(name, ".sst") && len(content) > len(largest) {
			largestName, largest = name, content
		}
	}
	require.Greater(t, len(largest), 8<<10)
	largest[len(largest)/2] ^= 1
	require.NoError(t, tables.WriteFile(largestName, largest))
}

func TestFailover(t *testing.T) {
	runWithOwner(t, "takes the lease plus a poll", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		standby, current := startProcess(t, newConfig(objects, newDisk(t))), owner.waitUntilOwner(t)
		time.Sleep(5 * time.Minute)
		require.Equal(t, RoleStandby, standby.GetStatus().Role)
		require.NoError(t, current.store.Put(t.Context(), newKeys(10, 5)))
		owner.isDisconnected.Store(true)
		startedAt := time.Now()
		require.ErrorIs(t, current.store.Put(t.Context(), newKeys(0, 1)), keystore.ErrNotOwner)
		require.Less(t, time.Since(startedAt), DefaultLease)
		requireKeyCount(t, standby, 15)
		require.InDelta(t, DefaultLease.Seconds()+0.6, time.Since(startedAt).Seconds(), 0.6)
		require.Equal(t, RoleWaiting, owner.GetStatus().Role)
	})
	runWithOwner(t, "is immediate after a clean stop", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		owner.stop()
		startedAt := time.Now()
		requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 10)
		require.Less(t, time.Since(startedAt), time.Second)
	})
	runWithOwner(t, "keeps denials", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		standby := startProcess(t, newConfig(objects, newDisk(t)))
		time.Sleep(time.Minute)
		_, err := owner.waitUntilOwner(t).store.Catalog().Deny(t.Context(), newKeys(3, 1), catalog.DenialOptions{DeniedAt: time.Now()})
		require.NoError(t, err)
		owner.crash()
		requireKeyCount(t, standby, 9)
		require.EqualValues(t, 1, standby.waitUntilOwner(t).store.Usage().DeniedKeys)
	})
	runWithOwner(t, "heals a damaged table", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 200_000)))
		// A store of this size writes tables only to drop removed keys.
		require.NoError(t, owner.waitUntilOwner(t).store.Delete(t.Context(), newKeys(60_010, 140_000)))
		time.Sleep(time.Minute)
		owner.stop()
		damageLargestTable(t, owner.fs)
		owner = startProcess(t, newConfig(objects, owner.fs))
		_ = owner.waitUntilOwner(t).store.Scan(keyspace.FullRange(), 0, func(keystore.Batch) bool { return true })
		time.Sleep(DefaultLease)
		requireKeyCount(t, owner, 60_010)
		require.Empty(t, owner.waitUntilOwner(t).store.ListDamage())
	})
	runWithOwner(t, "replaces a corrupt keystore", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		owner.stop()
		require.NoError(t, owner.fs.RemoveAll("/data/keystore/log"))
		requireKeyCount(t, startProcess(t, newConfig(objects, owner.fs)), 10)
	})
}

func TestRefusals(t *testing.T) {
	runWithOwner(t, "a disk with its own commits, until a reseed", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		owner.stop()
		putDetached(t, owner.fs, newKeys(10, 5))
		// The bucket gets more commits than the disk has.
		standby := startProcess(t, newConfig(objects, newDisk(t)))
		for number := range 3 {
			require.NoError(t, standby.waitUntilOwner(t).store.Put(t.Context(), newKeys(100+number, 1)))
		}
		startProcess(t, newConfig(objects, owner.fs)).requireRefusal(t, "it lacks commits 2 to 2")
		_, err := New(newConfig(objects, owner.fs)).Reseed(t.Context())
		require.ErrorContains(t, err, "a node holds its lease")

		standbyDisk := standby.crash()
		for range 3 {
			keyCount, err := New(newConfig(objects, owner.fs)).Reseed(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 15, keyCount)
		}
		require.Len(t, listObjects(t, objects, snapshotObjects), 2)
		requireKeyCount(t, startProcess(t, newConfig(objects, standbyDisk)), 15)
	})
	runWithOwner(t, "a foreign disk or identity", func(t *testing.T, objects *buckettest.Memory, _ *testProcess) {
		foreign := newDisk(t)
		putDetached(t, foreign, newKeys(50, 1))
		startProcess(t, newConfig(objects, foreign)).requireRefusal(t, "not from this bucket")
		requireKeyCount(t, startProcess(t, newConfig(&buckettest.Memory{}, foreign)), 1)

		config := newConfig(objects, newDisk(t))
		config.PeerID = "other"
		startProcess(t, config).requireRefusal(t, "belongs to peer")
		_, err := New(newConfig(objects, newDisk(t))).Reseed(t.Context())
		require.ErrorContains(t, err, "the disk is empty")
	})
	runWithOwner(t, "a bucket that was rolled back", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		earlier := objects.Clone()
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		startProcess(t, newConfig(earlier.Clone(), owner.fs.copySynced())).requireRefusal(t, "reseed")
		time.Sleep(DefaultLease)
		startProcess(t, newConfig(earlier, owner.crash())).requireRefusal(t, "which the disk has")
	})
	runWithOwner(t, "a backup as a seed", func(t *testing.T, _ *buckettest.Memory, owner *testProcess) {
		require.NoError(t, owner.waitUntilOwner(t).store.Backup(t.Context(), "/backup/keystore"))
		config := newConfig(&buckettest.Memory{}, owner.fs)
		config.Directory.Path = "/backup"
		startProcess(t, config).requireRefusal(t, "stale")
	})
	runWithOwner(t, "a standby's disk as a seed", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		standby := startProcess(t, newConfig(objects, newDisk(t)))
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		time.Sleep(2 * time.Second)
		standby.isDisconnected.Store(true)
		time.Sleep(3 * time.Second)
		fs := standby.crash()
		startProcess(t, newConfig(&buckettest.Memory{}, fs)).requireRefusal(t, "stale")
		store, err := openKeystore(fs, nil)
		require.NoError(t, err)
		require.EqualValues(t, 11, store.Usage().Keys)
		require.NoError(t, store.Close())
	})
	runWithOwner(t, "a store without conditional writes", func(t *testing.T, _ *buckettest.Memory, _ *testProcess) {
		objects := &buckettest.Memory{IgnoresCondition: true}
		startProcess(t, newConfig(objects, newDisk(t))).requireRefusal(t, "If-None-Match")
		require.Empty(t, listObjects(t, objects, ""))
	})
	runWithOwner(t, "an emptied bucket", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.NoError(t, objects.Delete(t.Context(), listObjects(t, objects, "")))
		time.Sleep(6 * DefaultLease)
		require.Contains(t, owner.GetStatus().Error, "has become empty")
	})
}

func TestSnapshotsAreIncrementalAndPruned(t *testing.T) {
	runWithOwner(t, "idle", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 20_000)))
		time.Sleep(10 * time.Minute)
		before := listObjects(t, objects, chunkObjects)
		time.Sleep(10 * time.Minute)
		after := listObjects(t, objects, chunkObjects)
		added := slices.DeleteFunc(slices.Clone(after), func(name string) bool { return slices.Contains(before, name) })
		require.NotEmpty(t, added)
		require.Less(t, len(added), len(after)/10)
		require.Len(t, listObjects(t, objects, snapshotObjects), 2)
		require.Less(t, len(listObjects(t, objects, logObjects)), 50)
		owner.stop()
		requireKeyCount(t, startProcess(t, newConfig(objects, newDisk(t))), 20_010)
	})
}

// pausingBucket calls pause before it creates an object of class.
type pausingBucket struct {
	bucket.Bucket
	class string
	pause func()
}

func (b pausingBucket) Create(ctx context.Context, name string, content []byte) error {
	if strings.Contains(name, b.class) {
		b.pause()
	}
	return b.Bucket.Create(ctx, name, content)
}

func TestWriteAtPrunedIndexHasNoEffect(t *testing.T) {
	runWithOwner(t, "a commit", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		seeder.stop()
		var pause atomic.Int64
		owner := startProcess(t, newConfig(pausingBucket{objects, logObjects, func() { time.Sleep(time.Duration(pause.Load())) }}, seeder.fs))
		store := owner.waitUntilOwner(t).store
		startProcess(t, newConfig(objects, newDisk(t)))
		pause.Store(int64(10 * time.Minute))
		require.ErrorIs(t, store.Put(t.Context(), newKeys(10, 1)), keystore.ErrNotOwner)
	})
	runWithOwner(t, "a claim", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		// The standby misjudges the owner's lease, and pauses before its claim. Its own lease is so long that only the log can void the claim.
		config := newConfig(pausingBucket{leaseShorteningBucket{objects}, fenceObjects, func() { time.Sleep(10 * time.Minute) }}, newDisk(t))
		config.Lease = time.Hour
		standby := startProcess(t, config)
		time.Sleep(time.Minute)
		require.NoError(t, owner.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, 1)))
		for range 15 * 60 {
			time.Sleep(time.Second)
			require.Nil(t, standby.term.Load())
		}
		require.EqualValues(t, 11, standby.GetStatus().Keys)
		require.Len(t, listObjects(t, objects, fenceObjects), 2)
	})
}

func TestStandbyThatRestartsInsideCheckpointGetsAllOfIt(t *testing.T) {
	runWithOwner(t, "50 parts", func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
		seeder.stop()
		config := newConfig(pausingBucket{objects, logObjects, func() { time.Sleep(2 * time.Second) }}, seeder.fs)
		config.limits.minSnapshotEntries = 1000
		owner := startProcess(t, config)
		store, standby := owner.waitUntilOwner(t).store, startProcess(t, newConfig(objects, newDisk(t)))
		expected := map[string][]byte{}
		for _, name := range newKeys(0, 50) {
			expected[string(name)] = make([]byte, testLimits.ledgerPartBytes)
		}
		time.AfterFunc(80*time.Second, standby.stop)
		require.NoError(t, store.WriteState(expected))
		owner.crash()
		require.NoError(t, startProcess(t, newConfig(objects, standby.fs)).waitUntilOwner(t).store.ReadState(func(name string, _ []byte) error {
			delete(expected, name)
			return nil
		}))
		require.Empty(t, expected)
	})
}

func TestLedgerEncoding(t *testing.T) {
	expected := map[string][]byte{"deleted": nil, "empty": {}, "large": make([]byte, 100), "peer/\xff\x00": []byte("value")}
	bodies, decoded := encodeLedger(expected, 100), map[string][]byte{}
	require.Len(t, bodies, 2)
	for body := range slices.Values(bodies) {
		require.NoError(t, decodeLedger(body, decoded))
		require.Error(t, decodeLedger(body[:len(body)/2], maps.Clone(decoded)))
	}
	require.Equal(t, expected, decoded)
}
