package bitswapserver

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/boxo/bitswap/message"
	pb "github.com/ipfs/boxo/bitswap/message/pb"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
)

// rawClient sends wantlists as they are given, and receives whole replies.
type rawClient struct {
	host    host.Host
	server  *Server
	replies chan message.BitSwapMessage
}

func (f *fixture) startRawClient(t *testing.T) *rawClient {
	c := &rawClient{startHost(t), f.Server, make(chan message.BitSwapMessage, 100)}
	c.host.SetStreamHandler(protocols[0], func(stream network.Stream) {
		defer stream.Close()
		if reply, _, err := message.FromNet(stream); err == nil {
			c.replies <- reply
		}
	})
	require.NoError(t, f.host.Connect(t.Context(), *host.InfoFromHost(c.host)))
	return c
}

// sendWants returns once the server has handled the message.
func (c *rawClient) sendWants(t *testing.T, wantType pb.Message_Wantlist_WantType, sendDontHave bool, keys ...cid.Cid) {
	request := message.New(false)
	for _, key := range keys {
		request.AddEntry(key, 1, wantType, sendDontHave)
	}
	var encoded bytes.Buffer
	require.NoError(t, request.ToNetV1(&encoded))
	require.ErrorIs(t, c.server.readRequests(c.host.ID(), &encoded), io.EOF)
}

func (c *rawClient) receiveReply(t *testing.T) message.BitSwapMessage {
	select {
	case reply := <-c.replies:
		return reply
	case <-time.After(time.Minute):
		t.Fatal("no reply within 1m")
		return nil
	}
}

func TestWantHaveIsAnsweredWithoutTheGateway(t *testing.T) {
	source := gatewaytest.Start(t)
	f := startFixture(t, 1e9, source.Addr)
	client, saved, absent := f.startRawClient(t), f.saveKey(source.AddBlock([]byte("saved"))), source.AddBlock([]byte("absent"))
	for sendDontHave, expected := range map[bool][]cid.Cid{false: nil, true: {absent}} {
		client.sendWants(t, pb.Message_Wantlist_Have, sendDontHave, saved, absent)
		reply := client.receiveReply(t)
		require.Equal(t, []cid.Cid{saved}, reply.Haves())
		require.ElementsMatch(t, expected, reply.DontHaves())
	}
	require.Zero(t, source.RequestCount.Load())
}

func TestWantBlockAfterWantHaveGetsOneBlockPerReply(t *testing.T) {
	source := gatewaytest.Start(t)
	f := startFixture(t, 1e9, source.Addr)
	client, resumed := f.startRawClient(t), make(chan struct{})
	resumeGateway := sync.OnceFunc(func() { close(resumed) })
	defer resumeGateway()
	var keys []cid.Cid
	for index := range byte(20) {
		keys = append(keys, f.saveKey(gatewaytest.ComputeKey([]byte{index})))
		source.SetHandler(keys[index], func(w http.ResponseWriter, _ *http.Request) {
			<-resumed
			_, _ = w.Write([]byte{index})
		})
	}
	// These occupy the peer's share of the workers, so that the later wants stay queued.
	client.sendWants(t, pb.Message_Wantlist_Block, true, keys[:maxBlocksPerPeer]...)
	client.sendWants(t, pb.Message_Wantlist_Have, true, keys[maxBlocksPerPeer:]...)
	client.sendWants(t, pb.Message_Wantlist_Block, true, keys[maxBlocksPerPeer:]...)
	resumeGateway()
	for receivedCount := 0; receivedCount < len(keys); {
		blockCount := len(client.receiveReply(t).Blocks())
		require.LessOrEqual(t, blockCount, 1)
		receivedCount += blockCount
	}
}

func TestKeyRemovedDuringItsFetchIsNotServed(t *testing.T) {
	source := gatewaytest.Start(t)
	f := startFixture(t, 1e9, source.Addr)
	key := f.saveKey(gatewaytest.ComputeKey([]byte("content")))
	source.SetHandler(key, func(w http.ResponseWriter, _ *http.Request) {
		f.savedKeys.Clear()
		_, _ = w.Write([]byte("content"))
	})
	f.requireMissing(t, key)
	require.Equal(t, Stats{}, f.GetStats())
}
