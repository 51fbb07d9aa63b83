package replica

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// replyDroppingBucket calls afterCreate, unless that is nil, instead of answering a successful Create.
type replyDroppingBucket struct {
	bucket.Bucket
	afterCreate atomic.Pointer[func()]
}

func (b *replyDroppingBucket) Create(ctx context.Context, name string, content []byte) error {
	err := b.Bucket.Create(ctx, name, content)
	if afterCreate := b.afterCreate.Swap(nil); afterCreate != nil && err == nil {
		(*afterCreate)()
		return context.DeadlineExceeded
	}
	return err
}

func TestOwnerThatRemovedKeysOnFullDiskRegainsLease(t *testing.T) {
	for _, losesReply := range []bool{false, true} {
		t.Run(fmt.Sprint("losesReply=", losesReply), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkFullOwnerRegainsLease(t, losesReply) })
		})
	}
}

// checkFullOwnerRegainsLease ends the lease of an owner with a full disk twice. With losesReply, the bucket then has a commit that the disk lacks.
func checkFullOwnerRegainsLease(t *testing.T, losesReply bool) {
	var isFull atomic.Bool
	fs := errorfs.Wrap(newDisk(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate && !strings.Contains(operation.Path, "tables") {
			return syscall.ENOSPC
		}
		return nil
	}))
	objects := &replyDroppingBucket{Bucket: &buckettest.Memory{}}
	node := New(newConfig(objects, fs))
	var owner *Owner
	var store *keystore.Store
	acquireLease := func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var err error
		owner, err = node.Acquire(ctx)
		require.NoError(t, err, node.GetStatus().Error)
		store = owner.GetStore()
	}
	loseLease := func() {
		owner.abort(errLeaseExpired)
		require.NoError(t, store.Close())
		owner.Close()
	}
	requireState := func(keyCount int64, expected string) {
		value, err := store.ReadStateEntry("entry")
		require.NoError(t, err)
		require.Equal(t, expected, string(value))
		require.Equal(t, keyCount, store.Usage().Keys)
	}
	acquireLease()
	require.NoError(t, store.Put(t.Context(), newKeys(0, 10)))
	require.NoError(t, store.WriteState(map[string][]byte{"entry": []byte("saved")}))
	synctest.Wait()
	isFull.Store(true)
	require.NoError(t, store.Delete(t.Context(), newKeys(0, 1)))
	require.ErrorIs(t, store.WriteState(map[string][]byte{"entry": []byte("only replicated")}), syscall.ENOSPC)
	for index := range 2 {
		if losesReply {
			objects.afterCreate.Store(new(func() { owner.abort(errLeaseExpired) }))
			require.ErrorIs(t, store.Delete(t.Context(), newKeys(1+index, 1)), keystore.ErrNotOwner)
		} else {
			require.NoError(t, store.Delete(t.Context(), newKeys(1+index, 1)))
		}
		loseLease()
		acquireLease()
		requireState(int64(8-index), "only replicated")
	}
	require.NoError(t, store.Delete(t.Context(), newKeys(3, 1)))

	// The next saved position is past the entry, so the disk must have the entry by then.
	isFull.Store(false)
	require.NoError(t, store.WriteState(nil))
	loseLease()
	acquireLease()
	requireState(6, "only replicated")
	loseLease()
}
