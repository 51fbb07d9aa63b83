package router

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

var seedCount = flag.Int("dataset-seeds", 12, "runs of the model test of datasets")

// faultSource draws seeded faults for several goroutines, until it is turned off.
type faultSource struct {
	mutex      sync.Mutex
	random     *rand.Rand
	isOff      atomic.Bool
	background sync.WaitGroup
}

func (f *faultSource) draw(count int) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.random.IntN(count)
}

func (f *faultSource) occurs(period int) bool { return !f.isOff.Load() && f.draw(period) == 0 }

func (f *faultSource) runLater(run func()) {
	delay := time.Duration(f.draw(20_000)) * time.Millisecond
	f.background.Go(func() {
		time.Sleep(delay)
		run()
	})
}

// storeShard is a keystore in the place of a node. Its requests may arrive again later, and may start a new term.
type storeShard struct {
	Node
	store   *keystore.Store
	faults  *faultSource
	newTerm func(context.Context) *datasets.Participant

	mutex       sync.Mutex
	participant *datasets.Participant
	endTerm     context.CancelFunc
}

func (s *storeShard) getParticipant(startsTerm bool) *datasets.Participant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if startsTerm {
		s.endTerm()
		var ctx context.Context
		ctx, s.endTerm = context.WithCancel(context.Background())
		s.participant = s.newTerm(ctx)
	}
	return s.participant
}

func (s *storeShard) RunDatasetStep(ctx context.Context, request datasets.Request, keys []multihash.Multihash) (datasets.Response, error) {
	if s.faults.occurs(5) {
		s.faults.runLater(func() { _, _ = s.getParticipant(false).RunDatasetStep(context.Background(), request, keys) })
	}
	time.Sleep(time.Duration(s.faults.draw(300)) * time.Millisecond)
	return s.getParticipant(s.faults.occurs(30)).RunDatasetStep(ctx, request, keys)
}

func (s *storeShard) SettleDataset(ctx context.Context, name string, maxGeneration uint64) error {
	return s.getParticipant(false).SettleDataset(ctx, name, maxGeneration)
}

func convertKeys[From, To ~[]byte](keys iter.Seq2[From, error]) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) { keys(func(key From, err error) bool { return yield(To(key), err) }) }
}

func convertResult(result catalog.DatasetResult, err error) (node.DatasetResult, error) {
	return node.DatasetResult{Keys: result.Keys, Added: result.Added, Removed: result.Removed}, err
}

func (s *storeShard) PutDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], _ node.DatasetOptions) (node.DatasetResult, error) {
	return convertResult(s.store.Catalog().PutDataset(ctx, name, convertKeys[multihash.Multihash, []byte](keys), catalog.DatasetOptions{AllowEmpty: true}))
}

func (s *storeShard) StageDataset(ctx context.Context, name string, generation uint64, keys iter.Seq2[multihash.Multihash, error], _ node.DatasetOptions) (node.DatasetResult, error) {
	return convertResult(s.store.Catalog().Stage(ctx, name, generation, convertKeys[multihash.Multihash, []byte](keys), catalog.DatasetOptions{AllowEmpty: true}))
}

func (s *storeShard) DecideDataset(ctx context.Context, name string, generation uint64, decision catalog.Decision) (node.DatasetResult, error) {
	return convertResult(s.store.Catalog().Decide(ctx, name, generation, decision))
}

func (s *storeShard) ListStagedDatasets(context.Context) ([]catalog.StagedGeneration, error) {
	return s.store.Catalog().ListStaged()
}

func (s *storeShard) DatasetKeys(_ context.Context, name string) iter.Seq2[multihash.Multihash, error] {
	return convertKeys[[]byte, multihash.Multihash](s.store.Catalog().ListDatasetKeys(name))
}

// limitedDisk reports no free space while isFull is set.
type limitedDisk struct {
	vfs.FS
	isFull *atomic.Bool
}

func (d limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 40
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}

// startStoreShards gives c keystores and an unreliable bucket, and returns a function that counts the saved keys.
func (c *fakeCluster) startStoreShards(t *testing.T, faults *faultSource) (countKeys func() int64) {
	c.store = buckettest.Link{Target: &buckettest.Memory{}, Intercept: func(ctx context.Context, send func() error) error {
		time.Sleep(time.Duration(faults.draw(50)) * time.Millisecond)
		if faults.occurs(20) {
			faults.runLater(func() { _ = send() })
		} else if faults.occurs(20) {
			_ = deadline.Wait(ctx, time.Now().Add(2*cleanupTimeout))
		} else if err := send(); !faults.occurs(20) {
			return err
		}
		return errors.New("injected failure")
	}}
	var shards []*storeShard
	for _, id := range c.ids {
		store, err := keystore.Open("/keystore", keystore.Options{FS: limitedDisk{vfs.NewMem(), &c.isDiskFull}})
		require.NoError(t, err)
		shard := &storeShard{store: store, faults: faults, endTerm: func() {}}
		shard.newTerm = func(ctx context.Context) *datasets.Participant {
			return datasets.NewParticipant(ctx, c.provider.router.journals, id, shard)
		}
		shard.getParticipant(true)
		var workers sync.WaitGroup
		workers.Go(func() { store.RunCleanup(t.Context()) })
		workers.Go(func() {
			for deadline.Wait(t.Context(), time.Now().Add(datasets.SweepPeriod)) == nil {
				_ = shard.getParticipant(false).Sweep(t.Context())
			}
		})
		t.Cleanup(func() {
			workers.Wait()
			shard.getParticipant(true)
			require.NoError(t, store.Close())
		})
		shards = append(shards, shard)
	}
	c.getNode = func(index int) Node { return shards[index] }
	return func() (keyCount int64) {
		for _, shard := range shards {
			keyCount += shard.store.Usage().Keys
		}
		return keyCount
	}
}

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

