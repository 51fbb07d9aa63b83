package keysweep_test

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep"
)

// An application announces one CID, and checks that the network holds its record.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	loopback := libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0")

	// The network is one stock DHT server.
	serverHost := must(libp2p.New(loopback))
	defer serverHost.Close()
	server := must(dht.New(serverHost, dht.Mode(dht.ModeServer)))
	defer server.Close()

	// A real application keeps its host's identity and its data directory across restarts.
	appHost := must(libp2p.New(loopback))
	defer appHost.Close()
	config := keysweep.DefaultConfig()
	config.DataDir = must(os.MkdirTemp("", "keysweep"))
	defer os.RemoveAll(config.DataDir)
	config.Bootstrap = []peer.AddrInfo{*host.InfoFromHost(serverHost)}
	announcer := must(keysweep.New(appHost, config))
	defer announcer.Close()

	// Provide returns once the key is on disk. It is announced in the background until it is removed.
	key := cid.MustParse("bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi").Hash()
	if err := announcer.Provide(ctx, key); err != nil {
		panic(err)
	}
	for !must(announcer.KeyStatus(ctx, key)).Findable {
		time.Sleep(10 * time.Millisecond)
	}

	// KeyStatus reads the ledger, and Verify asks the network.
	verification := must(announcer.Verify(ctx, key))
	fmt.Printf("%d of %d closest peers hold the record\n", verification.Holders, verification.ClosestPeers)
	// Output: 1 of 1 closest peers hold the record
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
