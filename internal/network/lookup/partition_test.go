package lookup

import (
	"context"
	"os"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// newPartitionedRequest returns a lookup among peerCount holders. The queries to all but reachedCount of them return the result of dial.
func newPartitionedRequest(peerCount, reachedCount int, dial func() error) Request {
	peers, isReached := make([]peer.AddrInfo, peerCount), map[peer.ID]bool{}
	for index := range peers {
		peers[index].ID = peer.ID(strconv.Itoa(index))
		isReached[peers[index].ID] = index < reachedCount
	}
	return Request{Seeds: peers[:1], Query: func(_ context.Context, target peer.AddrInfo) (_ transport.Reply, err error) {
		if !isReached[target.ID] {
			err = dial()
		}
		return transport.Reply{Closer: peers, HasRecord: true}, err
	}}
}

func TestLookupThatReachesFewOfTheNamedPeersFindsNoKey(t *testing.T) {
	for _, test := range []struct {
		peerCount, reachedCount    int
		wasPartitioned, isFindable bool
	}{{21, 1, false, false}, {21, 5, false, false}, {21, 8, true, false}, {20, 8, false, true}, {5, 1, false, true}, {21, 21, true, true}} {
		request := newPartitionedRequest(test.peerCount, test.reachedCount, func() error { return os.ErrDeadlineExceeded })
		request.WasPartitioned = test.wasPartitioned
		result, err := new(Verifier).FindHolders(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, test.isFindable, result.IsFindable(), "%+v", test)
	}
}

func TestLookupAsksPeersThatTimedOutDuringAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var verifier Verifier
		_, err := verifier.FindHolders(t.Context(), newPartitionedRequest(20, 2, func() error {
			time.Sleep(slowDelay)
			return os.ErrDeadlineExceeded
		}))
		require.NoError(t, err)

		result, err := verifier.FindHolders(t.Context(), newPartitionedRequest(20, 2, func() error {
			time.Sleep(stallTimeout / 2)
			return nil
		}))
		require.NoError(t, err)
		require.Len(t, result.HolderAddrs, 20)
	})
}
