package lookup

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

const slowDelay = 10 * time.Second

// newRequest returns a lookup among peerCount peers, of which the closest holderCount hold
// the record. The closest peer returns slowErr, or its answer, after slowDelay.
func newRequest(peerCount, holderCount int, slowErr error) Request {
	peers := make([]peer.AddrInfo, peerCount)
	for index := range peers {
		peers[index].ID = peer.ID(fmt.Sprint(index))
	}
	slices.SortFunc(peers, func(a, b peer.AddrInfo) int {
		return cmp.Compare(keyspace.Locate([]byte(a.ID)), keyspace.Locate([]byte(b.ID)))
	})
	return Request{Seeds: peers[peerCount-1:], Query: func(ctx context.Context, target peer.AddrInfo) (_ transport.Reply, err error) {
		rank := slices.IndexFunc(peers, func(info peer.AddrInfo) bool { return info.ID == target.ID })
		if rank == 0 {
			select {
			case <-time.After(slowDelay):
			case <-ctx.Done():
			}
			err = cmp.Or(ctx.Err(), slowErr)
		}
		return transport.Reply{Closer: peers, HasRecord: rank < holderCount}, err
	}}
}

func TestLookupWaitsForStalledPeerOnlyIfItDecidesTheVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		request                          Request
		expectedClosest, expectedHolders int
		expectedDurations                []time.Duration
	}{
		"findable":           {newRequest(40, 21, os.ErrDeadlineExceeded), 20, 20, []time.Duration{stallTimeout}},
		"not findable":       {newRequest(40, 0, os.ErrDeadlineExceeded), 20, 0, []time.Duration{stallTimeout}},
		"slow 15th holder":   {newRequest(40, 15, nil), 20, 15, []time.Duration{slowDelay, slowDelay}},
		"failed 15th holder": {newRequest(40, 15, os.ErrDeadlineExceeded), 20, 14, []time.Duration{slowDelay, stallTimeout}},
		"small network":      {newRequest(5, 5, os.ErrDeadlineExceeded), 4, 4, []time.Duration{slowDelay, stallTimeout}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var verifier Verifier
				for _, expectedDuration := range test.expectedDurations {
					start := time.Now()
					result, err := verifier.FindHolders(t.Context(), test.request)
					require.NoError(t, err)
					require.Equal(t, []int{test.expectedClosest, test.expectedHolders}, []int{result.ClosestCount, len(result.HolderAddrs)})
					require.Equal(t, expectedDuration, time.Since(start))
				}
			})
		})
	}
}

func TestLocalFailureIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := new(Verifier).FindHolders(t.Context(), newRequest(5, 5, transport.ErrLocal))
		require.ErrorIs(t, err, transport.ErrLocal)
	})
}

func TestWrongAddressesInOneReplyHideNoHolder(t *testing.T) {
	correctAddrs, wrongAddrs := []multiaddr.Multiaddr{multiaddr.StringCast("/tcp/1")}, []multiaddr.Multiaddr{multiaddr.StringCast("/tcp/2")}
	for _, failureDelay := range []time.Duration{0, slowDelay} {
		synctest.Test(t, func(t *testing.T) {
			request := Request{Seeds: []peer.AddrInfo{{ID: "faulty", Addrs: correctAddrs}, {ID: "honest", Addrs: correctAddrs}}}
			request.Query = func(_ context.Context, target peer.AddrInfo) (reply transport.Reply, _ error) {
				namedAddrs := correctAddrs
				switch {
				case target.Addrs[0].Equal(wrongAddrs[0]):
					time.Sleep(failureDelay)
					return reply, os.ErrDeadlineExceeded
				case target.ID == "faulty":
					namedAddrs = wrongAddrs
				default:
					time.Sleep(time.Millisecond)
				}
				for index := range 18 {
					reply.Closer = append(reply.Closer, peer.AddrInfo{ID: peer.ID(fmt.Sprint(index)), Addrs: namedAddrs})
				}
				reply.HasRecord = true
				return reply, nil
			}

			result, err := new(Verifier).FindHolders(t.Context(), request)

			require.NoError(t, err)
			require.Len(t, result.HolderAddrs, 20)
		})
	}
}
