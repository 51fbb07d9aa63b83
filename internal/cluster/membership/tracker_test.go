package membership

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

type testMember struct {
	*Tracker
	own Heartbeat
}

func newTestMember(store bucket.Bucket, address, key string) *testMember {
	return &testMember{NewTracker(store, time.Second), Heartbeat{Address: address, PublicKey: []byte(key), Weight: 1, Phase: Active}}
}

// runPolls lets members poll for count periods, and returns their errors.
func runPolls(t *testing.T, count int, members ...*testMember) (err error) {
	for range count {
		time.Sleep(time.Second)
		for _, member := range members {
			err = errors.Join(err, member.Poll(t.Context(), member.own))
		}
	}
	return err
}

func TestASilentMemberExpiresAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &buckettest.Memory{}
		a, b := newTestMember(store, "a:1", "a"), newTestMember(store, "[::1]:1", "b")
		require.NoError(t, runPolls(t, 100, b, a))
		require.Equal(t, View{b.own, a.own}, a.GetView())
		require.NoError(t, runPolls(t, timeoutPeriods-writePeriods, a))
		require.Len(t, a.GetView(), 2)
		require.NoError(t, runPolls(t, writePeriods, a))
		require.Equal(t, View{a.own}, a.GetView())

		require.NoError(t, runPolls(t, 2*deletePeriods, a))
		names, err := bucket.ListAll(t.Context(), store, directory)
		require.NoError(t, err)
		require.LessOrEqual(t, len(names), minDeletedNames+1)
		require.NoError(t, runPolls(t, 1, newTestMember(store, b.own.Address, "restarted"), a))
		require.Equal(t, "restarted", string(a.GetView()[0].PublicKey))
	})
}

func TestAChangedShardIsPublishedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &buckettest.Memory{}
		a, b := newTestMember(store, "a:1", "a"), newTestMember(store, "b:1", "b")
		for _, state := range []placement.State{placement.Restoring, placement.CaughtUp, placement.Owning} {
			b.own.Shards = map[registry.ShardID]Holding{"main/0": {State: state}}
			require.NoError(t, runPolls(t, 1, b, a))
			require.Equal(t, []Heartbeat{b.own}, a.GetView().ListHolders("main/0"))
		}
	})
}

func TestAnOutageOfTheBucketExpiresNoMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var outage error
		store := buckettest.Link{Target: &buckettest.Memory{}, Intercept: func(_ context.Context, send func() error) error {
			if outage != nil {
				return outage
			}
			return send()
		}}
		a, b := newTestMember(store, "a:1", "a"), newTestMember(store, "b:1", "b")
		require.NoError(t, runPolls(t, 5, a, b))
		outage = errors.New("down")
		require.ErrorIs(t, runPolls(t, 100, a, b), outage)
		outage = nil
		require.NoError(t, runPolls(t, 1, a))
		require.Len(t, a.GetView(), 2)
	})
}

func TestOnlyTheNewOfTwoProcessesWithOneAddressFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &buckettest.Memory{}
		old, duplicate := newTestMember(store, "a:1", "old"), newTestMember(store, "a:1", "new")
		require.NoError(t, runPolls(t, deletePeriods+1, old))
		var err error
		for index := 0; index < 20 && err == nil; index++ {
			require.NoError(t, runPolls(t, 1, old))
			err = duplicate.Poll(t.Context(), duplicate.own)
		}
		require.ErrorIs(t, err, ErrAddressInUse)
	})
}
