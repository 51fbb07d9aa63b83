package router

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// startClusterWithDataset returns a cluster with keystores and without faults, whose dataset name has keys on every shard.
func startClusterWithDataset(t *testing.T, name string) *fakeCluster {
	c, faults := startFakeCluster(t), &faultSource{random: rand.New(rand.NewPCG(0, 0))}
	faults.isOff.Store(true)
	c.startStoreShards(t, faults)
	_, err := c.provider.PutDataset(t.Context(), name, func(yield func(multihash.Multihash, error) bool) {
		for _, key := range newKeys(2) {
			if !yield(key, nil) {
				return
			}
		}
	}, node.DatasetOptions{Replace: true})
	require.NoError(t, err)
	return c
}

// The remove finds the key, so it follows the only provide, and the key must stay removed.
func TestRepeatedProvideTakesEffectOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := startFakeCluster(t), newKeys(1)[:1]
		dropResponse := sync.OnceFunc(c.cutConnections)
		c.shards[0].beforeWrite = func() error {
			dropResponse()
			return nil
		}
		var provide sync.WaitGroup
		provide.Go(func() {
			_, err := c.provider.ProvideKeys(t.Context(), key, node.ProvideOptions{})
			assert.NoError(t, err)
		})
		time.Sleep(time.Second)
		result, err := c.providers[0].RemoveKeys(t.Context(), key)
		provide.Wait()
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Removed)
		keys, violation := c.listKeys(t)
		require.NoError(t, violation)
		if len(keys) > 0 {
			violation = errors.New("the repeated provide has saved the removed key again")
		}
		expectfail.Check(t, "CLUSTER-1", violation)
	})
}

func TestJournalOfRemovedDatasetIsPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithDataset(t, "a")
		_, err := c.provider.RemoveDataset(t.Context(), "a")
		require.NoError(t, err)
		time.Sleep(time.Hour)
		names, err := c.store.List(t.Context(), "datasets/", "", bucket.MaxBatchSize)
		require.NoError(t, err)
		var violation error
		// The last entry may stay, because the generations of a name must increase.
		if len(names) > 1 {
			violation = fmt.Errorf("the journal has %d objects an hour after the removal", len(names))
		}
		expectfail.Check(t, "CLUSTER-5", violation)
	})
}

func TestDatasetRemovalSucceedsOnFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithDataset(t, "a")
		c.isDiskFull.Store(true)
		time.Sleep(time.Minute) // The keystores poll the free space.
		_, violation := c.provider.RemoveDataset(t.Context(), "a")
		if violation != nil {
			require.ErrorIs(t, violation, node.ErrDiskFull)
		}
		expectfail.Check(t, "CLUSTER-6", violation)
	})
}

// orderedShard is a fakeShard whose sync removes only the keys that were saved before its start, as that of a node does.
type orderedShard struct{ *fakeShard }

func (s orderedShard) SyncShard(_ context.Context, keys iter.Seq2[multihash.Multihash, error], _ node.SyncOptions, approve func(node.SyncResult) error) (result node.SyncResult, _ error) {
	var unlisted map[string]bool
	s.update(func() { unlisted = maps.Clone(s.keys) })
	for key, err := range keys {
		if err != nil {
			return result, err
		}
		delete(unlisted, string(key))
	}
	if err := approve(result); err != nil {
		return result, err
	}
	s.update(func() { maps.DeleteFunc(s.keys, func(key string, _ bool) bool { return unlisted[key] }) })
	return result, nil
}

// provideDuringSyncStart returns the keys that remain of one that is provided delay after the request of an empty sync, and that sync's error.
func provideDuringSyncStart(t *testing.T, delay time.Duration) (keys []multihash.Multihash, syncErr error) {
	synctest.Test(t, func(t *testing.T) {
		c, lastShardKey := startFakeCluster(t), newKeys(1)[3:]
		for _, shard := range c.shards {
			shard.runSyncStep = shardsync.NewRunner(t.Context(), orderedShard{shard}).RunSyncStep
		}
		c.shards[0].owner = ""
		var failover sync.WaitGroup
		failover.Go(func() {
			time.Sleep(delay)
			_, err := c.providers[0].ProvideKeys(t.Context(), lastShardKey, node.ProvideOptions{})
			assert.NoError(t, err)
			c.shards[0].update(func() { c.shards[0].owner = "c:1" })
		})
		_, syncErr = c.provider.SyncKeys(t.Context(), func(func(multihash.Multihash, error) bool) {}, node.SyncOptions{AllowEmpty: true})
		failover.Wait()
		listed, err := c.listKeys(t)
		require.NoError(t, err)
		keys = listed
	})
	return keys, syncErr
}

func TestSyncThatWaitsForAFailoverUndoesNoProvide(t *testing.T) {
	keys, err := provideDuringSyncStart(t, 5*time.Second)
	require.ErrorIs(t, err, node.ErrSyncStartLost)
	require.Len(t, keys, 1)
}

func TestSyncThatWaitsForAMoveUndoesNoProvide(t *testing.T) {
	keys, err := provideDuringSyncStart(t, time.Second)
	require.NoError(t, err)
	if len(keys) == 0 {
		err = errors.New("the sync has removed a key that was provided 1 s after its request")
	}
	expectfail.Check(t, "CLUSTER-7", err)
}
