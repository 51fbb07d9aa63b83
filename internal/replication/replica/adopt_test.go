package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

const testCluster = "cluster"

func newShardConfig(t *testing.T, objects bucket.Bucket) Config {
	config := newConfig(objects, newDisk(t))
	config.Cluster = testCluster
	return config
}

func TestAdoptedBucketKeepsItsKeysAndExcludesSingleDaemons(t *testing.T) {
	runWithOwner(t, "while they run", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		standby := startProcess(t, newConfig(objects, newDisk(t)))
		startProcess(t, newShardConfig(t, objects)).requireRefusal(t, "belongs to a single node")
		for range 2 {
			require.NoError(t, Adopt(t.Context(), objects, "peer", testCluster))
		}
		shard, store := startProcess(t, newShardConfig(t, objects)), owner.waitUntilOwner(t).store
		require.NoError(t, store.Put(t.Context(), newKeys(10, 1)))
		require.NoError(t, store.WriteState(map[string][]byte{"ledger": []byte("value")}))

		owner.requireRefusal(t, `belongs to the cluster "cluster"`)
		requireKeyCount(t, shard, 11)
		value, err := shard.waitUntilOwner(t).store.ReadStateEntry("ledger")
		require.NoError(t, err)
		require.Equal(t, "value", string(value))

		shard.stop()
		standby.requireRefusal(t, `belongs to the cluster "cluster"`)
		_, err = New(newConfig(objects, owner.fs)).Reseed(t.Context())
		require.ErrorIs(t, err, ErrRefused)
	})
}

func TestAdoptionRefusesABucketThatItMustNotTake(t *testing.T) {
	runWithOwner(t, "and leaves it unchanged", func(t *testing.T, objects *buckettest.Memory, owner *testProcess) {
		require.ErrorContains(t, Adopt(t.Context(), &buckettest.Memory{}, "peer", testCluster), "no node has used it")
		require.ErrorContains(t, Adopt(t.Context(), objects, "other", testCluster), `belongs to peer "peer"`)
		owner.waitUntilOwner(t).SetStale(true)
		time.Sleep(DefaultLease)
		require.ErrorContains(t, Adopt(t.Context(), objects, "peer", testCluster), "its node is stale")
		require.Len(t, listObjects(t, objects, historyPrefix), 1)

		owner.waitUntilOwner(t).SetStale(false)
		time.Sleep(DefaultLease)
		require.NoError(t, Adopt(t.Context(), objects, "peer", testCluster))
		require.ErrorContains(t, Adopt(t.Context(), objects, "peer", "other"), `belongs to the cluster "cluster"`)
	})
}

func TestShardRefusesTheBucketOfAnotherScope(t *testing.T) {
	runWithOwner(t, "before it restores", func(t *testing.T, objects *buckettest.Memory, _ *testProcess) {
		config := newConfig(objects, newDisk(t))
		config.Store.Scope = keyspace.NewPrefix(0, 1)
		startProcess(t, config).requireRefusal(t, `has the scope ""`)
	})
}
