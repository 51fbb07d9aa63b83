package member_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
)

var seedCount = flag.Int("seeds", 2, "number of seeds of TestSplitSurvivesKills")

// maxSplitPause is for how long a split may delay a write.
const maxSplitPause = 10 * time.Second

func streamKeys(keys []multihash.Multihash) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
	}
}

// splitLoad makes calls of each kind on keys of their own through any member, and repeats each until it succeeds.
type splitLoad struct {
	cluster   *testCluster
	addresses []string
	stop      chan struct{}
	callers   sync.WaitGroup
	// Each of these belongs to one caller until the load has stopped.
	plain, denied []multihash.Multihash
	datasets      map[string][]multihash.Multihash

	mutex       sync.Mutex
	longestCall time.Duration
}

// startCaller runs the call that prepare returns for each round, until the load stops.
func (l *splitLoad) startCaller(prepare func(round int) func(*testMember) error) {
	l.callers.Go(func() {
		for round, attempt := 0, 0; ; round++ {
			select {
			case <-l.stop:
				return
			case <-time.After(700 * time.Millisecond):
			}
			call, startedAt := prepare(round), time.Now()
			for isDone := false; !isDone; attempt++ {
				if m := l.cluster.get(l.addresses[attempt%len(l.addresses)]); !m.isKilled.Load() {
					err := call(m)
					if isDone = err == nil; !isDone && !assert.Less(l.cluster.t, time.Since(startedAt), 10*time.Minute, "%v", err) {
						return
					}
				}
				time.Sleep(50 * time.Millisecond)
			}
			l.mutex.Lock()
			l.longestCall = max(l.longestCall, time.Since(startedAt))
			l.mutex.Unlock()
		}
	})
}

func startSplitLoad(c *testCluster, addresses ...string) *splitLoad {
	l, ctx := &splitLoad{cluster: c, addresses: addresses, stop: make(chan struct{}), datasets: map[string][]multihash.Multihash{}}, c.t.Context()
	l.startCaller(func(round int) func(*testMember) error {
		added := newKeys(20*round, 20)
		l.plain = append(l.plain, added[5:]...)
		return func(m *testMember) error {
			if round%2 == 0 {
				_, err := m.ProvideKeys(ctx, newKeys(20*round, 40), node.ProvideOptions{})
				return err
			}
			_, err := m.RemoveKeys(ctx, slices.Concat(newKeys(20*round-20, 5), added[:5]))
			return err
		}
	})
	l.startCaller(func(round int) func(*testMember) error {
		name, keys, isReplacement := fmt.Sprint("dataset-", round%3), newKeys(1_000_000+10*round, 40), round%4 != 1
		if isReplacement {
			l.datasets[name] = nil
		}
		l.datasets[name] = append(l.datasets[name], keys...)
		return func(m *testMember) error {
			_, err := m.PutDataset(ctx, name, streamKeys(keys), node.DatasetOptions{Replace: isReplacement})
			return err
		}
	})
	l.startCaller(func(round int) func(*testMember) error {
		keys := newKeys(1_000_000+7*round, 2)
		l.denied = append(l.denied, keys...)
		return func(m *testMember) error {
			_, err := m.Deny(ctx, keys)
			return err
		}
	})
	return l
}

func removeRepeats(keys []multihash.Multihash) []multihash.Multihash {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(keys), func(a, b multihash.Multihash) int { return bytes.Compare(a, b) }), func(a, b multihash.Multihash) bool { return bytes.Equal(a, b) })
}

// finish stops the load, and checks that m shows the result of exactly its calls.
func (l *splitLoad) finish(m *testMember) {
	close(l.stop)
	l.callers.Wait()
	t, saved := l.cluster.t, l.plain
	if roundCount := len(l.plain) / 15; roundCount%2 == 1 {
		saved = append(saved[:15*(roundCount-1)], newKeys(20*(roundCount-1), 40)...)
	}
	datasets := collect(t, m.Datasets(t.Context()))
	require.Len(t, datasets, len(l.datasets))
	for _, dataset := range datasets {
		expected := removeRepeats(l.datasets[dataset.Name])
		require.EqualValues(t, len(expected), dataset.Keys, dataset.Name)
		require.ElementsMatch(t, expected, collect(t, m.DatasetKeys(t.Context(), dataset.Name)))
		saved = append(saved, expected...)
	}
	require.Len(t, collect(t, m.Denials(t.Context())), len(l.denied))
	m.requireKeys(t, slices.DeleteFunc(removeRepeats(saved), func(key multihash.Multihash) bool {
		return slices.ContainsFunc(l.denied, func(denied multihash.Multihash) bool { return bytes.Equal(denied, key) })
	}))
}

func (c *testCluster) waitForShards(address string, shardCount int) {
	c.waitForStatus(address, func(status member.ClusterStatus) bool { return status.Settled && len(status.Shards) == shardCount })
}

func TestSplitDelaysNoCallForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, "a", "b", "c")
		load := startSplitLoad(c, "a", "b", "c")
		time.Sleep(5 * time.Second)
		require.NoError(t, c.get("c").Split(t.Context(), providerName, 16))
		c.waitForShards("a", 16)
		load.finish(c.get("b"))
		t.Logf("longest call: %v", load.longestCall)
		require.Less(t, load.longestCall, maxSplitPause)
		for _, address := range []string{"a", "b", "c"} {
			status := findMember(c.get(address).GetStatus(), address)
			time.Sleep(time.Second) // A dropped copy is deleted in the background.
			directories, err := c.get(address).disk.List("/data/shards/main")
			require.NoError(t, err)
			require.Len(t, directories, status.OwnedShards+status.FollowedShards)
		}
		require.NoError(t, c.get("a").Split(t.Context(), providerName, 16))
		require.ErrorIs(t, c.get("a").Split(t.Context(), providerName, 8), registry.ErrInvalidSplit)
	})
}

// The member that is splitting is killed at a random time of each attempt, with or without its disk.
func TestSplitSurvivesKills(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startCluster(t, 2, "a", "b", "c"), rand.New(rand.NewPCG(seed, 0))
				load := startSplitLoad(c, "a", "b", "c")
				time.Sleep(5 * time.Second)
				require.NoError(t, c.get("a").Split(t.Context(), providerName, 8))
				for range 3 {
					var victim string
					c.waitForStatus("a", func(status member.ClusterStatus) bool {
						if index := slices.IndexFunc(status.Shards, func(shard member.ShardStatus) bool { return shard.Split == member.SplitRunning }); index >= 0 {
							victim = status.Shards[index].Owner
						}
						return victim != "" || len(status.Shards) == 8
					})
					victim = cmp.Or(victim, "b")
					time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
					c.kill(victim)
					time.Sleep(time.Duration(random.IntN(20)) * time.Second)
					c.start(victim, []*vfs.MemFS{c.get(victim).disk, vfs.NewMem()}[random.IntN(2)])
				}
				c.waitForShards("a", 8)
				load.finish(c.get("c"))
			})
		})
	}
}
