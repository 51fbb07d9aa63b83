package node_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

var shardScope = keyspace.NewPrefix(1<<31, 1)

// shardFixture starts the copies of one shard, each as a process of its own would.
type shardFixture struct {
	config   node.Config
	identity crypto.PrivKey
	objects  buckettest.Memory
	// latency delays each request to objects.
	latency time.Duration
}

func newShardFixture(t testing.TB, config node.Config) *shardFixture {
	identity, _, err := crypto.GenerateEd25519Key(nil)
	require.NoError(t, err)
	return &shardFixture{config: config, identity: identity}
}

func (f *shardFixture) startShard(t testing.TB, options node.ShardOptions) *node.Shard {
	options.Bucket = buckettest.Link{Target: &f.objects, Intercept: func(_ context.Context, send func() error) error {
		time.Sleep(f.latency)
		return send()
	}}
	return f.startShardAt(t, t.TempDir()+"/shard", shardScope, options)
}

func (f *shardFixture) startShardAt(t testing.TB, directory string, scope keyspace.Prefix, options node.ShardOptions) *node.Shard {
	h, err := libp2p.New(libp2p.Identity(f.identity), libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	require.NoError(t, err)
	t.Cleanup(func() { h.Close() })
	f.config.DataDir = directory
	if options.Lease == 0 {
		options.Lease = replica.DefaultLease
	}
	shard := node.StartShard(f.config, node.Options{Host: h, Scope: scope, Resources: startResources(t, f.config.GetLimits())}, options)
	t.Cleanup(func() { require.NoError(t, shard.Close()) })
	return shard
}

func waitForNode(t testing.TB, shard *node.Shard) *node.Node {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	announcer, err := shard.WaitForNode(ctx)
	require.NoError(t, err)
	return announcer
}

func selectScope(keys []multihash.Multihash, scope keyspace.Prefix) []multihash.Multihash {
	return slices.DeleteFunc(slices.Clone(keys), func(key multihash.Multihash) bool { return !scope.Contains(keyspace.Locate(key)) })
}

func generateShardKeys(t testing.TB, count int) []multihash.Multihash {
	return selectScope(generateKeys(t, 0, 4*count), shardScope)[:count]
}

func TestShardMovesWithItsKeysAndLedger(t *testing.T) {
	server, config := startServer(t)
	fixture, keys := newShardFixture(t, config), generateShardKeys(t, 203)
	source := fixture.startShard(t, node.ShardOptions{MinCommitInterval: 200 * time.Millisecond})
	require.NoError(t, waitForNode(t, source).Provide(t.Context(), keys[:200]...))
	waitUntil(t, func() bool {
		counts, err := waitForNode(t, source).CountFindable(t.Context(), keys[:200])
		return err == nil && counts.Findable == 200
	})
	target := fixture.startShard(t, node.ShardOptions{Claim: node.ClaimNever})
	for index := 200; index < len(keys); index++ {
		waitUntil(t, func() bool { return target.GetStatus().IsCaughtUp })
		_, err := target.GetNode()
		require.ErrorIs(t, err, node.ErrNotOwner)
		previous := waitForNode(t, source)

		target.SetClaimPolicy(node.ClaimWhenFree)
		require.NoError(t, source.Release(t.Context()))
		target.Wake()
		current := waitForNode(t, target)
		require.ErrorIs(t, previous.Provide(t.Context(), keys[index]), node.ErrClosed)
		require.NoError(t, current.Provide(t.Context(), keys[index]))
		waitUntil(t, func() bool { return hasRecord(server, keys[index]) })
		require.EqualValues(t, index+1, target.GetStatus().Keys)
		require.Less(t, current.Stats().Totals.Records, uint64(10), "the ledger was lost")
		source, target = target, source
	}
}

func TestSplitShardsSendAndDeleteNoRecord(t *testing.T) {
	server, config := startBatchServer(t, 10_000)
	fixture, keys, directory := newShardFixture(t, config), generateShardKeys(t, 2000), t.TempDir()
	saved, later := keys[:1900], keys[1900:]
	openChild := func(scope keyspace.Prefix) bucket.Bucket {
		return bucket.WithPrefix(&fixture.objects, scope.String()+"/")
	}
	var scopes []keyspace.Prefix
	parent := fixture.startShard(t, node.ShardOptions{Cluster: "cluster", Split: node.SplitHooks{
		OpenChild: openChild, OnSplit: func(_ context.Context, children []keyspace.Prefix) error { scopes = children; return nil },
	}})
	provide := func(announcer *node.Node, keys []multihash.Multihash) {
		require.NoError(t, announcer.Provide(t.Context(), keys...))
		waitUntil(t, func() bool {
			counts, err := announcer.CountFindable(t.Context(), keys)
			return err == nil && counts.Findable == int64(len(keys)) && announcer.Stats().Backlog.Peers == 0
		})
	}
	provide(waitForNode(t, parent), saved[:1000])
	// These keys and their acknowledgements reach the children through the parent's log.
	provideRest := sync.OnceFunc(func() { provide(waitForNode(t, parent), saved[1000:]) })
	require.NoError(t, parent.Split(t.Context(), node.SplitOptions{Directory: directory, BitCount: 1, IsBusy: func() bool { provideRest(); return false }, OnCommit: func() {}}))
	require.NoError(t, parent.Close())
	require.Len(t, scopes, 2)
	for _, scope := range scopes {
		child := waitForNode(t, fixture.startShardAt(t, filepath.Join(directory, scope.String()), scope, node.ShardOptions{Cluster: "cluster", Bucket: openChild(scope)}))
		require.ElementsMatch(t, selectScope(saved, scope), listKeys(t, child))
		provide(child, selectScope(later, scope))
		require.Less(t, child.Stats().Totals.Records, uint64(2*len(later)), "the ledger was lost")
		// A renewal at a batch peer deletes the records that the keystore lacks.
		previousCount := server.Usage().Records
		require.NoError(t, child.Remove(t.Context(), selectScope(saved, scope)[0]))
		require.NoError(t, child.ResendAll(t.Context()))
		waitUntil(t, func() bool { return server.Usage().Records < previousCount })
	}
	require.EqualValues(t, len(keys)-len(scopes), server.Usage().Records)
}

func TestShardServesAndSendsOnlyAfterPrepare(t *testing.T) {
	_, config := startServer(t)
	keys := generateShardKeys(t, 1)
	var attemptCount atomic.Int64
	prepared, mayFinish := make(chan *node.Node), make(chan struct{})
	shard := newShardFixture(t, config).startShard(t, node.ShardOptions{Lease: 3 * time.Second, Prepare: func(ctx context.Context, n *node.Node) error {
		if attemptCount.Add(1) == 1 {
			return errors.New("the denial log is unavailable")
		}
		err := n.Provide(ctx, keys...)
		prepared <- n
		<-mayFinish
		return err
	}})
	announcer := <-prepared
	time.Sleep(200 * time.Millisecond)
	_, err := shard.GetNode()
	dialCount := announcer.Stats().Totals.Dials
	close(mayFinish)
	require.ErrorIs(t, err, node.ErrNotOwner)
	require.Zero(t, dialCount)
	waitUntilFindable(t, waitForNode(t, shard), keys[0])
}

func TestShardWithInvalidOptionsStops(t *testing.T) {
	_, config := startServer(t)
	shard := node.StartShard(config, node.Options{Host: startHost(t)}, node.ShardOptions{})
	_, err := shard.WaitForNode(t.Context())
	require.ErrorIs(t, err, node.ErrClosed)
	require.ErrorContains(t, shard.Close(), "must have Resources")
}
