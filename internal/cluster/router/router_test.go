package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const failoverTimeout = 25 * time.Second

// fakeShard is a set of keys that refuses a write after its deadline, as a node does.
type fakeShard struct {
	Node
	mutex sync.Mutex
	owner string
	keys  map[string]bool
	// beforeWrite and beforeKey, unless nil, run before each write and each listed key.
	beforeWrite, beforeKey func() error
	runSyncStep            func(context.Context, shardsync.Request, []multihash.Multihash) (shardsync.Response, error)
}

func (s *fakeShard) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// write returns shares with their counts.
func (s *fakeShard) write(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, isSaved bool) (_ []catalog.Share, err error) {
	if s.beforeWrite != nil {
		err = s.beforeWrite()
	}
	if expiresAt, _ := ctx.Deadline(); err != nil || !time.Now().Before(expiresAt) {
		return nil, cmp.Or(err, context.DeadlineExceeded)
	}
	s.update(func() {
		for index, share := range shares {
			for _, key := range keys[:share.KeyCount] {
				if s.keys[string(key)] != isSaved {
					shares[index].Counts.Changed++
				}
				if s.keys[string(key)] = true; !isSaved {
					delete(s.keys, string(key))
				}
			}
			keys = keys[share.KeyCount:]
		}
	})
	return shares, nil
}

func (s *fakeShard) ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, _ node.ProvideOptions) ([]node.ProvideResult, error) {
	shares, err := s.write(ctx, shares, keys, true)
	return listProvideResults(shares), err
}

func (s *fakeShard) RemoveOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash) ([]node.RemoveResult, error) {
	shares, err := s.write(ctx, shares, keys, false)
	return listRemoveResults(shares), err
}

func listProvideResults(shares []catalog.Share) (results []node.ProvideResult) {
	for _, share := range shares {
		results = append(results, node.ProvideResult{Added: int64(share.Counts.Changed), Unchanged: int64(share.KeyCount - share.Counts.Changed)})
	}
	return results
}

func listRemoveResults(shares []catalog.Share) (results []node.RemoveResult) {
	for _, share := range shares {
		results = append(results, node.RemoveResult{Removed: int64(share.Counts.Changed)})
	}
	return results
}

func (s *fakeShard) Keys(context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		var keys []string
		s.update(func() {
			keys = slices.SortedFunc(maps.Keys(s.keys), func(a, b string) int { return compareKeys([]byte(a), []byte(b)) })
		})
		for _, key := range keys {
			var err error
			if s.beforeKey != nil {
				err = s.beforeKey()
			}
			if !yield([]byte(key), err) {
				return
			}
		}
	}
}

// fakeCluster is the members a, b and c, in memory. Its heartbeats stay as they were at the start: b owns shards 0 to 2, a owns shard 3, and c follows all.
type fakeCluster struct {
	view      membership.View
	ids       []registry.ShardID
	shards    []*fakeShard
	listeners map[string]*pipeListener
	// providers routes through each member, and provider through a.
	providers []*Provider
	provider  *Provider
	// getNode, unless nil, replaces shards.
	getNode func(shardIndex int) Node
	// splitKnownAt is until when the members take each two shards for the one of which they were split.
	splitKnownAt atomic.Pointer[time.Time]

	mutex       sync.Mutex
	connections []net.Conn
}

type fakeMember struct {
	*fakeCluster
	address string
}

func (c *fakeCluster) GetView() membership.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.view
}

func (c *fakeCluster) GetLayout(string) registry.Layout {
	shardCount := len(c.ids)
	if knownAt := c.splitKnownAt.Load(); knownAt != nil && time.Now().Before(*knownAt) {
		shardCount /= 2
	}
	layout, _ := registry.NewLayout(shardCount)
	return layout
}

// hideSplit makes the members learn only after delay that the shards are not half as many.
func (c *fakeCluster) hideSplit(delay time.Duration) {
	c.splitKnownAt.Store(new(time.Now().Add(delay)))
}

func (c *fakeCluster) removeFromView(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.view = slices.DeleteFunc(slices.Clone(c.view), func(member membership.Heartbeat) bool { return member.Address == address })
}

func (m fakeMember) GetNode(id registry.ShardID) (_ Node, err error) {
	index := slices.Index(m.ids, id)
	if index < 0 {
		return nil, node.ErrNotOwner
	}
	shard := m.shards[index]
	shard.update(func() {
		if shard.owner != m.address {
			err = node.ErrNotOwner
		}
	})
	if m.getNode != nil {
		return m.getNode(index), err
	}
	return shard, err
}

