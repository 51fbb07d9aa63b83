package router

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/node"
)

func (c *storeCluster) isSaved(t *testing.T, key multihash.Multihash) bool {
	isSaved, err := c.provider.IsSaved(t.Context(), key)
	require.NoError(t, err)
	return isSaved
}

// newAttempt returns the context of an attempt of the call id.
func newAttempt(ctx context.Context, id string, isRepeat bool) context.Context {
	return callid.Attach(ctx, callid.Call{ID: id, IsRepeat: isRepeat, StartedAt: time.Now()})
}

// The remove finds the key, so it follows the only provide, and the key must stay removed.
func TestRepeatedProvideTakesEffectOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := startStoreCluster(t, nil), newKeys(1)[:1]
		dropResponse := sync.OnceFunc(c.cutConnections)
		c.stores[0].afterWrite = dropResponse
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
		require.False(t, c.isSaved(t, key[0]))
	})
}

func TestCallThatAClientRepeatsAtAnotherMemberTakesEffectOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, keys := t.Context(), startStoreCluster(t, nil), newKeys(2)
		_, err := c.providers[0].RemoveKeys(newAttempt(ctx, "remove", false), keys)
		require.NoError(t, err)
		_, err = c.providers[0].ProvideKeys(ctx, keys, node.ProvideOptions{})
		require.NoError(t, err)
		_, err = c.providers[1].RemoveKeys(newAttempt(ctx, "remove", true), keys)
		require.NoError(t, err)
		require.EqualValues(t, len(keys), c.countKeys())

		_, err = c.providers[1].RemoveKeys(newAttempt(ctx, "remove", true), keys[1:])
		require.NoError(t, err)
		require.EqualValues(t, 1, c.countKeys(), "a call with other keys is no repetition")
	})
}

func TestRepeatedDatasetCallsTakeEffectOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, keys := t.Context(), startStoreCluster(t, nil), newKeys(2)
		for _, isRepeat := range []bool{false, true} {
			_, err := c.provider.PutDataset(newAttempt(ctx, "put", isRepeat), "a", streamKeys(keys...), node.DatasetOptions{Replace: true})
			require.NoError(t, err)
			_, err = c.providers[0].RemoveDataset(newAttempt(ctx, "remove", isRepeat), "a")
			require.NoError(t, err)
			if !isRepeat {
				_, err = c.provider.PutDataset(ctx, "a", streamKeys(keys[0]), node.DatasetOptions{Replace: true})
				require.NoError(t, err)
			}
			require.EqualValues(t, 1, c.countKeys())
		}
	})
}

// writeDuringSyncStart requests a sync of a key of the last shard while the first has no owner. After delay it removes that key and provides
// another, and after twice that the first shard has an owner. It returns whether the two keys are saved in the end, and the sync's error.
func writeDuringSyncStart(t *testing.T, delay time.Duration) (isSaved [2]bool, syncErr error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, keys := t.Context(), startStoreCluster(t, nil), newKeys(3)[9:]
		_, err := c.provider.ProvideKeys(ctx, keys[2:], node.ProvideOptions{})
		require.NoError(t, err)
		c.shards[0].update(func() { c.shards[0].owner = "" })
		var failover sync.WaitGroup
		failover.Go(func() {
			time.Sleep(delay)
			_, err := c.providers[0].RemoveKeys(ctx, keys[:1])
			assert.NoError(t, err)
			time.Sleep(delay)
			_, err = c.providers[0].ProvideKeys(ctx, keys[1:2], node.ProvideOptions{})
			assert.NoError(t, err)
			c.shards[0].update(func() { c.shards[0].owner = "c:1" })
		})
		_, syncErr = c.provider.SyncKeys(ctx, streamKeys(keys[0]), node.SyncOptions{AllowEmpty: true})
		failover.Wait()
		isSaved = [2]bool{c.isSaved(t, keys[0]), c.isSaved(t, keys[1])}
		require.Equal(t, syncErr != nil, c.isSaved(t, keys[2]), "a sync removes what was provided just before its request")
	})
	return isSaved, syncErr
}

func TestSyncThatWaitsForAFailoverUndoesNoCall(t *testing.T) {
	isSaved, err := writeDuringSyncStart(t, 7*time.Second)
	require.ErrorIs(t, err, node.ErrSyncStartLost)
	require.Equal(t, [2]bool{false, true}, isSaved)
}

func TestSyncThatWaitsForAMoveUndoesNoCall(t *testing.T) {
	isSaved, err := writeDuringSyncStart(t, time.Second)
	require.NoError(t, err)
	require.Equal(t, [2]bool{false, true}, isSaved)
}
