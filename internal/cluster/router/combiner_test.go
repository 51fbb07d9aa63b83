package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// interceptedShard calls beforeProvide before each provide.
type interceptedShard struct {
	Node
	beforeProvide func(shares []catalog.Share) error
}

func (s interceptedShard) ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, options node.ProvideOptions) ([]node.ProvideResult, error) {
	if err := s.beforeProvide(shares); err != nil {
		return nil, err
	}
	return s.Node.ProvideOnce(ctx, shares, keys, options)
}

func (c *storeCluster) interceptProvides(beforeProvide func([]catalog.Share) error) {
	c.getNode = func(index int) Node { return interceptedShard{c.stores[index], beforeProvide} }
}

// provideInTurn starts a provide of each of calls, a millisecond apart and through the members in turn, and waits for all.
func (c *storeCluster) provideInTurn(ctx context.Context, calls ...[]multihash.Multihash) (addedCounts []int64, errs []error) {
	addedCounts, errs = make([]int64, len(calls)), make([]error, len(calls))
	var callers sync.WaitGroup
	for index, keys := range calls {
		callers.Go(func() {
			result, err := c.providers[index%len(c.providers)].ProvideKeys(ctx, keys, node.ProvideOptions{})
			addedCounts[index], errs[index] = result.Added, err
		})
		time.Sleep(time.Millisecond)
	}
	callers.Wait()
	return addedCounts, errs
}

func TestSmallCallsShareAWriteAndKeepTheirCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startStoreCluster(t, nil), newKeys(10)
		var writeCount atomic.Int64
		c.interceptProvides(func([]catalog.Share) error {
			writeCount.Add(1)
			return nil
		})
		addedCounts, errs := c.provideInTurn(t.Context(), keys[:1], keys[:3], keys[2:7], keys[1:7], keys[9:10])
		require.NoError(t, errors.Join(errs...))
		require.Equal(t, []int64{1, 2, 4, 0, 1}, addedCounts)
		require.EqualValues(t, 2, writeCount.Load(), "the first call waits for no other")
	})
}

func TestRefusalOfACombinedWriteFailsOnlyTheCallsThatCauseIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startStoreCluster(t, nil), newKeys(10)
		c.interceptProvides(func(shares []catalog.Share) error {
			if len(shares) > 1 || shares[0].KeyCount > 1 {
				return node.ErrBacklog
			}
			return nil
		})
		addedCounts, errs := c.provideInTurn(t.Context(), keys[:1], keys[1:2], keys[2:5], keys[5:6])
		require.Equal(t, []int64{1, 1, 0, 1}, addedCounts)
		require.NoError(t, errors.Join(errs[0], errs[1], errs[3]))
		require.ErrorIs(t, errs[2], node.ErrBacklog)
		require.EqualValues(t, 3, c.countKeys())
	})
}

func TestCombinedWriteAppliesNoCallAfterItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startStoreCluster(t, nil), newKeys(10)
		var hasStalled atomic.Bool
		c.interceptProvides(func(shares []catalog.Share) error {
			if len(shares) == 2 && !hasStalled.Swap(true) {
				time.Sleep(attemptTimeout - time.Second)
			}
			return nil
		})
		var others sync.WaitGroup
		others.Go(func() {
			_, errs := c.provideInTurn(t.Context(), keys[:1], keys[1:2])
			assert.NoError(t, errors.Join(errs...))
		})
		time.Sleep(combineInterval / 2)
		_, errs := c.provideInTurn(deadline.Attach(t.Context(), time.Now().Add(attemptTimeout*2/3)), keys[2:3])
		others.Wait()
		require.True(t, hasStalled.Load())
		require.ErrorIs(t, errs[0], ErrPartial)
		require.Equal(t, [2]bool{true, false}, [2]bool{c.isSaved(t, keys[1]), c.isSaved(t, keys[2])})
	})
}

// Each caller has its own keys at every shard, and repeats earlier calls, while connections break before responses.
func TestCombinedWritesTakeEffectOnceUnderFaults(t *testing.T) {
	const callerCount, keysPerShard = 12, 3
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			c, pool := startStoreCluster(t, nil), newKeys(callerCount*keysPerShard)
			faults := &faultSource{random: rand.New(rand.NewPCG(seed, callerCount))}
			// The pause between two faults lets each call succeed within its timeout.
			limiter := rate.NewLimiter(rate.Every(attemptTimeout+time.Second), 1)
			for _, shard := range c.stores {
				shard.afterWrite = func() {
					if faults.occurs(20) && limiter.Allow() {
						c.cutConnections()
					}
				}
			}
			var callers sync.WaitGroup
			expected := make([]bool, len(pool))
			for caller := range callerCount {
				callers.Go(func() {
					random := rand.New(rand.NewPCG(seed, uint64(caller)))
					var earlier []func(isRepeat bool)
					for range 15 {
						var keys []multihash.Multihash
						id, isProvide := string(rune('a'+len(earlier))), random.IntN(2) == 0
						for index := caller; index < len(pool); index += callerCount {
							if random.IntN(2) == 0 {
								keys, expected[index] = append(keys, pool[index]), isProvide
							}
						}
						earlier = append(earlier, func(isRepeat bool) {
							var err error
							if ctx, provider := newAttempt(t.Context(), id, isRepeat), c.providers[random.IntN(len(c.providers))]; isProvide {
								_, err = provider.ProvideKeys(ctx, keys, node.ProvideOptions{})
							} else {
								_, err = provider.RemoveKeys(ctx, keys)
							}
							assert.NoError(t, err, "seed %d", seed)
						})
						earlier[len(earlier)-1](false)
						earlier[max(len(earlier)-1-random.IntN(3), 0)](true)
					}
				})
			}
			callers.Wait()
			for index, key := range pool {
				require.Equal(t, expected[index], c.isSaved(t, key), "seed %d, key %d", seed, index)
			}
		})
	}
}