type pipeListener struct {
	net.Listener
	ctx      context.Context
	accepted chan net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		time.Sleep(time.Second) // The server shuts down first.
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error { return nil }

func (c *fakeCluster) dial(_ context.Context, _, address string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case c.listeners[address].accepted <- server:
	case <-c.listeners[address].ctx.Done():
		return nil, net.ErrClosed // The request of a cancelled call may start after the test.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connections = append(c.connections, client)
	return client, nil
}

func (c *fakeCluster) cutConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		_ = connection.Close()
	}
}

func startFakeCluster(t *testing.T) *fakeCluster {
	layout, err := registry.NewLayout(4)
	require.NoError(t, err)
	provider := registry.Provider{Name: "main", Shards: layout}
	c := &fakeCluster{ids: provider.ListShardIDs(), listeners: map[string]*pipeListener{}}
	for _, owner := range []string{"b:1", "b:1", "b:1", "a:1"} {
		c.shards = append(c.shards, &fakeShard{owner: owner, keys: map[string]bool{}})
	}
	var servers sync.WaitGroup
	t.Cleanup(func() {
		c.cutConnections()
		servers.Wait()
		time.Sleep(time.Hour)
	})
	for _, address := range []string{"c:1", "b:1", "a:1"} {
		identity, err := rpc.NewIdentity()
		require.NoError(t, err)
		heartbeat := membership.Heartbeat{Address: address, PublicKey: identity.PublicKey, Shards: map[registry.ShardID]membership.Holding{}}
		for index, id := range c.ids {
			if c.shards[index].owner == address {
				heartbeat.Shards[id] = membership.Holding{State: placement.Owning}
			} else if address == "c:1" {
				heartbeat.Shards[id] = membership.Holding{State: placement.CaughtUp}
			}
		}
		server, listener := rpc.NewServer(identity, func([]byte) bool { return true }), &pipeListener{ctx: t.Context(), accepted: make(chan net.Conn)}
		c.view, c.listeners[address] = append(c.view, heartbeat), listener
		c.provider = New(Config{Member: fakeMember{c, address}, Address: address, Peers: rpc.NewPool(identity, c.dial), FailoverTimeout: failoverTimeout}, server).NewProvider(provider.Name)
		c.providers = append(c.providers, c.provider)
		servers.Go(func() { _ = server.Serve(t.Context(), listener, 0, slog.New(slog.DiscardHandler)) })
	}
	return c
}

// newKeys returns count keys for each of the four shards, in keyspace order.
func newKeys(count int) []multihash.Multihash {
	var byShard [4][]multihash.Multihash
	for number, total := 0, 0; total < 4*count; number++ {
		key, _ := multihash.Sum(fmt.Append(nil, number), multihash.SHA2_256, -1)
		if shard := keyspace.Locate(key) >> 30; len(byShard[shard]) < count {
			byShard[shard], total = append(byShard[shard], key), total+1
		}
	}
	return slices.SortedFunc(slices.Values(slices.Concat(byShard[:]...)), func(a, b multihash.Multihash) int { return compareKeys(a, b) })
}

func (c *fakeCluster) listKeys(t *testing.T) (keys []multihash.Multihash, _ error) {
	for key, err := range c.provider.Keys(t.Context()) {
		if err != nil {
			return keys, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func TestACallWaitsForANewOwnerThatTheViewDoesNotShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys, startedAt := startFakeCluster(t), newKeys(10), time.Now()
		c.shards[1].owner = ""
		time.AfterFunc(15*time.Second, func() { c.shards[1].update(func() { c.shards[1].owner = "c:1" }) })
		result, err := c.provider.ProvideKeys(t.Context(), append(keys, keys[0]), node.ProvideOptions{})
		require.NoError(t, err)
		require.Equal(t, node.ProvideResult{Added: 40, Unchanged: 1}, result)
		require.Less(t, time.Since(startedAt), 15*time.Second+3*maxRetryDelay)
	})
}

func TestCallsFollowASplitThatTheMemberLearnsOfLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startFakeCluster(t), newKeys(10)
		c.hideSplit(time.Second)
		result, err := c.provider.ProvideKeys(t.Context(), keys[:25], node.ProvideOptions{})
		require.NoError(t, err)
		require.Equal(t, node.ProvideResult{Added: 25}, result)
		for index, expected := range []int{10, 10, 5, 0} {
			require.Len(t, c.shards[index].keys, expected)
		}
		c.hideSplit(time.Second)
		listed, err := c.listKeys(t)
		require.NoError(t, err)
		require.Equal(t, keys[:25], listed)
	})
}

