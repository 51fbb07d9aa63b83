package swarm_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/memory"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

// faultyShard fails to create peers once it is lost, delays each update, and reports cpuUtilization.
type faultyShard struct {
	swarm.Shard
	lost           bool
	cpuUtilization float64
	updateDelay    time.Duration
	peerCount      int
}

func (s *faultyShard) CreatePeers(ctx context.Context, specs []swarm.PeerSpec) ([]string, error) {
	if s.lost {
		return nil, swarm.ErrShardLost
	}
	s.peerCount += len(specs)
	return s.Shard.CreatePeers(ctx, specs)
}

func (s *faultyShard) ApplyUpdate(ctx context.Context, update swarm.Update) error {
	time.Sleep(s.updateDelay)
	return s.Shard.ApplyUpdate(ctx, update)
}

func (s *faultyShard) TakeReport(context.Context) (swarm.ShardReport, error) {
	return swarm.ShardReport{CPUUtilization: s.cpuUtilization, Nodes: []swarm.NodeReport{{Counters: swarm.Counters{Records: 1}}}}, nil
}

func startSwarm(t *testing.T, population swarm.Population) (*swarm.Swarm, *faultyShard) {
	config := swarmtest.NewConfig(population)
	var shards [2]faultyShard
	for index := range shards {
		var err error
		shards[index].Shard, err = memory.NewShard(config)
		require.NoError(t, err)
	}
	peers, err := swarm.New(t.Context(), config, &shards[0], &shards[1])
	require.NoError(t, err)
	return peers, &shards[1]
}

func countMembers(peers *swarm.Swarm, matches func(swarm.Member) bool) int {
	return len(slices.DeleteFunc(peers.ListMembers(), func(member swarm.Member) bool { return !matches(member) }))
}

func isLive(member swarm.Member) bool { return member.Live }

func runChurn(t *testing.T, peers *swarm.Swarm, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration+time.Second)
	defer cancel()
	require.NoError(t, peers.RunChurn(ctx))
}

func TestChurnReplacesPeersAndKeepsTheShares(t *testing.T) {
	var memberships [][]swarm.Member
	checkRun := func(t *testing.T) {
		population := swarm.Population{Peers: 450, UndialableShare: 0.1, Churn: 0.05, Classes: []swarm.Class{{Share: 0.2, Discards: true, Prefix: "101"}}}
		peers, _ := startSwarm(t, population)
		runChurn(t, peers, 10*time.Hour)
		require.Len(t, peers.ListMembers(), 500)
		require.Equal(t, 450, countMembers(peers, isLive))
		require.Equal(t, 90, countMembers(peers, func(m swarm.Member) bool { return m.NeverStores && swarm.Locate([]byte(m.ID))>>61 == 0b101 }))
		require.InDelta(t, 303, countMembers(peers, func(m swarm.Member) bool { return m.Index < 500 }), 30, "500 * exp(-0.5) first peers remain")
		memberships = append(memberships, peers.ListMembers())
	}
	synctest.Test(t, checkRun)
	synctest.Test(t, checkRun)
	require.Equal(t, memberships[0], memberships[1], "the seed fixes the churn")
}

func TestSlowShardDoesNotLowerTheChurnRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, shard := startSwarm(t, swarm.Population{Peers: 500, Churn: 0.05})
		shard.updateDelay = 2 * time.Minute
		runChurn(t, peers, 10*time.Hour)
		require.InDelta(t, 303, countMembers(peers, func(m swarm.Member) bool { return m.Index < 500 }), 30, "500 * exp(-0.5) first peers remain")
		observation, err := peers.Observe(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, observation.ChurnLag, shard.updateDelay)
		require.LessOrEqual(t, observation.ChurnLag, 2*shard.updateDelay)
	})
}

func TestMassEventsChangeTheLivePeers(t *testing.T) {
	peers, _ := startSwarm(t, swarm.Population{Peers: 100})
	require.NoError(t, peers.JoinPeers(t.Context(), 1))
	require.Equal(t, 200, countMembers(peers, isLive))
	require.NoError(t, peers.DepartPeers(t.Context(), 0.5))
	require.NoError(t, peers.SetPartition(t.Context(), swarm.Partition{Prefix: "01"}))
	require.Equal(t, 100, countMembers(peers, func(m swarm.Member) bool { return m.Live == (swarm.Locate([]byte(m.ID))>>62 != 0b01) }))
	require.NoError(t, peers.SetPartition(t.Context(), swarm.Partition{}))
	require.Equal(t, 100, countMembers(peers, isLive))
}

func TestIntermittentPeersAreOnlineForTheirShareOfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, _ := startSwarm(t, swarm.Population{Peers: 400, Classes: []swarm.Class{{Share: 1, Uptime: 3 * time.Hour, Downtime: time.Hour}}})
		runChurn(t, peers, 5*time.Hour)
		require.InDelta(t, 300, countMembers(peers, isLive), 30)
	})
}

func TestPeersOfALostShardDepart(t *testing.T) {
	peers, shard := startSwarm(t, swarm.Population{Peers: 100})
	shard.lost = true
	require.NoError(t, peers.JoinPeers(t.Context(), 0.2))
	require.Len(t, peers.ListMembers(), 60)
	require.NoError(t, peers.JoinPeers(t.Context(), 1))
	require.Len(t, peers.ListMembers(), 120)
	_, err := peers.ReadRecords(t.Context(), []swarm.RecordQuery{{Peer: 1}})
	require.ErrorIs(t, err, swarm.ErrShardLost)
}

func TestNewcomersAvoidABusyShard(t *testing.T) {
	for cpuUtilization, expectedPeerCount := range map[float64]int{0.4: 100, 0.9: 50} {
		peers, shard := startSwarm(t, swarm.Population{Peers: 100})
		shard.cpuUtilization = cpuUtilization
		_, err := peers.Observe(t.Context())
		require.NoError(t, err)
		require.NoError(t, peers.JoinPeers(t.Context(), 1))
		require.Len(t, peers.ListMembers(), 200)
		require.Equal(t, expectedPeerCount, shard.peerCount)
	}
}

func TestValidateNamesTheField(t *testing.T) {
	for expected, population := range map[string]swarm.Population{
		"peers is 0":               {},
		"kind is full":             {Peers: 1, Kind: "full"},
		"classes.0.prefix is 012":  {Peers: 1, Classes: []swarm.Class{{Prefix: "012"}}},
		"classes.0.uptime is 0s":   {Peers: 1, Classes: []swarm.Class{{LosesRecords: true}}},
		"classes.0.resets_streams": {Peers: 1, Classes: []swarm.Class{{ResetsStreams: true}}},
		"the sum of share is 1.2":  {Peers: 1, Classes: []swarm.Class{{Share: 0.6}, {Share: 0.6}}},
	} {
		require.ErrorContains(t, population.Validate(), expected)
	}
}