// writeAtRandom makes one call through any member, which may be cancelled at any time. A version is the hexadecimal list of its keys' indices in pool.
func (c *fakeCluster) writeAtRandom(ctx context.Context, faults *faultSource, name string, pool []multihash.Multihash) (kind datasets.CallKind, keys []string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if faults.occurs(3) {
		defer time.AfterFunc(time.Duration(faults.draw(2000))*time.Millisecond, cancel).Stop()
	}
	provider := c.providers[faults.draw(len(c.providers))]
	if kind = []datasets.CallKind{datasets.Addition, datasets.Removal, datasets.Replacement, datasets.Replacement}[faults.draw(4)]; kind == datasets.Removal {
		if _, err = provider.RemoveDataset(ctx, name); errors.Is(err, node.ErrNoDataset) {
			err = nil
		}
		return kind, nil, err
	}
	var indices []byte
	for range 1 + faults.draw(1+faults.draw(12)) {
		indices = append(indices, byte(faults.draw(len(pool))))
	}
	options := node.DatasetOptions{Replace: kind == datasets.Replacement}
	if keys = selectKeys(pool, indices); options.Replace {
		options.Version = fmt.Sprintf("%x", indices)
	}
	_, err = provider.PutDataset(ctx, name, func(yield func(multihash.Multihash, error) bool) {
		for _, key := range keys {
			if !yield([]byte(key), nil) {
				return
			}
		}
	}, options)
	return kind, keys, err
}

func selectKeys(pool []multihash.Multihash, indices []byte) (keys []string) {
	for _, index := range indices {
		keys = append(keys, string(pool[index]))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func TestDatasetCallsWaitForTheImportOfAnAdoptedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFakeCluster(t)
		c.store.Target, c.shards[0].owner = &buckettest.Memory{}, ""
		c.store.Intercept = func(_ context.Context, send func() error) error { return send() }
		adopted := c.provider.router.NewProvider(registry.Provider{Name: "main", Shards: c.provider.layout[:1], IsAdopted: true})
		var listErr, keysErr error
		for _, listErr = range adopted.Datasets(t.Context()) {
			break
		}
		for _, keysErr = range adopted.DatasetKeys(t.Context(), "a") {
			break
		}
		_, removeErr := adopted.RemoveDataset(t.Context(), "a")
		for _, err := range []error{listErr, keysErr, removeErr} {
			require.ErrorIs(t, err, ErrUnavailable)
		}
	})
}

func TestRemovalWaitsForAnEarlierRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithDataset(t, "a")
		earlier, err := c.provider.router.journals.Select("main", "a").StartCall(t.Context(), datasets.Removal)
		require.NoError(t, err)
		defer earlier.End()
		laterErr := make(chan error, 1)
		go func() {
			_, err := c.providers[0].RemoveDataset(t.Context(), "a")
			laterErr <- err
		}()
		time.Sleep(5 * time.Second)
		_, isOwn, err := earlier.Close(t.Context(), datasets.Abort, earlier.Previous)
		require.NoError(t, errors.Join(err, <-laterErr))
		require.True(t, isOwn, "the later removal has preempted the earlier one")
	})
}

// Two names have one caller each, and two callers share a third. All draw their keys from one pool.
func TestDatasetsAreAtomicAndLeaveNothingBehind(t *testing.T) {
	pool := newKeys(8)
	var confirmedCount, failedCount atomic.Int64
	for seed := range uint64(*seedCount) {
		synctest.Test(t, func(t *testing.T) {
			ctx, c, faults := t.Context(), startFakeCluster(t), &faultSource{random: rand.New(rand.NewPCG(seed, 0))}
			countKeys := c.startStoreShards(t, faults)
			for _, provider := range c.providers {
				provider.router.streamBatchKeys = 4
			}
			var callers sync.WaitGroup
			for _, name := range []string{"a", "b", "shared", "shared"} {
				callers.Go(func() {
					for range 12 {
						kind, written, err := c.writeAtRandom(ctx, faults, name, pool)
						if err != nil {
							failedCount.Add(1)
						} else if keys, err := c.readDataset(ctx, name); err == nil && name != "shared" {
							if confirmedCount.Add(1); kind == datasets.Addition {
								assert.Subset(t, append(keys, ""), written, "seed %d", seed)
							} else {
								assert.Equal(t, written, keys, "seed %d", seed)
							}
						}
					}
				})
			}
			callers.Wait()
			faults.isOff.Store(true)
			faults.background.Wait()
			time.Sleep(time.Minute)

			// A read would settle what the shards must settle by themselves.
			held, savedCount := map[string]bool{}, countKeys()
			for dataset, err := range c.provider.Datasets(ctx) {
				require.NoError(t, err)
				keys, err := c.readDataset(ctx, dataset.Name)
				require.NoError(t, err)
				var indices []byte
				if _, err := fmt.Sscanf(dataset.Version, "%x", &indices); err == nil {
					require.Equal(t, selectKeys(pool, indices), keys, "seed %d", seed)
					require.EqualValues(t, len(keys), dataset.Keys, "seed %d", seed)
				}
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
			require.Zero(t, countKeys(), "seed %d", seed)
		})
	}
	t.Logf("%d confirmed calls were read back, and %d calls failed", confirmedCount.Load(), failedCount.Load())
	require.Positive(t, min(confirmedCount.Load(), failedCount.Load()))
}