func TestMemberRefusesProvidesBeyondItsBoundButNoRemove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startFakeCluster(t), newKeys(1)
		c.provider.router.provides = partLimit{semaphore.NewWeighted(4)}
		c.shards[0].owner = ""
		var waiting sync.WaitGroup
		waiting.Go(func() {
			_, err := c.provider.ProvideKeys(t.Context(), keys, node.ProvideOptions{})
			assert.NoError(t, err)
		})
		time.Sleep(time.Second)
		_, err := c.provider.RemoveKeys(t.Context(), keys[1:2])
		require.NoError(t, err)
		_, err = c.provider.ProvideKeys(t.Context(), keys[1:2], node.ProvideOptions{})
		require.ErrorIs(t, err, errBusy)
		require.Empty(t, c.shards[1].keys)
		c.shards[0].update(func() { c.shards[0].owner = "c:1" })
		_, err = c.provider.ProvideKeys(t.Context(), keys[1:2], node.ProvideOptions{})
		require.NoError(t, err)
		waiting.Wait()
	})
}

func TestAFailedWriteCountsWhatOtherShardsHaveApplied(t *testing.T) {
	for expected, fail := range map[error]func(*fakeShard){
		node.ErrBacklog: func(s *fakeShard) { s.beforeWrite = func() error { return node.ErrBacklog } },
		ErrPartial:      func(s *fakeShard) { s.beforeWrite = func() error { return errors.New("disk error") } },
		ErrUnavailable:  func(s *fakeShard) { s.owner = "" },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, keys := startFakeCluster(t), newKeys(10)
			c.shards[0].keys[string(keys[0])] = true
			fail(c.shards[1])
			_, err := c.provider.ProvideKeys(t.Context(), keys, node.ProvideOptions{})
			require.ErrorIs(t, err, expected)
			require.ErrorContains(t, err, "main/01")
			writeErr, _ := errors.AsType[*WriteError](err)
			require.Equal(t, [2]int64{30, 29}, [2]int64{writeErr.AppliedKeys, writeErr.ChangedKeys})
		})
	}
}

func TestAnInvalidKeyChangesNoShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFakeCluster(t)
		_, err := c.provider.ProvideKeys(t.Context(), append(newKeys(2), []byte{0xff}), node.ProvideOptions{})
		require.ErrorIs(t, err, node.ErrInvalidKey)
		keys, err := c.listKeys(t)
		require.NoError(t, err)
		require.Empty(t, keys)
	})
}

func TestAnUnansweredAttemptDoesNotUndoALaterCall(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, attemptTimeout - time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			c, key, stalls := startFakeCluster(t), newKeys(1)[:1], make(chan time.Duration, 1)
			stalls <- stall
			c.shards[0].beforeWrite = func() error {
				select {
				case duration := <-stalls:
					c.cutConnections()
					time.Sleep(duration)
				default:
				}
				return nil
			}
			_, err := c.provider.ProvideKeys(t.Context(), key, node.ProvideOptions{})
			require.NoError(t, err)
			_, err = c.provider.RemoveKeys(t.Context(), key)
			require.NoError(t, err)
			time.Sleep(2 * time.Minute)
			keys, err := c.listKeys(t)
			require.NoError(t, err)
			require.Empty(t, keys)
		})
	}
}

func TestAListingContinuesAtTheNextOwnerOrNamesTheShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startFakeCluster(t), newKeys(keysPerPage+100)
		_, err := c.provider.ProvideKeys(t.Context(), keys, node.ProvideOptions{})
		require.NoError(t, err)
		listedCount := 0
		c.shards[1].beforeKey = func() error {
			if listedCount++; listedCount != keysPerPage+50 {
				return nil
			}
			c.shards[1].update(func() { c.shards[1].owner = "c:1" })
			return node.ErrClosed
		}
		listed, err := c.listKeys(t)
		require.NoError(t, err)
		require.Equal(t, keys, listed)

		c.shards[2].update(func() { c.shards[2].owner = "" })
		_, err = c.listKeys(t)
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, "main/10")
	})
}

func TestAListingLeavesAPausedOwnerOnceItIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys, startedAt := startFakeCluster(t), newKeys(2), time.Now()
		_, err := c.provider.ProvideKeys(t.Context(), keys, node.ProvideOptions{})
		require.NoError(t, err)
		var hasPaused atomic.Bool
		c.shards[2].beforeKey = func() error {
			if !hasPaused.Swap(true) {
				time.Sleep(15 * time.Second)
				c.removeFromView("b:1")
				c.shards[2].update(func() { c.shards[2].owner = "c:1" })
				time.Sleep(10 * time.Minute)
			}
			return nil
		}
		listed, err := c.listKeys(t)
		require.NoError(t, err)
		require.Equal(t, keys, listed)
		require.Less(t, time.Since(startedAt), failoverTimeout)
	})
}
