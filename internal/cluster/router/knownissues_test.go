package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
