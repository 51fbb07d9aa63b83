package batchserver_test

import (
	"fmt"
	"os"
	"slices"

	"github.com/libp2p/go-libp2p"

	"github.com/keysweep/keysweep/batchserver"
)

// A go-libp2p-kad-dht server that also speaks the batch protocol.
func Example() {
	directory, err := os.MkdirTemp("", "records")
	checkError(err)
	defer os.RemoveAll(directory)
	host, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	checkError(err)
	defer host.Close()

	store, err := batchserver.Open(directory, batchserver.DefaultConfig())
	checkError(err)
	defer store.Close()
	kademlia, err := store.NewServer(host.ID(), nil).NewDHT(host) // instead of dht.New(host)
	checkError(err)
	defer kademlia.Close()

	protocols := host.Mux().Protocols()
	fmt.Println(slices.Contains(protocols, "/ipfs/kad/1.0.0"), slices.Contains(protocols, "/keysweep/batch/1.0.0"))
	// Output: true true
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}
