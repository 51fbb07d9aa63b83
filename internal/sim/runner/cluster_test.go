package runner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

func TestWhatAFaultOfMembersExcuses(t *testing.T) {
	s := loadScenario(t, "demo-cluster")
	clock := scenario.Clock{Start: time.Unix(0, 0), Compression: 1}
	for name, test := range map[string]struct {
		fault                     fault
		suspendsP2, allowsRefusal bool
	}{
		"a killed member":            {fault{action: scenario.ActionKill, members: []int{0}}, false, true},
		"an isolated member":         {fault{action: scenario.ActionIsolate, members: []int{0}}, false, true},
		"a member without a bucket":  {fault{action: scenario.ActionBucketOutage, members: []int{0}}, false, true},
		"a stopped member":           {fault{action: scenario.ActionStop, members: []int{0}}, false, false},
		"all members stopped":        {fault{action: scenario.ActionStop}, true, true},
		"all members without bucket": {fault{action: scenario.ActionBucketOutage}, true, true},
	} {
		n := &managedNode{}
		c := &coordinator{scenario: s, clock: clock, managedNodes: []*managedNode{n}, series: []report.Point{{Time: 30, Nodes: make([]report.NodePoint, 1)}}}
		test.fault.Window = history.Window{Start: clock.ToWall(10 * time.Second), End: clock.ToWall(20 * time.Second)}
		c.accountForFault(test.fault)
		isExcusedAt := func(at time.Duration) bool {
			return n.history.OverlapsFault(&history.Call{InvokedAt: clock.ToWall(at), ReturnedAt: clock.ToWall(at)})
		}
		require.Equal(t, test.suspendsP2, c.series[0].Nodes[0].Suspended, name)
		require.Equal(t, test.suspendsP2, c.series[0].Nodes[0].FloorSuspended, name)
		require.Equal(t, test.allowsRefusal, isExcusedAt(15*time.Second), name)
		require.False(t, isExcusedAt(21*time.Second+s.Cluster.Lease+failoverMargin), name)
	}
}

func TestIsolationCutsOnlyLinksBetweenItsSides(t *testing.T) {
	n := &managedNode{}
	for index := range 3 {
		n.daemons = append(n.daemons, &managedDaemon{index: index, endpoint: node.Endpoint{Host: "h", MemberPort: index}})
	}
	side := scenario.NodeSelection{0, 2}
	require.Equal(t, []string{"h:1"}, n.listUnreachable(n.daemons[0], side))
	require.Equal(t, []string{"h:0", "h:2"}, n.listUnreachable(n.daemons[1], side))
}

func TestIngestRateCoversTheTimeWithCalls(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	n := &managedNode{}
	for second := range int64(10) {
		n.history.Calls = append(n.history.Calls, history.Call{Operation: history.Provide, Keys: []history.Span{{Count: 100}}, InvokedAt: at(10 + 2*second), ReturnedAt: at(12 + 2*second)})
	}
	n.history.Calls[9].Outcome = history.Refused
	c := &coordinator{managedNodes: []*managedNode{n}}
	require.Equal(t, 50.0, c.measureIngestRate(0, history.Window{Start: at(0), End: at(100)}))
	require.Equal(t, 60.0, c.measureIngestRate(0, history.Window{Start: at(15), End: at(21)}))
	require.Zero(t, c.measureIngestRate(0, history.Window{Start: at(40), End: at(50)}))
}

// The run follows its milestones, and the test asserts only what holds at any speed.
func TestClusterKeepsItsKeysThroughFaultsOfMembers(t *testing.T) {
	s := loadScenario(t, "demo-cluster", "compression=3600", "duration=300h", "until=end", "network.peers=3", "cluster.shards=4", "cluster.lease=4s",
		"milestones=[{name: loaded, findable: 1}, {name: end, after: loaded, at: 2h, findable: 1}]",
		"traffic=[{name: archive, keys: 300}, {name: later, keys: 300, after: loaded, batch_sizes: [100]}]",
		`events=[{after: loaded, action: destroy, members: [1]}, {after: loaded, action: wipe, members: [2]}]`)
	result := runScenario(t, s, Options{})
	require.Empty(t, result.UncheckedNodes, result.Failures)
	require.Equal(t, history.Result{Checks: 600}, result.Promises.P1)
	require.Len(t, result.Faults, 2)
	require.Len(t, result.Series[0].Nodes[0].Members, 3)
	require.Zero(t, result.Series[len(result.Series)-1].Nodes[0].Members[1].RSSBytes)
}
