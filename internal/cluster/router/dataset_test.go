package router

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

var seedCount = flag.Int("dataset-seeds", 12, "runs of the model test of datasets")

func (c *fakeCluster) readDataset(ctx context.Context, name string) (keys []string, _ error) {
	for key, err := range c.provider.DatasetKeys(ctx, name) {
		if err != nil && !errors.Is(err, node.ErrNoDataset) {
			return nil, err
		} else if err == nil {
			keys = append(keys, string(key))
		}
	}
	slices.Sort(keys)
	return keys, nil
}

// randomCall is a call on a dataset. The version of a replacement is the hexadecimal list of its keys' indices in the pool, and its ID.
type randomCall struct {
	kind    datasets.CallKind
	keys    []multihash.Multihash
	options node.DatasetOptions
}

func drawCall(faults *faultSource, id string, pool []multihash.Multihash) (call randomCall) {
	if call.kind = []datasets.CallKind{datasets.Addition, datasets.Removal, datasets.Replacement, datasets.Replacement}[faults.draw(4)]; call.kind == datasets.Removal {
		return call
	}
	var indices []byte
	for range 1 + faults.draw(1+faults.draw(12)) {
		indices = append(indices, byte(faults.draw(len(pool))))
	}
	for _, key := range selectKeys(pool, indices) {
		call.keys = append(call.keys, []byte(key))
	}
	if call.kind == datasets.Replacement {
		call.options = node.DatasetOptions{Replace: true, Version: fmt.Sprintf("%x %s", indices, id)}
	}
	return call
}

// attemptCall sends call through any member. It may be cancelled at any time, and may lose its response.
func (c *storeCluster) attemptCall(ctx context.Context, faults *faultSource, name string, call randomCall) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if faults.occurs(3) {
		defer time.AfterFunc(time.Duration(faults.draw(2000))*time.Millisecond, cancel).Stop()
	}
	if faults.occurs(10) {
		c.hideSplit(time.Second)
	} else if faults.occurs(10) {
		defer time.AfterFunc(time.Duration(faults.draw(2000))*time.Millisecond, c.cutConnections).Stop()
	}
	provider := c.providers[faults.draw(len(c.providers))]
	if call.kind != datasets.Removal {
		_, err = provider.PutDataset(ctx, name, streamKeys(call.keys...), call.options)
	} else if _, err = provider.RemoveDataset(ctx, name); errors.Is(err, node.ErrNoDataset) {
		err = nil
	}
	if faults.occurs(6) {
		return errors.New("the response is lost")
	}
	return err
}

func selectKeys(pool []multihash.Multihash, indices []byte) (keys []string) {
	for _, index := range indices {
		keys = append(keys, string(pool[index]))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// startClusterWithDataset returns a cluster without faults, whose dataset name has keys on every shard.
func startClusterWithDataset(t *testing.T, name string) *storeCluster {
	c := startStoreCluster(t, nil)
	_, err := c.provider.PutDataset(t.Context(), name, streamKeys(newKeys(2)...), node.DatasetOptions{Replace: true})
	require.NoError(t, err)
	return c
}

func TestDatasetRemovalSucceedsOnFullDiskAndLeavesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithDataset(t, "a")
		c.isDiskFull.Store(true)
		time.Sleep(time.Minute) // The keystores poll the free space.
		_, err := c.provider.PutDataset(t.Context(), "b", streamKeys(newKeys(3)...), node.DatasetOptions{Replace: true})
		require.ErrorIs(t, err, node.ErrDiskFull)
		result, err := c.provider.RemoveDataset(t.Context(), "a")
		require.NoError(t, err)
		require.EqualValues(t, 8, result.Removed)
		time.Sleep(time.Second)
		require.Zero(t, c.countRecords(t))
	})
}

func TestCallBehindAnIntentThatWaitsForAShardFailsAsInAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, homeIndex := startClusterWithDataset(t, "a"), catalog.LocateHome("a")>>30
		lost := c.shards[(homeIndex+1)%4]
		lost.update(func() { lost.owner = "" })
		_, err := c.provider.RemoveDataset(t.Context(), "a")
		require.ErrorIs(t, err, ErrPartial)
		// At the home's own member no response can be in transit at the deadline.
		c.shards[homeIndex].update(func() { c.shards[homeIndex].owner = "a:1" })
		_, err = c.provider.PutDataset(deadline.Attach(t.Context(), time.Now().Add(10*time.Second)), "a", streamKeys(newKeys(1)...), node.DatasetOptions{})
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestRemovedDatasetLeavesNoRowAtItsShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithDataset(t, "a")
		_, err := c.provider.RemoveDataset(t.Context(), "a")
		require.NoError(t, err)
		time.Sleep(2 * catalog.ReceiptLifetime)
		// Only the row of the last decision refuses the first generation.
		if _, err = c.stores[0].DecideDataset(t.Context(), "a", 1, catalog.Abort); err != nil {
			require.ErrorIs(t, err, catalog.ErrGenerationDecided)
		}
		expectfail.Check(t, "CLUSTER-5", err)
	})
}

