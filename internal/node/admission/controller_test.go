package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node/admission"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// node saves the keys that its member admits, and has announced all of them.
type node struct {
	*admission.Member
	load capacity.Load
}

func joinNode(controller *admission.Controller, config admission.MemberConfig, maxBandwidth int64) *node {
	n := &node{load: capacity.Load{NetworkSize: 8400, Model: capacity.Model{
		Interval: 22 * time.Hour, Grace: 2 * time.Hour, PeerCount: 8400, HolderCount: capacity.DefaultHolderCount, RecordSize: 93, MaxBandwidth: maxBandwidth,
	}}}
	config.MeasureLoad = func() capacity.Load { return n.load }
	n.Member = controller.NewMember(config)
	n.Join()
	return n
}

// provideKeys returns the refusal of keyCount new keys, or nil.
func (n *node) provideKeys(t *testing.T, keyCount int64) (refusal *capacity.Refusal) {
	var reservation admission.Reservation
	defer n.Release(&reservation)
	err := admission.ErrRecount
	for errors.Is(err, admission.ErrRecount) {
		_, err = n.Reserve(t.Context(), &reservation, capacity.Request{KeyCount: int(keyCount)})
	}
	if err == nil {
		n.load.KeyCount += keyCount
	} else {
		require.ErrorAs(t, err, &refusal)
	}
	return refusal
}

func TestMembersShareOneCapacity(t *testing.T) {
	var controller admission.Controller
	first := joinNode(&controller, admission.MemberConfig{}, 93_000)
	limit := first.GetStatus().CapacityKeys
	second := joinNode(&controller, admission.MemberConfig{}, 93_000)

	require.Nil(t, first.provideKeys(t, limit-1000))
	require.InDelta(t, limit, first.GetStatus().CapacityKeys+second.GetStatus().CapacityKeys, 1)
	require.Equal(t, capacity.Bandwidth, second.provideKeys(t, 1001).Resource)
	require.Nil(t, second.provideKeys(t, 1000))
	require.NotNil(t, first.Check(1))

	first.Leave()
	require.Nil(t, second.provideKeys(t, limit-1000))
}

func TestReservedKeysCountForAllMembersUntilTheirRelease(t *testing.T) {
	var controller admission.Controller
	first := joinNode(&controller, admission.MemberConfig{}, 93_000)
	limit := int(first.GetStatus().CapacityKeys)
	second := joinNode(&controller, admission.MemberConfig{}, 93_000)

	var reservation admission.Reservation
	_, err := first.Reserve(t.Context(), &reservation, capacity.Request{KeyCount: limit})
	require.NoError(t, err)
	require.NotNil(t, second.Check(1))
	first.Release(&reservation)
	require.Nil(t, second.Check(limit))
	require.Nil(t, second.GetStatus().Refusal, "a check is no refused call")
}

func TestMemberOfAClusterKeepsRoomForTheShardsOfAnother(t *testing.T) {
	var controller admission.Controller
	shard := joinNode(&controller, admission.MemberConfig{}, 93_000)
	limit := shard.GetStatus().CapacityKeys
	setFailover := func(keyCount int64) {
		controller.SetCluster(admission.Cluster{Failover: capacity.Failover{KeyCount: keyCount, ShardRatio: 0.5}})
	}

	setFailover(0)
	require.InDelta(t, limit*2/3, shard.GetStatus().CapacityKeys, 2)
	require.ErrorContains(t, shard.provideKeys(t, limit*7/10), "room for the shards of a lost member")
	require.Nil(t, shard.provideKeys(t, limit/2))
	setFailover(limit / 4)
	require.InDelta(t, limit*2/3, shard.GetStatus().CapacityKeys, 2, "the shards grow evenly")

	setFailover(limit * 6 / 10)
	require.NotNil(t, shard.Check(1))
	require.False(t, shard.GetStatus().ExceedsRate, "the saved keys fit")
}

func TestRecordsPerPeerCountTheProvidersOnOtherMembers(t *testing.T) {
	// 5 million records on each of 8,400 peers are 2 billion keys.
	var controller admission.Controller
	shard := joinNode(&controller, admission.MemberConfig{Provider: "a", Scope: keyspace.NewPrefix(0, 2), MaxRecordsPerPeer: 5_000_000}, 0)
	controller.SetCluster(admission.Cluster{KeyCount: 1_900_000_000, ProviderKeyCounts: map[peer.ID]int64{"a": 300_000_000}})

	require.Nil(t, shard.provideKeys(t, 100_000_000))
	require.Equal(t, capacity.PeerRecords, shard.provideKeys(t, 1).Resource)
}

func TestRecordsPerPeerCountAllProviders(t *testing.T) {
	// 5 million records on each of 8,400 peers are 2 billion keys, or 500 million in a quarter of the keyspace.
	const limit = 500_000_000
	var controller admission.Controller
	joinShard := func(provider peer.ID, start keyspace.Position) *node {
		return joinNode(&controller, admission.MemberConfig{Provider: provider, Scope: keyspace.NewPrefix(start, 2), MaxRecordsPerPeer: 5_000_000}, 0)
	}
	first, sibling, other := joinShard("a", 0), joinShard("a", 1<<30), joinShard("b", 2<<30)

	require.Nil(t, first.provideKeys(t, limit*3/4))
	require.Nil(t, sibling.provideKeys(t, limit*3/4), "its peers are others")
	refusal := other.provideKeys(t, limit/4+1)
	require.Equal(t, capacity.PeerRecords, refusal.Resource)
	require.False(t, refusal.IsTemporary)
	require.ErrorContains(t, refusal, "--select entities")
	require.ErrorContains(t, refusal, "--max-records-per-peer")
	require.Nil(t, other.provideKeys(t, limit/4))
	require.NotNil(t, first.Check(1))

	first.load.KeyCount = 2 * limit
	require.False(t, first.GetStatus().ExceedsRate, "saved keys stay announced")
	require.EqualValues(t, -1, first.GetStatus().CapacityKeys, "the link is not measured")
}
