// Package daemon runs a standalone node, a member of a cluster or a lookup peer.
// It owns the data directory, the identity, the libp2p host and the API server, and the order in which they stop.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/app/denylist"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/retrieval/bitswapserver"
)

// ErrHost is wrapped by the error for a libp2p host that cannot start on Config.ListenAddrs.
var ErrHost = errors.New("start libp2p host")

// Config configures Run.
type Config struct {
	// Announcer must be valid and have a Logger.
	Announcer node.Config
	// FS holds Announcer.DataDir and backups.
	FS vfs.FS
	// AllowNewIdentity is passed to OpenDataDir.
	AllowNewIdentity bool
	// IdentityFile is passed to OpenDataDir.
	IdentityFile string
	ListenAddrs  []multiaddr.Multiaddr
	Bitswap      BitswapConfig
	// GatewayCheckPeriod separates the fetches of sampled blocks from the announced gateways. 0 turns them off.
	GatewayCheckPeriod time.Duration
	Routing            RoutingConfig
	// Denylists is the paths and URLs of the denylists to follow.
	Denylists []string
	// SwarmKey, unless nil, is the key of a private network. ListenAddrs must then be TCP addresses.
	SwarmKey    pnet.PSK
	Replication BucketConfig
	// Cluster makes the daemon a member, with the lease of Replication. Its providers replace the identity and the announced addresses.
	Cluster ClusterConfig
	// The tokens and Version are passed to httpapi.Config.
	APIToken, APIReadToken, APIAddToken string
	Version                             string
	// Limits, if set, is served as /v1/limits.
	Limits httpapi.LimitStore
	// AttachResources, if set, gets the Resources of the process before any node starts, so that it can change their limits.
	AttachResources func(*node.Resources)
}

// Run starts a node, prints the ready line to output, and serves the API on
// listener until ctx ends. It returns nil after a clean shutdown.
func Run(ctx context.Context, config Config, listener net.Listener, output io.Writer) (err error) {
	if config.Cluster.Bucket != nil {
		return runMember(ctx, config, listener, output)
	}
	closeOnReturn := func(closer io.Closer) { err = errors.Join(err, closer.Close()) }
	dataDir, err := OpenDataDir(config.FS, config.Announcer.DataDir, IdentityOptions{File: config.IdentityFile, AllowNew: config.AllowNewIdentity})
	if err != nil {
		return err
	}
	defer closeOnReturn(dataDir)
	dataDir.logNewIdentity(config.Announcer.Logger)
	if err := config.markFormatOneBackup(); err != nil {
		return err
	}
	p := &process{config: config, dataDir: dataDir, listener: listener, output: output}
	if p.enforcer, err = config.newEnforcer(ctx); err != nil {
		return err
	}
	if err := p.startHost(dataDir.Identity); err != nil {
		return err
	}
	defer closeOnReturn(p.host)
	if p.resources, err = config.startResources(); err != nil {
		return err
	}
	defer closeOnReturn(p.resources)
	defer p.startRouting(ctx)()
	if config.Replication.Bucket != nil {
		return p.runReplicated(ctx)
	}
	announcer, err := node.Open(config.Announcer, p.getNodeOptions())
	if err != nil {
		return err
	}
	defer closeOnReturn(announcer)
	return p.serveNode(ctx, announcer, func(node nodeWithRetrieval) error {
		p.printReadyLine()
		return p.serveAPI(ctx, httpapi.NewHandler(node, p.getAPIConfig()))
	})
}

// process is what outlives the nodes of a daemon. With a bucket it runs one node for each period of ownership.
type process struct {
	config    Config
	dataDir   *DataDir
	host      host.Host
	resources *node.Resources
	listener  net.Listener
	output    io.Writer
	// enforcer is nil without denylists.
	enforcer *denylist.Enforcer
	// bitswap is the Bitswap server of the running node, or nil.
	bitswap atomic.Pointer[bitswapserver.Server]
	// savedKeys is nil on a standby.
	savedKeys atomic.Pointer[savedKeys]
}

func (p *process) startHost(identity crypto.PrivKey) (err error) {
	config := p.config
	p.host, err = nodehost.New(nodehost.Config{
		Identity:       identity,
		ListenAddrs:    config.ListenAddrs,
		AnnounceAddrs:  config.Announcer.AnnounceAddrs,
		MaxConnections: config.Announcer.MaxConnections,
		SwarmKey:       config.SwarmKey,
		ServesBlocks:   config.servesBitswap(),
		ResizeShares:   p.resizeShares,
		DialTimeout:    config.Announcer.DialTimeout,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrHost, err)
	}
	return nil
}

func (c Config) startResources() (*node.Resources, error) {
	resources, err := node.NewResources(c.Announcer.GetLimits(), c.Announcer.Logger)
	if err == nil && c.AttachResources != nil {
		c.AttachResources(resources)
	}
	return resources, err
}

func (p *process) getNodeOptions() node.Options {
	return node.Options{
		Host: p.host, Resources: p.resources, FS: p.config.FS,
		Witness: node.WitnessOptions{Identity: p.dataDir.Identity, IsNewIdentity: p.dataDir.hasNewIdentity},
	}
}

// serveNode runs what accompanies announcer until serve returns.
func (p *process) serveNode(ctx context.Context, announcer *node.Node, serve func(nodeWithRetrieval) error) (err error) {
	closeOnReturn := func(closer io.Closer) { err = errors.Join(err, closer.Close()) }
	config, identity := p.config, p.dataDir.Identity
	retrieval, err := startRetrieval(config, p.host, announcer)
	if err != nil {
		return err
	}
	defer closeOnReturn(retrieval)
	p.bitswap.Store(retrieval.bitswap)
	defer p.bitswap.Store(nil)
	p.savedKeys.Store(new(savedKeys(announcer)))
	defer p.savedKeys.Store(nil)

	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() { logLimitChanges(ctx, announcer.Stats, config.Announcer.Logger) })
	if p.enforcer != nil {
		workers.Go(func() { p.enforcer.Run(ctx, announcer) })
	}
	if config.IdentityFile != "" {
		identity = nil
	}
	return serve(nodeWithRetrieval{nodeWithIdentity{nodeWithDenylists{announcer, p.enforcer}, config.FS, identity}, retrieval})
}

func (p *process) getAPIConfig() httpapi.Config {
	return httpapi.Config{
		Token: p.config.APIToken, ReadToken: p.config.APIReadToken, AddToken: p.config.APIAddToken,
		Limits: p.config.Limits, Version: p.config.Version, Logger: p.config.Announcer.Logger,
	}
}

func (p *process) serveAPI(ctx context.Context, handler http.Handler) error {
	return httpapi.Serve(ctx, p.listener, handler, p.config.Announcer.Logger)
}

func (p *process) printReadyLine() {
	config := p.config
	config.Announcer.Logger.Info("node started", "version", config.Version, "peer", p.host.ID(), "api", p.listener.Addr().String(), "data_dir", config.Announcer.DataDir)
	fmt.Fprintf(p.output, "keysweep ready api=%s peer=%s listen=%s\n", httpapi.FormatURL(p.listener), p.host.ID(), formatListenAddrs(p.host))
}

func formatListenAddrs(nodeHost host.Host) string {
	var addrs []string
	for _, addr := range nodeHost.Network().ListenAddresses() {
		addrs = append(addrs, addr.String())
	}
	return strings.Join(addrs, ",")
}
