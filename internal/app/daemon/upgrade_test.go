package daemon

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	mocknet "github.com/libp2p/go-libp2p/p2p/net/mock"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// The directories in testdata were written by "keysweep serve" and "keysweep peer" of commit 191be65.
// The node was given apitest.NewKeys(150), and then removed the first 30.
const (
	releasedNodeID = "12D3KooWEf7gV6CHffPFBSetdY4VaNjkDGTetBwECcNej9yLeUmv"
	releasedPeerID = "12D3KooWNub8vNZkuqVHaxNe4m17ezjg8EnwMZwvUMJacFKH9Gjy"
)

var releasedStopTime = time.Date(2027, time.January, 9, 6, 9, 0, 0, time.UTC)

func openReleasedDataDir(t *testing.T, name, expectedID string) (vfs.FS, *DataDir, peer.ID) {
	fs := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, fs, "testdata/"+name, "/data")
	require.NoError(t, err)
	dataDir, err := OpenDataDir(fs, "/data", IdentityOptions{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, dataDir.Close()) })
	id, err := peer.IDFromPrivateKey(dataDir.Identity)
	require.NoError(t, err)
	require.Equal(t, expectedID, id.String())
	return fs, dataDir, id
}

func TestReleasedNodeDirectoryOpensWhole(t *testing.T) {
	fs, dataDir, _ := openReleasedDataDir(t, "node-191be65", releasedNodeID)
	_, peerDir, _ := openReleasedDataDir(t, "peer-191be65", releasedPeerID)
	// The network is in memory, because the ledger holds an address that is not the test's own.
	network := mocknet.New()
	defer network.Close()
	nodeHost, nodeErr := network.AddPeer(dataDir.Identity, multiaddr.StringCast("/ip4/127.0.0.1/tcp/1"))
	peerHost, peerErr := network.AddPeer(peerDir.Identity, multiaddr.StringCast("/ip4/127.0.0.1/tcp/2"))
	require.NoError(t, errors.Join(nodeErr, peerErr, network.LinkAll()))
	server, err := dht.New(peerHost, dht.Mode(dht.ModeServer))
	require.NoError(t, err)
	defer server.Close()
	config, keys, startedAt := node.DefaultConfig(), apitest.NewKeys(150), time.Now()
	config.DataDir, config.Bootstrap = "/data", []peer.AddrInfo{*host.InfoFromHost(peerHost)}
	// Otherwise an audit makes the node send the records again.
	for _, key := range keys {
		require.NoError(t, server.ProviderStore().AddProvider(t.Context(), key, *host.InfoFromHost(nodeHost)))
	}
	parts := node.Options{Host: nodeHost, FS: fs, Now: func() time.Time { return releasedStopTime.Add(time.Since(startedAt)) }}
	// The first clean stop migrates the keystore.
	for range 2 {
		announcer, err := node.Open(config, parts)
		require.NoError(t, err)
		saved, err := keyinput.CollectKeys(announcer.Keys(t.Context()))
		require.NoError(t, err)
		require.ElementsMatch(t, keys[30:], saved)
		require.Eventually(t, func() bool {
			status, err := announcer.KeyStatus(t.Context(), keys[40])
			return err == nil && len(status.Holders) == 1 && status.Holders[0].SentAfter.Before(releasedStopTime)
		}, time.Minute, time.Millisecond, "the ledger lacks the record that the released node sent")
		require.NoError(t, announcer.Close())
	}
}

func TestReleasedPeerDirectoryOpensWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(releasedStopTime))
		fs, _, id := openReleasedDataDir(t, "peer-191be65", releasedPeerID)
		config := batchserver.DefaultConfig()
		config.FS = fs
		store, err := batchserver.Open("/data/"+recordsDirectoryName, config)
		require.NoError(t, err)
		defer store.Close()
		server := store.NewServer(id, nil)
		for _, key := range apitest.NewKeys(150)[30:] {
			providers, err := server.GetProviders(key)
			require.NoError(t, err)
			require.Len(t, providers, 1)
			require.Equal(t, releasedNodeID, providers[0].ID.String())
		}
	})
}
