package member_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/member"
)

func (c *testCluster) setBucketDown(isDown bool, addresses ...string) {
	for _, address := range addresses {
		c.get(address).isBucketDown.Store(isDown)
	}
}

// countDials returns the dials of the members at addresses in the next duration.
func (c *testCluster) countDials(duration time.Duration, addresses ...string) (dialCount int64) {
	for _, address := range addresses {
		c.get(address).dialCount.Store(0)
	}
	time.Sleep(duration)
	for _, address := range addresses {
		dialCount += c.get(address).dialCount.Load()
	}
	return dialCount
}

func TestLastOwnersAnnounceDuringAnOutageOnlyWhileNoMemberCanConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []string{"a", "b", "c"}
		c, keys := startCluster(t, 4, all...), newKeys(0, 100)
		a, before := c.get("a"), c.waitUntilSettled(all...)
		a.provide(t, keys)
		c.setBucketDown(true, all...)
		_, err := a.ForceAnnouncing(t.Context())
		require.ErrorContains(t, err, "has used the bucket")
		time.Sleep(2 * lease)
		require.Zero(t, c.countDials(2*lease, all...))

		c.cutLinks(func(_, to string) bool { return to == "c" })
		_, err = a.ForceAnnouncing(t.Context())
		require.ErrorIs(t, err, member.ErrCannotForce)
		c.cutLinks(func(string, string) bool { return false })
		shardCount, err := a.ForceAnnouncing(t.Context())
		require.NoError(t, err)
		require.Equal(t, 4, shardCount)
		require.NotZero(t, c.countDials(lease, all...))
		for index, shard := range a.GetStatus().Shards {
			for _, follower := range shard.Followers {
				require.Equal(t, follower.Member == before.Shards[index].Owner, follower.Role == "announcing", "%+v", shard)
			}
		}
		require.Equal(t, 4, a.Stats().Cluster.ForcedShards)
		_, err = a.RemoveKeys(t.Context(), keys)
		require.Error(t, err)

		// A member that does not answer may have reached the bucket.
		c.cutLinks(func(from, to string) bool { return from == "c" || to == "c" })
		time.Sleep(lease / 2)
		require.Zero(t, c.countDials(lease, all...))
		c.cutLinks(func(string, string) bool { return false })
		require.NotZero(t, c.countDials(lease, all...))

		// Only one member gets the bucket back. The others must have stopped before it owns a shard.
		c.setBucketDown(false, "c")
		c.waitForStatus("c", func(status member.ClusterStatus) bool { return findMember(status, "c").OwnedShards > 0 })
		require.Zero(t, c.countDials(2*lease, "a", "b"))
		c.setBucketDown(false, all...)
		c.waitUntilSettled(all...)
		a.requireKeys(t, keys)
		require.Zero(t, a.Stats().Cluster.ForcedShards)
	})
}

func TestOwnersKeepTheirShardsAfterAnOutageInWhichTheyAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 4, "a", "b")
		before := c.waitUntilSettled("a", "b")
		c.setBucketDown(true, "a", "b")
		time.Sleep(2 * lease)
		_, err := c.get("b").ForceAnnouncing(t.Context())
		require.NoError(t, err)
		time.Sleep(lease)
		c.setBucketDown(false, "a", "b")
		after, _ := c.waitForStatus("a", func(status member.ClusterStatus) bool { return status.Ready })
		for index, shard := range after.Shards {
			require.Equal(t, before.Shards[index].Owner, shard.Owner)
		}
	})
}
