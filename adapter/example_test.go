package adapter_test

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ipfs/boxo/blockstore"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-datastore"
	dssync "github.com/ipfs/go-datastore/sync"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/adapter"
)

// A boxo blockstore announces every block that it stores.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	loopback := libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0")

	// The network is one stock DHT server.
	serverHost := must(libp2p.New(loopback))
	defer serverHost.Close()
	server := must(dht.New(serverHost, dht.Mode(dht.ModeServer)))
	defer server.Close()

	appHost := must(libp2p.New(loopback))
	defer appHost.Close()
	config := keysweep.DefaultConfig()
	config.DataDir = must(os.MkdirTemp("", "keysweep"))
	defer os.RemoveAll(config.DataDir)
	config.Bootstrap = []peer.AddrInfo{*host.InfoFromHost(serverHost)}
	announcer := must(keysweep.New(appHost, config))
	defer announcer.Close()

	system := adapter.New(announcer, nil)
	defer system.Close()
	store := blockstore.NewBlockstore(dssync.MutexWrap(datastore.NewMapDatastore()), blockstore.Provider(system))
	// Existing blocks are added, and deleted ones removed, once per interval.
	system.SetKeyProvider(store.AllKeysChan)

	block := blocks.NewBlock([]byte("hello"))
	if err := store.Put(ctx, block); err != nil {
		panic(err)
	}

	var providers []peer.AddrInfo
	for len(providers) == 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
		providers = must(server.FindProviders(ctx, block.Cid()))
	}
	fmt.Println("found the application:", len(providers) == 1 && providers[0].ID == appHost.ID())
	// Output: found the application: true
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
