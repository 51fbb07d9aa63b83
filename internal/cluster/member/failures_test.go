package member_test

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/member"
)

// maxFailoverTime is that of the promise C2.
const maxFailoverTime = 20 * time.Second

func TestMemberThatCannotRestoreIsReplacedAsAFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startCluster(t, 4, "a", "b", "c"), newKeys(0, 100)
		c.get("a").provide(t, keys)
		c.start("full", vfs.NewMem()).diskErr.Store(new(error(syscall.ENOSPC)))
		// The followers that the lost member leaves must not stay with the one that cannot restore them.
		c.kill("c")
		status := c.waitUntilSettled("a", "b", "full")
		require.NotEmpty(t, findMember(status, "full").FailingShards)
		require.Zero(t, findMember(status, "full").FollowedShards)
		require.Equal(t, 4, findMember(status, "a").OwnedShards+findMember(status, "a").FollowedShards)

		killedAt := time.Now()
		c.kill("b")
		c.get("a").provide(t, keys)
		require.Less(t, time.Since(killedAt), maxFailoverTime)

		c.get("full").diskErr.Store(nil)
		c.waitForStatus("a", func(status member.ClusterStatus) bool {
			return status.Settled && findMember(status, "full").OwnedShards == 2
		})
		c.get("full").requireKeys(t, keys)
	})
}

func TestMemberThatIsCutOffFromTheOthersGivesUpItsShards(t *testing.T) {
	for name, isCut := range map[string]func(from, to string) bool{
		"both ways": func(from, to string) bool { return from == "a" || to == "a" },
		"inbound":   func(_, to string) bool { return to == "a" },
		"outbound":  func(from, _ string) bool { return from == "a" },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, keys := startCluster(t, 4, "a", "b", "c"), newKeys(0, 200)
				c.get("a").provide(t, keys[:100])
				c.cutLinks(isCut)
				cutAt := time.Now()
				c.get("b").provide(t, keys[100:])
				require.Less(t, time.Since(cutAt), maxFailoverTime)
				status, _ := c.waitForStatus("b", func(status member.ClusterStatus) bool {
					return !slices.ContainsFunc(status.Shards, func(shard member.ShardStatus) bool { return shard.Owner == "a" || shard.Owner == "" })
				})
				require.Equal(t, []bool{true, false, false}, []bool{status.Members[0].Isolated, status.Members[1].Isolated, status.Members[2].Isolated})
				time.Sleep(2 * lease)
				require.Zero(t, findMember(c.get("a").GetStatus(), "a").OwnedShards)
				c.get("c").requireKeys(t, keys)

				c.cutLinks(func(string, string) bool { return false })
				require.NotZero(t, findMember(c.waitUntilSettled("a", "b", "c"), "a").OwnedShards)
				c.get("a").requireKeys(t, keys)
			})
		})
	}
}

func TestSurvivorOfTwoMembersIsNeverIsolated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 2, "a", "b")
		c.kill("a")
		c.waitForStatus("b", func(status member.ClusterStatus) bool {
			require.False(t, findMember(status, "b").Isolated)
			require.NotZero(t, findMember(status, "b").OwnedShards)
			return status.Settled && len(status.Members) == 1
		})
	})
}

func TestMembersThatStartTogetherRestoreOnlyTheirOwnShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, addresses := startCluster(t, 8), []string{"a", "b", "c", "d"}
		for _, address := range addresses {
			c.start(address, vfs.NewMem())
			time.Sleep(time.Second)
		}
		c.waitForStatus("a", func(status member.ClusterStatus) bool {
			require.LessOrEqual(t, findMember(status, "a").OwnedShards, 3)
			return status.Settled && len(status.Members) == len(addresses)
		})
	})
}

func TestStatsIncludeAMemberWhoseAnswersAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 2, "a", "b")
		c.get("a").provide(t, newKeys(0, 100))
		require.EqualValues(t, 100, c.get("a").Stats().Keys)
		c.get("b").responseDelay.Store(int64(time.Second))
		// The number of idle connections varies, so each run starts with none.
		c.closeConnections(func(string, string) bool { return true })
		for range 20 {
			time.Sleep(2 * time.Second)
			require.EqualValues(t, 100, c.get("a").Stats().Keys)
		}
		c.get("b").responseDelay.Store(0)
	})
}
