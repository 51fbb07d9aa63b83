package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/app/memlimit"
	"github.com/keysweep/keysweep/internal/app/units"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/node"
)

// configFieldFlags maps the fields that node.Config.Validate names to their flags.
var configFieldFlags = map[string]string{
	"DataDir":           "data-dir",
	"Bootstrap":         "bootstrap",
	"AnnounceAddrs":     "announce-addr",
	"Protocol":          "protocol",
	"Interval":          "interval",
	"RecordTTL":         "record-ttl",
	"Holders":           "holders",
	"MaxConnections":    "max-connections",
	"MaxDialRate":       "max-dial-rate",
	"MaxBandwidth":      "max-bandwidth",
	"MaxRecordsPerPeer": "max-records-per-peer",
	"BandwidthSchedule": "bandwidth-schedule",
	"DialTimeout":       "dial-timeout",
	"RPCTimeout":        "rpc-timeout",
}

type serveOptions struct {
	config        daemon.Config
	logging       logOptions
	bucket        bucketOptions
	cluster       clusterOptions
	api           apiOptions
	bootstrap     []string
	listenAddrs   []string
	announceAddrs []string
	limits        currentLimits
}

func newServeCommand(fs vfs.FS, dialMember rpc.DialFunc) *cobra.Command {
	command, options := buildServeCommand(fs)
	options.config.Cluster.Dial = dialMember
	return command
}

func buildServeCommand(fs vfs.FS) (*cobra.Command, *serveOptions) {
	options := &serveOptions{config: daemon.Config{Announcer: node.DefaultConfig(), FS: fs, Version: GetVersion()}}
	command := &cobra.Command{
		Use:   "serve --bootstrap MULTIADDR|amino",
		Short: "Run a node",
		Long: `Run a node until SIGINT or SIGTERM. When it accepts requests, it prints a line that
starts with "keysweep ready". Logs go to standard error.

Each flag can also be an environment variable (--data-dir is KEYSWEEP_DATA_DIR) or
a key of the --config file. A flag overrides a variable, which overrides the file.
SIGHUP rereads the file, and applies its limits and its log level.`,
		Example: `  # Announce an HTTP gateway on the public IPFS network.
  keysweep serve --bootstrap amino --announce-addr /dns4/gateway.example.org/tcp/443/tls/http

  keysweep serve --config /etc/keysweep/config.yaml`,
		Args: cobra.NoArgs,
		RunE: options.runCommand,
	}
	options.addFlags(command.Flags())
	return command, options
}

func (o *serveOptions) addFlags(flags *pflag.FlagSet) {
	node := &o.config.Announcer
	if home, err := os.UserHomeDir(); err == nil {
		node.DataDir = filepath.Join(home, ".keysweep")
	}
	flags.SortFlags = false
	flags.StringSliceVar(&o.bootstrap, "bootstrap", nil, "`multiaddr` of a peer, or \"amino\" for the public IPFS network (required, repeatable)")
	flags.StringVar(&node.DataDir, "data-dir", node.DataDir, "`directory` of the keys and the identity")
	o.api.addFlags(flags, &o.config)
	flags.StringSliceVar(&o.listenAddrs, "listen", []string{"/ip4/0.0.0.0/tcp/4301", "/ip4/0.0.0.0/udp/4301/quic-v1"},
		"libp2p `multiaddr` to listen on (repeatable)")
	addSwarmKeyFlag(flags)
	flags.StringSliceVar(&o.announceAddrs, "announce-addr", nil, "`multiaddr` that records carry instead of the listen addresses (repeatable)")
	flags.StringVar((*string)(&node.Protocol), "protocol", string(node.Protocol), "Kademlia protocol `ID`")
	flags.DurationVar(&node.Interval, "interval", node.Interval, "duration of one sweep")
	flags.DurationVar(&node.RecordTTL, "record-ttl", node.RecordTTL, "how long peers keep a record")
	flags.IntVar(&node.Holders, "holders", node.Holders, "peers that keep each key: 21, or 19 for about 12% fewer records and 2.5 times the dials")
	flags.IntVar(&node.MaxConnections, "max-connections", node.MaxConnections, "cap on open connections, dials in progress included")
	flags.Var((*units.EventRate)(&node.MaxDialRate), "max-dial-rate", "cap on peers dialled per second, or a rate such as 600/min")
	flags.Var((*units.ByteRate)(&node.MaxBandwidth), "max-bandwidth", "cap on message bytes sent per second, such as 60MB or 500Mbit (default 0, unlimited)")
	flags.Var((*units.Schedule)(&node.BandwidthSchedule), "bandwidth-schedule", "lower cap for a part of each day in local time, such as 08:00-20:00=10Mbit (repeatable)")
	flags.Var((*units.Count)(&node.MaxRecordsPerPeer), "max-records-per-peer", "refuse new keys beyond this many records on an average peer (default 5M on the public network, else unlimited)")
	flags.DurationVar(&node.DialTimeout, "dial-timeout", node.DialTimeout, "timeout of one dial")
	flags.DurationVar(&node.RPCTimeout, "rpc-timeout", node.RPCTimeout, "timeout of one query, and of a transfer without progress")
	flags.StringVar(&o.config.IdentityFile, "identity-file", "", "`file` of the private key, outside the data directory and its backups (default DATA_DIR/identity)")
	flags.BoolVar(&o.config.AllowNewIdentity, "allow-new-identity", false, "generate a new peer ID if the data directory has keys but no identity file")
	o.bucket.addFlags(flags)
	o.cluster.addFlags(flags, &o.config.Cluster)
	addRetrievalFlags(flags, &o.config)
	flags.StringArrayVar(&o.config.Denylists, denylistFlag, nil, "`file` or URL of a gateway's denylist, which is read once a minute (repeatable)")
	addRoutingFlags(flags, &o.config.Routing)
	o.logging.addFlags(flags)
	addConfigFlag(flags)
}

