package sockets_test

import (
	"crypto/rand"
	"io"
	"runtime"
	"slices"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/swarmtest"
)

func TestStockServerCountsAndStoresEveryRecordOfAnOpenStream(t *testing.T) {
	const keyCount, minKeyLength, maxKeyLength = 1000, 8, 80
	for name, classes := range map[string][]swarm.Class{"buffered": nil, "throttled": {{Share: 1, Slowdown: 2}}} {
		t.Run(name, func(t *testing.T) {
			peers := startSwarm(t, swarmtest.NewConfig(swarm.Population{Peers: 10, Classes: classes}), 1)
			target := swarmtest.GetAddrInfo(peers.ListMembers()[9])
			var otherSenderKeys []multihash.Multihash
			for range 2 {
				sender, keys := newHost(t), make([]multihash.Multihash, keyCount)
				for index := range keys {
					keys[index] = make([]byte, minKeyLength+index%(maxKeyLength-minKeyLength+1))
					_, _ = rand.Read(keys[index]) // Never fails.
				}
				require.NoError(t, sender.Connect(t.Context(), target))
				stream, err := sender.NewStream(t.Context(), target.ID, swarm.Protocol)
				require.NoError(t, err)
				size, err := stream.Write(encodeRecords(t, sender, keys))
				require.NoError(t, err)
				require.EventuallyWithT(t, func(collector *assert.CollectT) {
					traffic := observeNode(t, peers, sender.ID())
					require.EqualValues(collector, keyCount, traffic.Records)
					require.EqualValues(collector, size, traffic.AnnounceBytes)
				}, waitTimeout, pollPeriod)

				require.NoError(t, stream.CloseWrite())
				_, err = io.ReadAll(stream)
				require.NoError(t, err)
				expectedHolders := append(slices.Repeat([]int{1}, keyCount), make([]int, len(otherSenderKeys))...)
				require.Equal(t, expectedHolders, swarmtest.CountHolders(t, peers, sender.ID(), slices.Concat(keys, otherSenderKeys)))
				otherSenderKeys = keys
			}
		})
	}
}

func TestIdleAndRejectedStreamsDoNotBlockTheRecordsOfOthers(t *testing.T) {
	const keyCount = 300
	peers := startSwarm(t, swarmtest.NewConfig(swarm.Population{Peers: 1}), 1)
	target, sender := swarmtest.GetAddrInfo(peers.ListMembers()[0]), newHost(t)
	require.NoError(t, sender.Connect(t.Context(), target))
	// Each half of the streams outnumbers the permits.
	streamCount := 4*runtime.GOMAXPROCS(0) + 2
	for index := range streamCount {
		keys := swarmtest.MakeKeys(keyCount)
		if index%2 == 0 {
			keys = append(keys, make([]byte, 81)) // The server resets the stream at a key above 80 bytes.
		}
		stream, err := sender.NewStream(t.Context(), target.ID, swarm.Protocol)
		require.NoError(t, err)
		_, err = stream.Write(encodeRecords(t, sender, keys))
		require.NoError(t, err)
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		require.EqualValues(collector, streamCount*keyCount+streamCount/2, observeNode(t, peers, sender.ID()).Records)
	}, waitTimeout, pollPeriod)
}
