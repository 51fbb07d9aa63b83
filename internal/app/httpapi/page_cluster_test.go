//go:build browser

package httpapi

import (
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/node"
)

type fixedCluster struct {
	Cluster
	status member.ClusterStatus
}

func (c fixedCluster) GetStatus() member.ClusterStatus { return c.status }

func TestPageShowsMembersAndShards(t *testing.T) {
	stats := newLargeStats()
	stats.Cluster = &node.ClusterStats{IsolatedMembers: 1}
	status := member.ClusterStatus{
		Self: "a:1", Ready: true,
		Members: []member.Status{
			{Address: "a:1", Zone: "east", Version: "v1", Phase: "active", OwnedShards: 2, OwnedKeys: 3000},
			{Address: "b:1", Zone: markupAddress, Phase: "active", Isolated: true, Unreachable: []string{"a:1"}, FollowedShards: 1, FollowedKeys: 1000},
		},
		Shards: []member.ShardStatus{
			{ID: "main/0", Keys: 1000, Owner: "a:1", PlacedOwner: "a:1", Followers: []member.FollowerStatus{{Member: "b:1", Role: "standby", LagSeconds: 2}}},
			{ID: "main/1", Keys: 2000, Owner: "a:1", PlacedOwner: "a:1", Followers: []member.FollowerStatus{}, Split: member.SplitRunning},
		},
	}
	providers := map[string]Node{"main": newChangingNode(stats), "other": newChangingNode(node.Stats{})}
	server := httptest.NewServer(NewClusterHandler(fixedCluster{status: status}, providers, Config{Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(server.Close)
	tab := openNarrowPage(t, server.URL+"/?provider=main")
	waitForText(tab, t, "cluster-state", "^2 members · ready, and not settled · as seen by a:1$")
	waitForText(tab, t, "shard-summary", "^2 shards, 1 with an owner and a follower$")
	const formatRows = `.rows].map(row => [row.className, ...[...row.cells].map(cell => cell.textContent)].join("|")).join("\n")`
	waitForValue(tab, t, "[...members"+formatRows,
		"|a:1|east|2 (3,000 keys)|0 (0 keys)|v1|active\nunhealthy|b:1|"+markupAddress+"|0 (0 keys)|1 (1,000 keys)||isolated; cannot call a:1")
	waitForValue(tab, t, "[...shards"+formatRows, "|main/0|1,000|a:1|b:1 (standby, 2 s behind)\nunhealthy|main/1|2,000|a:1, split running|none")
	waitForValue(tab, t, `document.querySelector("details").open = true`, "true")
	requireLegible(tab, t)
}
