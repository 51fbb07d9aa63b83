// Package daemon runs a standalone node. It owns the data directory, the
// identity, the libp2p host and the API server, and the order in which they stop.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/multiformats/go-multiaddr"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/engine"
	"github.com/keysweep/keysweep/internal/httpapi"
	"github.com/keysweep/keysweep/internal/nodehost"
)

// ErrHost is wrapped by the error for a libp2p host that cannot start on Config.ListenAddrs.
var ErrHost = errors.New("start libp2p host")

// Config configures Run.
type Config struct {
	// Announcer must be valid and have a Logger.
	Announcer keysweep.Config
	// FS holds Announcer.DataDir and backups.
	FS vfs.FS
	// AllowNewIdentity is passed to OpenDataDir.
	AllowNewIdentity bool
	// IdentityFile is passed to OpenDataDir.
	IdentityFile string
	ListenAddrs  []multiaddr.Multiaddr
	Bitswap      BitswapConfig
	// SwarmKey, unless nil, is the key of a private network. ListenAddrs must then be TCP addresses.
	SwarmKey pnet.PSK
	// APIToken, APIReadToken and Version are passed to httpapi.Config.
	APIToken, APIReadToken string
	Version                string
	// HandleReloads, if set, runs beside the started node, and returns when its context ends.
	HandleReloads func(context.Context, *keysweep.Announcer)
}

// Run starts a node, prints the ready line to output, and serves the API on
// listener until ctx ends. It returns nil after a clean shutdown.
func Run(ctx context.Context, config Config, listener net.Listener, output io.Writer) (err error) {
	closeOnReturn := func(closer io.Closer) { err = errors.Join(err, closer.Close()) }
	dataDir, err := OpenDataDir(config.FS, config.Announcer.DataDir, IdentityOptions{File: config.IdentityFile, AllowNew: config.AllowNewIdentity})
	if err != nil {
		return err
	}
	defer closeOnReturn(dataDir)
	dataDir.logNewIdentity(config.Announcer.Logger)
	nodeHost, err := nodehost.New(nodehost.Config{
		Identity:       dataDir.Identity,
		ListenAddrs:    config.ListenAddrs,
		AnnounceAddrs:  config.Announcer.AnnounceAddrs,
		MaxConnections: config.Announcer.MaxConnections,
		SwarmKey:       config.SwarmKey,
		ServesBlocks:   config.servesBitswap(),
		MaxInbound:     config.getMaxInbound(),
		DialTimeout:    config.Announcer.DialTimeout,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrHost, err)
	}
	defer closeOnReturn(nodeHost)
	announcer, err := keysweep.New(engine.Parts{Host: nodeHost, FS: config.FS, WitnessIdentity: dataDir.Identity, IsNewIdentity: dataDir.hasNewIdentity}, config.Announcer)
	if err != nil {
		return err
	}
	defer closeOnReturn(announcer)
	retrieval, err := startRetrieval(config, nodeHost, announcer)
	if err != nil {
		return err
	}
	defer closeOnReturn(retrieval)

	logger := config.Announcer.Logger
	node := nodeWithRetrieval{nodeWithIdentity{announcer, config.FS, dataDir.Identity}, retrieval}
	if config.IdentityFile != "" {
		node.identity = nil
	}
	handler := httpapi.NewHandler(node, httpapi.Config{Token: config.APIToken, ReadToken: config.APIReadToken, Version: config.Version, Logger: logger})
	logger.Info("node started", "version", config.Version, "peer", nodeHost.ID(), "api", listener.Addr().String(), "data_dir", config.Announcer.DataDir)
	fmt.Fprintf(output, "keysweep ready api=http://%s peer=%s listen=%s\n", listener.Addr(), nodeHost.ID(), formatListenAddrs(nodeHost))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return httpapi.Serve(ctx, listener, handler, logger) })
	if config.HandleReloads != nil {
		group.Go(func() error {
			config.HandleReloads(ctx, announcer)
			return nil
		})
	}
	logLimitChanges(ctx, announcer.Stats, logger)
	return group.Wait()
}

func formatListenAddrs(nodeHost host.Host) string {
	var addrs []string
	for _, addr := range nodeHost.Network().ListenAddresses() {
		addrs = append(addrs, addr.String())
	}
	return strings.Join(addrs, ",")
}
