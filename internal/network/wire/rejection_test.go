package wire

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// admitLikeJS takes only sha2-256 keys and peer IDs, in records and in queries.
func admitLikeJS(r request) bool {
	return r.Key[0] == multihash.SHA2_256 || string(r.Key) == string(r.stream.Conn().RemotePeer())
}

func listMultiples(step, limit int) (indexes []int) {
	for index := 0; index < limit; index += step {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestRejectedHashFunctionCostsBoundedWork(t *testing.T) {
	t.Parallel()
	admitQueries := func(r request) bool { return r.Type != addProvider || admitLikeJS(r) }
	cases := map[string]struct {
		admit          func(request) bool
		step, keyCount int
	}{
		"every third key":  {admitLikeJS, 3, 6000},
		"in records only":  {admitQueries, 3, 6000},
		"every key":        {admitLikeJS, 1, 6000},
		"the only key":     {admitLikeJS, 1, 1},
		"few distant keys": {admitLikeJS, 1400, 6000},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rejected := listMultiples(c.step, c.keyCount)
			server, source := startMock(t, &mockServer{admit: c.admit}), newSource(c.keyCount, rejected...)
			n := newNetwork(t, server)

			require.NoError(t, visitPeer(t.Context(), n, server, source))

			server.requireDelivered(t, source, rejected...)
			streamCount := n.Usage().Streams
			require.Less(t, streamCount, uint64(80))
			if len(rejected) >= hashRejectionLimit {
				require.NoError(t, visitPeer(t.Context(), n, server, newSource(c.keyCount, rejected...)))
				require.LessOrEqual(t, n.Usage().Streams, streamCount+2)
			}
		})
	}
}

func TestRejectedKeysDoNotBlockOthersOfTheirHashFunction(t *testing.T) {
	t.Parallel()
	rejected := []int{0, 1, 100, 200, 300, 400, 999}
	source := newSource(1000, listMultiples(50, 1000)[1:]...)
	server := startMock(t, &mockServer{admit: rejectRecords(source, rejected...)})
	require.NoError(t, visitPeer(t.Context(), newNetwork(t, server), server, source))
	server.requireDelivered(t, source, rejected...)
}

func TestLimitingPeerNeverCausesASkippedKey(t *testing.T) {
	t.Parallel()
	limitRate := func(burst int) func(request) bool {
		limiter := rate.NewLimiter(500, burst)
		return func(request) bool { return limiter.Allow() }
	}
	random := rand.New(rand.NewPCG(1, 2))
	countsByPeriod := map[time.Time]int{}
	cases := map[string]struct {
		admit    func(request) bool
		keyCount int
	}{
		"token bucket":     {limitRate(100), 400},
		"bucket of two":    {limitRate(2), 12},
		"limit per stream": {func(r request) bool { return r.index < 20 }, 400},
		"random resets":    {func(request) bool { return random.IntN(50) > 0 }, 400},
		"fixed allowance": {func(request) bool {
			period := time.Now().Truncate(20 * time.Millisecond)
			countsByPeriod[period]++
			return countsByPeriod[period] <= 3
		}, 15},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			server := startMock(t, &mockServer{admit: func(r request) bool {
				mutex.Lock()
				defer mutex.Unlock()
				return r.Type != addProvider || c.admit(r)
			}})
			source := newSource(c.keyCount, listMultiples(2, c.keyCount)...)
			require.NoError(t, visitPeer(t.Context(), newNetwork(t, server, withRPCTimeout(2*time.Second)), server, source))
			server.requireDelivered(t, source)
			t.Logf("%d streams, %d records", server.loadCount(&server.streamCount), server.loadCount(&server.recordCount))
		})
	}
}

func TestPeerThatStopsStoringFailsWithoutSkippingAKey(t *testing.T) {
	t.Parallel()
	var recordCount atomic.Int64
	server := startMock(t, &mockServer{admit: func(r request) bool { return r.Type != addProvider || recordCount.Add(1) <= 700 }})
	n, source := newNetwork(t, server, withRPCTimeout(time.Second)), newSource(2000, listMultiples(1, 2000)...)

	require.Error(t, visitPeer(t.Context(), n, server, source))

	require.Empty(t, server.listMissing(source.keys[:source.acknowledgedCount]))
	require.Less(t, n.Usage().Streams, uint64(80))
}

func TestKeysAreReadAfterTheirStreamWasAccepted(t *testing.T) {
	t.Parallel()
	for _, readsOnce := range []bool{false, true} {
		// Each key carries the number of streams that the server had accepted when the key was read.
		var acceptedCount, staleCount atomic.Int64
		server := &mockServer{readsOnce: readsOnce}
		startMock(t, server)
		var ordinals sync.Map
		server.SetStreamHandlerMatch(testProtocol, func(proposed protocol.ID) bool {
			return proposed == testProtocol && acceptedCount.Add(1) > 0
		}, func(stream network.Stream) {
			ordinals.Store(stream, server.loadCount(&server.streamCount)+1)
			server.handleStream(stream)
		})
		server.admit = func(r request) bool {
			if ordinal, _ := ordinals.Load(r.stream); r.Type == addProvider && int(r.Key[2]) < ordinal.(int) {
				staleCount.Add(1)
			}
			return r.Type != addProvider || getKeyIndex(r.Key) != 40
		}
		source := newSource(60)
		source.beforeRead = func() error {
			source.keys = newSource(60).keys
			for _, key := range source.keys {
				if getKeyIndex(key) == 40 {
					key[2] = 255 // The rejected key must stay the same key.
				} else {
					key[2] = byte(acceptedCount.Load())
				}
			}
			return nil
		}

		require.NoError(t, visitPeer(t.Context(), newNetwork(t, server), server, source))

		require.Greater(t, acceptedCount.Load(), int64(10))
		require.Zero(t, staleCount.Load())
	}
}

func TestSubstituteKeyIsAValidKeyInTheSamePrefix16(t *testing.T) {
	key := makeKey(multihash.BLAKE3, 1)
	substitute := findSubstituteKey(key)
	decoded, err := multihash.Decode(substitute)
	require.NoError(t, err)
	require.EqualValues(t, multihash.SHA2_256, decoded.Code)
	require.Equal(t, keyspace.Locate(key).Prefix16(), keyspace.Locate(substitute).Prefix16())
}
