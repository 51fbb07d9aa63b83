package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

const splitDirectory = "/split"

// splitModel is the part of a model that splits its shard. Any owner tries that, while calls and faults go on.
type splitModel struct {
	// isRunning has each term that runs a split, and isPaused each whose calls have ended for the commit.
	isRunning, isPaused sync.Map
	attemptCount        atomic.Int64
	// scopes is the argument of OnSplit, and disk that of the process whose Commit has succeeded.
	scopes atomic.Pointer[[]keyspace.Prefix]
	disk   atomic.Pointer[linkLockedFS]
}

func openChild(target bucket.Bucket, scope keyspace.Prefix) bucket.Bucket {
	return bucket.WithPrefix(target, "child-"+scope.String()+"/")
}

func (m *model) newSplitHooks(target bucket.Bucket) SplitHooks {
	return SplitHooks{
		OpenChild: func(scope keyspace.Prefix) bucket.Bucket { return openChild(target, scope) },
		OnSplit: func(_ context.Context, scopes []keyspace.Prefix) error {
			if earlier := m.split.scopes.Swap(&scopes); earlier != nil {
				assert.Equal(m.t, *earlier, scopes, "the shard was split twice")
			}
			return nil
		},
	}
}

// startSplit splits the shard of current in the background. Sometimes calls go on during the commit, or the process crashes in it.
func (m *model) startSplit(p *testProcess, current *term) {
	if _, isRunning := m.split.isRunning.LoadOrStore(current, true); isRunning {
		return
	}
	m.split.attemptCount.Add(1)
	m.background.Go(func() {
		defer m.split.isRunning.Delete(current)
		ctx := context.Background()
		split, err := current.StartSplit(ctx, durable.Directory{FS: p.fs, Path: fmt.Sprint(splitDirectory, current.claimIndex)}, uint8(1+m.drawInt(2)))
		if err != nil {
			return
		}
		defer func() { _ = split.Close(ctx) }()
		for range m.drawInt(4) {
			if time.Sleep(m.drawPause() / 8); split.CatchUp(ctx) != nil {
				return
			}
		}
		if m.drawInt(4) > 0 {
			m.split.isPaused.Store(current, true)
			defer m.split.isPaused.Delete(current)
		}
		if m.drawInt(2) == 0 {
			timer := time.AfterFunc(time.Duration(m.drawInt(150))*time.Millisecond, func() { p.isDisconnected.Store(true) })
			defer timer.Stop()
		}
		if split.Commit(ctx) == nil {
			disk := p.fs.copySynced()
			assert.NoError(m.t, disk.Rename(fmt.Sprint(splitDirectory, current.claimIndex), splitDirectory))
			assert.Nil(m.t, m.split.disk.Swap(&disk), "two splits were committed")
		}
	})
}

// finishSplit runs a process without faults until the shard is split, and checks each child from the bucket and from the disk that has built it.
func (m *model) finishSplit() {
	t := m.t
	p := startProcess(t, m.newConfig(m.bucket, newDisk(t)))
	for m.split.scopes.Load() == nil {
		if current := p.term.Load(); current != nil {
			split, err := current.StartSplit(t.Context(), durable.Directory{FS: p.fs, Path: splitDirectory}, 1)
			require.NoError(t, err)
			require.NoError(t, split.Commit(t.Context()))
			require.NoError(t, split.Close(t.Context()))
		}
		time.Sleep(time.Second)
	}
	for _, process := range append(m.processes[:], p) {
		restarted := startProcess(t, m.newConfig(m.bucket, process.fs.copySynced()))
		time.Sleep(10 * DefaultLease)
		require.Nil(t, restarted.term.Load(), "the shard has an owner after its split")
		restarted.stop()
		require.NoError(t, restarted.err)
	}
	for _, scope := range *m.split.scopes.Load() {
		configs := []Config{m.newConfig(openChild(m.bucket, scope), newDisk(t))}
		if disk := m.split.disk.Load(); disk != nil {
			configs = slices.Insert(configs, 0, m.newConfig(openChild(m.bucket, scope), *disk))
			configs[0].Directory.Path = splitDirectory + "/" + scope.String()
		}
		for _, config := range configs {
			var isRestored atomic.Bool
			config.Store.Scope, config.WaitForDownload = scope, func(context.Context, int) error { isRestored.Store(true); return nil }
			child := startProcess(t, config)
			m.checkContent(child.waitUntilOwner(t), scope)
			require.Equal(t, config.Directory.Path == dataDirectory, isRestored.Load(), "only an empty disk needs a restore")
			child.stop()
		}
	}
	t.Logf("%d splits were attempted", m.split.attemptCount.Load())
}

func TestSplitLeavesOnlyTheObjectsOfItsChildren(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t, bucket: &buckettest.Memory{}, random: rand.New(rand.NewPCG(0, 0)), modelVariant: modelVariant{splitStep: 1}}
		p := startProcess(t, m.newConfig(m.bucket, newDisk(t)))
		owner, ctx := p.waitUntilOwner(t), t.Context()
		listData := func(prefix string) []string {
			names, err := bucket.ListAll(ctx, m.bucket, prefix+dataPrefix)
			require.NoError(t, err)
			return names
		}
		start := func() *Split {
			split, err := owner.StartSplit(ctx, durable.Directory{FS: p.fs, Path: splitDirectory}, 1)
			require.NoError(t, err)
			return split
		}
		require.NoError(t, start().Close(ctx))
		require.Empty(t, listData("child-0/"))
		interrupted := start()
		interrupted.mayBeCommitted = true
		require.NoError(t, interrupted.Close(ctx))

		// The parent takes several snapshots meanwhile, and must keep the entries that the split has yet to copy.
		split := start()
		for number := range 10 * int(testLimits.minSnapshotEntries) {
			require.NoError(t, owner.store.Put(ctx, newKeys(number, 1)))
			time.Sleep(time.Second)
		}
		require.NoError(t, split.Commit(ctx))
		require.NoError(t, split.Close(ctx))
		require.Len(t, listData(""), 3, "expected the claim, its fence and the last entry")
		for _, name := range listData("child-0/") {
			require.True(t, strings.Contains(name, split.children[0].history.ID), name)
		}
	})
}

func TestSplitCopiesACheckpointThatPrecedesItsLastEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t, bucket: &buckettest.Memory{}, modelVariant: modelVariant{splitStep: 1}, ledgerVersion: 7}
		config := m.newConfig(m.bucket, newDisk(t))
		var beforeChildRequest atomic.Pointer[func()]
		config.Split.OpenChild = func(scope keyspace.Prefix) bucket.Bucket {
			return buckettest.Link{Target: openChild(m.bucket, scope), Intercept: func(_ context.Context, send func() error) error {
				if hook := beforeChildRequest.Swap(nil); hook != nil {
					(*hook)()
				}
				return send()
			}}
		}
		p := startProcess(t, config)
		owner := p.waitUntilOwner(t)
		split, err := owner.StartSplit(t.Context(), durable.Directory{FS: p.fs, Path: splitDirectory}, 1)
		require.NoError(t, err)
		beforeChildRequest.Store(new(func() {
			assert.NoError(t, owner.store.WriteState(map[string][]byte{"first": fmt.Appendf(nil, "%08d", m.ledgerVersion)}))
		}))
		require.NoError(t, split.Commit(t.Context()))
		require.NoError(t, split.Close(t.Context()))
		for _, scope := range *m.split.scopes.Load() {
			config := m.newConfig(openChild(m.bucket, scope), newDisk(t))
			config.Store.Scope = scope
			m.checkContent(startProcess(t, config).waitUntilOwner(t), scope)
		}
	})
}
