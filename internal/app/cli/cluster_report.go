package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/node"
)

type clusterReport struct{ member.ClusterStatus }

func (r clusterReport) formatVerdict() string {
	var unownedCount, unfollowedCount, splitCount, forcedCount int
	isolatedIndex := slices.IndexFunc(r.Members, func(m member.Status) bool { return m.Isolated })
	for _, shard := range r.Shards {
		if shard.Split != "" {
			splitCount++
		}
		if shard.IsForced() {
			forcedCount++
		}
		if shard.Owner == "" {
			unownedCount++
		} else if !shard.HasFollower() {
			unfollowedCount++
		}
	}
	total := formatCount(len(r.Shards), "shard")
	switch {
	case forcedCount > 0:
		return fmt.Sprintf("not ready: announcing %d of %s without the bucket", forcedCount, total)
	case r.BucketError != "":
		return fmt.Sprintf("member %s cannot reach the bucket: %s", r.Self, r.BucketError)
	case unownedCount > 0:
		return fmt.Sprintf("not ready: no owner answers for %d of %s", unownedCount, total)
	case isolatedIndex >= 0:
		return fmt.Sprintf("ready, but member %s is cut off from others", r.Members[isolatedIndex].Address)
	case splitCount > 0:
		return fmt.Sprintf("ready, and splitting %d of %s", splitCount, total)
	case unfollowedCount > 0:
		return fmt.Sprintf("ready, but without a follower for %d of %s", unfollowedCount, total)
	case !r.Settled:
		return "ready, and moving shards"
	default:
		return fmt.Sprintf("ready: %s on %s, each with an owner and a follower", total, formatCount(len(r.Members), "member"))
	}
}

func (r clusterReport) String() string {
	members := []string{"MEMBER\tZONE\tWEIGHT\tOWNS\tFOLLOWS\tVERSION\tSTATE"}
	for _, m := range r.Members {
		state := string(m.Phase)
		if m.Error != "" {
			state = "unreachable: " + m.Error
		} else if m.Isolated {
			state = "isolated"
		}
		if len(m.Unreachable) > 0 {
			state += "; cannot call " + strings.Join(m.Unreachable, ", ")
		}
		if len(m.FailingShards) > 0 {
			state += "; cannot restore " + formatCount(len(m.FailingShards), "shard")
		}
		members = append(members, fmt.Sprintf("%s\t%s\t%g\t%d (%s)\t%d (%s)\t%s\t%s", m.Address, cmp.Or(m.Zone, "-"), m.Weight,
			m.OwnedShards, formatCount(m.OwnedKeys, "key"), m.FollowedShards, formatCount(m.FollowedKeys, "key"), m.Version, state))
	}
	shards := []string{"SHARD\tKEYS\tOWNER\tFOLLOWERS"}
	for _, shard := range r.Shards {
		owner := cmp.Or(shard.Owner, "none")
		if shard.PlacedOwner != shard.Owner && shard.PlacedOwner != "" {
			owner += ", moving to " + shard.PlacedOwner
		}
		if shard.SplitError != "" {
			owner += ", split failed: " + shard.SplitError
		} else if shard.Split != "" {
			owner += ", split " + shard.Split
		}
		var followers []string
		for _, follower := range shard.Followers {
			state := describeStandby(&node.ReplicationStats{Role: follower.Role, Error: follower.Error, LagSeconds: follower.LagSeconds})
			if follower.Role == node.RoleAnnouncing {
				state = "announcing without the bucket"
			}
			followers = append(followers, fmt.Sprintf("%s (%s)", follower.Member, state))
		}
		shards = append(shards, fmt.Sprintf("%s\t%s\t%s\t%s", shard.ID, formatNumber(shard.Keys), owner, cmp.Or(strings.Join(followers, ", "), "none")))
	}
	return r.formatVerdict() + "\n\n" + formatTable(members) + "\n\n" + formatTable(shards)
}

// formatClusterRows returns the rows of "keysweep stats" for stats, which may be nil.
func formatClusterRows(stats *node.ClusterStats) (rows []string) {
	if stats == nil {
		return nil
	}
	rows = append(rows, fmt.Sprintf("cluster\tprovider %s, %s on %s", stats.Provider, formatCount(stats.Shards, "shard"), formatCount(stats.Members, "member")))
	if len(stats.MissingShards) > 0 {
		rows = append(rows, "missing\t"+strings.Join(stats.MissingShards, " "))
	}
	return rows
}