func TestRemovalWaitsForAnEarlierRemovalAndPreemptsAnUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, errs := startClusterWithDataset(t, "a"), make(chan error)
		remove := func() {
			_, err := c.providers[0].RemoveDataset(t.Context(), "a")
			errs <- err
		}
		go remove()
		go remove()
		first, second := <-errs, <-errs
		require.ErrorIs(t, errors.Join(first, second), node.ErrNoDataset)
		require.True(t, first == nil || second == nil)

		c.provider.router.streamBatchKeys = 2
		_, err := c.provider.PutDataset(t.Context(), "a", func(yield func(multihash.Multihash, error) bool) {
			streamKeys(newKeys(1)...)(yield)
			go remove()
			assert.NoError(t, <-errs)
		}, node.DatasetOptions{})
		require.ErrorIs(t, err, node.ErrDatasetRemoved)
		require.Zero(t, c.countKeys())
	})
}

func TestListingHasEachOfManyDatasetsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const datasetCount = 5000
		c, listed := startStoreCluster(t, nil), map[string]int{}
		stored := func(yield func(node.Dataset, error) bool) {
			for number := range datasetCount {
				if !yield(node.Dataset{Name: fmt.Sprint(number)}, nil) {
					return
				}
			}
		}
		require.NoError(t, c.stores[1].getTerm(false).Import(t.Context(), &buckettest.Memory{}, "main", stored))
		c.hideSplit(time.Second)
		for dataset, err := range c.provider.Datasets(t.Context()) {
			require.NoError(t, err)
			listed[dataset.Name]++
		}
		require.Len(t, listed, datasetCount)
		require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(listed))))
	})
}

// Two names have one caller each, and two callers share a third. All draw their keys from one pool.
func TestDatasetsAreAtomicAndLeaveNothingBehind(t *testing.T) {
	pool := newKeys(8)
	var confirmedCount, failedCount atomic.Int64
	for seed := range uint64(*seedCount) {
		synctest.Test(t, func(t *testing.T) {
			ctx, faults := t.Context(), &faultSource{random: rand.New(rand.NewPCG(seed, 0))}
			c := startStoreCluster(t, faults)
			for _, provider := range c.providers {
				provider.router.streamBatchKeys = 4
			}
			var callers sync.WaitGroup
			for caller, name := range []string{"a", "b", "shared", "shared"} {
				callers.Go(func() {
					for number := range 12 {
						id := fmt.Sprint(caller, "-", number)
						call := drawCall(faults, id, pool)
						err := c.attemptCall(newAttempt(ctx, id, false), faults, name, call)
						for err != nil && faults.draw(3) > 0 {
							err = c.attemptCall(newAttempt(ctx, id, true), faults, name, call)
						}
						if err != nil {
							failedCount.Add(1)
						} else if keys, err := c.readDataset(ctx, name); err == nil && name != "shared" {
							confirmedCount.Add(1)
							assert.True(t, call.kind == datasets.Addition || len(keys) == len(call.keys), "seed %d", seed)
							for _, key := range call.keys {
								assert.Contains(t, keys, string(key), "seed %d", seed)
							}
						}
					}
				})
			}
			callers.Wait()
			faults.isOff.Store(true)
			faults.background.Wait()
			time.Sleep(time.Minute)

			// A read would finish what the homes must finish by themselves.
			held, savedCount := map[string]bool{}, c.countKeys()
			for dataset, err := range c.provider.Datasets(ctx) {
				require.NoError(t, err)
				keys, err := c.readDataset(ctx, dataset.Name)
				require.NoError(t, err)
				var indices []byte
				if _, err := fmt.Sscanf(dataset.Version, "%x", &indices); err == nil {
					require.Equal(t, selectKeys(pool, indices), keys, "seed %d", seed)
				}
				require.EqualValues(t, len(keys), dataset.Keys, "seed %d", seed)
				for _, key := range keys {
					held[key] = true
				}
			}
			require.Len(t, held, int(savedCount), "seed %d", seed)
			for _, name := range []string{"a", "b", "shared"} {
				if _, err := c.provider.RemoveDataset(ctx, name); !errors.Is(err, node.ErrNoDataset) {
					require.NoError(t, err, "seed %d", seed)
				}
			}
			require.Zero(t, c.countKeys(), "seed %d", seed)
			time.Sleep(time.Second)
			require.Zero(t, c.countRecords(t), "seed %d", seed)
			for _, shard := range c.stores {
				require.False(t, shard.getTerm(false).IsStreaming(), "seed %d", seed)
				versions := slices.Sorted(maps.Values(shard.versions))
				require.Len(t, slices.Compact(slices.Clone(versions)), len(versions), "seed %d: a replacement was accepted twice", seed)
			}
		})
	}
	t.Logf("%d confirmed calls were read back, and %d calls failed", confirmedCount.Load(), failedCount.Load())
	require.Positive(t, min(confirmedCount.Load(), failedCount.Load()))
}
