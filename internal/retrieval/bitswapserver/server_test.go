package bitswapserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/retrieval/fetch"
	"github.com/keysweep/keysweep/internal/retrieval/gateway"
	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
)

type fixture struct {
	*Server
	info      peer.AddrInfo
	client    *fetch.Client
	savedKeys sync.Map
}

func startHost(t *testing.T) host.Host {
	h, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.DisableRelay())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

func startFixture(t *testing.T, maxBandwidth int64, gatewayAddrs ...multiaddr.Multiaddr) *fixture {
	t.Parallel()
	f, h := &fixture{}, startHost(t)
	var err error
	f.Server, err = New(h, Config{
		GatewayAddrs: gatewayAddrs, MaxBandwidth: maxBandwidth, Logger: slog.New(slog.DiscardHandler),
		IsSaved: func(_ context.Context, key multihash.Multihash) (bool, error) {
			_, isSaved := f.savedKeys.Load(string(key))
			return isSaved, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	f.info = *host.InfoFromHost(h)
	f.replaceClient(t)
	return f
}

// replaceClient precedes a second request for a key, which the server could otherwise merge with the same peer's first.
func (f *fixture) replaceClient(t *testing.T) {
	client, err := fetch.NewClient(f.info, time.Minute, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	f.client = client
}

func (f *fixture) saveKey(key cid.Cid) cid.Cid {
	f.savedKeys.Store(string(key.Hash()), true)
	return key
}

func (f *fixture) requireBlock(t *testing.T, key cid.Cid, expectedSize int) {
	t.Helper()
	size, err := f.client.FetchBlock(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, expectedSize, size)
}

func (f *fixture) requireMissing(t *testing.T, key cid.Cid) {
	t.Helper()
	_, err := f.client.FetchBlock(t.Context(), key)
	require.ErrorIs(t, err, fetch.ErrBlockMissing)
}

func TestServesOnlySavedKeys(t *testing.T) {
	source := gatewaytest.Start(t)
	f := startFixture(t, 1e9, source.Addr)
	key := source.AddBlock([]byte("content"))
	f.requireMissing(t, key)
	require.Zero(t, source.RequestCount.Load())

	f.replaceClient(t)
	f.requireBlock(t, f.saveKey(key), 7)
	f.requireBlock(t, cid.NewCidV0(key.Hash()), 7)
	f.requireBlock(t, f.saveKey(source.AddBlock(nil)), 0)
	require.Eventually(t, func() bool { return f.GetStats() == Stats{SentBlocks: 3, SentBytes: 14} }, time.Minute, time.Millisecond)

	f.savedKeys.Clear()
	f.replaceClient(t)
	f.requireMissing(t, key)
	_, err := f.store.Get(t.Context(), key)
	require.Error(t, err, "a want that was queued before the removal")
	require.EqualValues(t, 3, source.RequestCount.Load())
}

func TestInvalidResponsesAreNotServed(t *testing.T) {
	source, redirectTarget := gatewaytest.Start(t), gatewaytest.Start(t)
	f := startFixture(t, 1e9, source.Addr)
	corrupt, redirected := gatewaytest.ComputeKey([]byte("original")), redirectTarget.AddBlock([]byte("moved"))
	source.SetBody(corrupt, []byte("modified"))
	port, err := redirectTarget.Addr.ValueForProtocol(multiaddr.P_TCP)
	require.NoError(t, err)
	source.SetHandler(redirected, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, "http://127.0.0.1:"+port+r.URL.RequestURI(), http.StatusFound)
	})
	oversized := source.AddBlock(make([]byte, gateway.MaxBlockSize+1))
	for _, key := range []cid.Cid{corrupt, redirected, oversized, gatewaytest.ComputeKey([]byte("absent"))} {
		f.requireMissing(t, f.saveKey(key))
	}
	require.Equal(t, Stats{FailedFetches: 4, HashMismatches: 1}, f.GetStats())
	require.Zero(t, redirectTarget.RequestCount.Load())
}

func TestFailsOverToTheNextGateway(t *testing.T) {
	empty, source := gatewaytest.Start(t), gatewaytest.Start(t)
	f := startFixture(t, 1e9, empty.Addr, source.Addr)
	f.requireBlock(t, f.saveKey(source.AddBlock([]byte("first"))), 5)
	f.requireBlock(t, f.saveKey(source.AddBlock([]byte("second"))), 6)
	require.EqualValues(t, 1, empty.RequestCount.Load())
}

func TestBandwidthIsLimited(t *testing.T) {
	source := gatewaytest.Start(t)
	f := startFixture(t, 2*gateway.MaxBlockSize, source.Addr)
	start := time.Now()
	for index := range byte(3) {
		f.requireBlock(t, f.saveKey(source.AddBlock(bytes.Repeat([]byte{index}, gateway.MaxBlockSize))), gateway.MaxBlockSize)
	}
	require.GreaterOrEqual(t, time.Since(start), time.Second, "one block is the burst, and two take 1 s")
}

func TestOversizedRequestResetsItsStream(t *testing.T) {
	source := gatewaytest.Start(t)
	f, client := startFixture(t, 1e9, source.Addr), startHost(t)
	require.NoError(t, client.Connect(t.Context(), *host.InfoFromHost(f.host)))
	stream, err := client.NewStream(t.Context(), f.host.ID(), protocols[0])
	require.NoError(t, err)
	require.NoError(t, stream.SetDeadline(time.Now().Add(time.Minute)))
	_, err = stream.Write(binary.AppendUvarint(nil, maxMessageSize+1))
	require.NoError(t, err)
	_, err = stream.Read(make([]byte, 1))
	require.ErrorContains(t, err, "reset")
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	f.requireBlock(t, f.saveKey(source.AddBlock([]byte("content"))), 7)
}