func (o *serveOptions) runCommand(command *cobra.Command, _ []string) error {
	reloader := newReloader(command.Flags())
	defer reloader.stopSignals()
	if err := o.completeConfig(command); err != nil {
		return err
	}
	logger := o.config.Announcer.Logger
	logSettings(logger, command.Flags())
	o.limits.config, o.config.Limits = o.config.Announcer, &o.limits
	o.config.AttachResources = o.limits.attachResources
	reloadCtx, stopReloads := context.WithCancel(command.Context())
	var reloads sync.WaitGroup
	defer reloads.Wait()
	defer stopReloads()
	reloads.Go(func() { reloader.handleSignals(reloadCtx, logger, o.newReloadTarget) })
	listener, err := o.api.openListener(command.Flags(), o.config)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := listenRouting(command.Flags(), &o.config.Routing); err != nil {
		return err
	}
	if cluster := &o.config.Cluster; cluster.Bucket != nil {
		if err := listenForMembers(cluster, o.api.address, listener.Addr().(*net.TCPAddr).AddrPort()); err != nil {
			return newSettingError(command.Flags(), memberAddrFlag, err)
		}
		defer cluster.Listener.Close()
		memlimit.UseMemberBudget()
	}
	switch err := daemon.Run(command.Context(), o.config, listener, command.OutOrStdout()); {
	case errors.Is(err, daemon.ErrIdentityMissing):
		return fmt.Errorf("%w; restore it from a backup, name it with --identity-file, or use --allow-new-identity to announce the keys under a new peer ID", err)
	case errors.Is(err, daemon.ErrHost):
		return fmt.Errorf("%s: %w", getSettingName(command.Flags(), "listen"), err)
	default:
		return err
	}
}

// completeConfig parses the settings that are still text, and validates the result.
func (o *serveOptions) completeConfig(command *cobra.Command) (err error) {
	flags, node := command.Flags(), &o.config.Announcer
	if len(o.bootstrap) == 0 {
		return newExitError(exitUsage, "--bootstrap is required: pass a peer's multiaddr, or %q for the public IPFS network", aminoNetwork)
	}
	if node.Bootstrap, err = parseBootstrap(o.bootstrap); err != nil {
		return newSettingError(flags, "bootstrap", err)
	}
	if node.AnnounceAddrs, err = parseMultiaddrs(o.announceAddrs); err != nil {
		return newSettingError(flags, "announce-addr", err)
	}
	if o.config.ListenAddrs, err = parseMultiaddrs(o.listenAddrs); err != nil {
		return newSettingError(flags, "listen", err)
	}
	if o.config.SwarmKey, o.config.ListenAddrs, err = configurePrivateNetwork(flags, o.bootstrap, o.config.ListenAddrs); err != nil {
		return err
	}
	if node.Logger, err = o.logging.newLogger(command); err != nil {
		return err
	}
	if o.config.Replication, err = o.bucket.buildConfig(flags); err != nil {
		return err
	}
	if err := completeTokens(flags, &o.config); err != nil {
		return err
	}
	if err := node.Validate(); err != nil {
		replacements := []string{"invalid config: ", ""}
		for field, flag := range configFieldFlags {
			replacements = append(replacements, field, getSettingName(flags, flag))
		}
		return newExitError(exitUsage, "%s", strings.NewReplacer(replacements...).Replace(err.Error()))
	}
	if err := validateRetrievalSettings(flags, o.config); err != nil {
		return err
	}
	return o.cluster.completeConfig(flags, &o.config)
}

func (o *serveOptions) newReloadTarget() reloadTarget {
	command, reloaded := buildServeCommand(o.config.FS)
	return reloadTarget{command: command, reloadable: []string{"max-connections", "max-dial-rate", "max-bandwidth", "log-level"}, apply: func() error {
		if err := reloaded.completeConfig(command); err != nil {
			return err
		}
		if _, err := o.limits.UpdateLimits(func(limits *node.Limits) error {
			*limits = reloaded.config.Announcer.GetLimits()
			return nil
		}); err != nil {
			return err
		}
		o.logging.activeLevel.Set(reloaded.logging.activeLevel.Level())
		return nil
	}}
}
