package member_test

import (
	"context"
	"iter"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

// importBlockingBucket blocks the import of an adopted node's datasets at its first request, until resumed is closed.
type importBlockingBucket struct {
	bucket.Bucket
	started, resumed chan struct{}
}

func (b importBlockingBucket) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.HasPrefix(name, "adopted/") {
		b.started <- struct{}{}
		select {
		case <-b.resumed:
		case <-ctx.Done():
		}
	}
	return b.Bucket.Get(ctx, name)
}

// newAdoptedBucket returns the bucket of a stopped single node that has taken the calls of fill.
func newAdoptedBucket(t *testing.T, fill func(*node.Node)) bucket.Bucket {
	config, objects := newNodeConfig(), &buckettest.Memory{}
	config.Logger = slog.New(slog.DiscardHandler)
	resources, err := node.NewVirtualResources(config.GetLimits())
	require.NoError(t, err)
	options := node.Options{Resources: resources, FS: vfs.NewMem(), Virtual: node.VirtualOptions{Self: providerID, Transport: offlineNetwork{new(atomic.Int64)}}}
	single := node.StartShard(config, options, node.ShardOptions{Bucket: objects, Lease: lease})
	time.Sleep(4 * lease)
	owned, err := single.GetNode()
	require.NoError(t, err)
	fill(owned)
	require.NoError(t, single.Close())
	require.NoError(t, resources.Close())
	require.NoError(t, replica.Adopt(t.Context(), objects, providerID.String(), clusterID))
	return objects
}

func getFirstError[T any](elements iter.Seq2[T, error]) error {
	for _, err := range elements {
		return err
	}
	return nil
}

func TestDatasetCallsWaitForTheImportOfAnAdoptedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, keys := t.Context(), startCluster(t, 1), newKeys(0, 3)
		started, resumed := make(chan struct{}, 1), make(chan struct{})
		c.wrapBucket = func(objects bucket.Bucket) bucket.Bucket { return importBlockingBucket{objects, started, resumed} }
		c.adoptedBucket = newAdoptedBucket(t, func(single *node.Node) {
			_, err := single.PutDataset(ctx, "maps", streamKeys(keys), node.DatasetOptions{})
			require.NoError(t, err)
		})
		m := c.start("a", vfs.NewMem())
		<-started

		require.ErrorIs(t, getFirstError(m.Datasets(ctx)), router.ErrUnavailable)
		require.ErrorIs(t, getFirstError(m.DatasetKeys(ctx, "maps")), router.ErrUnavailable)
		_, err := m.RemoveDataset(ctx, "maps")
		require.ErrorIs(t, err, router.ErrUnavailable)

		time.AfterFunc(5*time.Second, func() { close(resumed) })
		require.ElementsMatch(t, keys, collect(t, m.DatasetKeys(ctx, "maps")))
		require.Len(t, collect(t, m.Datasets(ctx)), 1)
		result, err := m.RemoveDataset(ctx, "maps")
		require.NoError(t, err)
		require.EqualValues(t, len(keys), result.Removed)
		m.requireKeys(t, nil)
	})
}
