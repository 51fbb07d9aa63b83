package sockets_test

import (
	"crypto/rand"
	"io"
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
