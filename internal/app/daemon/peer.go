package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

const (
	recordsDirectoryName = "records"
	peerStatusPeriod     = time.Minute
)

// PeerConfig configures RunPeer.
type PeerConfig struct {
	// Store must be valid and have an FS, which holds DataDir, and a Logger.
	Store       batchserver.Config
	DataDir     string
	ListenAddrs []multiaddr.Multiaddr
	// AnnounceAddrs, unless empty, replaces the addresses that the peer advertises.
	AnnounceAddrs []multiaddr.Multiaddr
	// SwarmKey, unless nil, is the key of a private network. ListenAddrs must then be TCP addresses.
	SwarmKey pnet.PSK
	// Bootstrap is empty for the first peer of a network.
	Bootstrap []peer.AddrInfo
	Protocol  protocol.ID
}

// RunPeer starts a lookup peer, prints the ready line to output, and serves the
// Kademlia and batch protocols until ctx ends. It returns nil after a clean shutdown.
func RunPeer(ctx context.Context, config PeerConfig, output io.Writer) (err error) {
	closeOnReturn := func(closer io.Closer) { err = errors.Join(err, closer.Close()) }
	fs, logger := config.Store.FS, config.Store.Logger
	if _, err := fs.Stat(fs.PathJoin(config.DataDir, keystoreDirectoryName)); err == nil {
		return fmt.Errorf("data directory %s has a node's keystore; a lookup peer needs its own directory and identity", config.DataDir)
	}
	dataDir, err := OpenDataDir(fs, config.DataDir, IdentityOptions{})
	if err != nil {
		return err
	}
	defer closeOnReturn(dataDir)
	dataDir.logNewIdentity(logger)
	store, err := batchserver.Open(fs.PathJoin(config.DataDir, recordsDirectoryName), config.Store)
	if err != nil {
		return err
	}
	defer closeOnReturn(store)
	values, err := openValueStore(ctx, durable.Directory{FS: fs, Path: config.DataDir}.Child(valuesDirectoryName), logger)
	if err != nil {
		return err
	}
	var isServing atomic.Bool
	peerHost, err := newPeerHost(dataDir.Identity, config, &isServing)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrHost, err)
	}
	defer closeOnReturn(peerHost)
	server := store.NewServer(peerHost.ID(), nil)
	kademlia, err := server.NewDHT(peerHost, dht.V1ProtocolOverride(config.Protocol), dht.BootstrapPeers(config.Bootstrap...), dht.ValueDatastore(values))
	if err != nil {
		return fmt.Errorf("start DHT: %w", err)
	}
	defer closeOnReturn(kademlia)
	isServing.Store(true)

	fmt.Fprintf(output, "keysweep ready peer=%s listen=%s\n", peerHost.ID(), formatListenAddrs(peerHost))
	for {
		usage := server.Usage()
		logger.Info("peer status", "records", usage.Records, "providers", usage.Providers, "routing_table", kademlia.RoutingTable().Size())
		select {
		case <-ctx.Done():
			logger.Info("shutting down", "cause", context.Cause(ctx))
			return nil
		case <-time.After(peerStatusPeriod):
		}
	}
}
